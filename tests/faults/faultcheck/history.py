"""The recorded history, which is the checkers' only input.

`events.jsonl` has one event per line. Its Borsh fields are (offset, length) pairs in `frames.bin`,
which holds each distinct Borsh value once. Order log blocks are stored as `LogFilter` leaves them.

| kind | Fields besides `time_us` |
|---|---|
| setup | genesis, markets, assets, ledger: what the recorder listed, and the ledger before that |
| adapter | account: the one that the adapter trades |
| call | node, start_us, query, response (null if there was none) |
| stream | node, stream_id, subscription |
| item | node, stream_id, response |
| http | node, start_us, name, context, status, body: status is null if there was no response |
| message | node, stream_id, topic, body |
| session request | account, request_id, session_id, sequence, is_order, copy_count, answer |
| session answer | node, account, body: one WebSocket message |
| program | client, account, call, result: one call of a shipped client |
| archive | node, name, first_height, last_height: the recorder starts to read this range back |
| fault | name, nodes |
| start, exit | node; an exit also has status and expected_status |
| wait | name, elapsed_s, pending: what a liveness condition still lacked at its deadline |
| end | ranges: the recording finished, and these heights of each chain were read back |
"""

import json
import time
from collections import defaultdict
from collections.abc import Callable
from functools import cached_property, wraps
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, TypeVar

from blake3 import blake3

from .codec import Struct, Variant, decode_value
from .protocol import compute_digest

Parameters = ParamSpec("Parameters")
Value = TypeVar("Value")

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


def intern_batch_bodies(response: Variant, bodies: dict[bytes, bytes]) -> None:
    """Keep one copy of each batch body, although blocks from different nodes differ in proofs."""
    if response.name == "OrderLogBlock":
        for payload in response.value["payloads"]:
            intern_batch_bodies(payload, bodies)
    elif response.name in ("Block", "Settlement"):
        for batch in response.value["payloads"]:
            batch["body"] = bodies.setdefault(batch["body"], batch["body"])


class History:
    """The decoded events of a history directory, by kind. Equal frames share one value."""

    def __init__(self, directory: Path) -> None:
        self.derived_values: dict[object, Any] = {}
        self.events: dict[str, list[Struct]] = defaultdict(list)
        values: dict[tuple[str, int], Any] = {}
        bodies: dict[bytes, bytes] = {}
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
                        if name == "response":
                            intern_batch_bodies(values[name, offset], bodies)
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
        return group_responses(self)[name]

    def list_http_calls(self, name: str, status: int | None = 200) -> list[Struct]:
        """Return the calls with this name and status. None selects any status."""
        events = self.events["http"]
        return [row for row in events if row["name"] == name and status in (None, row["status"])]

    def list_messages(self, topic_prefix: str) -> list[Struct]:
        return [row for row in self.events["message"] if row["topic"].startswith(topic_prefix)]


def cache_in_history(
    function: Callable[Concatenate[History, Parameters], Value],
) -> Callable[Concatenate[History, Parameters], Value]:
    """Keep each result in `derived_values`, which a change of the events must replace."""

    @wraps(function)
    def get_result(
        history: History, /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> Value:
        key = function, args, *kwargs.items()
        if key not in history.derived_values:
            history.derived_values[key] = function(history, *args, **kwargs)
        result: Value = history.derived_values[key]
        return result

    return get_result


@cache_in_history
def group_responses(history: History) -> dict[str, list[tuple[Struct, Any]]]:
    groups = defaultdict(list)
    for event in history.events["call"] + history.events["item"]:
        if event["response"]:
            groups[event["response"].name].append((event, event["response"].value))
    return groups
