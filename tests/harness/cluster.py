"""A generated cluster of 4 matchers and 4 validators, with its gateways and its governance."""

import contextlib
import json
import shutil
import socket
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from bexley import Client, GenesisHeader, SigningKey, Trader

from .nodes import Nodes
from .polling import TIMEOUT_S, HarnessError, call_http, poll_http, wait_until

ACCOUNT_SEED = 7
# Above those that `cluster init` picks, and below the ephemeral ones.
BASE_PORTS = range(20_480, 24_576, 64)


def list_names(role: str, count: int = 4) -> list[str]:
    return [f"{role}-{index}" for index in range(count)]


def derive_owner_key(account: int) -> SigningKey:
    return SigningKey.derive_test_key(ACCOUNT_SEED, account)


class Cluster(Nodes):
    """Account `a` can buy in every market, and sell in markets `a` and `a + 1`."""

    def __init__(self, root_directory: Path, arguments: str) -> None:
        super().__init__(root_directory)
        self.run_command(
            f"cluster init --directory {self.directory} --matchers 4 --validators 4"
            f" --account-seed {ACCOUNT_SEED} {arguments}"
        )
        entries = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        self.nodes = {entry["name"]: entry for entry in entries}
        self.gateway_urls: list[str] = [it["url"] for it in entries if it["role"] == "gateway"]
        self.genesis = GenesisHeader.read_file(self.directory / "genesis.json")

    @property
    def gateway_url(self) -> str:
        return self.gateway_urls[0]

    def start(self) -> None:
        """Starts every node, and waits for the gateways."""
        self.start_nodes()
        for index in range(len(self.gateway_urls)):
            self.wait_for_gateway(index)
        if self.gateway_urls:
            self.client = self.create_client(timeout_s=TIMEOUT_S)

    def create_client(self, index: int = 0, timeout_s: float = 30) -> Client:
        return Client(self.gateway_urls[index], self.genesis, timeout_s)

    def create_trader(self, account: int, client: Client | None = None) -> Trader:
        return Trader(client or self.client, account, derive_owner_key(account))

    def call_gateway(self, path: str, index: int = 0, body: str | None = None) -> tuple[int, Any]:
        """With `body`, it posts that JSON."""
        method, headers = "POST" if body else "GET", {"Content-Type": "application/json"}
        return call_http(f"{self.gateway_urls[index]}/v1{path}", method, body, headers)

    def read_gateway(self, path: str, index: int = 0) -> Any:
        """Returns the body of the first answer with status 200."""
        url = f"{self.gateway_urls[index]}/v1{path}"
        return wait_until(lambda: answer if (answer := poll_http(url))[0] == 200 else None)[1]

    def wait_for_gateway(self, index: int = 0) -> None:
        wait_until(lambda: self.read_gateway("/status", index)["is_ready"])

    def restart_gateway(self) -> None:
        self.stop_nodes("gateway-0")
        self.start_nodes("gateway-0")
        self.wait_for_gateway()

    def list_resting_orders(self, account: int, index: int = 0) -> Any:
        return self.read_gateway(f"/accounts/{account}/orders", index)["orders"]

    def pass_proposal(self, operation: str) -> int:
        """Returns the height at which the ledger has executed `operation`."""
        directory = tempfile.mkdtemp(dir=self.root_directory)
        proposal, approvals = f"{directory}/proposal.json", []
        self.run_command(f"governance propose {operation} --output {proposal}")
        for key in self.directory.glob("keys/governance*"):
            approvals.append(f"{directory}/{key.name}.json")
            self.run_command(f"governance sign {proposal} --key {key} --output {approvals[-1]}")
        result = self.run_json(f"governance submit {proposal} --approvals {' '.join(approvals)}")
        return int(result["height"])

    def wait_for_matchers(self, settlement_height: int) -> None:
        wait_until(lambda: self.client.get_status().log_settlement_height >= settlement_height)

    def execute_proposal(self, operation: str) -> None:
        """Passes a proposal, and waits until the matchers apply it."""
        self.wait_for_matchers(self.pass_proposal(operation))

    def create_member(self, name: str, epoch: int) -> str:
        """Returns the path of a new member record of the node."""
        node, directory = self.nodes[name], self.get_node_directory(name)
        path = f"{directory}/member-{epoch}.json"
        self.run_command(
            f"admin create-member --config {directory}/config.toml --epoch {epoch} --output {path}"
            f" --peer-address {node['peer_address']} --client-address {node['client_address']}"
        )
        return path


def reserve_ports() -> socket.socket:
    """Returns a socket whose port starts a block, reserved as in crates/cluster/src/ports.rs.
    Otherwise another worker could take the ports of a stopped node."""
    reservation = socket.socket(type=socket.SOCK_DGRAM)
    for port in BASE_PORTS:
        with contextlib.suppress(OSError):
            reservation.bind(("127.0.0.1", port))
            return reservation
    raise HarnessError(f"every block of {BASE_PORTS} is reserved")


@contextlib.contextmanager
def create_cluster(root_directory: Path, arguments: str = "") -> Iterator[Cluster]:
    """Yields a cluster that has not started. `arguments` go to `cluster init`."""
    with reserve_ports() as ports:
        cluster = Cluster(root_directory, f"--base-port {ports.getsockname()[1]} {arguments}")
        try:
            yield cluster
        finally:
            cluster.kill_processes()
            # The logs stay.
            for directory in cluster.directory.glob("nodes/*/data"):
                shutil.rmtree(directory, ignore_errors=True)
