"""A trading key becomes invalid while a paused matcher holds its order and a replay of an owner's request behind it.

--control: no replay.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from bexley import (
    CancelAll,
    GatewayError,
    Gtc,
    Place,
    RevokeTradingKey,
    SelfTradeMode,
    Side,
    SigningKey,
    TradingKey,
    UnixTime,
)
from bexley.actions import SignedRequest
from bexley.signing import SigningDomain
from support import ACCOUNT_SEED, IS_CONTROL, Client

ACCOUNTS = range(4)
ORDER = Place(5, 0, Side.BUY, Gtc(), SelfTradeMode.CANCEL_MAKER, 10000, 1000)
# It is below the 500 ms after which the gateway leaves a silent matcher.
REMAINING_KEY_LIFETIME_US = 250_000


def sign_order(cluster, trader, key):
    request = trader.sign_actions([ORDER]).request
    request = replace(request, public_key=key.public_key, expires_at=request.expires_at + 45 * 10**6)
    return SignedRequest(request, key.sign_value(SigningDomain.REQUEST, cluster.genesis.compute_chain_id(), request))


def check_key_invalidation(cluster, is_revoked):
    client = Client(cluster.gateway_urls[0], cluster.genesis)
    traders = [cluster.create_trader(account) for account in ACCOUNTS]
    for matcher in ["matcher-0", "matcher-1", "matcher-2", "matcher-3"]:
        key, expires_at, requests = SigningKey.generate(), UnixTime.now() + 10 * 10**6, []
        for trader in traders:
            trader.execute_operation(TradingKey(key.public_key, None if is_revoked else expires_at))
            order = sign_order(cluster, trader, SigningKey.derive_test_key(ACCOUNT_SEED, trader.account))
            client.submit_request(order)
            requests += [sign_order(cluster, trader, key)] + ([] if IS_CONTROL else [order])
        revocations = [trader.sign_operation(RevokeTradingKey(key.public_key)) for trader in traders if is_revoked]
        with client.open_order_stream() as stream, ThreadPoolExecutor() as pool:
            if not is_revoked:
                time.sleep(max(expires_at - UnixTime.now() - REMAINING_KEY_LIFETIME_US, 0) / 10**6)
            cluster.signal_nodes([matcher], signal.SIGSTOP)
            futures = [stream.submit_request(signed) for signed in requests]
            list(pool.map(client.submit_transaction, revocations))
            for future in futures:
                future.exception(timeout=90)
        try:
            for trader in traders:
                trader.submit_action(CancelAll())
        except GatewayError as error:
            return True, f"the owner's cancel failed: {error}"
        cluster.signal_nodes([matcher], signal.SIGCONT)
    return False, "the owners' cancels executed"
