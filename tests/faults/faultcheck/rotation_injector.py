"""The faults around a change of the matcher set."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from statistics import mode

from .cluster import Node
from .codec import Struct
from .injector import NodeInjector
from .protocol import get_fault_limit
from .regions import get_region_index

MAX_HANDOVER_DELAY_S = 0.4


class RotationInjector(NodeInjector):
    """The `schedule` faults start before the schedule is final, the others after."""

    async def wait_for_ledger(self, name: str, predicate: Callable[[Struct], object]) -> None:
        async def poll_ledger() -> None:
            while not predicate(await self.session.client.read_ledger()):
                await asyncio.sleep(0.01)

        await self.session.wait_for_task(name, poll_ledger)

    async def start_handover(self) -> asyncio.subprocess.Process:
        """Return the process of `admin rotate-matchers`, at a random point of the handover.

        If the new epoch already trades at that point, rotate again with half of the delay.
        """
        session, max_delay_s = self.session, MAX_HANDOVER_DELAY_S
        while True:
            ledger = await session.client.read_ledger()
            process = await session.start_rotation()
            await self.wait_for_ledger("the next set is scheduled", partial(has_next_set, ledger))
            await asyncio.sleep(self.random.uniform(0, max_delay_s))
            if process.returncode != 0:
                return process
            await session.wait_for_recovery("recovery after an uninterrupted rotation")
            max_delay_s /= 2

    async def kill_rotating_minority(self) -> list[Node]:
        """Kill f validators and f matchers, so that the old and the new set both keep a quorum."""
        standbys = tuple(set(self.cluster.matchers) - set(self.session.active_matchers))
        nodes = self.record_fault("kill", self.choose_minority(spared=standbys))
        await self.testbed.kill_nodes(nodes)
        return nodes

    async def rotate_and_kill_minority(self) -> None:
        process = await self.start_handover()
        nodes = await self.kill_rotating_minority()
        await self.session.wait_for_rotation(process)
        await self.testbed.start_nodes(nodes)

    async def rotate_and_kill_all(self) -> None:
        process = await self.start_handover()
        await self.kill_all()
        await self.session.wait_for_rotation(process)

    async def schedule_and_kill(
        self, kill_nodes: Callable[[], Awaitable[list[Node] | None]]
    ) -> None:
        """The command may fail only if it has scheduled nothing, and must then work again."""
        session, ledger = self.session, await self.session.client.read_ledger()
        process = await session.start_rotation()
        await asyncio.sleep(self.random.uniform(0, 0.6))
        stopped_nodes = await kill_nodes()
        await self.recorder.wait_until(
            "rotate-matchers exits", lambda: ["running"] * (process.returncode is None)
        )
        await self.testbed.start_nodes(stopped_nodes or [])
        if process.returncode:
            await session.wait_for_recovery("recovery after a refused rotation")
            if not has_next_set(ledger, await session.client.read_ledger()):
                process = await session.start_rotation()
        await session.wait_for_rotation(process)

    async def schedule_and_kill_minority(self) -> None:
        await self.schedule_and_kill(self.kill_rotating_minority)

    async def schedule_and_kill_all(self) -> None:
        await self.schedule_and_kill(self.kill_all)

    async def start_closure(self, *options: str) -> asyncio.subprocess.Process:
        """Return once the closure is final. By the runbook, wiped members need new keys for it."""
        ledger = await self.session.client.read_ledger()
        for node in self.cluster.matchers:
            await asyncio.to_thread(self.testbed.replace_epoch_key, node, ledger["next_epoch"])
        process = await self.session.start_rotation("--force", *options)
        await self.wait_for_ledger(
            "the epoch is closed", lambda row: row["book_generation"] > ledger["book_generation"]
        )
        return process

    async def close_epoch_in_partition(self) -> None:
        """Close the epoch while its matchers still certify fills, which thus become void."""
        self.partition_nodes([*self.cluster.matchers, self.random.choice(self.cluster.gateways)])
        await asyncio.sleep(1)
        process = await self.start_closure("--drain-period-ms=0")
        await asyncio.sleep(self.random.uniform(0, 1))
        self.testbed.heal_network()
        await self.session.wait_for_rotation(process)

    async def close_epoch_without_quorum(self) -> None:
        active = self.session.active_matchers
        nodes = self.random.sample(active, get_fault_limit(len(active)) + 1)
        await self.testbed.kill_nodes(self.record_fault("kill", nodes))
        await self.hold_fault()
        options = [f"--members={node.name}" for node in self.cluster.matchers if node not in nodes]
        await self.session.wait_for_rotation(
            await self.start_closure("--drain-period-ms=2000", *options)
        )
        await self.testbed.start_nodes(nodes)

    async def lose_matcher_region(self) -> None:
        """Kill the region with the most active matchers, and fail over to the other's matchers."""
        index = mode(get_region_index(node.host) for node in self.session.active_matchers)
        nodes = self.record_fault("kill", self.list_region(index))
        await self.testbed.kill_nodes(nodes)
        await self.hold_fault()
        options = [f"--members={node.name}" for node in self.cluster.matchers if node not in nodes]
        await self.session.wait_for_rotation(
            await self.start_closure("--drain-period-ms=2000", *options)
        )
        await self.hold_minority_fault()
        await self.testbed.start_nodes(nodes)


def has_next_set(old_ledger: Struct, ledger: Struct) -> bool:
    return bool(ledger["scheduled_set"]) or len(ledger["epochs"]) > len(old_ledger["epochs"])
