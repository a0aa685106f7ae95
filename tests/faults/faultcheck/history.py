"""The recorded history, which is the checkers' only input.

`events.jsonl` has one event per line. Its Borsh fields are (offset, length) pairs in `frames.bin`,
which holds each distinct Borsh value once.

| kind | Fields besides `time_us` |
|---|---|
| setup | genesis, markets, assets, ledger: what the recorder listed, and the ledger before that |
| call | node, start_us, query, response (null if there was none) |
| stream | node, stream_id, subscription |
| item | node, stream_id, response |
| fault | name, nodes |
| start, exit | node; an exit also has status and expected_status |
| wait | name, elapsed_s, pending: what a liveness condition still lacked at its deadline |
| end | heights: the recording finished, and each chain was read back up to these |
"""

import json
import time
from collections import defaultdict
from functools import cached_property
from pathlib import Path
from typing import Any

from blake3 import blake3

from .codec import Struct, decode_value
from .protocol import compute_digest

FRAME_TYPES = {
    "genesis": "GenesisHeader",
    "ledger": "LedgerView",
    "query": "Query",
    "subscription": "Subscription",
    "response": "Response",
}


def get_time_us() -> int:
    return time.time_ns() // 1000


class HistoryWriter:
    """Appends events to a history directory."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True)
        self.event_file = (directory / "events.jsonl").open("w")
        self.frame_file = (directory / "frames.bin").open("wb")
        self.locations: dict[bytes, tuple[int, int]] = {}

    def record_event(self, kind: str, **fields: Any) -> None:
        for name in FRAME_TYPES.keys() & fields.keys():
            fields[name] = fields[name] and self.store_frame(fields[name])
        print(json.dumps({"kind": kind, "time_us": get_time_us()} | fields), file=self.event_file)

    def store_frame(self, frame: bytes) -> tuple[int, int]:
        digest = blake3(frame).digest()
        if digest not in self.locations:
            self.locations[digest] = self.frame_file.tell(), len(frame)
            self.frame_file.write(frame)
        return self.locations[digest]

    def close(self) -> None:
        self.event_file.close()
        self.frame_file.close()


class History:
    """The decoded events of a history directory, by kind. Equal frames share one value."""

    def __init__(self, directory: Path) -> None:
        self.events: dict[str, list[Struct]] = defaultdict(list)
        values: dict[tuple[str, int], Any] = {}
        with (
            (directory / "events.jsonl").open() as event_file,
            (directory / "frames.bin").open("rb") as frame_file,
        ):
            for event in map(json.loads, event_file):
                for name in [name for name in FRAME_TYPES if event.get(name)]:
                    offset, length = event[name]
                    if (name, offset) not in values:
                        frame_file.seek(offset)
                        frame = frame_file.read(length)
                        values[name, offset] = decode_value(FRAME_TYPES[name], frame)
                    event[name] = values[name, offset]
                self.events[event["kind"]].append(event)

    @cached_property
    def setup(self) -> Struct:
        return self.events["setup"][0]

    @cached_property
    def genesis(self) -> Struct:
        genesis: Struct = self.setup["genesis"]
        return genesis

    @cached_property
    def chain_id(self) -> bytes:
        return compute_digest("GenesisHeader", self.genesis)

    def list_responses(self, name: str) -> list[tuple[Struct, Any]]:
        """Return each call or stream item whose Response is the variant name, with its value."""
        return [
            (event, event["response"].value)
            for event in self.events["call"] + self.events["item"]
            if event["response"] and event["response"].name == name
        ]
