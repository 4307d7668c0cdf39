"""docs/known-issues.md and the expected failures of tests/regressions must list the same tests."""

import re

from local_cluster import REPOSITORY


def test_known_issues_list_exactly_the_expected_failures():
    document = (REPOSITORY / "docs/known-issues.md").read_text()
    sources = "".join(path.read_text() for path in REPOSITORY.glob("tests/regressions/test_*.py"))
    marked_names = re.findall(r"(?m)^@(?:intermittent_)?known_issue\n(?:@.*\n)*def (\w+)", sources)
    assert sorted(re.findall(r"`(test_\w+)`", document)) == sorted(marked_names)
