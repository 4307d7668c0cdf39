"""The README's known issues and the expected failures of tests/regressions must be the same."""

import re

from local_cluster import REPOSITORY


def test_readme_lists_exactly_the_expected_failures():
    section = (REPOSITORY / "README.md").read_text().partition("\n## Known issues\n")[2].partition("\n## ")[0]
    sources = "".join(path.read_text() for path in REPOSITORY.glob("tests/regressions/test_*.py"))
    marked_names = re.findall(r"(?m)^@(?:intermittent_)?known_issue\n(?:@.*\n)*def (\w+)", sources)
    assert sorted(re.findall(r"`(test_\w+)`", section)) == sorted(marked_names)
