"""Sends calls to a cluster, follows its streams, and records all of it. It checks nothing."""

import asyncio
import random
import sys
import time
from collections.abc import Callable, Coroutine
from itertools import count
from typing import Any

from .cluster import Cluster, Node
from .codec import Struct, Variant, decode_value, encode_value
from .connection import CONNECTION_ERRORS, QueryChannel, open_connection
from .history import HistoryWriter, get_time_us
from .log_filter import LogFilter
from .protocol import GENERATION_SIZE

QUERY_TIMEOUT_S = 2.0
STREAM_SILENCE_TIMEOUT_S = 3.0
LIVENESS_TIMEOUT_S = 120.0
POLL_INTERVAL_S = 0.03
CLOSED_LOG_FOLLOW_S = 30
STATUS_QUERIES_PER_S = 100
ERROR_RESPONSE_INDEX = 0
# A response with a block or a BlockExtract starts with its index, then epoch, view and height.
HEIGHT_BYTES = slice(17, 25)


class LivenessError(Exception):
    """A liveness condition missed its deadline. The history already holds the details."""


def log_progress(message: str) -> None:
    print(time.strftime("%H:%M:%S"), message, file=sys.stderr, flush=True)


def get_response_height(response: bytes) -> int:
    return int.from_bytes(response[HEIGHT_BYTES], "little")


class Recorder:
    """The connections to every node, with each node's last status."""

    def __init__(
        self, cluster: Cluster, writer: HistoryWriter, seed: int, wire_version: int
    ) -> None:
        self.cluster, self.writer, self.wire_version = cluster, writer, wire_version
        self.random = random.Random(f"recorder {seed}")
        self.channels = {
            node: QueryChannel(node, cluster.chain_id, wire_version) for node in cluster.nodes
        }
        self.statuses: dict[Node, Struct] = {}
        self.stream_ids = count()
        self.log_filter = LogFilter()
        self.streamed_heights: dict[int, int] = {}  # The highest log height, by book generation.
        self.streamed_byte_count = 0
        self.tasks: set[asyncio.Task[None]] = set()
        self.task_errors: list[BaseException] = []

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.collect_task)
        return task

    def collect_task(self, task: asyncio.Task[None]) -> None:
        self.tasks.remove(task)
        if not task.cancelled() and (error := task.exception()):
            self.task_errors.append(error)

    def connect_nodes(self) -> None:
        for node, channel in self.channels.items():
            self.start_task(channel.maintain_connection())
            self.start_task(self.poll_status(node))

    async def stop_tasks(self) -> None:
        while self.tasks:
            for task in self.tasks:
                task.cancel()
            await asyncio.wait(self.tasks, timeout=1)

    async def send_query(self, node: Node, name: str, value: Any = None) -> Variant:
        """Return the Response, or the variant `Lost` if there is none."""
        if not self.channels[node].connection:
            return Variant("Lost")
        query, start_us = Variant(name, value), get_time_us()
        response = await self.channels[node].send_query(query, QUERY_TIMEOUT_S)
        encoded = encode_value("Query", query)
        self.writer.record_event(
            "call", node=node.name, start_us=start_us, query=encoded, response=response
        )
        decoded: Variant = decode_value("Response", response) if response else Variant("Lost")
        return decoded

    async def read_view(self, nodes: list[Node], name: str, value: Any) -> Any:
        """Send a query to random members of nodes until one answers without an error."""
        while True:
            response = await self.send_query(self.choose_node(nodes), name, value)
            if response.name not in ("Lost", "Error"):
                return response.value
            await asyncio.sleep(0.05)

    def choose_node(self, nodes: list[Node]) -> Node:
        """Prefer a node that answers, even if it is syncing or partitioned."""
        return self.random.choice([node for node in nodes if node in self.statuses] or nodes)

    async def poll_status(self, node: Node) -> None:
        while True:
            response = await self.send_query(node, "GetStatus")
            if response.name == "Status":
                self.statuses[node] = response.value
            else:
                self.statuses.pop(node, None)
            await asyncio.sleep(min(5, max(0.2, len(self.channels) / STATUS_QUERIES_PER_S)))

    def get_height(self, chain: str) -> int:
        """Return the highest height of `settlement` or `order_log` in the last statuses."""
        chains = [status[chain] for status in self.statuses.values() if status[chain]]
        return max((int(status["height"]) for status in chains), default=0)

    def get_book_generation(self) -> int:
        return max((int(row["book_generation"]) for row in self.statuses.values()), default=0)

    def filter_log_block(self, response: bytes) -> bytes:
        height = get_response_height(response)
        if height > self.streamed_heights.get(height // GENERATION_SIZE, 0):
            self.streamed_heights[height // GENERATION_SIZE] = height
            self.streamed_byte_count += len(response)
        return self.log_filter.filter_response(response)

    async def read_stream(self, node: Node, name: str, fields: Struct, item_limit: int) -> int:
        """Record up to item_limit items of one subscription, and return the height to resume at."""
        stream = {"node": node.name, "stream_id": next(self.stream_ids)}
        subscription, next_height = Variant(name, fields), int(fields.get("from_height", 0))
        try:
            async with open_connection(
                node, self.cluster.chain_id, self.wire_version
            ) as connection:
                encoded = encode_value("Subscription", subscription)
                self.writer.record_event("stream", **stream, subscription=encoded)
                connection.send_call(1, Variant("Subscribe", subscription))
                for _ in range(item_limit):
                    async with asyncio.timeout(STREAM_SILENCE_TIMEOUT_S):
                        _, response = await connection.read_response()
                    is_error = response[0] == ERROR_RESPONSE_INDEX
                    if name == "OrderLog" and not is_error:
                        response = self.filter_log_block(response)
                    self.writer.record_event("item", **stream, response=response)
                    if is_error:
                        break
                    if "from_height" in fields:
                        if get_response_height(response) != next_height:
                            break
                        next_height += 1
        except CONNECTION_ERRORS:
            pass
        return next_height

    async def follow_stream(self, nodes: list[Node], name: str, fields: Struct) -> None:
        """Follow a subscription forever, resuming on another node at random points."""
        while True:
            node, item_limit = self.choose_node(nodes), self.random.randint(20, 1000)
            next_height = await self.read_stream(node, name, fields, item_limit)
            if "from_height" in fields:
                fields = fields | {"from_height": next_height}
            await asyncio.sleep(0.05)

    async def follow_order_log(self, first_height: int) -> None:
        """Follow the log of the current book generation, and then of each later one."""
        for generation in count(first_height // GENERATION_SIZE):
            fields = {"from_height": max(first_height, generation * GENERATION_SIZE + 1)}
            task = self.start_task(self.follow_stream(self.cluster.matchers, "OrderLog", fields))
            while self.get_book_generation() <= generation:
                await asyncio.sleep(0.1)
            asyncio.get_running_loop().call_later(CLOSED_LOG_FOLLOW_S, task.cancel)

    async def wait_until(
        self,
        name: str,
        list_pending: Callable[[], list[str]],
        timeout_s: float = LIVENESS_TIMEOUT_S,
    ) -> None:
        """Wait until list_pending returns nothing, or raise LivenessError at the deadline."""
        start = time.monotonic()
        while (pending := list_pending()) and time.monotonic() - start < timeout_s:
            if self.task_errors:
                raise self.task_errors[0]
            await asyncio.sleep(POLL_INTERVAL_S)
        elapsed_s = round(time.monotonic() - start, 1)
        self.writer.record_event("wait", name=name, elapsed_s=elapsed_s, pending=pending)
        log_progress(f"  {name}: {pending or 'ok'} after {elapsed_s} s")
        if pending:
            raise LivenessError(name)

    async def wait_for_tasks(
        self, name: str, tasks: dict[str, asyncio.Task[None]], timeout_s: float = LIVENESS_TIMEOUT_S
    ) -> None:
        await self.wait_until(
            name, lambda: [key for key, task in tasks.items() if not task.done()], timeout_s
        )
        for task in tasks.values():
            task.result()
