"""The traffic on the gateways' REST and WebSocket APIs. Each call goes to a random gateway."""

import asyncio
from collections import deque
from contextlib import aclosing
from typing import Any

from .cluster import Node
from .codec import Struct, encode_value
from .http_recorder import HttpRecorder
from .relays import get_relay_url
from .workload import Workload

MAX_PAGE_SIZE = 1000


class GatewayClient:
    """`cursors` holds each WebSocket topic's last cursor."""

    def __init__(self, workload: Workload, http: HttpRecorder, relays: list[str]) -> None:
        self.relays = relays
        self.workload, self.http, self.client = workload, http, workload.client
        self.recorder, self.random = workload.recorder, workload.random
        self.gateways = workload.client.cluster.gateways
        self.account = workload.accounts[0]
        account_id, market = self.account.account_id, workload.markets[0]
        self.fill_paths = {f"trades:{key}": f"markets/{key}/trades" for key in workload.markets}
        self.fill_paths[f"fills:{account_id}"] = f"accounts/{account_id}/fills"
        self.cursors: dict[str, str | None] = dict.fromkeys(self.fill_paths, "start")
        self.cursors["blocks"] = str(workload.first_heights["Blocks"] - 1)
        self.cursors |= {f"book:{market}": None, f"orders:{account_id}": None}
        self.final_ids: dict[str, list[str]] = {topic: [] for topic in self.fill_paths}
        self.certified_ids: set[str] = set()  # Not yet seen as final.
        self.recent_ids: deque[str] = deque(maxlen=100)

    def start_clients(self) -> None:
        for topic in self.cursors:
            self.recorder.start_task(self.follow_topic(topic))
        for run_step in (self.read_random_page, self.look_up_random_fill, self.read_views):
            self.workload.start_loop(run_step, 0.15)
        self.workload.start_loop(self.submit_request, 0.1)

    async def send_get(
        self, node: Node, name: str, path: str, context: Struct, **query: Any
    ) -> Struct:
        url = f"{node.url}/v1/{path}"
        return await self.http.send_call(node.name, name, context | query, "GET", url, params=query)

    def choose_stream_server(self) -> tuple[str, str]:
        """Return the name and the WebSocket URL of a gateway or a relay."""
        if self.relays and self.random.random() < 0.6:
            name = self.random.choice(self.relays)
            return name, f"{get_relay_url(name)}/v1/stream"
        node = self.recorder.choose_node(self.gateways)
        return node.name, f"{node.url}/v1/stream"

    async def follow_topic(self, topic: str) -> None:
        """Follow a topic forever, resuming on a random server at random points."""
        while True:
            (name, url), remaining_count = (
                self.choose_stream_server(),
                self.random.randint(20, 1000),
            )
            subscription = {"op": "subscribe", "topic": topic, "after": self.cursors[topic]}
            messages = self.http.read_messages(name, topic, url, subscription)
            async with aclosing(messages):
                async for message in messages:
                    self.track_message(topic, message)
                    remaining_count -= 1
                    if message["type"] == "error" or not remaining_count:
                        break
            await asyncio.sleep(0.2)

    def track_message(self, topic: str, message: Struct) -> None:
        self.cursors[topic] = message.get("cursor") or self.cursors[topic]
        if message["type"] != "fill":
            return
        fill_id = message["data"]["id"]
        self.recent_ids.append(fill_id)
        if message.get("cursor"):
            self.final_ids[topic].append(fill_id)
            self.certified_ids.discard(fill_id)
        elif topic.startswith("trades:"):
            self.certified_ids.add(fill_id)

    async def read_status(self, node: Node) -> Struct:
        """Return what node has claimed to know before the next call."""
        event = await self.send_get(node, "status", "status", {})
        status = event["body"] if event["status"] == 200 else {}
        return {"indexed_height": int(status.get("indexed_height", 0))}

    async def read_page(self, node: Node, topic: str, **query: Any) -> Struct:
        context = {"topic": topic} | await self.read_status(node)
        return await self.send_get(node, "page", self.fill_paths[topic], context, **query)

    async def read_random_page(self) -> None:
        topic = self.random.choice(list(self.fill_paths))
        query: Struct = {"limit": self.random.randint(1, 30)}
        ids = self.final_ids[topic][-self.random.choice((20, 10**9)) :]
        if ids and (direction := self.random.choice(("after", "before", None))):
            query[direction] = self.random.choice(ids)
        await self.read_page(self.random.choice(self.gateways), topic, **query)

    async def look_up_fill(self, node: Node, fill_id: str, *, is_last: bool = False) -> Struct:
        context = {"id": fill_id, "is_last": is_last} | await self.read_status(node)
        return await self.send_get(node, "fill", f"fills/{fill_id}", context)

    async def look_up_random_fill(self) -> None:
        choices = self.recent_ids, sorted(self.certified_ids), *self.final_ids.values()
        if ids := self.random.choice(choices):
            await self.look_up_fill(self.random.choice(self.gateways), self.random.choice(ids))

    async def read_until_indexed(self, node: Node) -> None:
        """Read recent fills without a pause, until node has indexed the current height."""
        height = self.client.height
        while (await self.read_status(node))["indexed_height"] < height:
            topic = self.random.choice(list(self.fill_paths))
            await self.read_page(node, topic, limit=1)
            for fill_id in self.final_ids[topic][-1:]:
                await self.look_up_fill(node, fill_id)
            await asyncio.sleep(0.01)

    async def read_views(self) -> None:
        node, client = self.random.choice(self.gateways), self.client
        path = f"accounts/{self.random.choice(self.workload.accounts).account_id}"
        await self.send_get(node, "account", path, {}, min_height=client.height)
        path = f"markets/{self.random.choice(self.workload.markets)}/book"
        await self.send_get(node, "book", path, {}, min_log_height=client.log_height)

    async def submit_request(self) -> None:
        """Send a request once, so that the gateway's answer covers every copy of it."""
        signed = self.client.sign_request(self.account, [self.workload.create_action(self.account)])
        node = self.recorder.choose_node(self.gateways)
        context = {name: signed["request"][name] for name in ("account", "request_id")}
        body = {"borsh": encode_value("SignedRequest", signed).hex()}
        url = f"{node.url}/v1/requests"
        await self.http.send_call(node.name, "request", context, "POST", url, json=body)

    async def scan_topic(self, node: Node, topic: str) -> str:
        """Read every page from `start`, and return the last cursor."""
        cursor = "start"
        while True:
            event = await self.read_page(node, topic, after=cursor, limit=MAX_PAGE_SIZE)
            if event["status"] != 200:
                await asyncio.sleep(0.1)
                continue
            cursor = event["body"]["fills"][-1]["id"] if event["body"]["fills"] else cursor
            if not event["body"]["next_cursor"]:
                return cursor

    async def read_history(self, node: Node, height: int) -> None:
        """Read all that node has indexed, and wait for the streams. Nothing may trade any more."""
        while (await self.read_status(node))["indexed_height"] < height:
            await asyncio.sleep(0.1)
        for topic in self.fill_paths:
            last_cursor = await self.scan_topic(node, topic)
            while self.cursors[topic] != last_cursor:
                await asyncio.sleep(0.1)
        while int(self.cursors["blocks"] or 0) < height:
            await asyncio.sleep(0.1)
        for fill_id in sorted(self.certified_ids):
            await self.look_up_fill(node, fill_id, is_last=True)
        for market in self.workload.markets:
            path, context = f"markets/{market}/candles", {"market": market}
            await self.send_get(node, "candles", path, context, interval_s=60, limit=MAX_PAGE_SIZE)
