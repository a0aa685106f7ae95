#!/usr/bin/env python3
"""A node must keep running when a write to its stderr fails.

Each validator logs to a pipe. The trigger closes the read ends, as when a log collector exits.
A routine matcher rotation then makes each validator log one line at level INFO.
"""

import subprocess
import time

from support import Cluster, log_step, run_script


def run_scenario(is_control):
    with Cluster("--matchers", 4, "--validators", 4, "--gateways", 0) as cluster:
        validators = cluster.list_names("validator")
        cluster.start_nodes(cluster.list_names("matcher"))
        for name in validators:
            cluster.start_node(name, stderr=subprocess.PIPE)
        cluster.wait_for_voters(list(cluster.nodes))
        if not is_control:
            log_step("closing the read end of each validator's stderr")
            for name in validators:
                cluster.processes[name].stderr.close()
        rotation = cluster.try_command("admin", "rotate-matchers", "--timeout-s", 15)
        log_step(f"rotate-matchers: {rotation}")
        time.sleep(2)
        statuses = {name: cluster.processes[name].poll() for name in validators}
        exit_statuses = {name: status for name, status in statuses.items() if status is not None}
        if exit_statuses:
            return True, f"validators exited by themselves (-6 is SIGABRT): {exit_statuses}"
        return False, "every validator still runs"


if __name__ == "__main__":
    run_script(run_scenario)
