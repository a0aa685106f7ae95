#!/usr/bin/env python3
"""One unreadable sector must cost only the blocks in it.

The cluster is stopped cleanly. During the next start of one settlement archive, reads of one 4 KiB
sector in the middle of its open block segment fail with EIO, through a preloaded library (needs
`cc`). The archive then starts again without the fault, and its stored blocks are counted.
With --control, that sector is overwritten with zeros instead.
With --zero-first-sector, the first sector is overwritten with zeros, and nothing is preloaded.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from support import Cluster, log_step, require_condition, run_script

ARCHIVE_NAME = "validator-0"
SECTOR_BYTES = 4096
MAX_BLOCKS_PER_SECTOR = 16
GAUGE_DELAY_S = 3
FAULT_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Like the kernel, returns the bytes before FAULT_START, and EIO from there to FAULT_END. */
static ssize_t limit_length(int descriptor, off_t offset, size_t length) {
    struct stat status;
    if (fstat(descriptor, &status) || !S_ISREG(status.st_mode) || status.st_ino != FAULT_INODE)
        return length;
    if (offset < 0) offset = lseek(descriptor, 0, SEEK_CUR);
    if (offset >= FAULT_END || offset + length <= FAULT_START) return length;
    if (offset < FAULT_START) return FAULT_START - offset;
    errno = EIO;
    return -1;
}

ssize_t read(int descriptor, void *buffer, size_t length) {
    ssize_t limit = limit_length(descriptor, -1, length);
    return limit < 0 ? -1 : syscall(SYS_read, descriptor, buffer, limit);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off_t offset) {
    ssize_t limit = limit_length(descriptor, offset, length);
    return limit < 0 ? -1 : syscall(SYS_pread64, descriptor, buffer, limit, offset);
}
"""


def build_fault_library(output_path, inode, offset):
    definitions = [f"-DFAULT_INODE={inode}UL", f"-DFAULT_START={offset}"]
    definitions.append(f"-DFAULT_END={offset + SECTOR_BYTES}")
    command = ["cc", "-shared", "-fPIC", "-x", "c", *definitions, "-o", str(output_path), "-"]
    subprocess.run(command, input=FAULT_LIBRARY_SOURCE, text=True, check=True)


def count_stored_blocks(cluster, environment):
    """Starts the archive alone, and stops it. Returns None if it refuses to start."""
    cluster.start_node(ARCHIVE_NAME, env=environment)

    def get_block_count():
        return cluster.get_metric(ARCHIVE_NAME, "settlement_retained_blocks")

    require_condition(
        lambda: get_block_count() is not None or cluster.processes[ARCHIVE_NAME].poll(),
        60,
        "the archive serves metrics or exits",
    )
    time.sleep(GAUGE_DELAY_S)
    block_count = get_block_count()
    cluster.stop_node(ARCHIVE_NAME, signal.SIGTERM)
    return block_count


def run_scenario(is_control):
    with Cluster("--matchers", 4, "--validators", 4, "--gateways", 0) as cluster:
        cluster.start_nodes()
        cluster.wait_for_voters(list(cluster.nodes))
        cluster.place_order(account=0, side="sell")
        cluster.place_order(account=1, side="buy")
        require_condition(lambda: cluster.get_height(ARCHIVE_NAME) > 100, 90, "height 100")
        for name in list(cluster.processes):
            cluster.stop_node(name, signal.SIGTERM)
        data_directory = cluster.get_node_directory(ARCHIVE_NAME) / "data"
        # A start seals the open segment, so the expected count comes from a copy.
        backup_directory = shutil.copytree(data_directory, cluster.root_directory / "backup")
        expected_count = count_stored_blocks(cluster, os.environ)
        shutil.rmtree(data_directory)
        os.rename(backup_directory, data_directory)

        block_directory = data_directory / "settlement_blocks"
        (segment_path,) = block_directory.glob("*-open.blocks")
        offset = segment_path.stat().st_size // 2 // SECTOR_BYTES * SECTOR_BYTES
        log_step(f"{segment_path.name} has {segment_path.stat().st_size} bytes; fault at {offset}")
        environment = dict(os.environ)
        if is_control or "--zero-first-sector" in sys.argv:
            with open(segment_path, "r+b") as segment:
                segment.seek(offset if is_control else 0)
                segment.write(bytes(SECTOR_BYTES))
        else:
            library_path = cluster.root_directory / "fault.so"
            build_fault_library(library_path, segment_path.stat().st_ino, offset)
            environment["LD_PRELOAD"] = str(library_path)
        count_stored_blocks(cluster, environment)
        actual_count = count_stored_blocks(cluster, os.environ)

        log_text = cluster.read_log(ARCHIVE_NAME)
        summary = (
            f"the archive holds {actual_count:.0f} of its {expected_count:.0f} blocks after a fault "
            f"in one sector; it logged {log_text.count('WARN') + log_text.count('ERROR')} warnings"
        )
        return expected_count - actual_count > MAX_BLOCKS_PER_SECTOR, summary


if __name__ == "__main__":
    run_script(run_scenario)
