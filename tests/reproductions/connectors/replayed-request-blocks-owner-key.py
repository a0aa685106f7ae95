#!/usr/bin/env python3
"""In a failover, a third party's replay of an owner's request makes the gateway refuse the owner's key.

Trigger: on the same WebSocket, an order with an unauthorized key precedes the replay. --control: no replay.
"""

import json
import signal
from dataclasses import replace

from bexley import CancelAll, Gtc, Place, SelfTradeMode, Side, SigningKey
from bexley.actions import SignedRequest
from bexley.codec import encode_borsh
from bexley.signing import SigningDomain
from support import ACCOUNT_SEED, IS_CONTROL, run_scenario
from websockets.sync.client import connect

ACCOUNTS = range(8)
ORDER = Place(5, 0, Side.BUY, Gtc(), SelfTradeMode.CANCEL_MAKER, 10000, 1000)


def sign_action(cluster, trader, action, seed=ACCOUNT_SEED):
    request = trader.sign_actions([action]).request
    key = SigningKey.derive_test_key(seed, request.account)
    request = replace(request, public_key=key.public_key, expires_at=request.expires_at + 40 * 10**6)
    signature = key.sign_value(SigningDomain.REQUEST, cluster.genesis.compute_chain_id(), request)
    return encode_borsh(SignedRequest(request, signature)).hex()


def post_request(cluster, borsh):
    headers = {"Content-Type": "application/json"}
    return cluster.call_gateway("/requests", method="POST", body=json.dumps({"borsh": borsh}), headers=headers)


def check_cluster(cluster):
    traders = [cluster.create_trader(account) for account in ACCOUNTS]
    failures = []
    for matcher in ["matcher-0", "matcher-1", "matcher-2", "matcher-3"]:
        requests = []
        for trader in traders:
            order = sign_action(cluster, trader, ORDER)
            assert post_request(cluster, order)[0] == 200
            requests.append(sign_action(cluster, trader, ORDER, seed=cluster.get_pid(matcher) + 100))
            requests += [] if IS_CONTROL else [order]
        with connect(cluster.gateway_urls[0].replace("http", "ws") + "/v1/stream") as socket:
            cluster.signal_nodes([matcher], signal.SIGSTOP)
            for index, borsh in enumerate(requests):
                socket.send(json.dumps({"op": "submit", "id": index, "borsh": borsh}))
            for _ in requests:
                socket.recv(timeout=90)
        answers = [post_request(cluster, sign_action(cluster, trader, CancelAll())) for trader in traders]
        if failures := [body for status, body in answers if status != 200]:
            break
        cluster.signal_nodes([matcher], signal.SIGCONT)
    return failures, f"the owners' cancels had the failures {failures}"


run_scenario(check_cluster)
