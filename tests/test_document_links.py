"""Every relative link in the manual and the journal, and every page that a source file names, must exist."""

import re

from local_cluster import REPOSITORY

DOCUMENTS = [*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/*.md"), *REPOSITORY.glob("journal/*.md")]
SOURCE_PATTERNS = (
    "Makefile",
    "packaging/*",
    "proto/*.proto",
    "src/**/*.h",
    "src/**/*.cpp",
    "tests/**/*.cpp",
    "tools/**/*.py",
)


def read_prose(document):
    return re.sub(r"(?s)```.*?```", "", document.read_text())


def list_anchors(document):
    headings = re.findall(r"(?m)^#+ (.*)", read_prose(document))
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_link_valid(document, link):
    relative_path, _, anchor = link.partition("#")
    target = document.parent / relative_path if relative_path else document
    return target.exists() and (not anchor or anchor in list_anchors(target))


def test_relative_links_and_anchors_resolve():
    links = [(path, link) for path in DOCUMENTS for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(path))]
    assert links
    assert [f"{path.name}: {link}" for path, link in links if not is_link_valid(path, link)] == []


def test_pages_named_in_source_files_exist():
    sources = [path for pattern in SOURCE_PATTERNS for path in REPOSITORY.glob(pattern)]
    pages = [(path, page) for path in sources for page in re.findall(r"(?:docs|journal)/[\w-]+\.md", path.read_text())]
    assert pages
    assert [f"{path.name}: {page}" for path, page in pages if not (REPOSITORY / page).exists()] == []


def test_readme_links_to_every_page():
    readme = (REPOSITORY / "README.md").read_text()
    assert [page.name for page in REPOSITORY.glob("docs/*.md") if f"(docs/{page.name})" not in readme] == []
