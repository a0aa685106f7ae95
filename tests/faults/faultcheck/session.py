"""The phases of a recording, and the liveness conditions between them."""

import asyncio
from collections.abc import Awaitable, Callable

from .client import ExchangeClient
from .cluster import Node
from .codec import Struct, Variant
from .recorder import LivenessError, Recorder, log_progress
from .workload import Workload

PROGRESS_ACK_COUNT = 20
PROGRESS_TRANSACTION_COUNT = 2
FINAL_READ_NODE_LIMIT = 50


class Session:
    """One recording. Every node must be up at its start and at its end."""

    def __init__(self, recorder: Recorder, request_rate: float) -> None:
        self.recorder, self.cluster = recorder, recorder.cluster
        self.client = ExchangeClient(recorder)
        self.workload = Workload(self.client, request_rate)
        self.active_matchers: list[Node] = []

    async def record_history(self, inject_faults: Callable[[], Awaitable[None]]) -> None:
        recorder = self.recorder
        try:
            recorder.connect_nodes()
            await self.wait_for_recovery("start")
            await self.wait_for_task("setup", self.workload.set_up)
            self.workload.start_clients()
            await self.wait_for_progress("first trades")
            log_progress("recording")
            await inject_faults()
            await self.wait_for_recovery("final recovery")
            await self.wait_for_progress("final progress")
            await self.finish_recording()
        except LivenessError:
            log_progress("a liveness deadline passed; checking the partial history")
        finally:
            await recorder.stop_tasks()

    async def wait_for_task(self, name: str, run_task: Callable[[], Awaitable[None]]) -> None:
        async def await_task() -> None:
            await run_task()

        await self.recorder.wait_for_tasks(name, {name: self.recorder.start_task(await_task())})

    async def read_active_matchers(self) -> None:
        members = (await self.client.read_ledger())["epochs"][-1]["matcher_set"]["members"]
        keys = {member["node_key"] for member in members}
        self.active_matchers = [node for node in self.cluster.matchers if node.node_key in keys]

    def find_recovery_gap(self, node: Node, heights: dict[str, int]) -> str | None:
        status = self.recorder.statuses.get(node)
        if not status or not status["is_ready"]:
            return "syncing" if status else "no answer"
        for chain, height in heights.items():
            if status[chain] and status[chain]["height"] <= height:
                return f"{chain} height {status[chain]['height']} is not above {height}"
        if node.role == "validator" and not status["settlement"]["is_voting"]:
            return "not voting"
        if node in self.active_matchers:
            if not status["order_log"]["is_voting"]:
                return "not voting"
            return None if status["accepts_requests"] else "not accepting requests"
        return None

    async def wait_for_recovery(self, name: str) -> None:
        """Wait until every node is past the current heights, and every member votes."""
        heights = {chain: self.recorder.get_height(chain) for chain in ("settlement", "order_log")}
        ledger_task = self.recorder.start_task(self.read_active_matchers())

        def list_gaps() -> list[str]:
            gaps = {node.name: self.find_recovery_gap(node, heights) for node in self.cluster.nodes}
            pending = [f"{name}: {gap}" for name, gap in gaps.items() if gap]
            return pending if ledger_task.done() else [*pending, "no ledger view"]

        await self.recorder.wait_until(name, list_gaps)

    async def wait_for_progress(self, name: str) -> None:
        """Wait for new acks, final transactions, and settled receipt batches."""
        client = self.client
        ack_count = client.ack_count + PROGRESS_ACK_COUNT
        transaction_count = client.transaction_count + PROGRESS_TRANSACTION_COUNT
        settlement_task = self.recorder.start_task(self.wait_for_settlement())

        def list_gaps() -> list[str]:
            conditions = {
                "no new acks": client.ack_count >= ack_count,
                "no new transactions": client.transaction_count >= transaction_count,
                "no new receipt batches": settlement_task.done(),
            }
            return [gap for gap, is_met in conditions.items() if not is_met]

        await self.recorder.wait_until(name, list_gaps)

    async def wait_for_settlement(self) -> None:
        sequence = (await self.client.read_ledger())["next_batch_sequence"] + 5
        while (await self.client.read_ledger())["next_batch_sequence"] < sequence:
            await asyncio.sleep(0.2)

    async def finish_recording(self) -> None:
        recorder = self.recorder
        self.workload.is_stopping = True
        await recorder.wait_for_tasks("every call has an outcome", self.workload.write_tasks)
        await self.wait_for_task("every receipt is resolved", self.wait_for_resolution)
        nodes = self.cluster.nodes
        tasks = {node.name: recorder.start_task(self.read_accounts(node)) for node in nodes}
        await recorder.wait_for_tasks("every node answers a final read", tasks)
        heights = {"Blocks": self.client.height, "OrderLog": self.client.log_height}
        tasks = {}
        for node in [node for node in nodes if node.is_archive]:
            name = "Blocks" if node.role == "validator" else "OrderLog"
            tasks[node.name] = recorder.start_task(self.read_archive(node, name, heights[name]))
        await recorder.wait_for_tasks("every archive serves the whole history", tasks)
        recorder.writer.record_event("end", heights=heights)

    async def wait_for_resolution(self) -> None:
        """Wait until no account has pending funds, and advance the client's heights."""
        client = self.client
        for _ in range(2):  # The second pass sees any copy of a request that was still in flight.
            await asyncio.sleep(1)
            for account in self.workload.accounts:
                while any(funds["pending"] for funds in await self.read_funds(account.account_id)):
                    await asyncio.sleep(0.1)
        client.height = max(client.height, self.recorder.get_height("settlement"))

    async def read_funds(self, account_id: int) -> list[Struct]:
        client = self.client
        fields = {"account": account_id, "min_log_height": client.log_height}
        view = await self.recorder.read_view(self.cluster.matchers, "GetTradingAccount", fields)
        client.log_height = max(client.log_height, view["position"]["log_height"])
        client.height = max(client.height, view["position"]["settlement_height"])
        funds: list[Struct] = view["account"]["funds"]
        return funds

    async def read_accounts(self, node: Node) -> None:
        """Read the fee account, and on a small cluster every account, from node."""
        account_ids = [self.cluster.genesis["parameters"]["fee_account"]]
        if len(self.cluster.nodes) <= FINAL_READ_NODE_LIMIT:
            account_ids += [account.account_id for account in self.workload.accounts]
        for account_id in account_ids:
            fields = {"selector": Variant("Id", account_id), "min_height": self.client.height}
            view = await self.recorder.read_view([node], "GetAccount", fields)
            self.client.height = max(self.client.height, view["height"])

    async def read_archive(self, node: Node, name: str, last_height: int) -> None:
        height = self.workload.first_heights[name]
        while height <= last_height:
            item_limit = last_height + 1 - height
            fields = {"from_height": height}
            height = await self.recorder.read_stream(node, name, fields, item_limit)
            await asyncio.sleep(0.2)
