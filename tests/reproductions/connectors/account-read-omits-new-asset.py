#!/usr/bin/env python3
"""/accounts/N?min_log_height=H omits an asset that the account bought and offered at or before H.

Trigger: gateway 1 is about 1 s behind when the read arrives (SIGSTOP, then SIGCONT). --control: it is current.
"""

import signal
import threading
import time

from bexley import Client, Gtc, Place, SelfTradeMode, Side
from support import IS_CONTROL, log_message, run_scenario

ACCOUNTS = range(3, 10)


def check_cluster(cluster):
    client, wrong_count = Client(cluster.gateway_urls[0], cluster.genesis), 0
    cluster.create_trader(0).place_order(0, Side.SELL, price_ticks=1000, quantity_lots=1000)
    for account in ACCOUNTS:
        trader = cluster.create_trader(account)
        if not IS_CONTROL:
            cluster.signal_nodes(["gateway-1"], signal.SIGSTOP)
        trader.place_order(0, Side.BUY, price_ticks=1000, quantity_lots=100)
        time.sleep(1)
        ack = client.submit_request(
            trader.sign_actions([Place(1, 0, Side.SELL, Gtc(), SelfTradeMode.CANCEL_MAKER, 1050, 50)])
        )
        assert ack.results[0].resting_lots == 50, f"ack={ack}"
        threading.Timer(0.2, cluster.signal_nodes, (["gateway-1"], signal.SIGCONT)).start()
        view = cluster.read_gateway(f"/accounts/{account}?min_log_height={ack.log_height}", 1)
        balances = {balance["asset"]: (balance["locked"], balance["reserved"]) for balance in view["balances"]}
        log_message(f"account={account} (locked, reserved): USD {balances[0]}, COIN0 {balances.get(1)}")
        wrong_count += balances.get(1) != ("99950", "50000")
        time.sleep(0.5)
    return (
        wrong_count > 0,
        f"{wrong_count} of {len(ACCOUNTS)} reads showed the payment, but not the bought asset or its reservation",
    )


run_scenario(check_cluster, "--gateways 2 --markets 12")
