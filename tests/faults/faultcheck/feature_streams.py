"""The order-level feed, the account and status streams, order history and statements."""

import asyncio
from contextlib import aclosing

from .cluster import Node
from .feature_workload import FeatureWorkload
from .gateway_client import GatewayClient


class FeatureStreams:
    """`cursors` holds each topic's last cursor."""

    def __init__(self, features: FeatureWorkload, gateway_client: GatewayClient) -> None:
        self.features, self.gateway_client = features, gateway_client
        self.recorder, self.random = features.recorder, features.random
        self.account_ids = [trader.account_id for trader in features.traders[:3]]
        topics = ["markets", *(f"book_orders:{market}" for market in features.markets)]
        topics += [f"book:{features.markets[2]}:5"]
        topics += [f"{name}:{key}" for key in self.account_ids for name in ("balances", "orders")]
        self.cursors: dict[str, str | None] = dict.fromkeys(topics)
        first_height = features.workload.first_heights["Blocks"]
        for market in features.markets[:2]:
            self.cursors[f"aggregated_trades:{market}"] = str(first_height)

    def start_clients(self) -> None:
        for topic in self.cursors:
            self.recorder.start_task(self.follow_topic(topic))
        self.features.workload.start_loop(self.read_order_history, 0.5)

    async def follow_topic(self, topic: str) -> None:
        """Follow a topic forever, resuming on a random gateway or relay at random points."""
        while True:
            name, url = self.gateway_client.choose_stream_server()
            remaining_count = self.random.randint(20, 500)
            subscription = {"op": "subscribe", "topic": topic, "after": self.cursors[topic]}
            messages = self.gateway_client.http.read_messages(
                name, f"feature {topic}", url, subscription
            )
            async with aclosing(messages):
                async for message in messages:
                    self.cursors[topic] = message.get("cursor") or self.cursors[topic]
                    remaining_count -= 1
                    if message["type"] == "error" or not remaining_count:
                        break
            await asyncio.sleep(0.2)

    async def read_order_history(self) -> None:
        node = self.random.choice(self.gateway_client.gateways)
        path = f"accounts/{self.random.choice(self.features.traders).account_id}/order-history"
        await self.gateway_client.send_get(node, "order history", path, {}, limit=30)

    async def read_pages(self, node: Node, name: str, path: str, **query: object) -> None:
        """Record every page from the first, each with its index in the context."""
        page_index = 0
        while True:
            event = await self.gateway_client.send_get(
                node, name, path, {"page_index": page_index}, **query
            )
            if event["status"] != 200:
                await asyncio.sleep(0.2)
            elif event["body"]["next_cursor"]:
                query["after"], page_index = event["body"]["next_cursor"], page_index + 1
            else:
                return

    async def read_history(self, node: Node) -> None:
        for account_id in self.account_ids:
            path = f"accounts/{account_id}"
            await self.read_pages(
                node, "order scan", f"{path}/order-history", after="start", limit=1000
            )
            await self.read_pages(node, "statement", f"{path}/statement", from_us=0)
