"""A call signs exactly what it was given when it was made."""

from harness import ACCOUNT_SEED, TIMEOUT_S

import bexley
from bexley import Client, Side, SigningKey, Trader, TradingKey
from bexley.transactions import KeyLimit


def test_every_action_of_an_iterator_is_signed(cluster):
    client = Client(cluster.gateway_url, cluster.genesis, TIMEOUT_S)
    trader = Trader(client, 0, SigningKey.derive_test_key(ACCOUNT_SEED, 0))
    mode = bexley.SelfTradeMode.CANCEL_MAKER
    orders = [bexley.Place(it, 0, Side.BUY, bexley.Gtc(), mode, 10, 1) for it in (1, 2, 3)]
    assert trader.sign_actions(iter(orders)).request.get_actions() == orders
    trader.submit_actions(iter(orders))
    assert sorted(order.client_order_id for order in client.list_orders(0)) == [1, 2, 3]


def test_trading_key_keeps_the_limits_of_a_reused_list():
    limits = [KeyLimit(0, 5)]
    key = TradingKey(bytes(32), limits=limits)
    limits.clear()
    assert key.limits == [KeyLimit(0, 5)]
