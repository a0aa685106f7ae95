"""The files of a directory that `bexley cluster init` wrote."""

import json
from dataclasses import dataclass
from pathlib import Path

from nacl.signing import SigningKey

from .codec import Struct, decode_value, encode_value
from .protocol import compute_digest


@dataclass(frozen=True)
class Node:
    """One entry of cluster.json."""

    name: str
    role: str
    host: str
    node_key: bytes
    peer_address: str
    client_address: str
    is_archive: bool
    url: str | None


class Cluster:
    """The genesis header and the nodes of a generated cluster."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        encoded = encode_value("GenesisHeader", self.read_json("genesis.json"))
        self.genesis: Struct = decode_value("GenesisHeader", encoded)
        self.chain_id = compute_digest("GenesisHeader", self.genesis)
        self.nodes = [
            Node(
                entry["name"],
                entry["role"],
                entry["host"],
                bytes.fromhex(entry["node_key"]),
                entry["peer_address"],
                entry["client_address"],
                entry["is_archive"],
                entry.get("url"),
            )
            for entry in self.read_json("cluster.json")["nodes"]
        ]
        self.matchers = [node for node in self.nodes if node.role == "matcher"]
        self.validators = [node for node in self.nodes if node.role == "validator"]
        self.gateways = [node for node in self.nodes if node.role == "gateway"]

    def read_json(self, name: str) -> Struct:
        value: Struct = json.loads((self.directory / name).read_text())
        return value

    def read_governance_keys(self) -> list[SigningKey]:
        paths = sorted((self.directory / "keys").glob("governance-*.key"))
        return [SigningKey(bytes.fromhex(path.read_text())) for path in paths]
