#!/usr/bin/env python3
"""A failed write must exit with status 74, also while the node starts.

RLIMIT_FSIZE stands in for a full disk: writes fail with EFBIG. The trigger applies the limit
before the node starts, as when a service manager restarts it on a disk that is still full.
With --control, the limit is applied to the running node.
"""

import resource
import signal
import subprocess

from support import Cluster, run_script

NODE_NAME = "validator-3"
FILE_SIZE_LIMITS = (4096, 4096)
EXPECTED_EXIT_STATUS = 74


def run_scenario(is_control):
    def prepare_process():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        if not is_control:
            resource.setrlimit(resource.RLIMIT_FSIZE, FILE_SIZE_LIMITS)

    with Cluster("--matchers", 4, "--validators", 4, "--gateways", 0) as cluster:
        validators = cluster.list_names("validator")
        cluster.start_nodes(validators)
        cluster.wait_for_voters(validators)
        cluster.stop_node(NODE_NAME, signal.SIGTERM)
        cluster.start_node(NODE_NAME, stderr=subprocess.PIPE, preexec_fn=prepare_process)
        process = cluster.processes[NODE_NAME]
        if is_control:
            cluster.wait_for_voters([NODE_NAME])
            resource.prlimit(process.pid, resource.RLIMIT_FSIZE, FILE_SIZE_LIMITS)
        exit_status = process.wait(timeout=60)
        last_line = process.stderr.read().decode().splitlines()[-1]
        return exit_status != EXPECTED_EXIT_STATUS, f"exit_status={exit_status}: {last_line}"


if __name__ == "__main__":
    run_script(run_scenario)
