"""Packet loss and slow disks, which change at random times and last through the other faults."""

import asyncio
import random
from pathlib import Path

from .cluster import Node
from .recorder import log_progress
from .testbed import Testbed, run_command

LOSS_PERCENTS = (0, 1, 3, 10)
SYNC_DELAYS_MS = (0, 0, 0, 20, 150)
STALLED_SYNC_MS = 8000
INTERVAL_RANGE_S = 8, 20


class Conditions:
    """Create it before the nodes start, because they must preload `slow_sync.c`."""

    def __init__(self, testbed: Testbed, output: Path, seed: int) -> None:
        self.testbed, self.nodes = testbed, testbed.cluster.nodes
        self.random = random.Random(f"conditions {seed}")
        library = output / "slow_sync.so"
        source = Path(__file__).parents[1] / "slow_sync.c"
        run_command("cc", "-O2", "-shared", "-fPIC", source, "-o", library)
        for node in self.nodes:
            path = testbed.get_path(node, "sync-delay")
            testbed.environments[node] = {"LD_PRELOAD": str(library), "SYNC_DELAY_FILE": str(path)}

    def set_packet_loss(self, nodes: list[Node], percent: int) -> None:
        """Drop packets between nodes and their peers. The recorder's are not forwarded."""
        hosts = ", ".join(node.host for node in nodes)
        drop = f"numgen random mod 100 < {percent} drop"
        rules = f"ip saddr {{ {hosts} }} {drop}; ip daddr {{ {hosts} }} {drop};" * bool(percent)
        chain = f"chain forward {{ type filter hook forward priority 0; {rules} }}"
        run_command("nft", "-f", "-", stdin=f"flush ruleset\ntable ip loss {{ {chain}; }}\n")

    async def change_conditions(self) -> None:
        """Every node may be slow. One at a time has heavy loss or a stalled disk."""
        while True:
            percent, worst_node = self.random.choice(LOSS_PERCENTS), self.random.choice(self.nodes)
            self.set_packet_loss([worst_node] if percent > 3 else self.nodes, percent)
            delays_ms = {node: self.random.choice(SYNC_DELAYS_MS) for node in self.nodes}
            if self.random.random() < 0.3:
                delays_ms[worst_node] = STALLED_SYNC_MS
            for node, delay_ms in delays_ms.items():
                self.testbed.get_path(node, "sync-delay").write_text(str(delay_ms))
            name = f"{percent}% loss and syncs of up to {max(delays_ms.values())} ms"
            self.testbed.recorder.writer.record_event("fault", name=name, nodes=[worst_node.name])
            log_progress(f"  {name}; worst is {worst_node.name}")
            await asyncio.sleep(self.random.uniform(*INTERVAL_RANGE_S))
