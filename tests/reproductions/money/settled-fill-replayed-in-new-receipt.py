#!/usr/bin/env python3
"""A settled fill is in exactly one receipt and never reverts, whatever the matchers sign.

The promises are in docs/guarantees.md, and assume only honest validators. After a genuine fill has
settled, a dishonest matcher quorum repeats it, with the same fill ID, in two later receipts. The
second has a deadline in the past. With `--control`, the copies also keep the receipt's sequence.
"""

import time

from batch_support import encode_fill_receipt, find_last_batch, submit_batch
from bexley import Side
from support import run_cluster, run_main

FILL_FIELDS = (0, 1, 1, 2, Side.BUY, 100, 5)
BASE_ATOMS_PER_FILL = 5_000
INITIAL_BASE_ATOMS = 1_000_000_000


def run_case(is_control):
    with run_cluster() as cluster:
        client, terms = cluster.client, {"price_ticks": 100, "quantity_lots": 5}
        cluster.create_trader(0).place_order(0, Side.SELL, client_order_id=1, **terms)
        bid = cluster.create_trader(1).place_order(0, Side.BUY, client_order_id=2, **terms)
        [fill_id] = bid.fill_ids
        first = client.get_verified_fill(fill_id)
        assert first.is_settled
        header = find_last_batch(cluster, fill_id)
        for receipt_sequence, deadline in [(1, None), (2, 0)]:
            receipt = encode_fill_receipt(0, 0 if is_control else receipt_sequence, 1, [FILL_FIELDS])
            header = submit_batch(cluster, header, [receipt], deadline)
            time.sleep(2)
        cluster.wait_for_log(client.get_status().height)
        debited_atoms = INITIAL_BASE_ATOMS - client.get_account(0).balances[1].locked
        last = client.get_verified_fill(fill_id)
        status = client.get_json(f"/fills/{fill_id}")["status"]
        return debited_atoms != BASE_ATOMS_PER_FILL or not last.is_settled or status != "settled", (
            f"fill {fill_id} settled in block {first.height}; the seller has now paid it"
            f" {debited_atoms // BASE_ATOMS_PER_FILL} time(s), the gateway reports it as {status},"
            f" and its verified proof states {last.outcome} in block {last.height}"
        )


if __name__ == "__main__":
    run_main(run_case)
