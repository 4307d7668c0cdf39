# All that a client needs of this directory.
add_library(paldera_shard_routing STATIC ${CMAKE_CURRENT_SOURCE_DIR}/shard_layout.cpp
                                         ${CMAKE_CURRENT_SOURCE_DIR}/shard_router.cpp)
target_compile_options(paldera_shard_routing PRIVATE ${PALDERA_WARNINGS})
target_link_libraries(paldera_shard_routing PUBLIC paldera_topology)

paldera_add_module(shardlog TEST_SHARD_COUNT 4 EXCLUDED_SOURCES "/shard_(layout|router)\\.cpp$"
                   DEPENDS paldera_chunkstore paldera_rocksdb_store paldera_shard_routing)

find_package(benchmark REQUIRED)
add_executable(commit_benchmark EXCLUDE_FROM_ALL commit_benchmark.cpp)
target_compile_options(commit_benchmark PRIVATE ${PALDERA_WARNINGS})
target_link_libraries(commit_benchmark PRIVATE paldera_shardlog paldera_test_support benchmark::benchmark)
