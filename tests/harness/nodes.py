"""The commands and the node processes of a directory that `bexley cluster init` wrote."""

import contextlib
import json
import os
import re
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .polling import poll_http, require, wait_until

COMMAND_TIMEOUT_S = 400


class Nodes:
    """A command's `arguments` are split at whitespace. It runs in `root_directory`."""

    def __init__(self, root_directory: Path) -> None:
        self.root_directory, self.directory = root_directory, root_directory / "net"
        self.binary = os.environ["BEXLEY"]
        self.environment = os.environ | {
            "BEXLEY_DIRECTORY": str(self.directory),
            "XDG_DATA_HOME": str(root_directory / "user-data"),
        }
        # The entries of cluster.json, by name.
        self.nodes: dict[str, dict[str, Any]] = {}
        self.clock_offset_s: float = 0
        self._processes: list[subprocess.Popen[str]] = []
        self._node_processes: dict[str, subprocess.Popen[str]] = {}

    def spawn_command(self, arguments: str, **options: Any) -> subprocess.Popen[str]:
        """`options` are those of Popen. The process ends with the cluster at the latest."""
        command = [self.binary, *arguments.split()]
        options = {"env": self.environment, "stdout": subprocess.PIPE, **options}
        process = subprocess.Popen(command, cwd=self.root_directory, text=True, **options)
        self._processes.append(process)
        return process

    def try_command(
        self, arguments: str, timeout_s: float = COMMAND_TIMEOUT_S, **options: Any
    ) -> subprocess.CompletedProcess[str]:
        process = self.spawn_command(arguments, **{"stderr": subprocess.PIPE} | options)
        stdout, stderr = process.communicate(timeout=timeout_s)
        return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)

    def run_command(self, arguments: str) -> str:
        """Returns the standard output, or raises CalledProcessError."""
        result = self.try_command(arguments, stderr=None)
        result.check_returncode()
        return result.stdout

    def run_json(self, arguments: str) -> Any:
        return json.loads(self.run_command(f"--json {arguments}"))

    def set_clock_offset(self, offset_s: float) -> None:
        """Applies to the programs that start afterwards."""
        command = ["faketime", "-f", "+0", "printenv", "LD_PRELOAD"]
        library = subprocess.check_output(command, text=True).strip() if offset_s else ""
        self.clock_offset_s = offset_s
        self.environment |= {
            "LD_PRELOAD": library,
            "FAKETIME": f"{offset_s:+}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }

    def get_node_directory(self, name: str) -> Path:
        return self.directory / "nodes" / name

    def read_log(self, name: str) -> str:
        return (self.get_node_directory(name) / "node.log").read_text(errors="replace")

    def set_option(self, name: str, key: str, value: object) -> None:
        """Sets the one option `key` in the node's config.toml."""
        path = self.get_node_directory(name) / "config.toml"
        text, count = re.subn(rf"(?m)^(# )?{key} = .*", f"{key} = {value}", path.read_text())
        require(count == 1, f"{path} has {count} lines for key={key}")
        path.write_text(text)

    def start_nodes(self, *names: str) -> None:
        """Without `names`, it starts every node."""
        self.run_command("cluster start --timeout-s 120" + format_selection(names))

    def stop_nodes(self, *names: str, sends_kill: bool = False) -> None:
        """Stops nodes that `start_nodes` has started. Without `names`, it stops all of them."""
        self.run_command("cluster stop" + " --kill" * sends_kill + format_selection(names))

    def spawn_node(self, name: str, **options: Any) -> subprocess.Popen[str]:
        """Runs a stopped node as a child process, without waiting for it to be ready."""
        directory = self.get_node_directory(name)
        with (directory / "node.log").open("a") as log:
            options = {"stdout": log, "stderr": log} | options
            process = self.spawn_command(f"node --config {directory}/config.toml", **options)
        self._node_processes[name] = process
        return process

    def get_pid(self, name: str) -> int:
        if (process := self._node_processes.get(name)) and process.poll() is None:
            return process.pid
        return int((self.get_node_directory(name) / "node.pid").read_text().split()[0])

    def signal_nodes(self, names: list[str], signal_number: int) -> None:
        for name in names:
            os.kill(self.get_pid(name), signal_number)

    @contextlib.contextmanager
    def pause_nodes(self, *selectors: str) -> Iterator[None]:
        """Each selector is a role or a node's name."""
        names = [name for name, it in self.nodes.items() if {name, it["role"]} & set(selectors)]
        require(names, f"no node matches selectors={selectors}")
        self.signal_nodes(names, signal.SIGSTOP)
        try:
            yield
        finally:
            self.signal_nodes(names, signal.SIGCONT)

    def kill_processes(self) -> None:
        for process in self._processes:
            with process:
                process.kill()
        self.stop_nodes(sends_kill=True)

    def call_metrics_server(self, name: str, path: str) -> tuple[int | None, Any]:
        token = (self.directory / "keys/metrics.key").read_text().strip()
        url = f"http://{self.nodes[name]['metrics_address']}{path}"
        return poll_http(url, {"Authorization": f"Bearer {token}"})

    def get_health(self, name: str) -> dict[str, Any]:
        """Returns the body of /health, or {} if the node has no status."""
        body = self.call_metrics_server(name, "/health")[1]
        return body if isinstance(body, dict) and "settlement" in body else {}

    def get_metric(self, name: str, metric: str) -> float:
        """Returns 0 if the node does not answer, or lacks `bexley_METRIC`."""
        text = self.call_metrics_server(name, "/metrics")[1]
        match = re.search(rf"(?m)^bexley_{metric}(?:{{.*}})? (\S+)$", text)
        return float(match[1]) if match else 0

    def get_chain_status(self, name: str) -> dict[str, Any]:
        """Returns a validator's settlement status, or another node's order log status."""
        chain = "settlement" if self.nodes[name]["role"] == "validator" else "order_log"
        return self.get_health(name).get(chain) or {}

    def get_height(self, name: str) -> int:
        return int(self.get_chain_status(name).get("height", 0))

    def is_current(self, name: str) -> bool:
        health = self.get_health(name)
        is_stale = health.get("is_settlement_stale") or health.get("is_log_stale")
        return bool(health.get("is_ready")) and not is_stale

    def is_voting(self, name: str) -> bool:
        return bool(self.get_chain_status(name).get("is_voting"))

    def wait_for_voters(self, names: list[str]) -> None:
        wait_until(lambda: all(self.is_voting(it) and self.is_current(it) for it in names), 60)


def format_selection(names: tuple[str, ...]) -> str:
    return "".join(f" --node {name}" for name in names)
