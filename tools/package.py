"""Builds the Debian packages, a relocatable tarball and the Python wheel under build/package/."""

from __future__ import annotations

import gzip
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from local_cluster import PALDERA, REPOSITORY
from man_page import format_man_page

OUTPUT_DIRECTORY = REPOSITORY / "build/package"
PACKAGING_DIRECTORY = REPOSITORY / "packaging"
LICENSE = REPOSITORY / "LICENSE"
ETCD = Path("/usr/bin/etcd")
# The C library must match the host's dynamic loader, so it is never bundled.
HOST_LIBRARY_PATTERN = re.compile(r"(ld-linux.*|lib(c|m|dl|rt|pthread|resolv)\.so\..*)")


def run_tool(*arguments: object, working_directory: Path | None = None) -> str:
    command = [str(argument) for argument in arguments]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, cwd=working_directory).stdout.strip()


def install_file(source: Path, destination: Path, mode: int = 0o644) -> Path:
    destination.parent.mkdir(parents=True, exist_ok=True)
    shutil.copyfile(source, destination)
    destination.chmod(mode)
    return destination


def install_program(destination: Path) -> Path:
    install_file(PALDERA, destination, 0o755)
    run_tool("llvm-strip-19", "--strip-debug", destination)
    return destination


def install_shared_files(share_directory: Path, version: str) -> None:
    document_directory = share_directory / "doc/paldera"
    for document in [REPOSITORY / "README.md", REPOSITORY / "CHANGELOG.md", *REPOSITORY.glob("docs/*.*")]:
        install_file(document, document_directory / document.relative_to(REPOSITORY))
    hosts = install_file(PACKAGING_DIRECTORY / "hosts.example", document_directory / "examples/hosts")
    with tempfile.TemporaryDirectory() as directory:
        sizes = ("--flash-size", "1TiB", "--disk-size", "16TB")
        run_tool(PALDERA, "cluster", "generate", hosts, directory, "--code", "2+3", *sizes)
        install_file(Path(directory) / "primary/site.toml", document_directory / "examples/site.toml")
    for name in ("prometheus-alerts.yml", "grafana-dashboard.json"):
        install_file(PACKAGING_DIRECTORY / name, share_directory / "paldera" / name)
    install_file(PACKAGING_DIRECTORY / "paldera.bash", share_directory / "bash-completion/completions/paldera")
    (share_directory / "man/man1").mkdir(parents=True)
    (share_directory / "man/man1/paldera.1.gz").write_bytes(gzip.compress(format_man_page(version).encode(), mtime=0))


def list_bundled_libraries() -> list[Path]:
    libraries = map(Path, re.findall(r"=> (/\S+)", run_tool("ldd", PALDERA)))
    return [library for library in libraries if not HOST_LIBRARY_PATTERN.fullmatch(library.name)]


def install_license(bundled_file: Path, destination: Path) -> None:
    """Copy the copyright file of the Debian package that owns `bundled_file`."""
    package = run_tool("dpkg-query", "--search", f"*/{'/'.join(bundled_file.resolve().parts[-2:])}").split(":")[0]
    copyright_file = Path("/usr/share/doc") / package / "copyright"
    if copyright_file.exists():
        install_file(copyright_file, destination / package)


def compile_c_program(source: Path, prefix: Path, program: Path) -> Path:
    """Build `source` with GCC against the C library that is installed under `prefix`."""
    description = next(prefix.rglob("paldera.pc"))
    flags = run_tool("pkg-config", "--cflags", "--libs", description).split()
    options = ["-O2", "-Wall", "-Wextra", "-Wpedantic", "-Werror", f"-Wl,-rpath,{description.parent.parent}"]
    run_tool("gcc", "-std=c11", *options, source, *flags, "-o", program)
    return program


def build_tarball(staging_directory: Path, version: str, architecture: str) -> Path:
    root = staging_directory / f"paldera-{version}"
    run_tool("patchelf", "--set-rpath", "$ORIGIN/../lib", install_program(root / "bin/paldera"))
    install_file(ETCD, root / "bin/etcd", 0o755)
    libraries = list_bundled_libraries()
    for library in libraries:
        run_tool("patchelf", "--set-rpath", "$ORIGIN", install_file(library, root / "lib" / library.name))
    for bundled_file in [ETCD, *libraries]:
        install_license(bundled_file, root / "licenses")
    install_file(LICENSE, root / "LICENSE")
    install_file(Path("/usr/share/common-licenses/Apache-2.0"), root / "licenses/Apache-2.0")
    install_shared_files(root / "share", version)
    tarball = OUTPUT_DIRECTORY / f"paldera-{version}-linux-{architecture}.tar.gz"
    run_tool("tar", "--create", "--gzip", "--owner=0", "--group=0", "--file", tarball, "-C", root.parent, root.name)
    return tarball


def archive_debian_package(root: Path, version: str, architecture: str, library_dependencies: str = "") -> Path:
    """Build the package that has the name of `root`, from the files in it."""
    template = (PACKAGING_DIRECTORY / f"{root.name}.control.in").read_text()
    install_file(LICENSE, root / "usr/share/doc" / root.name / "copyright")
    (root / "DEBIAN").mkdir(exist_ok=True)
    (root / "DEBIAN/control").write_text(
        template.format(version=version, architecture=architecture, library_dependencies=library_dependencies)
    )
    run_tool("chmod", "-R", "u+rwX,go=rX", root)
    package = OUTPUT_DIRECTORY / f"{root.name}_{version}_{architecture}.deb"
    run_tool("dpkg-deb", "--root-owner-group", "-Zgzip", "-z6", "--build", root, package)
    return package


def list_dependencies(binary: Path, staging_directory: Path) -> str:
    (staging_directory / "debian/control").touch()  # dpkg-shlibdeps requires the file.
    return run_tool("dpkg-shlibdeps", "-O", binary, working_directory=staging_directory).partition("=")[2]


def build_debian_package(staging_directory: Path, version: str, architecture: str) -> Path:
    root = staging_directory / "debian/paldera"
    program = install_program(root / "usr/bin/paldera")
    install_file(PACKAGING_DIRECTORY / "paldera@.service", root / "lib/systemd/system/paldera@.service")
    install_shared_files(root / "usr/share", version)
    for script in ("postinst", "prerm"):
        install_file(PACKAGING_DIRECTORY / script, root / "DEBIAN" / script, 0o755)
    return archive_debian_package(root, version, architecture, list_dependencies(program, staging_directory))


def build_library_package(staging_directory: Path, version: str, architecture: str) -> Path:
    root = staging_directory / "debian/libpaldera-dev"
    run_tool("cmake", "--install", REPOSITORY / "build/release", "--prefix", root / "usr")
    run_tool("llvm-strip-19", "--strip-debug", *root.rglob("*.a"))
    shutil.copytree(
        REPOSITORY / "examples/detector_writer", root / "usr/share/doc/libpaldera-dev/examples/detector_writer"
    )
    return archive_debian_package(root, version, architecture)


def build_c_library_package(staging_directory: Path, version: str, architecture: str) -> Path:
    root = staging_directory / "debian/libpaldera-c"
    run_tool("cmake", "--install", REPOSITORY / "build/release", "--component", "c", "--prefix", root / "usr")
    library = next(root.rglob("libpaldera.so")).resolve()
    run_tool("llvm-strip-19", "--strip-debug", library)
    shutil.copytree(REPOSITORY / "examples/c_writer", root / "usr/share/doc/libpaldera-c/examples/c_writer")
    (root / "DEBIAN").mkdir()
    (root / "DEBIAN/triggers").write_text("activate-noawait ldconfig\n")
    return archive_debian_package(root, version, architecture, list_dependencies(library, staging_directory))


def build_wheel(staging_directory: Path) -> Path:
    # setuptools writes its intermediate files beside the sources.
    source_directory = shutil.copytree(REPOSITORY / "python", staging_directory / "python")
    install_file(LICENSE, source_directory / "LICENSE")
    script = "import sys, setuptools.build_meta as backend; print(backend.build_wheel(sys.argv[1]))"
    output = run_tool(sys.executable, "-c", script, OUTPUT_DIRECTORY, working_directory=source_directory)
    return OUTPUT_DIRECTORY / output.splitlines()[-1]


def build_packages() -> None:
    version = run_tool(PALDERA, "--version").split()[-1]
    architecture = run_tool("dpkg", "--print-architecture")
    shutil.rmtree(OUTPUT_DIRECTORY, ignore_errors=True)
    OUTPUT_DIRECTORY.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as staging_directory:
        for build_package in (build_tarball, build_debian_package, build_library_package, build_c_library_package):
            print(build_package(Path(staging_directory), version, architecture))
        print(build_wheel(Path(staging_directory)))


if __name__ == "__main__":
    build_packages()
