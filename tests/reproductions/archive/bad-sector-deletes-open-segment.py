#!/usr/bin/env python3
"""One unreadable sector makes a starting archive delete its whole open segment, without a log message.

Steps: three archives confirm the first blocks, and the other nodes prune them. Two archives then lose
their disks (7 validators, so f = 2). One sector near the end of the last archive's open segment
returns EIO (--control: it reads as zeros instead), and that archive restarts.
Expected: only the blocks in that sector are absent, and peers still hold those, so no fill is lost.
Needs root, libfuse 2 and fusepy.
"""

import os
import shutil

from support import Cluster, log_message, poll_condition, run_test, wait_until

LAST_ARCHIVE, *LOST_ARCHIVES = [f"validator-{index}" for index in range(3)]
SECTOR_BYTES = 512


def test_bad_sector(workspace, arguments):
    cluster = Cluster(
        workspace,
        "--matchers 4 --validators 7 --archive-validators 3 --gateways 0 --checkpoint-interval-ms 2000",
        trace_options="--profile fill-heavy --rate 2000 --seconds 12 --accounts 100 --markets 2",
    )
    mount_point = cluster.get_node_directory(LAST_ARCHIVE) / "data" / "settlement_blocks"
    disk, flag = workspace.mount_faulty_filesystem(mount_point)
    cluster.start_nodes()
    # The load makes the validators compact their vote logs, which also hold recent blocks.
    expected_count = cluster.call_json(f"bench --trace {cluster.trace_path}")["fill_count"]

    # A restart seals the open segment, so that pruning deletes the file.
    pruning_nodes = [name for name in cluster.nodes if name not in [LAST_ARCHIVE, *LOST_ARCHIVES]]
    cluster.stop_nodes(*pruning_nodes)
    cluster.start_nodes()

    def has_first_segment(name):
        return any((cluster.get_node_directory(name) / "data" / "settlement_blocks").glob(f"{1:020}-*.blocks"))

    wait_until("the other nodes have pruned", lambda: not any(map(has_first_segment, pruning_nodes)))
    cluster.stop_nodes(*LOST_ARCHIVES, should_kill=True)
    for name in LOST_ARCHIVES:
        shutil.rmtree(cluster.get_node_directory(name) / "data")
    cluster.stop_nodes(LAST_ARCHIVE)
    (segment,) = disk.iterdir()
    size = segment.stat().st_size
    offset = (size // SECTOR_BYTES - 1) * SECTOR_BYTES
    log_message(f"{segment.name} has {size} bytes; the bad sector is at offset {offset}")
    if arguments.control:
        with open(segment, "r+b") as file:
            file.seek(offset)
            file.write(bytes(SECTOR_BYTES))
    else:
        flag.write_text(f"{segment.stat().st_ino} {offset}")
    cluster.start_nodes(LAST_ARCHIVE)
    log_message(f"segments after the start: {sorted(os.listdir(disk))}")
    log_message(f"warnings: {[line for line in cluster.read_log(LAST_ARCHIVE).splitlines() if 'os error 5' in line]}")
    poll_condition(lambda: cluster.get_metric(LAST_ARCHIVE, "settlement_voting"), 10)
    cluster.stop_nodes()
    _, fills, _ = cluster.run_export(f"fills {cluster.directory_option}")
    fill_count = len(fills or [])
    log_message(f"audit: {cluster.run_audit(cluster.directory_option)}")
    return fill_count != expected_count, (
        f"export fills finds {fill_count} of {expected_count} settled fills, none of which was in the bad sector"
    )


run_test(test_bad_sector, __doc__)
