#!/usr/bin/env python3
"""A gateway or adapter that is killed while it creates its database never starts again.

Trigger: SIGKILL as soon as the database's first journal file exists. --control: SIGKILL 2 s later.
"""

import shutil
import subprocess
import time

from support import BINARY, IS_CONTROL, Adapter, log_message, run_scenario, wait_until

TRIAL_COUNT = 5


def kill_after_creation(process, database_directory):
    wait_until(lambda: any(database_directory.glob("*.jnl")), interval_s=0.0001)
    if IS_CONTROL:
        time.sleep(2)
    process.kill()
    process.wait()


def check_cluster(cluster):
    failure_counts = {"gateway": 0, "adapter": 0}
    node_directory = cluster.directory / "nodes/gateway-1"
    cluster.stop_nodes(["gateway-1"])
    for trial in range(TRIAL_COUNT):
        shutil.rmtree(node_directory / "data/index-v2")
        kill_after_creation(cluster.spawn_node("gateway-1"), node_directory / "data/index-v2/keys")
        process = cluster.spawn_node("gateway-1")
        wait_until(lambda: process.poll() is not None or cluster.call_gateway("/status", 1)[1]["is_ready"])
        if process.poll() is not None:
            failure_counts["gateway"] += 1
            log_message("gateway:", (node_directory / "node.log").read_text().splitlines()[-1][:200])
        process.kill()
        process.wait()
        adapter = Adapter(cluster, trial)
        arguments = f"adapter --account {trial} --state-directory {adapter.state_directory} --listen 127.0.0.1:0 --gateway {cluster.gateway_urls[0]}"
        process = subprocess.Popen([BINARY, *arguments.split()], env=cluster.environment, stdout=subprocess.DEVNULL)
        cluster.processes.append(process)
        kill_after_creation(process, adapter.state_directory / "orders")
        try:
            adapter.start_process().kill_process()
        except ChildProcessError as error:
            failure_counts["adapter"] += 1
            log_message("adapter:", str(error)[-130:])
    return any(failure_counts.values()), f"failed restarts of {TRIAL_COUNT}: {failure_counts}"


run_scenario(check_cluster, "--gateways 2")
