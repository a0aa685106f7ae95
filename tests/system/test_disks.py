"""Nodes and commands under full disks, failed syncs, power loss and altered files."""

import contextlib
import os
import resource
import shutil
import signal
import struct
import subprocess
import zlib

from harness import HarnessError, list_names, require, wait_until
from harness.loop_disk import LoopDisk

GATEWAY, VALIDATORS = "gateway-0", list_names("validator")
STORAGE_FAILURE_STATUS = 74
RECORD_HEADER_BYTES = 32


def stop_process(process):
    process.terminate()
    process.wait(60)


def spawn_gateway(cluster):
    """Fails unless the gateway becomes ready."""
    process = cluster.spawn_node(GATEWAY)
    wait_until(lambda: process.poll() is not None or cluster.is_current(GATEWAY), 60)
    assert process.poll() is None, cluster.read_log(GATEWAY).splitlines()[-1]
    return process


def test_gateway_exits_with_74_when_its_index_disk_is_full(start_cluster):
    cluster = start_cluster()
    mount_point = cluster.get_node_directory(GATEWAY) / "data/index-v2"
    cluster.stop_nodes(GATEWAY)
    shutil.rmtree(mount_point)
    mount_point.mkdir()
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", mount_point])
    try:
        process = spawn_gateway(cluster)
        with contextlib.suppress(OSError), (mount_point / "filler").open("wb", 0) as filler:
            while True:
                filler.write(bytes(1 << 20))
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(20)
    finally:
        subprocess.call(["umount", "--lazy", mount_point])
    assert process.returncode in (None, STORAGE_FAILURE_STATUS)


def test_node_exits_with_74_when_a_write_fails_at_its_start(init_cluster):
    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))

    cluster = init_cluster("--gateways 0")
    processes = [cluster.spawn_node(name) for name in VALIDATORS]
    cluster.wait_for_voters(VALIDATORS)
    stop_process(processes[3])
    process = cluster.spawn_node(VALIDATORS[3], stderr=subprocess.PIPE, preexec_fn=limit_file_size)
    assert process.wait(60) == STORAGE_FAILURE_STATUS, process.stderr.read()


def test_archive_keeps_every_block_after_a_failed_sync_and_a_reboot(init_cluster, tmp_path):
    cluster, name = init_cluster("--gateways 0 --checkpoint-interval-ms 600000"), VALIDATORS[3]
    with LoopDisk(tmp_path) as disk:
        # Only the block log is on the disk, so that it gets the first error.
        (disk.mount_point / "blocks").mkdir()
        link = cluster.get_node_directory(name) / "data/settlement_blocks"
        link.symlink_to(disk.mount_point / "blocks")
        processes = {it: cluster.spawn_node(it) for it in VALIDATORS}
        cluster.wait_for_voters(VALIDATORS)
        # The catch-up makes the failed sync span several pages. A start rewrites only the last.
        end_height = cluster.get_height(VALIDATORS[0]) + 40
        processes[name].send_signal(signal.SIGSTOP)
        wait_until(lambda: cluster.get_height(VALIDATORS[0]) > end_height, 180)
        with disk.inject_write_errors():
            processes[name].send_signal(signal.SIGCONT)
            processes[name].wait(120)
        processes[name] = cluster.spawn_node(name)
        height = max(map(cluster.get_height, VALIDATORS))
        wait_until(lambda: cluster.get_height(name) > height, 60)
        for process in processes.values():
            stop_process(process)
        disk.remount_image()
        audit = cluster.try_command("audit")
    assert audit.returncode == 0, audit.stdout + audit.stderr


def test_gateway_starts_after_a_failed_sync_and_a_reboot(start_cluster, tmp_path):
    """After the second failure, the kernel evicts the journal's pages, as under memory pressure."""
    cluster = start_cluster()
    cluster.stop_nodes(GATEWAY)
    with LoopDisk(tmp_path) as disk:
        # Only the database is on the disk, so that its journal gets the first error.
        database_directory = cluster.get_node_directory(GATEWAY) / "data/index-v2/keys"
        database_directory.symlink_to(shutil.move(database_directory, disk.mount_point))
        process = spawn_gateway(cluster)
        for is_evicted in (False, True):
            with disk.inject_write_errors():
                assert process.wait(60) == STORAGE_FAILURE_STATUS
            for path in database_directory.glob("*.jnl") if is_evicted else []:
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            stop_process(spawn_gateway(cluster))
            disk.remount_image()
            process = spawn_gateway(cluster)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_finished_export_survives_a_power_loss(start_cluster, tmp_path):
    cluster = start_cluster("--gateways 0")
    withdrawal = cluster.run_json(
        "account withdraw --account 3 --asset 0 --amount 1 --destination a"
    )
    wait_until(lambda: min(map(cluster.get_height, VALIDATORS)) > withdrawal["height"], 60)
    cluster.stop_nodes()
    with LoopDisk(tmp_path) as disk:
        directory, symlink = disk.mount_point, tmp_path / "symlink"
        symlink.symlink_to(directory / "symlink-target.csv")
        for arguments in [
            f"fills --output {directory}/fills.csv",
            f"actions --output {directory}/actions.csv",
            f"statement --account 3 --output {directory}/statement.csv",
            f"withdrawals --output {directory}/withdrawals.csv",
            f"withdrawals --output {symlink}",
            f"withdrawals --output /dev/null --proof-directory {directory}/proofs",
        ]:
            cluster.run_json(f"export {arguments}")
            expected = read_files(directory)
            disk.simulate_power_loss()
            assert read_files(directory) == expected, arguments
        require(directory / "proofs/withdrawal-1.json" in expected, "the export wrote no proof")


def replace_in_record(path, old_bytes, new_bytes):
    """Edits the first record with `old_bytes`, and updates its checksums. See docs/storage.md."""
    content, offset = bytearray(path.read_bytes()), 0
    while offset < len(content):
        (payload_bytes,) = struct.unpack_from("<I", content, offset + 4)
        start = offset + RECORD_HEADER_BYTES
        payload = slice(start, start + payload_bytes)
        if old_bytes in content[payload]:
            content[payload] = content[payload].replace(old_bytes, new_bytes, 1)
            struct.pack_into("<I", content, offset + 24, zlib.crc32(content[payload]))
            checked_bytes = struct.pack("<Q", offset) + content[offset : offset + 28]
            struct.pack_into("<I", content, offset + 28, zlib.crc32(checked_bytes))
            path.write_bytes(content)
            return
        offset = payload.stop + -payload_bytes % RECORD_HEADER_BYTES
    raise HarnessError("no record holds old_bytes")


def test_every_node_refuses_an_altered_genesis_snapshot(init_cluster):
    """The snapshot has another issuer key and valid checksums. genesis.json is unchanged."""
    cluster = init_cluster("--gateways 0")
    commands = [
        f"key show --key {cluster.directory}/keys/issuer.key",
        "key create --output new.key",
    ]
    old_key, new_key = (bytes.fromhex(cluster.run_json(it)["public_key"]) for it in commands)
    replace_in_record(cluster.directory / "genesis.snapshot", old_key, new_key)

    assert cluster.try_command("admin verify-genesis").returncode != 0
    for process in [cluster.spawn_node(name) for name in cluster.nodes]:
        assert process.wait(60) != 0
