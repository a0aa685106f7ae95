#!/usr/bin/env python3
"""The governors of a verified genesis must be those in genesis.json (docs/governance.md).

Trigger: the party that assembles the genesis writes its own governance key into genesis.snapshot,
and updates state_root. --control: it rewrites the snapshot with the same content.
"""

import json
import struct
import zlib

from blake3 import blake3
from support import IS_CONTROL, ManualNetwork, require_value, run_test, wait_until

VALIDATORS = [f"validator-{index}" for index in range(4)]
MATCHERS = [f"matcher-{index}" for index in range(4)]
# Offsets in the first chunk of a ledger without listings.
EXTENDED_LENGTH_OFFSET = 21
GOVERNANCE_OPTION_OFFSET = 25 + 26
SEGMENT_START, ENTRY, SEGMENT_END, INDEX = 1, 2, 4, 5
MERKLE_LEAF, MERKLE_NODE, MERKLE_ROOT = b"\x00", b"\x01", b"\x0b"


def read_chunks(content):
    """Returns the chunks of a snapshot file (docs/storage.md, "Record format")."""
    entries, offset = [], 0
    while offset < len(content):
        _, kind, length = struct.unpack_from("<HHI", content, offset)
        if kind == ENTRY:
            entries.append(content[offset + 32 : offset + 32 + length])
        offset += 32 + length + -length % 32
    return entries[:-1]


def encode_snapshot(chunks):
    """Returns the snapshot file of two chunks, and its Merkle root."""
    content = bytearray()

    def append_record(kind, key, payload):
        offset = len(content)
        header = struct.pack("<HHI8sQI", 1, kind, len(payload), b"SNAPSHOT", key, zlib.crc32(payload))
        content.extend(header + struct.pack("<I", zlib.crc32(struct.pack("<Q", offset) + header)))
        content.extend(payload + bytes(-len(payload) % 32))
        return offset

    leaf_digests = b"".join(blake3(MERKLE_LEAF + chunk).digest() for chunk in chunks)
    append_record(SEGMENT_START, 0, b"")
    entries = [*chunks, struct.pack("<I", 2) + leaf_digests]
    offsets = [append_record(ENTRY, index, entry) for index, entry in enumerate(entries)]
    append_record(SEGMENT_END, append_record(INDEX, 0, struct.pack("<I3Q", 3, *offsets)), b"")
    top_digest = blake3(MERKLE_NODE + leaf_digests).digest()
    return bytes(content), blake3(MERKLE_ROOT + struct.pack("<I", 2) + top_digest).hexdigest()


def insert_governor(chunk, public_key):
    governance = b"\x01" + struct.pack("<I", 1) + bytes.fromhex(public_key) + struct.pack("<H", 1)
    changed = bytearray(chunk)
    changed[GOVERNANCE_OPTION_OFFSET : GOVERNANCE_OPTION_OFFSET + 1] = governance
    struct.pack_into("<I", changed, EXTENDED_LENGTH_OFFSET, len(changed) - EXTENDED_LENGTH_OFFSET - 4)
    return bytes(changed)


def test_hidden_governor(network):
    network.create_network(VALIDATORS, MATCHERS)
    snapshot_path, header_path = network.root / "genesis.snapshot", network.root / "genesis.json"
    header, chunks = json.loads(header_path.read_text()), read_chunks(snapshot_path.read_bytes())
    require_value(
        encode_snapshot(chunks) == (snapshot_path.read_bytes(), header["state_root"]), "the snapshot format has changed"
    )
    assembler_key = network.create_key("assembler")
    if not IS_CONTROL:
        chunks[0] = insert_governor(chunks[0], assembler_key)
    content, header["state_root"] = encode_snapshot(chunks)
    snapshot_path.write_bytes(content)
    header_path.write_text(json.dumps(header, indent=2))

    verification = network.run_command("admin", "verify-genesis")
    if verification.returncode != 0:
        require_value(not IS_CONTROL, verification.stderr)
        return False, f"verify-genesis refuses it: {verification.stderr.strip().splitlines()[-1]}"
    print(verification.stdout.strip())
    for name in network.nodes:
        network.copy_genesis(name)
    network.start_nodes()
    require_value(wait_until(lambda: network.get_health("validator-0")[0] == 200, 60), "validator-0 is not ready")
    exit_statuses = {}
    for name in ("governor", "assembler"):
        network.governor_keys = [f"{name}.key"]
        arguments = network.sign_proposal(
            "list-asset", "--symbol", name.upper(), "--decimals", 2, "--issuer-key", assembler_key
        )
        result = network.run_command(*arguments)
        exit_statuses[name] = result.returncode
        print(f"a proposal of the {name}: {(result.stdout + result.stderr).strip()}")
    if exit_statuses["assembler"] == 0:
        return True, "verify-genesis passed, and a key that genesis.json does not list governs the chain alone"
    require_value(exit_statuses["governor"] == 0, "the listed governor cannot pass a proposal")
    return False, "only the governor of genesis.json can pass a proposal"


run_test(ManualNetwork, test_hidden_governor)
