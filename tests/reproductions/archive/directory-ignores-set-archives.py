#!/usr/bin/env python3
"""After `set-archives`, `audit --directory` and `export --directory` read only the retired archives.

Steps: docs/governance.md, "Change the archives", for the settlement chain. The old archive
(validator-0) is replaced by three new nodes and stopped. Fills and a withdrawal follow.
--control leaves the old archive running.
Expected: the exports and the audit cover all 5 fills, and the withdrawal is `paid`.
"""

import time

from support import Cluster, log_message, run_test


def test_set_archives(workspace, arguments):
    cluster = Cluster(workspace, "--matchers 4 --validators 4 --archive-validators 1 --gateways 0")
    cluster.start_nodes()
    cluster.create_fills(2)
    cluster.call_json("account withdraw --account 2 --asset 0 --amount 300 --destination bank-1")
    cluster.replace_archives("settlement", ["validator-0"], [f"archive-{index}" for index in range(3)])
    if not arguments.control:
        cluster.stop_nodes("validator-0")
    log_message("the archives have changed")
    cluster.create_fills(3)
    withdrawal = cluster.run_export(f"withdrawals {cluster.genesis_option}")[1][0]
    cluster.call_json(f"withdrawal mark-paid {withdrawal['digest']} --height {withdrawal['height']}")
    cluster.call_json("account withdraw --account 3 --asset 0 --amount 400 --destination bank-2")
    time.sleep(2)

    expected = {"export fills": 5, "export withdrawals": ["paid", "pending"], "audit fill_count": 5}
    for option in [cluster.genesis_option, cluster.directory_option]:
        _, fills, messages = cluster.run_export(f"fills {option}")
        _, withdrawals, _ = cluster.run_export(f"withdrawals {option}")
        status, report = cluster.run_audit(option)
        actual = {
            "export fills": fills and len(fills),
            "export withdrawals": withdrawals and [row["status"] for row in withdrawals],
            "audit fill_count": report.get("fill_count"),
        }
        log_message(
            f"{option.split()[0]}: {actual}, warnings={messages}, audit status={status} "
            f"validator_count={report.get('validator_count')}"
        )
    return actual != expected or status != 0, f"--directory gave {actual}; expected {expected}"


run_test(test_set_archives, __doc__)
