"""A Binance client of `bexley adapter`, whose process it runs and kills at random times."""

import asyncio
import hmac
import json
import os
import signal
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from urllib.parse import urlencode

from .codec import Struct
from .history import get_time_us
from .http_recorder import HttpRecorder
from .workload import BASE_ATOMS_PER_LOT, QUOTE_ATOMS_PER_TICK_LOT, Workload

NODE_NAME = "adapter"
PROCESS_LIFETIME_RANGE_S = 3, 20
MAX_PAGE_SIZE = 1000
UNKNOWN_ORDER_CODE = -2013


class AdapterClient:
    """Trades the workload's first market. `address` is empty while no process listens."""

    def __init__(
        self, workload: Workload, http: HttpRecorder, binary: Path, directory: Path
    ) -> None:
        self.workload, self.http, self.binary, self.directory = workload, http, binary, directory
        self.recorder, self.random = workload.recorder, workload.random
        self.address = self.symbol = ""
        self.credentials: Struct = {}
        self.client_order_ids: list[str] = []

    async def start_clients(self) -> None:
        workload, account = self.workload, self.workload.adapter_account
        self.recorder.writer.record_event("adapter", account=account.account_id)
        assets = (await workload.client.read_ledger())["assets"]
        self.symbol = "".join(assets[workload.assets[index]]["asset"]["symbol"] for index in (1, 0))
        self.directory.mkdir()
        (self.directory / "owner.key").touch(0o600)
        (self.directory / "owner.key").write_text(bytes(account.key).hex())
        self.recorder.start_task(self.run_processes())
        for topic, path, create_subscription in (
            ("adapter trades", f"ws/{self.symbol.lower()}@trade", lambda: None),
            ("adapter reports", "ws-api/v3", self.create_user_subscription),
        ):
            self.recorder.start_task(self.follow_stream(topic, path, create_subscription))
        for run_step in (self.place_order, self.place_order, self.use_recent_order):
            workload.start_loop(run_step, 0.2)
        workload.start_loop(self.read_recent_trades, 1)

    def list_arguments(self) -> list[str]:
        cluster = self.workload.client.cluster
        options = {
            "genesis": cluster.directory / "genesis.json",
            "key": self.directory / "owner.key",
            "account": self.workload.adapter_account.account_id,
            "gateway": self.random.choice(cluster.gateways).url,
            "state-directory": self.directory / "state",
            "listen": "127.0.0.1:0",
        }
        return ["adapter", "--json", *(f"--{name}={value}" for name, value in options.items())]

    async def run_processes(self) -> None:
        environment = {
            key: text for key, text in os.environ.items() if not key.startswith("BEXLEY")
        }
        while True:
            with (self.directory / "adapter.log").open("a") as log_file:
                process = await asyncio.create_subprocess_exec(
                    self.binary,
                    *self.list_arguments(),
                    stdout=asyncio.subprocess.PIPE,
                    stderr=log_file,
                    env=environment,
                )
            try:
                await self.use_process(process)
            finally:
                self.address = ""
                if process.returncode is None:
                    process.kill()
                await process.wait()
            await asyncio.sleep(self.random.uniform(0.1, 1))

    async def use_process(self, process: asyncio.subprocess.Process) -> None:
        """Return when it is time to kill process. It may fail to start without a gateway."""
        assert process.stdout
        if not (line := await process.stdout.readline()):
            return
        self.credentials = json.loads((self.directory / "state" / "credentials.json").read_text())
        self.address = json.loads(line)["url"].rstrip("/")
        await asyncio.sleep(self.random.uniform(*PROCESS_LIFETIME_RANGE_S))
        status = -signal.SIGKILL if process.returncode is None else process.returncode
        self.recorder.writer.record_event(
            "exit", node=NODE_NAME, status=status, expected_status=-signal.SIGKILL
        )

    def sign_parameters(self, parameters: Struct) -> Struct:
        timing = {"timestamp": get_time_us() // 1000, "recvWindow": 60_000}
        signed = dict(sorted((parameters | timing).items()))
        digest = hmac.new(self.credentials["secret"].encode(), urlencode(signed).encode(), "sha256")
        return signed | {"signature": digest.hexdigest()}

    def create_user_subscription(self) -> Struct:
        parameters = self.sign_parameters({"apiKey": self.credentials["apiKey"]})
        return {"id": 1, "method": "userDataStream.subscribe.signature", "params": parameters}

    async def wait_for_address(self) -> None:
        while not self.address:
            await asyncio.sleep(0.1)

    async def follow_stream(
        self, topic: str, path: str, create_subscription: Callable[[], Struct | None]
    ) -> None:
        while True:
            await self.wait_for_address()
            url = f"{self.address}/{path}"
            async for _ in self.http.read_messages(NODE_NAME, topic, url, create_subscription()):
                pass
            await asyncio.sleep(0.2)

    async def send_call(self, name: str, method: str, path: str, parameters: Struct) -> Struct:
        await self.wait_for_address()
        query = urlencode(self.sign_parameters(parameters | {"symbol": self.symbol}))
        url = f"{self.address}/api/v3/{path}?{query}"
        headers = {"X-MBX-APIKEY": self.credentials["apiKey"]}
        return await self.http.send_call(NODE_NAME, name, parameters, method, url, headers=headers)

    async def place_order(self) -> None:
        self.client_order_ids.append(f"order-{len(self.client_order_ids)}")
        price_ticks = self.random.randint(995, 1005)
        parameters = {
            "newClientOrderId": self.client_order_ids[-1],
            "side": self.random.choice(("BUY", "SELL")),
            "type": "LIMIT",
            "timeInForce": self.random.choice(("GTC", "GTC", "IOC")),
            "price": str(Decimal(price_ticks * QUOTE_ATOMS_PER_TICK_LOT) / BASE_ATOMS_PER_LOT),
            "quantity": self.random.randint(1, 20) * BASE_ATOMS_PER_LOT,
            "newOrderRespType": self.random.choice(("ACK", "ACK", "RESULT", "FULL")),
        }
        await self.send_call("adapter place", "POST", "order", parameters)

    async def use_recent_order(self) -> None:
        """Cancel or look up an order."""
        if self.client_order_ids:
            parameters = {"origClientOrderId": self.random.choice(self.client_order_ids[-20:])}
            method = self.random.choice(("GET", "GET", "DELETE"))
            await self.send_call("adapter order", method, "order", parameters)

    async def read_recent_trades(self) -> None:
        await self.send_call("adapter trades", "GET", "myTrades", {"limit": 20})

    async def read_history(self) -> None:
        """Read every trade, and resolve every order. Nothing may trade any more."""
        next_id = 0
        while True:
            parameters = {"fromId": next_id, "limit": MAX_PAGE_SIZE}
            event = await self.send_call("adapter final trades", "GET", "myTrades", parameters)
            if event["status"] == 200 and not event["body"]:
                break
            next_id = event["body"][-1]["id"] + 1 if event["status"] == 200 else next_id
            await asyncio.sleep(0.05)
        for client_order_id in self.client_order_ids:
            while not await self.resolve_order(client_order_id):
                await asyncio.sleep(0.1)

    async def resolve_order(self, client_order_id: str) -> bool:
        parameters = {"origClientOrderId": client_order_id}
        event = await self.send_call("adapter final order", "GET", "order", parameters)
        return event["status"] == 200 or (event["body"] or {}).get("code") == UNKNOWN_ORDER_CODE
