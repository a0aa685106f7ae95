#!/usr/bin/env python3
"""An archive that restarts after a failed sync of its block log must hold every block after the next reboot.

With --control, no write fails.
"""

import signal

from loop_disk import LoopDisk
from support import Cluster, require_condition, run_script

NODE_NAME = "validator-3"


def run_scenario(is_control: bool) -> tuple[bool, str]:
    with (
        Cluster("--matchers", 4, "--validators", 4, "--gateways", 0, "--checkpoint-interval-ms", 600_000) as cluster,
        LoopDisk(cluster.root_directory) as disk,
    ):
        # Only the block log is on the disk, so that it gets the first error.
        (disk.mount_point / "blocks").mkdir()
        (cluster.get_node_directory(NODE_NAME) / "data/settlement_blocks").symlink_to(disk.mount_point / "blocks")
        validators = cluster.list_names("validator")
        cluster.start_nodes(validators)
        cluster.wait_for_voters(validators)
        if not is_control:
            # The catch-up makes the failed sync span several pages. A start rewrites only the last.
            process, end_height = cluster.processes[NODE_NAME], cluster.get_height(validators[0]) + 40
            process.send_signal(signal.SIGSTOP)
            require_condition(lambda: cluster.get_height(validators[0]) > end_height, 180, "the chain advances")
            with disk.inject_write_errors():
                process.send_signal(signal.SIGCONT)
                process.wait(timeout=120)
            cluster.start_node(NODE_NAME)
        height = max(map(cluster.get_height, validators))
        require_condition(lambda: cluster.get_height(NODE_NAME) > height, 60, f"{NODE_NAME} passes height={height}")
        for name in validators:
            cluster.stop_node(name, signal.SIGTERM)
        disk.remount_image()
        has_passed, report = cluster.try_command("audit")
        return not has_passed, "the audit passed" if has_passed else report


if __name__ == "__main__":
    run_script(run_scenario)
