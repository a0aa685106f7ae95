#!/usr/bin/env python3
"""Two Python processes make equal transfers from one account, with python.md's error handling.

`--control` gives the second process another amount.
"""

import json
import os
import sys
import time

from support import IS_CONTROL, log_message, require, run_test

AMOUNT = 100
DURATION_S = 60
REPETITION_COUNT = 2


def run_worker(url, genesis_path, seed, amount):
    from bexley import Client, GenesisHeader, SigningKey, Trader, TransactionOutcomeUnknownError, Transfer

    client = Client(url, GenesisHeader.read_file(genesis_path), timeout_s=2)
    trader = Trader(client, 1, SigningKey.derive_test_key(int(seed), 1))
    transfer = Transfer(recipient=2, asset=0, amount=int(amount))

    def make_payment():
        nonce, reasons = None, []
        while True:
            try:
                return trader.execute_operation(transfer, nonce)
            except TransactionOutcomeUnknownError as error:
                nonce, reasons = None, [*reasons, error.reason]
            # python.md: "If the reason stays sequence_used ... pass the account's next_nonce".
            if reasons[-REPETITION_COUNT:] == ["sequence_used"] * REPETITION_COUNT:
                nonce, reasons = client.get_account(1).next_nonce, []

    digests, deadline = [], time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        digests.append(make_payment().digest.hex())
    print(json.dumps(digests))


def check_equal_payments(cluster):
    cluster.create_cluster("--allowance-multiplier", 100, gateway_count=1)
    cluster.start_cluster()
    initial_balance, amounts = cluster.get_balance(2), [AMOUNT, AMOUNT + int(IS_CONTROL)]
    command = [
        sys.executable,
        os.path.abspath(__file__),
        "--worker",
        cluster.gateway_urls[0],
        cluster.genesis_path,
        cluster.manifest["account_seed"],
    ]
    workers = [cluster.spawn_process([*command, amount]) for amount in amounts]
    outputs = [worker.communicate(timeout=DURATION_S + 90) for worker in workers]
    require(all(stdout for stdout, _ in outputs), f"a worker failed: {[stderr for _, stderr in outputs]}")
    digest_lists = [json.loads(stdout) for stdout, _ in outputs]
    shared_count = len(set(digest_lists[0]) & set(digest_lists[1]))
    log_message(f"success counts {list(map(len, digest_lists))}; {shared_count} digests went to both workers")
    reported_amount = sum(amount * len(digests) for amount, digests in zip(amounts, digest_lists))
    credit = cluster.get_balance(2) - initial_balance
    return credit != reported_amount, f"the workers reported {reported_amount} atoms paid; the recipient got {credit}"


if "--worker" in sys.argv:
    run_worker(*sys.argv[2:])
else:
    run_test(check_equal_payments)
