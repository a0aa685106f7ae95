#!/usr/bin/env python3
"""A node must refuse a genesis snapshot whose Merkle root is not the header's.

The script replaces the issuer key of asset 0 inside genesis.snapshot, and updates only that
record's CRC-32 values. genesis.json, and so the chain ID, stay unchanged.
With --control, the CRC-32 values are not updated.
"""

import json
import struct
import subprocess
import zlib

from support import Cluster, HarnessError, get_binary, log_step, require_condition, run_script

HEADER_BYTES = 32
MINTED_ATOMS = 1_000_000_000_000


def run_key_command(*arguments):
    command = [get_binary(), "key", *map(str, arguments), "--json"]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)["public_key"]


def find_record(content, expected_bytes):
    """Returns the offset and the payload of the first record with expected_bytes. See docs/storage.md."""
    offset = 0
    while offset < len(content):
        (payload_bytes,) = struct.unpack_from("<I", content, offset + 4)
        payload = slice(offset + HEADER_BYTES, offset + HEADER_BYTES + payload_bytes)
        if expected_bytes in content[payload]:
            return offset, payload
        offset = payload.stop + -payload_bytes % HEADER_BYTES
    raise HarnessError("no record holds expected_bytes")


def replace_in_chunk(path, old_bytes, new_bytes, updates_checksums):
    content = bytearray(path.read_bytes())
    offset, payload = find_record(content, old_bytes)
    content[payload] = content[payload].replace(old_bytes, new_bytes, 1)
    if updates_checksums:
        struct.pack_into("<I", content, offset + 24, zlib.crc32(content[payload]))
        checked_bytes = struct.pack("<Q", offset) + content[offset : offset + 28]
        struct.pack_into("<I", content, offset + 28, zlib.crc32(checked_bytes))
    path.write_bytes(content)


def run_scenario(is_control):
    with Cluster("--matchers", 4, "--validators", 4, "--gateways", 0) as cluster:
        key_path = cluster.root_directory / "substitute.key"
        substitute_key = run_key_command("create", "--output", key_path)
        issuer_key = run_key_command("show", "--key", cluster.directory / "keys/issuer.key")
        replace_in_chunk(
            cluster.directory / "genesis.snapshot",
            bytes.fromhex(issuer_key),
            bytes.fromhex(substitute_key),
            updates_checksums=not is_control,
        )
        is_verified, output = cluster.try_command("admin", "verify-genesis")
        log_step(f"verify-genesis succeeded: {is_verified}; {str(output)[:200]}")

        cluster.start_nodes()

        def have_all_exited():
            return all(process.poll() is not None for process in cluster.processes.values())

        require_condition(
            lambda: have_all_exited() or all(map(cluster.is_current, cluster.nodes)),
            60,
            "every node exits or is current",
        )
        if have_all_exited():
            return is_verified, f"every node refused the file; verify-genesis passed: {is_verified}"
        has_minted, output = cluster.try_command(
            *("account", "deposit", "--asset", 0, "--amount", MINTED_ATOMS),
            *("--owner", substitute_key, "--issuer-key", key_path),
        )
        log_step(f"deposit: {output}")
        supply = cluster.run_command("ledger")["assets"][0]["supply"]
        log_step(f"audit: {str(cluster.try_command('audit'))[:300]}")
        return True, (
            f"every node runs on the altered genesis.snapshot; verify-genesis passed: {is_verified}; "
            f"the substitute issuer key minted: {has_minted} (supply={supply})"
        )


if __name__ == "__main__":
    run_script(run_scenario)
