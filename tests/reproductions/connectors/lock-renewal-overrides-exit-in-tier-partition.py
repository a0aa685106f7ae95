#!/usr/bin/env python3
"""While the matchers are cut off from the validators, the adapter renews a lock that the owner has shortened.

--control: no adapter.
"""

from bexley import LedgerTime, SetLockDeadline
from support import IS_CONTROL, Adapter, Client, enter_network_namespace, run_scenario, wait_until

enter_network_namespace()


def check_cluster(cluster):
    def wait_for_ledger_clock(duration_s):
        end_us = client.get_status().ledger_clock_us + duration_s * 10**6
        wait_until(lambda: client.get_status().ledger_clock_us >= end_us)

    cluster.prepare_tier_partition()
    client, owner = Client(cluster.gateway_urls[0], cluster.genesis), cluster.create_trader(1)
    if not IS_CONTROL:
        Adapter(cluster, 1).start_process()
    cluster.partition_tiers()
    wait_for_ledger_clock(20)
    owner.execute_operation(SetLockDeadline(LedgerTime(0)))
    wait_for_ledger_clock(14)
    remaining_us = client.get_ledger_account(1).lock_deadline_us - client.get_status().ledger_clock_us
    return remaining_us > 0, f"the lock ends in {remaining_us // 10**6} s"


run_scenario(check_cluster, "--markets 2 --receipt-ttl-ms 10000")
