#!/usr/bin/env python3
"""Without a matcher quorum, ledger transactions and refunds work (docs/operations.md).

Two of four matchers are killed, and the gateway is restarted 10 s later. A new Python client
then reads an account, withdraws, and reads the issuer's feed of withdrawals. With `--control`,
the gateway is not restarted.
"""

import contextlib
import time

from bexley import BexleyError, Client, Trader, Withdraw
from support import CommandError, derive_owner_key, run_cluster, run_main

CALL_TIMEOUT_S = 15
WITHDRAWN_ATOMS = 1_000


def run_case(is_control):
    with run_cluster() as cluster:
        traders = [
            Trader(
                Client(cluster.gateway_url, cluster.genesis, CALL_TIMEOUT_S),
                account,
                derive_owner_key(account),
            )
            for account in range(2)
        ]
        cluster.run_command("cluster stop --kill --node matcher-2 --node matcher-3")
        time.sleep(10)
        if not is_control:
            cluster.run_command("cluster stop --node gateway-0")
            with contextlib.suppress(CommandError):
                cluster.run_command("cluster start --node gateway-0 --timeout-s 20")
            time.sleep(5)
        client = Client(cluster.gateway_url, cluster.genesis, CALL_TIMEOUT_S)
        withdrawal = Withdraw(0, WITHDRAWN_ATOMS, "bank-account-1")
        calls = {
            "get_account": lambda: client.get_account(0).next_nonce,
            "Withdraw": lambda: traders[0].execute_operation(withdrawal).height,
            "Withdraw with nonce": lambda: traders[1].execute_operation(withdrawal, nonce=0).height,
            "/withdrawals": lambda: len(client.get_json("/withdrawals")["withdrawals"]),
        }
        failed_names = []
        for name, call in calls.items():
            try:
                print(f"{name}: {call()}")
            except BexleyError as error:
                print(f"{name}: {error!r}")
                failed_names.append(name)
        status = client.get_status()
        heights = (
            f"the validators were at height {cluster.run_json_command('ledger')['height']},"
            f" and the gateway at height {status.height}, indexed_height {status.indexed_height}"
        )
        if failed_names:
            return True, f"{failed_names} failed for {CALL_TIMEOUT_S} s each; {heights}"
        return False, f"all ledger calls succeeded; {heights}"


if __name__ == "__main__":
    run_main(run_case)
