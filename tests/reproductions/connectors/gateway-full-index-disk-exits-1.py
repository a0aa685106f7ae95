#!/usr/bin/env python3
"""A gateway whose index write gets ENOSPC exits with status 1, not 74, and advises deleting the intact index.

Trigger: the file system of index-v2/ is full. --control: it is not. It needs root, to mount a tmpfs.
"""

import contextlib
import shutil
import subprocess

from support import IS_CONTROL, log_message, run_scenario


def check_cluster(cluster):
    node_directory = cluster.directory / "nodes/gateway-0"
    mount_point = node_directory / "data/index-v2"
    cluster.stop_nodes(["gateway-0"])
    shutil.rmtree(mount_point)
    mount_point.mkdir()
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", mount_point])
    cluster.mount_points.append(mount_point)
    process = cluster.spawn_node("gateway-0")
    cluster.wait_for_gateway()
    with contextlib.suppress(OSError), open(mount_point / "filler", "wb", buffering=0) as filler:
        while not IS_CONTROL:
            filler.write(bytes(1 << 20))
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(20)
    log_message((node_directory / "node.log").read_text().splitlines()[-1][:300])
    return process.returncode not in (None, 74), f"the gateway's exit status is {process.returncode}"


run_scenario(check_cluster)
