# Every target installs the missing packages of packages.txt first. docs/development.md describes the targets.

# Debian's interpreter, which sees Debian's pytest, black, flake8 and mypy.
PYTHON := /usr/bin/python3
CORE_COUNT := $(shell sh tools/count_cores.sh)
MEMORY_MIB := $(shell awk '/^MemAvailable/ { print int($$2 / 1024) }' /proc/meminfo)
limit_count = $(shell echo $$(( $(1) < $(2) ? ($(1) > 0 ? $(1) : 1) : ($(2) > 0 ? $(2) : 1) )))
# A compiler needs up to 1.5 GiB. A test cluster needs about 6 cores and 8 GiB.
JOBS ?= $(call limit_count,$(CORE_COUNT),$(MEMORY_MIB) / 1536)
CLUSTER_JOBS ?= $(call limit_count,$(CORE_COUNT) / 6,$(MEMORY_MIB) / 8192)
# The regression tests have smaller clusters, and mostly wait.
REGRESSION_JOBS ?= $(call limit_count,$(CORE_COUNT) / 2,$(MEMORY_MIB) / 6144)
PREVIOUS_RELEASE_COMMIT := efad41f
# Outside the checkout, so that another clone does not build it again.
PREVIOUS_RELEASE_PROGRAM := $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/paldera/release-$(PREVIOUS_RELEASE_COMMIT)/paldera
ISOLATE := sh $(CURDIR)/tools/isolate_tests.sh
# Each sanitizer needs a build of its own, so `make test` includes them and the mutations from 8 cores on.
SANITIZE ?= $(shell [ $(CORE_COUNT) -ge 8 ] && echo 1)

CXX_FILES = $(shell find examples src tests -name '*.cpp' -o -name '*.h')
PYTHON_DIRECTORIES := python tools tests

.NOTPARALLEL:
.PHONY: build c-library test demo bench package package-test lint format fuzz sanitize race-test unit-test mutation-test cluster-test regression-test test-clients dependencies clean

build: dependencies build/release/build.ninja
	ninja -C build/release -j$(JOBS) paldera

c-library: dependencies build/release/build.ninja
	ninja -C build/release -j$(JOBS) paldera_c

# In series: a build beside a stage with real processes starves them.
test: dependencies
	$(PYTHON) tools/run_stages.py unit-test cluster-test regression-test lint $(if $(SANITIZE),sanitize race-test mutation-test)

demo: build
	$(PYTHON) tools/demo.py

bench: build
	$(PYTHON) tools/benchmark.py $(BENCH_ARGUMENTS)

package: build c-library
	$(PYTHON) tools/package.py

package-test: package
	$(PYTHON) tools/check_packages.py

unit-test: dependencies build/release/build.ninja
	ninja -C build/release -j$(JOBS)
	$(ISOLATE) ctest --preset release -j$(JOBS)

sanitize: dependencies build/asan/build.ninja
	ninja -C build/asan -j$(JOBS)
	$(ISOLATE) ctest --preset asan -j$(JOBS)

# Only what runs threads: the simulator and most unit tests have one.
race-test: dependencies build/tsan/build.ninja
	ninja -C build/tsan -j$(JOBS) paldera io_test
	$(ISOLATE) ctest --preset tsan -R '^io_test'
	PALDERA_BINARY=$(CURDIR)/build/tsan/bin/paldera $(ISOLATE) $(PYTHON) -m pytest tests/interop/test_threads.py

mutation-test: dependencies build/release/build.ninja
	ninja -C build/release -j$(JOBS)
	$(ISOLATE) $(PYTHON) tools/run_mutations.py --jobs $(call limit_count,$(JOBS) / 2,$(JOBS))

FUZZ_SECONDS ?= 60
FUZZERS ?= s3 protocol device
fuzz: dependencies build/fuzz/build.ninja
	ninja -C build/fuzz -j$(JOBS) $(FUZZERS:%=%_fuzzer)
	cd build/fuzz && for name in $(FUZZERS); do mkdir -p corpus/$$name && \
	  bin/$${name}_fuzzer -max_total_time=$(FUZZ_SECONDS) -max_len=2048 -len_control=0 -timeout=60 \
	    corpus/$$name $(CURDIR)/tests/fuzz/seeds || exit 1; done

cluster-test: build c-library test-clients
	ninja -C build/release faulty_file
	$(ISOLATE) $(PYTHON) -m pytest --numprocesses=$(CLUSTER_JOBS) --ignore=tests/regressions $(PYTEST_ARGUMENTS)

regression-test: build c-library test-clients build/release-0.6.0/paldera
	ninja -C build/release faulty_file
	$(ISOLATE) $(PYTHON) -m pytest --numprocesses=$(REGRESSION_JOBS) tests/regressions $(PYTEST_ARGUMENTS)

# For the tests of the rolling upgrade.
build/release-0.6.0/paldera: $(PREVIOUS_RELEASE_PROGRAM)
	mkdir -p $(@D)
	cp $< $@

$(PREVIOUS_RELEASE_PROGRAM): | dependencies
	mkdir -p $(@D) build/release-source
	git archive $(PREVIOUS_RELEASE_COMMIT) | tar -x -C build/release-source
	$(MAKE) -C build/release-source build JOBS=$(JOBS)
	cp build/release-source/build/release/bin/paldera $@.partial
	mv $@.partial $@
	rm -r build/release-source

# The tests of these clients are skipped without them, unless CI is set.
test-clients: $(if $(shell command -v micromamba),build/s3-clients/complete build/analysis-clients/complete)

build/%-clients/complete: tests/interop/%-clients.txt
	rm -rf $(@D)
	{ timeout 600 micromamba create -y -q -p $(CURDIR)/$(@D) -c conda-forge --file $< && touch $@; } || [ -z "$$CI" ]

lint: dependencies build/release/build.ninja
	@clang-format-19 --dry-run --Werror $(CXX_FILES)
	$(PYTHON) -m black --check $(PYTHON_DIRECTORIES)
	$(PYTHON) -m flake8 $(PYTHON_DIRECTORIES)
	$(PYTHON) -m mypy python tools
	ninja -C build/release -j$(JOBS) paldera_proto paldera_precompiled_header
	run-clang-tidy-19 -p build/release -quiet -j $(JOBS) '[.]cpp$$' > build/clang-tidy.log 2>&1 || \
	  { grep -A3 -E '(error|warning):' build/clang-tidy.log; exit 1; }

format: dependencies
	@clang-format-19 -i $(CXX_FILES)
	$(PYTHON) -m black --quiet $(PYTHON_DIRECTORIES)

dependencies:
	@sh tools/install_packages.sh

build/%/build.ninja: CMakePresets.json | dependencies
	cmake --preset $*

clean:
	rm -rf build
