"""The phases of a recording, and the liveness conditions between them."""

import asyncio
import csv
import subprocess
import time
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import cycle, islice
from pathlib import Path

from .adapter_client import AdapterClient
from .allowance_client import AllowanceClient
from .client import Account, ExchangeClient
from .cluster import Node
from .codec import Struct, Variant
from .feature_streams import FeatureStreams
from .feature_workload import MARKET_PROFILES, FeatureWorkload
from .gateway_client import GatewayClient
from .http_recorder import HttpRecorder
from .protocol import GENERATION_SIZE
from .recorder import LIVENESS_TIMEOUT_S, LivenessError, Recorder, log_progress
from .relays import RELAY_PORTS, run_relay
from .resending_client import ResendingClient
from .sizes import Size
from .validators import apply_change
from .workload import Workload

PROGRESS_ACK_COUNT = 20
PROGRESS_TRANSACTION_COUNT = 2
FINAL_READ_NODE_LIMIT = 50
SHARD_START_DELAY_S = 10
MIN_ARCHIVE_BYTES_PER_S = 5_000_000  # Sets the timeout only for a log of more than 600 MB.


class Session:
    """One recording. Every node must be up at its start and at its end."""

    def __init__(self, recorder: Recorder, size: Size, binary: Path, output: Path) -> None:
        self.recorder, self.cluster, self.binary = recorder, recorder.cluster, binary
        self.client = ExchangeClient(recorder)
        self.output, self.feature_request_rate = output, size.feature_request_rate
        market_count = len(MARKET_PROFILES) if size.feature_request_rate else 0
        self.workload = Workload(self.client, size.request_rate, market_count)
        self.features: FeatureWorkload | None = None
        self.feature_streams: FeatureStreams | None = None
        self.active_matchers: list[Node] = []
        self.active_validators: list[Node] = []
        self.http = HttpRecorder(recorder)
        self.gateway_client: GatewayClient | None = None
        self.adapter_client = AdapterClient(self.workload, self.http, binary, output / "adapter")
        self.resending_client = ResendingClient(self.workload, self.http, size.session_request_rate)
        self.reads_from_genesis = False
        self.background_loads: list[subprocess.Popen[bytes]] = []

    async def record_history(self, inject_faults: Callable[[], Awaitable[None]]) -> None:
        recorder = self.recorder
        try:
            recorder.connect_nodes()
            await self.wait_for_recovery("start")
            await self.wait_for_task("setup", self.workload.set_up)
            await self.wait_for_task("clients", self.start_clients)
            await self.wait_for_task("allowances", AllowanceClient(self.workload).start_clients)
            if self.feature_request_rate:
                await self.wait_for_task("features", self.start_feature_clients)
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
            await self.http.session.close()

    async def start_clients(self) -> None:
        self.workload.start_clients()
        if self.cluster.gateways:
            relays = list(RELAY_PORTS) if self.feature_request_rate else []
            for name in relays:
                self.recorder.start_task(run_relay(self.recorder, self.binary, name, self.output))
            self.gateway_client = GatewayClient(self.workload, self.http, relays)
            self.gateway_client.start_clients()
            await self.adapter_client.start_clients()
            await self.resending_client.start_clients()

    async def start_feature_clients(self) -> None:
        self.features = FeatureWorkload(self.workload, self.feature_request_rate)
        await self.features.start_clients()
        if self.gateway_client:
            self.feature_streams = FeatureStreams(self.features, self.gateway_client)
            self.feature_streams.start_clients()

    async def start_background_load(self, trace: Path, binaries: list[Path]) -> None:
        """Start each binary's `bench` on a shard, and wait until an account of trace has traded."""
        with trace.open() as trace_file:
            account_ids = [int(row["account"]) for row in islice(csv.DictReader(trace_file), 50)]
        options = f"--directory={self.cluster.directory}", f"--trace={trace}"
        start_at = int(time.time()) + SHARD_START_DELAY_S
        for index, binary in enumerate(binaries):
            shard = f"--shard={index}/{len(binaries)}", f"--start-at={start_at}"
            command = [str(binary), "bench", *options, *(shard if len(binaries) > 1 else ())]
            with trace.with_name(f"bench-{index}.log").open("w") as log_file:
                self.background_loads.append(
                    subprocess.Popen(command, stdout=log_file, stderr=log_file)
                )
        await self.wait_for_task("background load", partial(self.wait_for_orders, account_ids))

    async def wait_for_orders(self, account_ids: list[int]) -> None:
        for account_id in cycle(account_ids):
            if any(funds["reserved"] for funds in await self.read_funds(account_id)):
                return
            await asyncio.sleep(0.02)

    async def wait_for_task(self, name: str, run_task: Callable[[], Awaitable[None]]) -> None:
        async def await_task() -> None:
            await run_task()

        await self.recorder.wait_for_tasks(name, {name: self.recorder.start_task(await_task())})

    async def read_active_members(self) -> None:
        ledger = await self.client.read_ledger()
        matchers = ledger["epochs"][-1]["matcher_set"]["members"]
        validators, epoch = self.cluster.genesis["validators"], 0
        while epoch < ledger["validator_epoch"]:
            fields = {"first_epoch": epoch}
            for row in await self.recorder.read_view(self.cluster.nodes, "GetHandovers", fields):
                validators, epoch = apply_change(validators, row["change"]), epoch + 1
        keys = {member["node_key"] for member in matchers + validators}
        self.active_matchers = [node for node in self.cluster.matchers if node.node_key in keys]
        self.active_validators = [node for node in self.cluster.validators if node.node_key in keys]

    def find_recovery_gap(self, node: Node, heights: dict[str, int]) -> str | None:
        status = self.recorder.statuses.get(node)
        if not status or not status["is_ready"]:
            return "syncing" if status else "no answer"
        for chain, height in heights.items():
            if status[chain] and status[chain]["height"] <= height:
                return f"{chain} height {status[chain]['height']} is not above {height}"
        if node in self.active_validators and not status["settlement"]["is_voting"]:
            return "not voting"
        if node in self.active_matchers:
            if not status["order_log"]["is_voting"]:
                return "not voting"
            return None if status["accepts_requests"] else "not accepting requests"
        return None

    async def wait_for_recovery(self, name: str) -> None:
        """Wait until every node is past the current heights, and every member votes.

        A node that catches up only once the background load has ended fails this wait.
        """
        heights = {chain: self.recorder.get_height(chain) for chain in ("settlement", "order_log")}
        ledger_task = self.recorder.start_task(self.read_active_members())

        def list_gaps() -> list[str]:
            gaps = {node.name: self.find_recovery_gap(node, heights) for node in self.cluster.nodes}
            pending = [f"{name}: {gap}" for name, gap in gaps.items() if gap]
            if any(process.poll() is not None for process in self.background_loads):
                pending.append("the background load has ended")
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

    async def start_rotation(self, *options: str) -> asyncio.subprocess.Process:
        name = "close epoch" if options else "rotate"
        self.recorder.writer.record_event("fault", name=name, nodes=[])
        log_progress(f"  {name}")
        command = "admin", "rotate-matchers", "--directory", str(self.cluster.directory), *options
        return await asyncio.create_subprocess_exec(
            self.binary, *command, stdout=asyncio.subprocess.DEVNULL
        )

    async def wait_for_rotation(self, process: asyncio.subprocess.Process) -> None:
        await self.recorder.wait_until(
            "rotation", lambda: [] if process.returncode == 0 else [f"status {process.returncode}"]
        )

    async def finish_recording(self) -> None:
        recorder = self.recorder
        self.workload.is_stopping = True
        await recorder.wait_for_tasks("every call has an outcome", self.workload.write_tasks)
        if self.features:  # A stop or an auction could still trade.
            await self.wait_for_task("every order is cancelled", self.features.cancel_orders)
        await self.wait_for_task("every receipt is resolved", self.wait_for_resolution)
        nodes = self.cluster.nodes
        tasks = {node.name: recorder.start_task(self.read_accounts(node)) for node in nodes}
        await recorder.wait_for_tasks("every node answers a final read", tasks)
        if self.gateway_client:
            await self.read_gateways(self.gateway_client)
        ranges = self.list_ranges()
        await self.read_archives(ranges)
        recorder.writer.record_event("end", ranges=ranges)

    async def read_gateways(self, gateway_client: GatewayClient) -> None:
        recorder, height = self.recorder, self.client.height
        tasks = {
            node.name: recorder.start_task(gateway_client.read_history(node, height))
            for node in self.cluster.gateways
        }
        await recorder.wait_for_tasks("every gateway serves and streams every fill", tasks)
        await self.wait_for_task(
            "the adapter resolves every order", self.adapter_client.read_history
        )
        for node in self.cluster.gateways if self.feature_streams else []:
            assert self.feature_streams
            read_history = partial(self.feature_streams.read_history, node)
            await self.wait_for_task(f"{node.name} serves orders and statements", read_history)

    def list_ranges(self) -> dict[str, list[tuple[int, int]]]:
        """Return the first and last heights of what an archive must hold, by subscription."""
        client, first_heights = self.client, self.workload.first_heights
        if self.reads_from_genesis:
            first_heights = dict.fromkeys(first_heights, 1)
        log_ends = self.recorder.streamed_heights | {
            client.log_height // GENERATION_SIZE: client.log_height
        }
        log_ranges = [
            (max(first_heights["OrderLog"], generation * GENERATION_SIZE + 1), last_height)
            for generation, last_height in sorted(log_ends.items())
        ]
        return {"Blocks": [(first_heights["Blocks"], client.height)], "OrderLog": log_ranges}

    async def read_archives(
        self, ranges: dict[str, list[tuple[int, int]]], nodes: list[Node] | None = None
    ) -> None:
        recorder, tasks = self.recorder, {}
        for node in nodes or [node for node in self.cluster.nodes if node.is_archive]:
            name = "Blocks" if node.role == "validator" else "OrderLog"
            for first_height, last_height in ranges[name]:
                task = recorder.start_task(self.read_archive(node, name, first_height, last_height))
                tasks[f"{node.name} from height {first_height}"] = task
        timeout_s = max(LIVENESS_TIMEOUT_S, recorder.streamed_byte_count / MIN_ARCHIVE_BYTES_PER_S)
        await recorder.wait_for_tasks("every archive serves the whole history", tasks, timeout_s)

    def list_accounts(self) -> list[Account]:
        return [*self.workload.accounts, *(self.features.traders if self.features else [])]

    async def wait_for_resolution(self) -> None:
        """Wait until no account has pending funds, and advance the client's heights."""
        client = self.client
        for _ in range(2):  # The second pass sees any copy of a request that was still in flight.
            await asyncio.sleep(1)
            for account in self.list_accounts():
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
            account_ids += [account.account_id for account in self.list_accounts()]
        for account_id in account_ids:
            fields = {"selector": Variant("Id", account_id), "min_height": self.client.height}
            view = await self.recorder.read_view([node], "GetAccount", fields)
            self.client.height = max(self.client.height, view["height"])

    async def read_archive(self, node: Node, name: str, height: int, last_height: int) -> None:
        self.recorder.writer.record_event(
            "archive", node=node.name, name=name, first_height=height, last_height=last_height
        )
        while height <= last_height:
            item_limit = last_height + 1 - height
            fields = {"from_height": height}
            height = await self.recorder.read_stream(node, name, fields, item_limit)
            await asyncio.sleep(0.2)
