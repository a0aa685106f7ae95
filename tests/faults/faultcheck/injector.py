"""The faults. Each starts on a healthy cluster, and heals what it broke.

At most f members of a tier lose data at a time, and one archive of each tier keeps its disk. A
fault that leaves a quorum lasts until the clients have made progress.
"""

import asyncio
import random
import signal
from itertools import cycle

from .cluster import Node
from .protocol import SECOND_US, get_fault_limit
from .recorder import log_progress
from .regions import REGIONS, get_region_index
from .session import Session
from .testbed import STORAGE_ERROR_STATUS, Testbed

OUTAGE_S = 25
REGION_PARTITION_S = 6  # Every link across the partition times out.
STALL_FAULTS = (
    "pause_gateway",
    "pause_minority",
    "pause_gateway",
    "pause_majority",
    "kill_leaders",
)


class NodeInjector:
    """A fault is a method whose name is in a schedule."""

    def __init__(self, session: Session, testbed: Testbed, seed: int, max_hold_s: float) -> None:
        self.session, self.testbed, self.max_hold_s = session, testbed, max_hold_s
        self.recorder, self.cluster = session.recorder, session.cluster
        self.random = random.Random(f"injector {seed}")

    async def run_schedule(self, names: tuple[str, ...]) -> None:
        """Run names in random order, and then a fault that needs the nodes to have pruned."""
        for node in self.cluster.nodes:
            await self.testbed.back_up_data(node, "oldest-data")
        for name in [*self.random.sample(names, len(names)), "wipe_without_archives"]:
            await self.run_fault(name)

    async def run_stalls(self, resent_order_count: int) -> None:
        """Repeat STALL_FAULTS until the sessions have resent that many orders."""
        client, names = self.session.resending_client, cycle(STALL_FAULTS)
        while client.resent_order_count < resent_order_count:
            await self.run_fault(next(names))
            log_progress(f"  {client.resent_order_count} orders were resent")

    async def run_fault(self, name: str) -> None:
        if features := self.session.features:
            await self.session.wait_for_task("a market reopens", features.change_market)
        log_progress(name)
        await getattr(self, name)()
        await self.session.wait_for_recovery(f"recovery after {name}")
        await self.session.wait_for_progress(f"progress after {name}")

    def record_fault(self, name: str, nodes: list[Node]) -> list[Node]:
        names = [node.name for node in nodes]
        self.recorder.writer.record_event("fault", name=name, nodes=names)
        log_progress(f"  {name}: {' '.join(names)}")
        return nodes

    def is_leader(self, node: Node) -> bool:
        status = self.recorder.statuses.get(node)
        return bool(status and (status["order_log"] or status["settlement"])["is_leader"])

    def choose_minority(self, spared: tuple[Node, ...] = ()) -> list[Node]:
        """Return f members of each tier, leaders first, one standby and one gateway."""
        active, validators = self.session.active_matchers, self.session.active_validators
        standbys = [node for node in self.cluster.matchers if node not in active]
        chosen = []
        for nodes in (active, validators, standbys, self.cluster.gateways):
            is_committee = nodes is active or nodes is validators
            limit = get_fault_limit(len(nodes)) if is_committee else 1
            shuffled = [
                node for node in self.random.sample(nodes, len(nodes)) if node not in spared
            ]
            chosen += sorted(shuffled, key=self.is_leader, reverse=True)[:limit]
        return chosen

    def choose_disks(self) -> list[Node]:
        return self.choose_minority(spared=tuple(nodes[0] for nodes in self.shuffle_archives()))

    def shuffle_archives(self) -> list[list[Node]]:
        """Return the archives of each tier, in random order."""
        tiers = self.cluster.matchers, self.cluster.validators
        archives = [[node for node in nodes if node.is_archive] for nodes in tiers]
        return [self.random.sample(nodes, len(nodes)) for nodes in archives]

    def list_others(self, nodes: list[Node]) -> list[Node]:
        return [node for node in self.cluster.nodes if node not in nodes]

    async def hold_fault(self) -> None:
        await asyncio.sleep(self.random.uniform(1, self.max_hold_s))

    async def hold_minority_fault(self) -> None:
        await self.hold_fault()
        await self.session.wait_for_progress("progress with f faulty members")

    async def hold_past_receipt_ttl(self) -> None:
        await asyncio.sleep(self.cluster.genesis["parameters"]["receipt_ttl_us"] / SECOND_US + 5)

    async def start_with_crash(self, nodes: list[Node]) -> None:
        """Start nodes, and kill about half of them once more while they recover."""
        await self.testbed.start_nodes(nodes)
        await asyncio.sleep(self.random.uniform(0, 1))
        nodes = [node for node in nodes if self.random.random() < 0.5]
        await self.testbed.kill_nodes(self.record_fault("kill in recovery", nodes))
        await self.testbed.start_nodes(nodes)

    def partition_nodes(self, nodes: list[Node]) -> None:
        self.testbed.drop_packets(self.record_fault("partition", nodes), self.list_others(nodes))
        self.testbed.drop_packets(self.list_others(nodes), nodes)

    async def kill_minority(self) -> None:
        nodes = self.record_fault("kill", self.choose_minority())
        await self.testbed.kill_nodes(nodes)
        await self.hold_minority_fault()
        await self.start_with_crash(nodes)

    async def kill_leaders(self) -> None:
        for _ in range(3):
            nodes = self.record_fault("kill", list(filter(self.is_leader, self.cluster.nodes)))
            await self.testbed.kill_nodes(nodes)
            await self.testbed.start_nodes(nodes)
            await asyncio.sleep(self.random.uniform(0.3, 1))

    async def kill_all(self) -> None:
        await self.testbed.kill_nodes(self.record_fault("kill", self.cluster.nodes))
        await self.hold_fault()
        await self.start_with_crash(self.cluster.nodes)

    async def kill_tier_past_ttl(self, nodes: list[Node]) -> None:
        await self.testbed.kill_nodes(self.record_fault("kill", nodes))
        await self.hold_past_receipt_ttl()
        await self.start_with_crash(nodes)

    async def kill_matchers_past_ttl(self) -> None:
        await self.kill_tier_past_ttl(self.cluster.matchers)

    async def kill_validators_past_ttl(self) -> None:
        await self.kill_tier_past_ttl(self.cluster.validators)

    async def pause_minority(self) -> None:
        nodes = self.record_fault("pause", self.choose_minority())
        self.testbed.signal_nodes(nodes, signal.SIGSTOP)
        await self.hold_minority_fault()
        self.testbed.signal_nodes(nodes, signal.SIGCONT)

    async def pause_majority(self) -> None:
        nodes = self.record_fault("pause", self.list_others(self.choose_minority()))
        self.testbed.signal_nodes(nodes, signal.SIGSTOP)
        await self.hold_fault()
        self.testbed.signal_nodes(nodes, signal.SIGCONT)

    async def pause_gateway(self) -> None:
        nodes = self.record_fault("pause", [self.random.choice(self.cluster.gateways)])
        self.testbed.signal_nodes(nodes, signal.SIGSTOP)
        await self.hold_fault()
        self.testbed.signal_nodes(nodes, signal.SIGCONT)

    async def partition_minority(self) -> None:
        self.partition_nodes(self.choose_minority())
        await self.hold_minority_fault()
        self.testbed.heal_network()

    def list_region(self, region_index: int) -> list[Node]:
        return [node for node in self.cluster.nodes if get_region_index(node.host) == region_index]

    async def partition_region(self) -> None:
        """Cut off the largest region without an active matcher."""
        occupied = {get_region_index(node.host) for node in self.session.active_matchers}
        regions = [self.list_region(i) for i in range(len(REGIONS)) if i not in occupied]
        self.partition_nodes(max(regions, key=len))
        await asyncio.sleep(REGION_PARTITION_S)
        await self.hold_minority_fault()
        self.testbed.heal_network()

    async def partition_one_way(self) -> None:
        nodes = self.record_fault("one-way partition", self.choose_minority())
        self.testbed.drop_packets(*self.random.sample([nodes, self.list_others(nodes)], 2))
        await self.hold_minority_fault()
        self.testbed.heal_network()

    async def partition_halves(self) -> None:
        tiers = self.session.active_matchers, self.cluster.validators
        halves = [self.random.sample(nodes, len(nodes) // 2) for nodes in tiers]
        self.partition_nodes(halves[0] + halves[1])
        await self.hold_fault()
        self.testbed.heal_network()

    async def partition_gateways_from_validators(self) -> None:
        """Let the gateways' order log run ahead of their settlement chain."""
        gateways = self.record_fault("partition from validators", self.cluster.gateways)
        self.testbed.drop_packets(gateways, self.cluster.validators)
        self.testbed.drop_packets(self.cluster.validators, gateways)
        await self.hold_minority_fault()
        self.testbed.heal_network()

    async def partition_tiers_past_ttl(self) -> None:
        self.partition_nodes(self.cluster.matchers)
        await self.hold_past_receipt_ttl()
        self.testbed.heal_network()

    async def wipe_minority(self) -> None:
        nodes = self.record_fault("wipe", self.choose_disks())
        await self.testbed.kill_nodes(nodes)
        await asyncio.gather(*map(self.testbed.delete_data, nodes))
        await self.hold_minority_fault()
        await self.start_with_crash(nodes)

    async def wipe_without_archives(self) -> None:
        """Let a wiped matcher reach only peers that prune, so that it needs state sync."""
        archives = [node for node in self.cluster.nodes if node.is_archive]
        nodes = [
            self.random.choice([node for node in self.cluster.matchers if not node.is_archive])
        ]
        await self.testbed.kill_nodes(self.record_fault("wipe", nodes))
        await self.testbed.delete_data(nodes[0])
        self.testbed.drop_packets(nodes, archives)
        await self.testbed.start_nodes(nodes)
        await asyncio.sleep(2 * self.max_hold_s)
        self.testbed.heal_network()

    async def roll_back_minority(self) -> None:
        nodes = self.choose_disks()
        for node in nodes:
            await self.testbed.back_up_data(node, "recent-data")
        await self.hold_fault()
        await self.testbed.kill_nodes(self.record_fault("roll back", nodes))
        for node in nodes:
            await self.testbed.copy_data(
                node, self.random.choice(("recent-data", "oldest-data")), "data"
            )
        await self.testbed.start_nodes(nodes)

    async def kill_all_and_lose_disks(self) -> None:
        nodes = self.choose_disks()
        await self.testbed.kill_nodes(self.record_fault("kill", self.cluster.nodes))
        for node in self.record_fault("wipe or roll back", nodes):
            if self.random.random() < 0.5:
                await self.testbed.delete_data(node)
            else:
                await self.testbed.copy_data(node, "oldest-data", "data")
        await self.testbed.start_nodes(self.cluster.nodes)

    async def corrupt_minority(self) -> None:
        """Archives are spared, because `corrupt_archives` covers them."""
        archives = tuple(node for node in self.cluster.nodes if node.is_archive)
        nodes = self.record_fault("corrupt", self.choose_minority(spared=archives))
        await self.testbed.kill_nodes(nodes)
        for node in nodes:
            self.testbed.corrupt_data(node, self.random)
        await self.testbed.start_nodes(nodes)

    async def corrupt_archives(self) -> None:
        """Damage each block file of all archives but one per tier, and read the history back."""
        nodes = [node for archives in self.shuffle_archives() for node in archives[1:]]
        await self.testbed.kill_nodes(self.record_fault("corrupt blocks", nodes))
        for node in nodes:
            self.testbed.corrupt_blocks(node, self.random)
        await self.testbed.start_nodes(nodes)
        await self.session.wait_for_recovery("recovery with damaged blocks")
        await self.session.read_archives(self.session.list_ranges())

    async def wipe_archives_in_turn(self) -> None:
        """Wipe every archive, so that the history survives only if each one refills."""
        for nodes in map(list, zip(*self.shuffle_archives(), strict=True)):
            await self.testbed.kill_nodes(self.record_fault("wipe", nodes))
            await asyncio.gather(*map(self.testbed.delete_data, nodes))
            await self.testbed.start_nodes(nodes)
            await self.session.wait_for_recovery("recovery of wiped archives")
            await self.session.read_archives(self.session.list_ranges(), nodes)

    async def rebuild_gateway_indexes(self) -> None:
        """Delete every gateway's index at once, and one gateway's whole data directory."""
        nodes = self.record_fault("delete index", self.cluster.gateways)
        await self.testbed.kill_nodes(nodes)
        for node in nodes:
            [index_directory] = self.testbed.get_path(node, "data").glob("index-v*")
            await self.testbed.delete_data(node, f"data/{index_directory.name}")
        await self.testbed.delete_data(self.random.choice(nodes))
        client = self.session.gateway_client
        assert client
        tasks = {
            node.name: self.recorder.start_task(client.read_until_indexed(node)) for node in nodes
        }
        await self.start_with_crash(nodes)
        await self.recorder.wait_for_tasks("the indexes are rebuilt", tasks)

    async def fill_disks(self) -> None:
        nodes = list(
            map(self.random.choice, (self.session.active_matchers, self.cluster.validators))
        )
        await self.testbed.stop_nodes(nodes)
        await asyncio.gather(*map(self.testbed.mount_small_disk, nodes))
        await self.testbed.start_nodes(nodes)
        await self.session.wait_for_recovery("recovery on small disks")
        await asyncio.gather(
            self.testbed.wait_for_exits(
                self.record_fault("full disk", nodes), STORAGE_ERROR_STATUS
            ),
            *map(self.testbed.fill_small_disk, nodes),
        )
        await self.testbed.start_nodes(nodes)

    async def restart_in_turn(self) -> None:
        for _ in range(4):
            nodes = self.record_fault("stop", self.choose_minority())
            await self.testbed.stop_nodes(nodes)
            await self.testbed.start_nodes(nodes)
            await self.session.wait_for_recovery("recovery after a restart")

    async def restart_after_outage(self) -> None:
        """Restart f + 1 matchers in turn, so that trading stops unless the first votes again."""
        matchers = self.session.active_matchers
        for matcher in self.random.sample(matchers, get_fault_limit(len(matchers)) + 1):
            nodes = self.record_fault(
                "kill", [matcher, self.random.choice(self.cluster.validators)]
            )
            await self.testbed.kill_nodes(nodes)
            await asyncio.sleep(OUTAGE_S)
            await self.testbed.start_nodes(nodes)
            await self.session.wait_for_recovery("recovery after an outage")

    async def mix_faults(self) -> None:
        """Overlap short kills, pauses and partitions of any size, with no recovery in between."""
        nodes = self.cluster.nodes
        for _ in range(20):
            killed, paused, isolated = (
                self.random.sample(nodes, self.random.randint(0, len(nodes) // 4)) for _ in range(3)
            )
            self.partition_nodes(isolated)
            self.testbed.signal_nodes(self.record_fault("pause", paused), signal.SIGSTOP)
            await self.testbed.kill_nodes(self.record_fault("kill", killed))
            await self.testbed.start_nodes(killed)
            await asyncio.sleep(self.random.uniform(0, 2))
            self.testbed.signal_nodes(paused, signal.SIGCONT)
            self.testbed.heal_network()
