#!/usr/bin/env python3
"""An order whose expires_at is at the 60 s limit executes after the cancel-all that followed it.

Matcher 0's clock is ahead, so it admits an order that the next block finds too far. Its answers are lost.
--control: the lifetime is 59 s.
"""

import re
import subprocess
import time
from dataclasses import replace

from bexley import CancelAll, Client, Gtc, Place, SelfTradeMode, Side, SigningKey, UnixTime
from bexley.actions import SignedRequest
from bexley.signing import SigningDomain
from support import (
    ACCOUNT_SEED,
    IS_CONTROL,
    add_firewall_rule,
    enter_network_namespace,
    log_message,
    remove_firewall_rules,
    run_scenario,
)

CLOCK_LEAD_S = 0.3
LIFETIME_US = 59_000_000 if IS_CONTROL else 60_200_000
ROUND_COUNT = 5


def restart_with_clock_lead(cluster, name):
    cluster.stop_nodes([name])
    library = subprocess.check_output(["faketime", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    environment = cluster.environment
    variables = {"LD_PRELOAD": library, "FAKETIME": f"+{CLOCK_LEAD_S}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    cluster.environment = environment | variables
    cluster.restart_nodes([name])
    cluster.environment = environment


def check_cluster(cluster):
    restart_with_clock_lead(cluster, "matcher-0")
    config = (cluster.directory / "nodes/matcher-0/config.toml").read_text()
    port = re.search(r'client_listen_address = "127.0.0.1:(\d+)', config)[1]
    client, trader = Client(cluster.gateway_urls[0], cluster.genesis), cluster.create_trader(0)
    key, chain_id = SigningKey.derive_test_key(ACCOUNT_SEED, 0), cluster.genesis.compute_chain_id()
    for index in range(ROUND_COUNT):
        # The gateway returns to matcher 0 meanwhile.
        time.sleep(4)
        order = trader.sign_actions([Place(index, 0, Side.BUY, Gtc(), SelfTradeMode.CANCEL_MAKER, 100, 1)]).request
        cancel = trader.sign_actions([CancelAll()])
        with client.open_order_stream() as stream:
            add_firewall_rule(f"tcp sport {port} drop")
            order = replace(order, expires_at=UnixTime.now() + LIFETIME_US)
            signed = SignedRequest(order, key.sign_value(SigningDomain.REQUEST, chain_id, order))
            futures = [stream.submit_request(it) for it in (signed, cancel)]
            log_message("the outcomes:", [it.exception(70) or it.result().log_height for it in futures])
            remove_firewall_rules()
        if client.list_orders(0):
            return True, "the order rests after the cancel-all"
    return False, "no order rests"


enter_network_namespace()
run_scenario(check_cluster)
