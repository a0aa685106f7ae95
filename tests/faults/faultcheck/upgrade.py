"""A rolling upgrade from an earlier release, and the activation of the newest rules."""

import asyncio
from pathlib import Path

from .cluster import Node
from .governance_injector import Injector
from .program_clients import CommandClient, ProgramClient, PythonClient
from .recorder import log_progress

PYTHON_SOURCE = Path("clients/python/src")
MIXED_RELEASE_FAULTS = ("kill_leaders", "wipe_minority", "wipe_without_archives")
LATER_FAULTS = ("wipe_minority", "kill_all", "rotate_and_kill_minority", "wipe_without_archives")
REPOSITORY = Path(__file__).resolve().parents[3]


class Upgrade:
    """The `old` clients are never upgraded. The `upgraded` one keeps its payment journal."""

    def __init__(
        self, injector: Injector, old_binary: Path, old_source: Path, output: Path
    ) -> None:
        self.injector, self.session, self.recorder = injector, injector.session, injector.recorder
        self.binary, workload = self.session.binary, self.session.workload
        self.upgraded_client = CommandClient("upgraded commands", old_binary, workload, output)
        self.clients: list[ProgramClient] = [
            self.upgraded_client,
            CommandClient("old commands", old_binary, workload, output),
            CommandClient("new commands", self.binary, workload, output),
            PythonClient("old Python", old_source / PYTHON_SOURCE, workload, output),
            PythonClient("new Python", REPOSITORY / PYTHON_SOURCE, workload, output),
        ]

    async def run_upgrade(self) -> None:
        injector, session = self.injector, self.session
        for client in self.clients:
            await session.wait_for_task(client.name, client.start_client)
        await self.wait_for_clients(self.clients)
        nodes = injector.random.sample(session.cluster.nodes, len(session.cluster.nodes))
        await self.upgrade_nodes(nodes[: len(nodes) // 2])
        for name in MIXED_RELEASE_FAULTS:
            await injector.run_fault(name)
        await self.upgrade_nodes(nodes[len(nodes) // 2 :])
        await session.wait_for_rotation(await injector.start_admin_command("upgrade"))
        await session.wait_for_task("sessions", session.resending_client.start_clients)
        await self.wait_for_new_clients()
        await injector.run_fault("kill_leaders")
        await injector.hold_past_receipt_ttl()  # Also past the lease and a kill of the adapter.
        self.upgraded_client.program = session.adapter_client.binary = self.binary
        for name in LATER_FAULTS:
            await injector.run_fault(name)
            await injector.hold_fault()
            await self.wait_for_new_clients()

    async def upgrade_nodes(self, nodes: list[Node]) -> None:
        testbed = self.injector.testbed
        for node in nodes:
            await testbed.stop_nodes(self.injector.record_fault("upgrade node", [node]))
            testbed.binaries[node] = self.binary
            await testbed.start_nodes([node])
            await self.session.wait_for_recovery("recovery after an upgrade")
            await self.injector.hold_fault()
            await self.wait_for_clients(self.clients)

    async def wait_for_new_clients(self) -> None:
        """An old client may fail under the new rules, as long as it gives no wrong answer."""
        await self.wait_for_clients([row for row in self.clients if row.name.startswith("new")])

    async def wait_for_clients(self, clients: list[ProgramClient]) -> None:
        counts = [(client, client.order_count, client.payment_count) for client in clients]
        await self.recorder.wait_until(
            "each client has a new order and a new payment",
            lambda: [
                client.name
                for client, order_count, payment_count in counts
                if client.order_count == order_count or client.payment_count == payment_count
            ],
        )

    async def audit_chain(self) -> bool:
        """Return whether `audit --rematch` passes over the blocks of both rules versions."""
        log_progress("audit")
        process = await asyncio.create_subprocess_exec(
            self.binary,
            "audit",
            "--rematch",
            "--jobs=2",
            "--directory",
            self.session.cluster.directory,
        )
        return await process.wait() == 0
