#!/usr/bin/env python3
"""A trader can withdraw everything `receipt_ttl` after asking, with every matcher dead.

The promise is in docs/guarantees.md. The Python client sends `SetLockDeadline`, waits for the
refund, and sends `Withdraw`. With `--control`, the matchers keep running.
"""

from bexley import BexleyError, LedgerTime, SetLockDeadline, Withdraw
from support import run_cluster, run_main, wait_until

RECEIPT_TTL_MS = 5_000
TOTAL_ATOMS = 2_000_000_000


def run_case(is_control):
    with run_cluster(f"--accounts 8 --markets 2 --receipt-ttl-ms {RECEIPT_TTL_MS}") as cluster:
        client, trader = cluster.client, cluster.create_trader(0)
        if not is_control:
            node_options = " ".join(f"--node matcher-{index}" for index in range(4))
            cluster.run_command(f"cluster stop --kill {node_options}")
        height = trader.execute_operation(SetLockDeadline(LedgerTime(0))).height
        print(f"SetLockDeadline executed in block {height}")

        def is_refunded():
            return int(client.get_json("/accounts/0")["balances"][0]["available"]) == TOTAL_ATOMS

        wait_until(is_refunded, description="is_refunded")
        print(f"the ledger has refunded the lock: {TOTAL_ATOMS} atoms are available")
        errors = []
        for _ in range(2):
            try:
                verified = trader.execute_operation(Withdraw(0, TOTAL_ATOMS, "bank-account-1"))
                return False, f"the withdrawal executed in block {verified.height}"
            except BexleyError as error:
                errors.append(error)
        return True, (
            f"{len(errors)} attempts to withdraw failed after 30 s each with {errors[-1]!r},"
            f" while the settlement chain was at height {client.get_status().height}"
        )


if __name__ == "__main__":
    run_main(run_case)
