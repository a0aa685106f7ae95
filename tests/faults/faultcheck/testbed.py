"""A cluster on one machine, with one network namespace per node.

The calling process must be in private network, mount and PID namespaces, so every route, mount and
process ends with it. Its own namespace routes between the nodes, and is never cut off from them.
"""

import asyncio
import os
import random
import shutil
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path

from .cluster import Cluster, Node
from .disks import Disk
from .recorder import Recorder
from .regions import (
    MATCHER_REGION,
    REGIONS,
    STANDBY_REGION,
    assign_regions,
    list_routing_commands,
    start_forwarder,
)

ROUTER_ADDRESS = "10.213.0.1"
GATEWAY_COUNT = 2
STORAGE_ERROR_STATUS = 74


@dataclass
class NodeProcess:
    """A running node, and the exit status that the injected fault should give it."""

    process: asyncio.subprocess.Process
    exit_task: asyncio.Task[None]
    expected_status: int | None = None


def run_command(*arguments: object, stdin: str = "") -> None:
    command = list(map(str, arguments))
    subprocess.run(command, input=stdin, text=True, check=True, stdout=subprocess.DEVNULL)


def run_ip_commands(commands: list[str], *prefix: str) -> None:
    run_command(*prefix, "ip", "-batch", "-", stdin="\n".join([*commands, ""]))


def get_namespace_prefix(node: Node) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{node.name}"]


def write_hosts_file(path: Path, matcher_count: int, validator_count: int) -> None:
    lines = [f"10.213.1.{index + 1} matchers=1\n" for index in range(matcher_count)]
    lines += [f"10.213.2.{index + 1} validators=1\n" for index in range(validator_count)]
    lines += [f"10.213.3.{index + 1} gateways=1\n" for index in range(GATEWAY_COUNT)]
    path.write_text("".join(lines))


def write_regional_hosts_file(
    path: Path, matcher_count: int, standby_count: int, validator_count: int
) -> None:
    hosts = [(MATCHER_REGION, "matchers")] * matcher_count
    hosts += [(STANDBY_REGION, "matchers")] * standby_count
    hosts += [(region, "validators") for region in assign_regions(validator_count)]
    hosts += [(region, "gateways") for region in (MATCHER_REGION, STANDBY_REGION)]
    lines = [
        f"10.213.{region}.{index + 2} {role}=1 region={REGIONS[region]['name']}\n"
        for index, (region, role) in enumerate(hosts)
    ]
    path.write_text("".join(lines))


def delay_regions(output: Path) -> subprocess.Popen[bytes]:
    """The delays last as long as the returned process."""
    for name in ("all", "default"):
        Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")
    forwarder = start_forwarder(output)
    run_ip_commands(list_routing_commands())
    return forwarder


def create_network(cluster: Cluster) -> None:
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    run_ip_commands(["link set lo up"])
    for node in cluster.nodes:
        router_commands = [
            f"netns add {node.name}",
            f"link add name {node.name} up type veth peer name eth0 netns {node.name}",
            f"address add {ROUTER_ADDRESS} peer {node.host} dev {node.name}",
        ]
        run_ip_commands(router_commands)
        node_commands = [
            "link set lo up",
            "link set eth0 up",
            f"address add {node.host} peer {ROUTER_ADDRESS} dev eth0",
            f"route add default via {ROUTER_ADDRESS}",
        ]
        run_ip_commands(node_commands, *get_namespace_prefix(node))


def corrupt_file(path: Path, generator: random.Random) -> None:
    with path.open("r+b") as file:
        file.seek(generator.randint(0, path.stat().st_size))
        if generator.random() < 0.3:
            file.truncate()
        else:
            file.write(generator.randbytes(64))


class Testbed:
    """Starts, stops and damages nodes, and records their starts and exits."""

    def __init__(self, recorder: Recorder, binary: Path) -> None:
        self.recorder, self.cluster = recorder, recorder.cluster
        self.binaries = dict.fromkeys(self.cluster.nodes, binary)  # For each node's next start.
        self.scenario_binaries: dict[Node, Path] = {}  # These replace them as nodes.
        self.disks: dict[Node, Disk] = {}  # A kill discards the unsynced writes of these.
        self.environments: dict[Node, dict[str, str]] = {}  # Further variables.
        self.processes: dict[Node, NodeProcess] = {}
        self.drop_rules: list[str] = []

    def get_path(self, node: Node, name: str) -> Path:
        return self.cluster.directory / "nodes" / node.name / name

    async def move_to_disks(self) -> None:
        """Restart the nodes, because a first start cannot rename its data to a mount point."""
        await self.stop_nodes(self.cluster.nodes)
        for node in self.cluster.nodes:
            self.disks[node] = await asyncio.to_thread(Disk, self.get_path(node, "data"))
        await self.start_nodes(self.cluster.nodes)

    def make_matchers_reorder(self, nodes: list[Node], scenario_binary: Path) -> None:
        """From its next start, each of nodes reorders, repeats and falsely refuses requests."""
        for node in nodes:
            self.get_path(node, "reorder-requests").touch()
            self.scenario_binaries[node] = scenario_binary

    def replace_epoch_key(self, node: Node, epoch: int) -> None:
        self.get_path(node, f"keys/epoch-{epoch}.key").unlink()
        run_command(
            *(self.binaries[node], "admin", "create-member", "--epoch", epoch),
            *("--config", self.get_path(node, "config.toml")),
            *("--peer-address", node.peer_address, "--client-address", node.client_address),
        )

    def count_state_syncs(self) -> int:
        logs = (self.get_path(node, "node.log").read_text() for node in self.cluster.nodes)
        return sum(log.count("downloading a snapshot") for log in logs)

    async def start_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            self.recorder.writer.record_event("start", node=node.name)
            command = [
                str(self.scenario_binaries.get(node, self.binaries[node])),
                "node",
                "--config",
                str(self.get_path(node, "config.toml")),
            ]
            with self.get_path(node, "node.log").open("a") as log_file:
                # A new session spares a paused node the SIGHUP of an orphaned process group.
                process = await asyncio.create_subprocess_exec(
                    *get_namespace_prefix(node),
                    *command,
                    stdout=log_file,
                    stderr=log_file,
                    start_new_session=True,
                    env=os.environ | self.environments.get(node, {}),
                )
            exit_task = self.recorder.start_task(self.record_exit(node, process))
            self.processes[node] = NodeProcess(process, exit_task)

    async def record_exit(self, node: Node, process: asyncio.subprocess.Process) -> None:
        status = await process.wait()
        expected_status = self.processes.pop(node).expected_status
        self.recorder.statuses.pop(node, None)
        self.recorder.writer.record_event(
            "exit", node=node.name, status=status, expected_status=expected_status
        )

    def signal_nodes(self, nodes: list[Node], number: signal.Signals) -> None:
        for node in self.processes.keys() & nodes:
            if self.processes[node].process.returncode is None:
                self.processes[node].process.send_signal(number)

    async def wait_for_exits(self, nodes: list[Node], expected_status: int) -> None:
        tasks = {}
        for node in self.processes.keys() & nodes:
            self.processes[node].expected_status = expected_status
            tasks[node.name] = self.processes[node].exit_task
        await self.recorder.wait_for_tasks(f"exit with status {expected_status}", tasks)

    async def kill_nodes(self, nodes: list[Node]) -> None:
        self.signal_nodes(nodes, signal.SIGKILL)
        await self.wait_for_exits(nodes, -signal.SIGKILL)
        disks = [self.disks[node] for node in nodes if node in self.disks]
        await asyncio.gather(*(asyncio.to_thread(disk.cut_power) for disk in disks))

    async def kill_remaining_nodes(self) -> None:
        """End the nodes after the recording, without an event."""
        self.signal_nodes(self.cluster.nodes, signal.SIGKILL)
        await asyncio.gather(*(entry.process.wait() for entry in self.processes.values()))

    async def stop_nodes(self, nodes: list[Node]) -> None:
        self.signal_nodes(nodes, signal.SIGTERM)
        await self.wait_for_exits(nodes, 0)

    def drop_packets(self, senders: list[Node], recipients: list[Node]) -> None:
        rules = [f"from {a.host} to {b.host} blackhole" for a in senders for b in recipients]
        run_ip_commands([f"rule add {rule}" for rule in rules])
        self.drop_rules += rules

    def heal_network(self) -> None:
        run_ip_commands([f"rule delete {rule}" for rule in self.drop_rules])
        self.drop_rules.clear()

    async def copy_data(self, node: Node, source: str, destination: str) -> None:
        await self.delete_data(node, destination)
        paths = self.get_path(node, source), self.get_path(node, destination)
        await asyncio.to_thread(lambda: shutil.copytree(paths[0], paths[1], dirs_exist_ok=True))
        await self.sync_disk(node)

    async def delete_data(self, node: Node, name: str = "data") -> None:
        await asyncio.to_thread(shutil.rmtree, self.get_path(node, name), ignore_errors=True)
        await self.sync_disk(node)

    async def sync_disk(self, node: Node) -> None:
        """A power loss must not undo a part of the test's own change to a stopped node's data."""
        if node in self.disks and node not in self.processes:
            await asyncio.to_thread(self.disks[node].sync_writes)

    async def back_up_data(self, node: Node, destination: str) -> None:
        """Copy the data directory of a paused node, like a disk snapshot."""
        self.signal_nodes([node], signal.SIGSTOP)
        threads = Path(f"/proc/{self.processes[node].process.pid}/task")
        while any(") T " not in path.read_text() for path in threads.glob("*/stat")):
            await asyncio.sleep(0.01)
        await self.copy_data(node, "data", destination)
        self.signal_nodes([node], signal.SIGCONT)

    def corrupt_data(self, node: Node, generator: random.Random) -> None:
        """Truncate or overwrite part of about half of the vote, block and snapshot files."""
        for path in sorted(self.get_path(node, "data").glob("*/*")):
            if path.suffix in (".votes", ".blocks", ".snapshot") and generator.random() < 0.5:
                corrupt_file(path, generator)

    def corrupt_blocks(self, node: Node, generator: random.Random) -> None:
        for path in sorted(self.get_path(node, "data").glob("*/*.blocks")):
            corrupt_file(path, generator)

    async def mount_small_disk(self, node: Node) -> None:
        """Move the data of a stopped node to a tmpfs."""
        data = self.get_path(node, "data")
        byte_count = sum(path.stat().st_size for path in data.rglob("*")) + 2**27
        await self.copy_data(node, "data", "moved-data")
        run_command("mount", "-t", "tmpfs", "-o", f"size={byte_count}", "tmpfs", data)
        await self.copy_data(node, "moved-data", "data")

    async def fill_small_disk(self, node: Node) -> None:
        """Take all free space until the node exits, and then move its data back."""
        data = self.get_path(node, "data")
        with (data / "filler").open("wb", buffering=0) as filler:
            while node in self.processes:
                try:
                    filler.write(bytes(2**20))
                    await asyncio.sleep(0)
                except OSError:
                    await asyncio.sleep(0.01)
        (data / "filler").unlink()
        await self.copy_data(node, "data", "moved-data")
        run_command("umount", data)
        await self.copy_data(node, "moved-data", "data")
