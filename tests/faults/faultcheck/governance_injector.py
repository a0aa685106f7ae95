"""The faults around an upgrade of the rules, and around a change of the validator set."""

import asyncio
import signal

from .cluster import Node
from .recorder import log_progress
from .rotation_injector import RotationInjector

MAX_HANDOVER_DELAY_S = 0.2  # The reports and the last block take about this long.


class Injector(RotationInjector):
    """Every fault. Those here start at a random point after their proposal is final."""

    async def start_admin_command(self, name: str) -> asyncio.subprocess.Process:
        self.recorder.writer.record_event("fault", name=name, nodes=[])
        log_progress(f"  {name}")
        command = "admin", name, "--directory", str(self.cluster.directory)
        nonce = (await self.session.client.read_ledger())["next_governance_nonce"]
        process = await asyncio.create_subprocess_exec(
            self.session.binary, *command, stdout=asyncio.subprocess.DEVNULL
        )
        await self.wait_for_ledger(
            "the proposal is final", lambda ledger: ledger["next_governance_nonce"] > nonce
        )
        await asyncio.sleep(self.random.uniform(0, MAX_HANDOVER_DELAY_S))
        return process

    async def upgrade_and_kill_all(self) -> None:
        """A minority misses the upgrade, and every node replays across it."""
        nodes = self.record_fault("kill", self.choose_minority())
        await self.testbed.kill_nodes(nodes)
        process = await self.start_admin_command("upgrade")
        await self.kill_all()
        await self.session.wait_for_rotation(process)

    def choose_validator(self) -> list[Node]:
        """Return a member or a standby, which both sets can spare."""
        return [self.random.choice(self.cluster.validators)]

    async def change_validators_and_kill_one(self) -> None:
        process = await self.start_admin_command("rotate-validators")
        nodes = self.record_fault("kill", self.choose_validator())
        await self.testbed.kill_nodes(nodes)
        await self.session.wait_for_rotation(process)
        await self.hold_minority_fault()
        await self.start_with_crash(nodes)

    async def change_validators_and_kill_all(self) -> None:
        process = await self.start_admin_command("rotate-validators")
        await self.kill_all()
        await self.session.wait_for_rotation(process)

    async def change_validators_and_wipe_one(self) -> None:
        """The node may have reported its readiness with the vote log that it loses."""
        process = await self.start_admin_command("rotate-validators")
        nodes = self.record_fault("wipe", self.choose_validator())
        await self.testbed.kill_nodes(nodes)
        await self.testbed.delete_data(nodes[0])
        await self.testbed.start_nodes(nodes)
        await self.session.wait_for_rotation(process)

    async def change_validators_in_partition(self) -> None:
        process = await self.start_admin_command("rotate-validators")
        validators = self.cluster.validators
        self.partition_nodes(self.random.sample(validators, len(validators) // 2))
        await self.hold_fault()
        self.testbed.heal_network()
        await self.session.wait_for_rotation(process)

    async def change_validators_during_pause(self) -> None:
        """A validator, f matchers and a gateway miss the whole change."""
        others = [node for node in self.choose_minority() if node.role != "validator"]
        nodes = self.record_fault("pause", [*others, *self.choose_validator()])
        self.testbed.signal_nodes(nodes, signal.SIGSTOP)
        await self.session.wait_for_rotation(await self.start_admin_command("rotate-validators"))
        await self.hold_minority_fault()
        self.testbed.signal_nodes(nodes, signal.SIGCONT)
