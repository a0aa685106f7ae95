#!/usr/bin/env python3
"""A gateway that restarts after a failed sync of its index's journal must also start after the next reboot.

It fails two syncs. After the second, the kernel evicts the journal's cached pages, as under memory pressure.
With --control, no write fails.
"""

import os
import shutil
import signal
from pathlib import Path

from loop_disk import LoopDisk
from support import Cluster, HarnessError, require_condition, run_script

NODE_NAME = "gateway-0"
EXIT_IO_ERROR = 74


def start_gateway(cluster: Cluster) -> bool:
    """Returns whether the gateway became ready, rather than exiting."""
    cluster.start_node(NODE_NAME)
    process = cluster.processes[NODE_NAME]
    require_condition(
        lambda: process.poll() is not None or cluster.is_current(NODE_NAME), 60, "the gateway is ready or has exited"
    )
    return process.poll() is None


def evict_journals(directory: Path) -> None:
    for path in directory.glob("*.jnl"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_scenario(is_control: bool) -> tuple[bool, str]:
    with Cluster("--matchers", 4, "--validators", 4) as cluster, LoopDisk(cluster.root_directory) as disk:
        cluster.start_nodes()
        require_condition(lambda: cluster.is_current(NODE_NAME), 60, "the gateway is ready")
        cluster.stop_node(NODE_NAME, signal.SIGTERM)
        # Only the database is on the disk, so that its journal gets the first error.
        database_directory = cluster.get_node_directory(NODE_NAME) / "data/index-v2/keys"
        database_directory.symlink_to(shutil.move(database_directory, disk.mount_point))
        if not start_gateway(cluster):
            raise HarnessError(cluster.read_log(NODE_NAME))
        for is_evicted in (False, True):
            if not is_control:
                with disk.inject_write_errors():
                    exit_status = cluster.processes[NODE_NAME].wait(timeout=60)
                if exit_status != EXIT_IO_ERROR:
                    raise HarnessError(f"exit_status={exit_status}, expected {EXIT_IO_ERROR}")
                if is_evicted:
                    evict_journals(database_directory)
                if not start_gateway(cluster):
                    return True, f"after the repair, {is_evicted=}: {cluster.read_log(NODE_NAME).splitlines()[-1]}"
            cluster.stop_node(NODE_NAME, signal.SIGTERM)
            disk.remount_image()
            if not start_gateway(cluster):
                return True, f"after the remount, {is_evicted=}: {cluster.read_log(NODE_NAME).splitlines()[-1]}"
        return False, "the gateway started after the remount"


if __name__ == "__main__":
    run_script(run_scenario)
