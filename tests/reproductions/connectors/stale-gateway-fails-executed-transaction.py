#!/usr/bin/env python3
"""A stale gateway answers transaction_failed for the bytes of a withdrawal that has executed.

Trigger: gateway 1 is partitioned before the account's owner key changes. --control: no partition.
It needs root, unshare and nft.
"""

import json
import time

from bexley import Client, SigningKey, Trader, Withdraw
from bexley.codec import encode_borsh
from bexley.transactions import Transaction
from support import IS_CONTROL, enter_network_namespace, log_message, run_scenario, wait_until


def check_cluster(cluster):
    cluster.prepare_partition(1)
    if not IS_CONTROL:
        cluster.partition_gateway(1)
        wait_until(lambda: cluster.call_gateway("/markets", 1)[0] == 503)
    key, key_path = SigningKey.generate(), cluster.root_directory / "owner.key"
    key.write_file(key_path)
    cluster.run_command(f"account set-owner-key --account 0 --new-key {key_path}")
    time.sleep(1)
    trader = Trader(Client(cluster.gateway_urls[0], cluster.genesis), 0, key)
    body = json.dumps({"borsh": encode_borsh(trader.sign_operation(Withdraw(0, 500, "bank")), Transaction).hex()})
    options = {"method": "POST", "body": body, "headers": {"Content-Type": "application/json"}, "timeout_s": 90}
    first_answer = cluster.call_gateway("/transactions", 0, **options)
    log_message("gateway 0:", first_answer)
    assert first_answer[0] == 200, f"first_answer={first_answer}"
    status, answer = cluster.call_gateway("/transactions", 1, **options)
    return (
        answer.get("code") == "transaction_failed",
        f"the withdrawal is final at height {first_answer[1]['height']}; gateway 1 answered {status} {answer}",
    )


enter_network_namespace()
run_scenario(check_cluster, "--gateways 2")
