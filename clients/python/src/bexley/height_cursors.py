"""Converts a fill topic's first cursor for a gateway of release 0.4.0, which refuses a height."""

import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from .codec import decode_json
from .errors import GatewayError

_HEIGHT_CURSOR_PATTERN = re.compile(r"4294967295-\d+-(\d+)")
_FILL_PATHS = {"fills": "/accounts/{}/fills", "trades": "/markets/{}/trades"}


@dataclass(frozen=True)
class _Fill:
    id: str
    height: int | None


@dataclass(frozen=True)
class _FillPage:
    fills: list[_Fill]
    next_cursor: str | None


@dataclass(frozen=True)
class _IndexedHeights:
    first_fill_height: int
    indexed_height: int


def convert_height_cursor(
    read_path: Callable[[str], Any], topic: str, cursor: str | None
) -> str | None:
    """Returns the equivalent of `cursor` on the gateway of `read_path`, for immediate use.

    Returns `None` if `cursor` is not a height, or if that gateway has not reached it.
    """
    name, _, number = topic.partition(":")
    match = _HEIGHT_CURSOR_PATTERN.fullmatch(cursor or "")
    if not match or name not in _FILL_PATHS:
        return None
    height = int(match[1])
    if decode_json(_IndexedHeights, read_path("/status")).indexed_height < height:
        return None
    path, query = _FILL_PATHS[name].format(number) + "?limit=1000", ""
    while True:
        page = decode_json(_FillPage, read_path(path + query))
        for fill in reversed(page.fills):
            if fill.height is not None and fill.height <= height:
                return fill.id
        if page.next_cursor is None:
            break
        query = f"&before={page.next_cursor}"
    if decode_json(_IndexedHeights, read_path("/status")).first_fill_height > height + 1:
        message = f"the fills after height {height} are older than fill_retention_hours"
        raise GatewayError("fill_pruned", message)
    return "start"
