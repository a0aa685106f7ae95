"""Orders and payments through the shipped commands and the shipped Python client.

Each has its own account. An amount identifies a payment, and a client_order_id an order.
"""

import asyncio
import json
import os
import shutil
import sys
from abc import ABC, abstractmethod
from contextlib import suppress
from itertools import count
from pathlib import Path

from .client import Account
from .codec import Struct
from .workload import Workload

WORKER_PATH = Path(__file__).resolve().parents[1] / "python_worker.py"
MAX_ATTEMPT_COUNT = 4
MAX_KILL_DELAY_S = 0.4


class ProgramClient(ABC):
    """program is a binary, or the directory that holds the Python package."""

    def __init__(self, name: str, program: Path, workload: Workload, directory: Path) -> None:
        self.name, self.program, self.workload = name, program, workload
        self.recorder, self.random = workload.recorder, workload.random
        self.directory = directory / name.replace(" ", "-")
        self.environment = {
            key: text for key, text in os.environ.items() if not key.startswith("BEXLEY")
        }
        self.environment["XDG_DATA_HOME"] = str(self.directory)
        self.amounts = count(1)
        self.account: Account
        self.order_count = self.payment_count = 0  # The confirmed ones.

    async def start_client(self) -> None:
        self.account = await self.workload.add_trader()
        await self.workload.wait_for_matchers()
        self.directory.mkdir()
        shutil.copy(self.recorder.cluster.directory / "genesis.json", self.directory)
        (self.directory / "owner.key").touch(0o600)
        (self.directory / "owner.key").write_text(bytes(self.account.key).hex())
        self.workload.start_loop(self.run_step, 0.1)

    @abstractmethod
    async def run_call(self, call: Struct) -> Struct:
        """Return the program's result, which has the field `error` after a failure."""

    @abstractmethod
    def is_repetition_safe(self, result: Struct) -> bool:
        """Return whether the manual lets a payment be repeated after result."""

    async def record_call(self, call: Struct) -> Struct:
        result = await self.run_call(call)
        self.recorder.writer.record_event(
            "program", client=self.name, account=self.account.account_id, call=call, result=result
        )
        return result

    async def run_step(self) -> None:
        await self.place_order()
        await self.submit_payment()

    async def place_order(self) -> None:
        order = self.workload.create_order(self.account)
        call = {name: value for name, value in order.items() if isinstance(value, int)}
        result = await self.record_call(
            call | {"name": "place", "side": order["side"].name.lower()}
        )
        self.order_count += "error" not in result

    async def submit_payment(self) -> None:
        workload = self.workload
        call: Struct = {"asset": workload.assets[0], "amount": next(self.amounts)}
        if self.random.random() < 0.5:
            call |= {"name": "transfer", "recipient": workload.accounts[0].account_id}
        else:
            call |= {"name": "withdraw", "destination": "test"}
        is_confirmed = False
        for _ in range(MAX_ATTEMPT_COUNT):
            result = await self.record_call(call)
            is_confirmed |= "error" not in result
            is_done = workload.is_stopping or (is_confirmed and self.random.random() < 0.7)
            if is_done or not self.is_repetition_safe(result):
                break
        self.payment_count += is_confirmed


class CommandClient(ProgramClient):
    """Kills a third of its payment commands at a random point, and repeats them."""

    def is_repetition_safe(self, result: Struct) -> bool:
        return True

    async def run_call(self, call: Struct) -> Struct:
        is_payment = call["name"] != "place"
        options = {name.replace("_", "-"): value for name, value in call.items() if name != "name"}
        options |= {"genesis": self.directory / "genesis.json", "key": self.directory / "owner.key"}
        if is_payment and call["amount"] % 2:
            options["idempotency-key"] = f"payment-{call['amount']}"
        process = await asyncio.create_subprocess_exec(
            *(self.program, "account" if is_payment else "order", call["name"], "--json"),
            *(f"--{name}={value}" for name, value in options.items()),
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
            env=self.environment,
        )
        if is_payment and self.random.random() < 1 / 3:
            await asyncio.sleep(self.random.uniform(0, MAX_KILL_DELAY_S))
            with suppress(ProcessLookupError):
                process.kill()
        stdout, stderr = await process.communicate()
        if process.returncode:
            return {"error": stderr.decode().strip(), "code": f"status {process.returncode}"}
        result: Struct = json.loads(stdout)
        return result


class PythonClient(ProgramClient):
    """One process with one `Trader` for the whole recording."""

    process: asyncio.subprocess.Process | None = None

    def is_repetition_safe(self, result: Struct) -> bool:
        return "error" in result and result["code"] != "transaction_failed"

    async def run_call(self, call: Struct) -> Struct:
        self.process = self.process or await asyncio.create_subprocess_exec(
            *(sys.executable, "-B", WORKER_PATH, self.directory / "genesis.json"),
            *(self.directory / "owner.key", str(self.account.account_id)),
            *(str(node.url) for node in self.recorder.cluster.gateways),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            env=self.environment | {"PYTHONPATH": str(self.program)},
        )
        assert self.process.stdin and self.process.stdout
        self.process.stdin.write(f"{json.dumps(call)}\n".encode())
        result: Struct = json.loads(await self.process.stdout.readline())
        return result
