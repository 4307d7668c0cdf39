"""Applies each patch of tests/mutations to a finished build, and requires that the patch's test program then fails.

The checkout and its build stay unchanged: the patched files are compiled in a temporary directory, and their objects
precede the libraries in a copy of the target's link command. docs/development.md describes the patches.
"""

import argparse
import concurrent.futures
import dataclasses
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
COMMAND_TIMEOUT_S = 1200
# The lines of a failed check in GoogleTest and the simulator. A wrong argument also gives a nonzero exit status, but
# proves nothing. The simulator reports any signal that has ended a seed, of which only SIGABRT is a failed assertion.
FAILURE_PATTERN = re.compile(rf"^.*(?:FAILED(?!: signal (?!{signal.SIGABRT.value}$)).*|:\d+: Failure)$", re.MULTILINE)


class MutationError(Exception):
    """The patch cannot be applied or built, or no test fails with it."""


@dataclasses.dataclass
class Mutation:
    path: Path
    target: str
    arguments: list[str]
    patched_files: list[str]


def run_command(command: list[str], directory: Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        command, cwd=directory, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S
    )


def get_output(command: list[str], directory: Path) -> str:
    result = run_command(command, directory)
    if result.returncode != 0:
        raise MutationError(f"{command[0]} exited with {result.returncode}: {result.stderr[:2000]}")
    return result.stdout


def read_mutation(path: Path) -> Mutation:
    text = path.read_text()
    header = re.search(r"^Target: (\S+)\nArguments: (.*)$", text, re.MULTILINE)
    if header is None:
        raise MutationError("expected a line 'Target: PROGRAM' and then a line 'Arguments: ...'")
    return Mutation(path, header[1], shlex.split(header[2]), re.findall(r"^--- a/(\S+)", text, re.MULTILINE))


class Build:
    """The commands and header dependencies of a finished Ninja build."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        entries = json.loads((directory / "compile_commands.json").read_text())
        commands = [shlex.split(entry["command"]) for entry in entries]
        self.compile_commands = {command[command.index("-o") + 1]: command for command in commands}
        self.dependencies: dict[str, set[str]] = {}
        for record in get_output(["ninja", "-t", "deps"], directory).strip().split("\n\n"):
            title, *lines = record.splitlines()
            paths = {os.path.normpath(directory / line.strip()) for line in lines if "/usr/" not in line}
            self.dependencies[title.split(":")[0]] = paths

    def list_affected_objects(self, mutation: Mutation) -> list[str]:
        patched_paths = {str(REPOSITORY / name) for name in mutation.patched_files}
        inputs = get_output(["ninja", "-t", "inputs", f"bin/{mutation.target}"], self.directory).split()
        return [name for name in inputs if patched_paths & self.dependencies.get(name, set())]

    def compile_object(self, object_name: str, overlay_directory: Path) -> Path:
        compiler, *arguments, source = self.compile_commands[object_name]
        patched_source = overlay_directory / Path(source).relative_to(REPOSITORY)
        output = overlay_directory / object_name.replace("/", "_")
        arguments[arguments.index("-o") + 1] = str(output)
        source = str(patched_source) if patched_source.exists() else source
        get_output([compiler, f"-I{overlay_directory}/src", "-w", *arguments, source], self.directory)
        return output

    def link_mutant(self, mutation: Mutation, overlay_directory: Path) -> Path:
        objects = {name: self.compile_object(name, overlay_directory) for name in self.list_affected_objects(mutation)}
        if not objects:
            raise MutationError(f"{mutation.target} contains none of {mutation.patched_files}")
        command = get_output(["ninja", "-t", "commands", "-s", f"bin/{mutation.target}"], self.directory)
        linker, *arguments = shlex.split(command.split("&&")[1])
        program = overlay_directory / mutation.target
        arguments[arguments.index("-o") + 1] = str(program)
        unchanged_arguments = [argument for argument in arguments if argument not in objects]
        get_output([linker, *map(str, objects.values()), *unchanged_arguments], self.directory)
        return program


def find_failed_check(target: str, result: subprocess.CompletedProcess[str]) -> str:
    """Describe the failed check or assertion. Another signal alone, such as an out-of-memory kill, is no detection."""
    if result.returncode == -signal.SIGABRT:
        return f"aborted: {result.stderr[-160:].strip()}"
    failures: list[str] = FAILURE_PATTERN.findall(result.stdout)
    if result.returncode == 0 or not failures:
        output = (result.stdout + result.stderr)[-300:]
        raise MutationError(f"no check of {target} failed, returncode={result.returncode}: {output}")
    return failures[0][:240]


def check_mutation(build: Build, path: Path, only_applies: bool) -> str:
    """Return the first line of the expected failure."""
    mutation = read_mutation(path)
    with tempfile.TemporaryDirectory() as name:
        overlay_directory = Path(name)
        for file_name in mutation.patched_files:
            (overlay_directory / file_name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(REPOSITORY / file_name, overlay_directory / file_name)
        get_output(["git", "apply", str(path)], overlay_directory)
        if only_applies:
            return "applies"
        program = build.link_mutant(mutation, overlay_directory)
        result = run_command([str(program), *mutation.arguments], overlay_directory)
    return find_failed_check(mutation.target, result)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="patches without their suffix; by default all")
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY / "build/release")
    parser.add_argument("--jobs", type=int, default=4, help="patches that run at once")
    parser.add_argument("--only-apply", action="store_true", help="only check that the patches apply")
    options = parser.parse_args()
    directory = REPOSITORY / "tests/mutations"
    paths = [directory / f"{name}.patch" for name in options.names] or sorted(directory.glob("*.patch"))
    build = Build(options.build_directory.resolve())
    failure_count = 0
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        futures = {path: executor.submit(check_mutation, build, path, options.only_apply) for path in paths}
        for path, future in futures.items():
            try:
                print(f"{path.stem}: ok: {future.result()}", flush=True)
            except (MutationError, OSError, subprocess.TimeoutExpired) as error:
                print(f"{path.stem}: ERROR: {error}", flush=True)
                failure_count += 1
    print(f"{len(paths) - failure_count} passed, {failure_count} failed")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
