"""Runs a real cluster on loopback."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from bexley import Client, GenesisHeader, SigningKey, Trader

DOCS_DIRECTORY = Path(__file__).parents[3] / "docs"
ACCOUNT_SEED = 7
TIMEOUT_S = 120
# Above those that `cluster init` picks, and below the ephemeral ones.
BASE_PORTS = range(20_480, 24_576, 64)

# A proxy from the environment would take the tests' traffic off loopback.
os.environ["no_proxy"] = os.environ["NO_PROXY"] = "*"


def wait_until(get_value):
    """Returns the first truthy result of `get_value`."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"the condition is false after {TIMEOUT_S} s"
        time.sleep(0.05)
    return value


def read_code_blocks(page, language):
    sections = (DOCS_DIRECTORY / page).read_text().split(f"```{language}\n")[1:]
    assert sections, f"{page} has no {language} block"
    return [section.split("```")[0] for section in sections]


class Cluster:
    """Test account `a` has funds in markets `a` and `a + 1`. Each test takes its own market."""

    def __init__(self, directory):
        self.directory = directory
        self.unused_markets = iter(range(10, 32))
        self.environment = os.environ | {"BEXLEY_DIRECTORY": str(directory)}

    def run_command(self, arguments):
        command = [os.environ["BEXLEY"], *arguments.split()]
        return subprocess.check_output(command, env=self.environment, text=True, timeout=400)

    def start(self):
        self.run_command("cluster start")
        nodes = json.loads(self.run_command("cluster status --json"))["nodes"]
        self.gateway_urls = [node["url"] for node in nodes if node["role"] == "gateway"]
        self.gateway_url = self.gateway_urls[0]
        assert self.gateway_url.startswith("http://127.0.0.1:")
        self.genesis = GenesisHeader.read_file(self.directory / "genesis.json")
        self.client = Client(self.gateway_url, self.genesis, TIMEOUT_S)

    def execute_proposal(self, operation):
        """Executes a proposal, and waits until the matchers apply it."""
        with tempfile.TemporaryDirectory() as directory:
            proposal, approvals = f"{directory}/proposal.json", ""
            self.run_command(f"governance propose {operation} --output {proposal}")
            for key in self.directory.glob("keys/governance*"):
                approvals += f" {directory}/{key.name}.json"
                output = approvals.split()[-1]
                self.run_command(f"governance sign {proposal} --key {key} --output {output}")
            result = self.run_command(f"governance submit {proposal} --json --approvals{approvals}")
        height = json.loads(result)["height"]
        wait_until(lambda: self.client.get_status().log_settlement_height >= height)

    def create_trader(self, account):
        return Trader(self.client, account, SigningKey.derive_test_key(ACCOUNT_SEED, account))

    @contextlib.contextmanager
    def pause_nodes(self, role):
        """`role` may also be one node's name."""
        nodes = json.loads(self.run_command("cluster status --json"))["nodes"]
        pids = [node["pid"] for node in nodes if role in (node["role"], node["name"])]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def restart_gateway(self):
        self.run_command("cluster stop --node gateway-0")
        self.run_command("cluster start --node gateway-0")
        wait_until(lambda: self.client.get_status().is_ready)


def reserve_ports():
    """Returns a socket whose port starts a block, reserved as in crates/cluster/src/ports.rs.
    Otherwise another worker could take the ports of a stopped node."""
    reservation = socket.socket(type=socket.SOCK_DGRAM)
    for port in BASE_PORTS:
        with contextlib.suppress(OSError):
            reservation.bind(("127.0.0.1", port))
            return reservation
    raise AssertionError(f"every block of {BASE_PORTS} is reserved")


@contextlib.contextmanager
def run_cluster(directory, extra_arguments=""):
    cluster, ports = Cluster(directory / "net"), reserve_ports()
    cluster.run_command(
        f"cluster init --directory {cluster.directory} --matchers 4 --validators 4"
        f" --accounts 64 --markets 32 --account-seed {ACCOUNT_SEED}"
        f" --base-port {ports.getsockname()[1]} {extra_arguments}"
    )
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.run_command("cluster stop")
        ports.close()
        shutil.rmtree(cluster.directory)
