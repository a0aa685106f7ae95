"""After a rotation, three of four matchers start while their open segments give EIO.

The fourth was down since before the rotation, and serves only its first blocks. With `--control`, it stays down.
Only some runs show the bug, because each of the three must defer a block.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from support import Cluster, require_condition, run_script, wait_until

RESUMPTION_TIMEOUT_S = 60


def run_scenario(is_control):
    with Cluster("--matchers", 4, "--validators", 4, "--gateways", 0) as cluster:
        library, flag = cluster.root_directory / "read_errors.so", cluster.root_directory / "fault"
        subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("read_errors.c"), "-o", library], check=True)
        *others, holder = cluster.list_names("matcher")
        cluster.start_nodes()
        cluster.wait_for_voters(cluster.nodes)
        require_condition(lambda: cluster.get_height(holder) > 30, 60, "height 30")
        cluster.stop_node(holder, signal.SIGTERM)
        cluster.place_order(0, "sell")
        cluster.place_order(1, "buy")
        cluster.run_command("admin", "rotate-matchers")
        time.sleep(3)
        last_height = cluster.get_height(others[0])
        for name in others:
            cluster.stop_node(name, signal.SIGTERM)
        flag.touch()
        if not is_control:
            cluster.start_node(holder)
        for name in others:
            cluster.start_node(name, env=os.environ | {"LD_PRELOAD": str(library), "FAULT_FLAG": str(flag)})
        if not is_control:
            wait_until(lambda: all(map(cluster.get_height, others)), 45)
        time.sleep(12)
        flag.unlink()
        has_resumed = wait_until(
            lambda: all(cluster.get_height(name) > last_height + 20 for name in others), RESUMPTION_TIMEOUT_S
        )
        return not has_resumed, f"the order log resumed within {RESUMPTION_TIMEOUT_S} s: {bool(has_resumed)}"


run_script(run_scenario)
