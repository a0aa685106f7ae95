#!/usr/bin/env python3
"""One damaged sector in the index's journal silently removes withdrawals, fills and statement rows for good.

Trigger: once the index has sealed its first journal (about 800,000 fills), one 4 KiB sector of that
journal reads as zeros, and the gateway restarts. --control: the same restart without damage.
"""

import itertools
import time

from bexley import Gtc, Ioc, Place, SelfTradeMode, Side, Withdraw
from support import IS_CONTROL, log_message, run_scenario, wait_until

MARKET_COUNT, ACTIONS_PER_REQUEST, SECTOR_BYTES = 750, 250, 4096
ACCOUNT = MARKET_COUNT + 5


def create_fills(takers, order_ids):
    """Creates one fill in each market."""
    for index, taker in enumerate(takers):
        markets = range(index * ACTIONS_PER_REQUEST, (index + 1) * ACTIONS_PER_REQUEST)
        taker.submit_actions(
            [Place(next(order_ids), market, Side.BUY, Ioc(), SelfTradeMode.CANCEL_MAKER, 100, 1) for market in markets]
        )


def check_cluster(cluster):
    def read_history(index):
        withdrawals = cluster.read_gateway("/withdrawals?asset=0&after=0", index)["withdrawals"]
        statement = cluster.read_gateway(f"/accounts/{ACCOUNT}/statement", index)
        return {
            "withdrawals (sequence, amount)": [(item["withdrawal_sequence"], item["amount"]) for item in withdrawals],
            "first fill": [
                fill["id"] for fill in cluster.read_gateway("/markets/0/trades?after=start&limit=1", index)["fills"]
            ],
            "statement rows": len(statement["rows"]),
            "genesis USD": statement["opening"]["balances"][0]["balance"],
            "first_fill_height": cluster.read_gateway("/status", index)["first_fill_height"],
        }

    node_directory = cluster.directory / "nodes/gateway-1"
    database_directory = node_directory / "data/index-v2/keys"
    # Idle blocks fill the journal's first sectors, so that the withdrawals follow the damaged one.
    time.sleep(8)
    trader = cluster.create_trader(ACCOUNT)
    for amount in (101, 102, 103):
        trader.execute_operation(Withdraw(0, amount, "bank"))
    for market in range(MARKET_COUNT):
        cluster.create_trader(market).submit_action(
            Place(1, market, Side.SELL, Gtc(), SelfTradeMode.CANCEL_MAKER, 100, 10_000)
        )
    takers = [cluster.create_trader(MARKET_COUNT + index) for index in range(MARKET_COUNT // ACTIONS_PER_REQUEST)]
    order_ids, deadline = itertools.count(1), time.monotonic() + 200
    while len(list(database_directory.glob("*.jnl"))) < 2:
        assert time.monotonic() < deadline, "no journal was sealed in 200 s"
        create_fills(takers, order_ids)
    log_message("the first journal is sealed; fill_count:", cluster.read_gateway("/status", 1)["fill_count"])
    time.sleep(4)
    cluster.stop_nodes(["gateway-1"])
    if not IS_CONTROL:
        with open(min(database_directory.glob("*.jnl")), "r+b") as journal:
            journal.seek(SECTOR_BYTES)
            journal.write(bytes(SECTOR_BYTES))
    (node_directory / "node.log").write_text("")
    process = cluster.spawn_node("gateway-1")
    wait_until(lambda: process.poll() is not None or cluster.call_gateway("/status", 1)[1]["is_ready"])
    if process.poll() is not None:
        return False, f"the gateway refused to start: {(node_directory / 'node.log').read_text().splitlines()[-1]}"
    trader.execute_operation(Withdraw(0, 104, "bank"))
    time.sleep(3)
    log_message(
        "warnings:",
        [line for line in (node_directory / "node.log").read_text().splitlines() if "WARN" in line or "ERROR" in line],
    )
    log_message("fill 0-0-1:", str(cluster.call_gateway("/fills/0-0-1", 1))[:150])
    expected, actual = read_history(0), read_history(1)
    return expected != actual, f"gateway 0 has {expected}; gateway 1 is ready and has {actual}"


run_scenario(
    check_cluster, f"--gateways 2 --markets {MARKET_COUNT} --allowance-multiplier 1000", account_count=ACCOUNT + 1
)
