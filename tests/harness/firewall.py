"""Drops packets in the test's own network namespace. A rule selects its sender by group ID."""

import ctypes
import os
import subprocess

from .cluster import Cluster
from .polling import require, wait_until

CLONE_NEWNS, CLONE_NEWNET = 0x0002_0000, 0x4000_0000
ADDRESS_KEYS = ("peer_address", "client_address")


class Firewall:
    def __init__(self) -> None:
        """Moves this thread, and what it starts later, to new network and mount namespaces."""
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot create namespaces; run the tests as root")
        subprocess.check_call(["mount", "--make-rprivate", "/"])
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        self._namespace = read_namespace()

    def _run_script(self, script: str) -> None:
        require(read_namespace() == self._namespace, "this thread is in another namespace")
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def drop_packets(self, selector: str) -> None:
        """`selector` is an nftables expression."""
        chain = f"chain output {{\ntype filter hook output priority 0;\n{selector} drop\n}}"
        self._run_script(f"table inet faults {{\n{chain}\n}}\n")

    def block_nodes(
        self,
        group_id: int,
        cluster: Cluster,
        names: list[str],
        keys: tuple[str, ...] = ADDRESS_KEYS,
    ) -> None:
        """Drops what the processes of `group_id` send to the addresses `keys` of the nodes."""
        ports = ",".join(get_port(cluster.nodes[name][key]) for name in names for key in keys)
        self.drop_packets(f"meta skgid {group_id} tcp dport {{ {ports} }}")

    def partition_nodes(self, cluster: Cluster, groups: dict[int, list[str]]) -> None:
        """Separates the groups of `respawn_nodes`. Clients and other nodes reach all of them."""
        for group_id in groups:
            others = [name for it, names in groups.items() if it != group_id for name in names]
            self.block_nodes(group_id, cluster, others)

    def remove_rules(self) -> None:
        self._run_script("delete table inet faults\n")


def read_namespace() -> str:
    return os.readlink("/proc/thread-self/ns/net")


def get_port(address: str) -> str:
    return address.rpartition(":")[2]


def respawn_nodes(cluster: Cluster, groups: dict[int, list[str]]) -> None:
    """Restarts the nodes of each group with its group ID, and waits until they are current."""
    names = [name for names in groups.values() for name in names]
    cluster.stop_nodes(*names)
    for group_id, members in groups.items():
        for name in members:
            cluster.spawn_node(name, group=group_id)
    wait_until(lambda: all(map(cluster.is_current, names)))
    cluster.wait_for_gateway()
