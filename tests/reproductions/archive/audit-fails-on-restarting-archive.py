#!/usr/bin/env python3
"""`audit --directory` reports a hole in an intact archive that starts while the audit runs.

Steps: validator-1 is down when the audit lists the archives. The audit is then paused, which stands for
the hours that a long chain takes. validator-1 starts (--control: it stays down), and moves a segment.
Expected: the audit passes, as it does before and afterwards.
"""

import signal
import subprocess
import time

from support import BINARY, Cluster, HarnessError, run_test, wait_until

ARCHIVE = "validator-1"


def test_audit(workspace, arguments):
    cluster = Cluster(
        workspace,
        "--matchers 4 --gateways 0 --checkpoint-interval-ms 2000",
        trace_options="--profile fill-heavy --rate 500 --seconds 8 --accounts 100 --markets 2",
    )
    cluster.start_nodes()
    cluster.call_json(f"bench --trace {cluster.trace_path}")
    # The restart makes validator-0 store a checkpoint, so that the audit has a second range.
    cluster.restart_node("validator-0")
    wait_until("a checkpoint is stored", lambda: cluster.get_metric("validator-0", "history_checkpoint_bytes_total"))
    time.sleep(2)
    cluster.stop_nodes(ARCHIVE)
    audit = subprocess.Popen(
        [BINARY, "audit", "--jobs", "1", "--directory", cluster.directory],
        text=True,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
    )
    workspace.cleanups.append(audit.kill)
    next(line for line in audit.stderr if "Auditing the settlement chain" in line)
    audit.send_signal(signal.SIGSTOP)
    if arguments.control:
        time.sleep(3)
    else:
        cluster.start_nodes(ARCHIVE)
        wait_until(f"{ARCHIVE} has moved blocks", lambda: cluster.get_metric(ARCHIVE, "history_moved_bytes_total"))
    audit.send_signal(signal.SIGCONT)
    error_text = audit.stderr.read().strip()
    if cluster.run_audit(cluster.directory_option)[0] != 0:
        raise HarnessError("a second audit fails too")
    return audit.wait() != 0, f"audit exited {audit.wait()} {error_text!r}; a second audit passed"


run_test(test_audit, __doc__)
