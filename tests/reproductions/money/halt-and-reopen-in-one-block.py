#!/usr/bin/env python3
"""A successful halt must cancel the market's resting orders (docs/trading-rules.md).

Governance queues `halted` (nonce n) and `open` (nonce n + 1). The proposal with nonce n + 1 is
submitted first, so both execute in one settlement block. With `--control`, each is submitted
after the previous one has returned. With `--outage`, they are submitted in nonce order while
two validators are paused.
"""

import contextlib
import json
import sys
import time

from bexley import Ioc, Side
from support import run_cluster, run_main

PRICE_TICKS, QUANTITY_LOTS = 100, 5


def submit_proposals(cluster, is_control):
    """Returns the heights of the halt and of the reopening."""
    nonce = int(cluster.run_json_command("ledger")["next_governance_nonce"])
    commands = [
        cluster.sign_proposal(f"set-market-status --market 0 --status {status} --nonce {nonce + offset}")
        for offset, status in enumerate(["halted", "open"])
    ]
    if is_control:
        outputs = [cluster.run_command(command) for command in commands]
    else:
        has_outage, processes = "--outage" in sys.argv, {}
        outage = cluster.pause_nodes(["validator-2", "validator-3"])
        with outage if has_outage else contextlib.nullcontext():
            for index in [0, 1] if has_outage else [1, 0]:
                processes[index] = cluster.start_command(commands[index])
                time.sleep(2)
        outputs = [cluster.finish_command(processes[index]) for index in range(2)]
    return [int(json.loads(output)["height"]) for output in outputs]


def run_case(is_control):
    with run_cluster() as cluster:
        seller, buyer = cluster.create_trader(0), cluster.create_trader(1)
        terms = {"price_ticks": PRICE_TICKS, "quantity_lots": QUANTITY_LOTS}
        ask = seller.place_order(0, Side.SELL, **terms)
        halt_height, open_height = submit_proposals(cluster, is_control)
        cluster.wait_for_log(open_height + 2)
        status = cluster.client.get_order(0, ask.client_order_id).order.status
        summary = (
            f"the halt succeeded in block {halt_height} and the reopening in block {open_height};"
            f" the earlier ask then had status {status}"
        )
        bid = buyer.place_order(0, Side.BUY, time_in_force=Ioc(), **terms)
        if not bid.fill_ids:
            return status == "resting", f"{summary} and did not match"
        verified = cluster.client.get_verified_fill(bid.fill_ids[0])
        return True, (
            f"{summary} and filled {verified.fill.quantity_lots} lots"
            f" (is_settled={verified.is_settled}, block {verified.height})"
        )


if __name__ == "__main__":
    run_main(run_case)
