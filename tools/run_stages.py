"""Makes each target in turn, also after a failure, and ends with every stage's time and failed tests.

The summary has at most SUMMARY_LINE_COUNT lines, because a CI service may keep only the end of the output.
"""

import argparse
import dataclasses
import re
import subprocess
import sys
import time

SUMMARY_LINE_COUNT = 28
MAX_LINE_LENGTH = 400
# The lines in which the runners and linters name a failure.
FAILURE_PATTERN = re.compile(
    r"^(?:FAILED|ERROR) \S+\.py"  # pytest
    r"|^\[  FAILED  \] \S+ \(|^\S+:\d+: Failure$"  # GoogleTest
    r"|^\s+\d+ - \S+ \("  # CTest
    r"|^seed \d+.*FAILED|^\S+: ERROR: "  # The simulator and the mutations
    r"|^\S+:\d+:(?:\d+:)? (?:error:|warning:|[EFW]\d+ )|^would reformat "  # Compilers and linters
)


@dataclasses.dataclass
class StageResult:
    target: str
    exit_status: int
    duration_s: float
    failure_lines: list[str]


def run_stage(make_command: list[str], target: str) -> StageResult:
    start_time = time.monotonic()
    failure_lines: list[str] = []
    last_lines = ["", ""]
    command = [*make_command, target]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace"
    ) as make:
        assert make.stdout is not None
        for line in make.stdout:
            print(line, end="", flush=True)
            if failure_lines and failure_lines[-1].endswith(": Failure"):
                failure_lines[-1] += f": {line.strip()}"
            elif FAILURE_PATTERN.search(line):
                failure_lines.append(line.strip())
            last_lines = [last_lines[-1], line.strip()]
    failure_lines = list(dict.fromkeys(failure_lines or last_lines)) if make.returncode else []
    return StageResult(target, make.returncode, time.monotonic() - start_time, failure_lines)


def format_summary(results: list[StageResult]) -> list[str]:
    failed_count = sum(result.exit_status != 0 for result in results)
    max_failure_count = (SUMMARY_LINE_COUNT - len(results)) // max(failed_count, 1)
    lines = []
    for result in results:
        outcome = f"FAILED, {len(result.failure_lines)} messages" if result.exit_status else "ok"
        lines.append(f"stage {result.target}: {outcome} ({result.duration_s:.0f} s)")
        lines += [f"  {line[:MAX_LINE_LENGTH]}" for line in result.failure_lines[:max_failure_count]]
    return lines


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("targets", nargs="+")
    parser.add_argument("--directory", default=".", help="of the Makefile")
    options = parser.parse_args()
    make_command = ["make", "--no-print-directory", "-C", options.directory]
    results = [run_stage(make_command, target) for target in options.targets]
    print("\n".join(format_summary(results)))
    return int(any(result.exit_status for result in results))


if __name__ == "__main__":
    sys.exit(main())
