"""The S3 key of a store path. It has U+10600 + b for each byte b that is not UTF-8, or of a character in that range."""

from __future__ import annotations

import re

FIRST_ESCAPE = 0x10600
URL_PREFIX = "s3:/"


def format_url(path: str) -> str:
    """Return the URL of `path`, in which surrogates stand for the bytes that are not UTF-8."""

    def escape_character(match: re.Match[str]) -> str:
        return "".join(chr(FIRST_ESCAPE + byte) for byte in match[0].encode(errors="surrogateescape"))

    return URL_PREFIX + re.sub("[\udc80-\udcff\U00010600-\U000106ff]", escape_character, path)


def parse_path(path_or_url: str) -> bytes:
    """Return the absolute store path that a path or an s3:// URL names."""
    if not path_or_url.startswith(URL_PREFIX + "/"):
        return b"/" + path_or_url.encode(errors="surrogateescape").strip(b"/")

    def unescape_character(character: str) -> bytes:
        byte = ord(character) - FIRST_ESCAPE
        return bytes([byte]) if 0 <= byte <= 0xFF else character.encode(errors="surrogateescape")

    return b"/" + b"".join(map(unescape_character, path_or_url.removeprefix(URL_PREFIX))).strip(b"/")
