#!/usr/bin/env python3
"""The files of a command that has exited with 0 must survive a power loss.

With --control, the file system is unmounted cleanly instead.
"""

import signal
from pathlib import Path

from loop_disk import LoopDisk
from support import Cluster, HarnessError, require_condition, run_script

COMMANDS = [
    "export fills --output {directory}/fills.csv",
    "export actions --output {directory}/actions.csv",
    "export statement --account 3 --output {directory}/statement.csv",
    "export withdrawals --output {directory}/withdrawals.csv",
    "export withdrawals --output {symlink}",
    "export withdrawals --output /dev/null --proof-directory {directory}/proofs",
]


def read_files(directory: Path) -> dict[str, bytes]:
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def run_scenario(is_control: bool) -> tuple[bool, str]:
    with (
        Cluster("--matchers", 4, "--validators", 4, "--gateways", 0) as cluster,
        LoopDisk(cluster.root_directory) as disk,
    ):
        cluster.start_nodes()
        cluster.wait_for_voters(list(cluster.nodes))
        withdrawal = cluster.run_command(
            *"account withdraw --account 3 --asset 0 --amount 1 --destination bank".split()
        )
        require_condition(
            lambda: all(cluster.get_height(name) > withdrawal["height"] for name in cluster.list_names("validator")),
            60,
            "every validator has the withdrawal",
        )
        for name in cluster.nodes:
            cluster.stop_node(name, signal.SIGTERM)
        symlink = cluster.root_directory / "symlink"
        symlink.symlink_to(disk.mount_point / "symlink-target.csv")
        lost_files = []
        for command in COMMANDS:
            cluster.run_command(*(word.format(directory=disk.mount_point, symlink=symlink) for word in command.split()))
            expected = read_files(disk.mount_point)
            if is_control:
                disk.remount_image()
            else:
                disk.simulate_power_loss()
            lost_files += [name for name, _ in expected.items() - read_files(disk.mount_point).items()]
        if "proofs/withdrawal-1.json" not in expected:
            raise HarnessError(f"the exports wrote no proof: {list(expected)}")
        return bool(lost_files), f"lost_files={lost_files}"


if __name__ == "__main__":
    run_script(run_scenario)
