"""Two strategies and a retail user trade through a 30% crash, its auction and a killed matcher."""

import csv
import itertools

import pytest
from harness import TIMEOUT_S, create_cluster, wait_until

from bexley import (
    ActionError,
    CancelAll,
    Ioc,
    Place,
    PostOnly,
    SelfTradeMode,
    Side,
    SigningKey,
    Trader,
    TradingKey,
    Trigger,
    TriggerDirection,
)

MARKET, QUOTE, BASE = 1, 0, 2
MAKER, SELLER, USER = 1, 0, 2
# The test ends the auction through governance, so no step depends on the machine's speed.
RULES = f"set-auction-rules --market {MARKET} --breaker-move-ppm 100000 --duration-ms"


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, "--accounts 4 --markets 3") as cluster:
        cluster.start()
        yield cluster


def add_trading_key(client, owner):
    key = SigningKey.generate()
    owner.execute_operation(TradingKey(key.public_key))
    client.wait_for_matchers()
    return Trader(client, owner.account, key)


def create_strategy(client, parent, name):
    strategy = parent.create_subaccount(name)
    for asset in (QUOTE, BASE):
        sequence = parent.move_locked_funds(strategy.account, asset, 10**7)
    client.wait_for_unlock_receipt(sequence)
    return add_trading_key(client, strategy)


def test_crash_with_a_breaker_and_a_killed_matcher(cluster, tmp_path):
    client, order_ids = cluster.client, itertools.count(1)
    cluster.execute_proposal(f"set-reference-price --market {MARKET} --price-ticks 1000")
    cluster.execute_proposal(f"{RULES} 3600000")
    parent, seller = cluster.create_trader(MAKER), cluster.create_trader(SELLER)
    parent.enable_automatic_lock()
    strategies = [create_strategy(client, parent, name) for name in ("near", "far")]
    user = add_trading_key(client, cluster.create_trader(USER))

    def quote(middle_ticks):
        for strategy, offset in zip(strategies, (5, 20), strict=True):
            prices = {Side.BUY: middle_ticks - offset, Side.SELL: middle_ticks + offset}
            terms = (PostOnly(), SelfTradeMode.CANCEL_MAKER)
            quotes = [Place(next(order_ids), MARKET, it, *terms, prices[it], 100) for it in prices]
            assert "error" not in [
                it.type for it in strategy.submit_actions([CancelAll(), *quotes])
            ]

    quote(1000)
    buy = user.place_order(MARKET, Side.BUY, price_ticks=1010, max_quote_atoms=20_500)
    assert (buy.filled_lots, buy.filled_quote) == (20, 20_100)
    client.get_verified_fill(buy.fill_ids[0])
    terms = {"market": MARKET, "side": Side.SELL, "quantity_lots": 19}
    trigger = Trigger(TriggerDirection.BELOW, 900)
    stop = user.place_order(**terms, price_ticks=1, time_in_force=Ioc(), trigger=trigger)
    stop_id = stop.client_order_id
    profit_id = user.place_order(**terms, price_ticks=1200, oco_with=stop_id).client_order_id

    with client.subscribe("markets") as statuses:
        parent.place_order(MARKET, Side.BUY, price_ticks=690, quantity_lots=500)
        sale = seller.place_order(MARKET, Side.SELL, price_ticks=650, quantity_lots=250)
        assert (sale.filled_lots, sale.resting_lots) == (200, 50)
        entries = (
            it
            for _ in itertools.count()
            for it in statuses.receive_message(TIMEOUT_S).data["markets"]
        )
        assert next(it for it in entries if it["status"] == "auction")["market"] == MARKET
    cluster.stop_nodes("matcher-1", sends_kill=True)
    with pytest.raises(ActionError, match="market_in_auction"):
        user.place_order(MARKET, Side.BUY, price_ticks=700, max_quote_atoms=1000)
    strategies[0].place_order(MARKET, Side.BUY, price_ticks=700, quantity_lots=60)
    auction = client.get_auction(MARKET).auction
    assert (auction.price_ticks, auction.volume_lots) == (700, 50)
    assert client.list_markets()[MARKET].status == "auction"
    assert "50 lots would trade at 700" in cluster.run_command(f"market auction --market {MARKET}")

    # An auction of 1 ms moves no reference price, and the default drift would take a minute.
    cluster.execute_proposal(f"set-market-limits --market {MARKET} --drift-ppm-per-second 200000")
    cluster.execute_proposal(f"{RULES} 1")
    wait_until(lambda: client.get_order(USER, stop_id).order.status == "filled")
    records = {it.client_order_id: it for it in client.get_order_history(USER).orders}
    assert records[stop_id].filled_quote == 10 * 700 + 9 * 690
    assert records[profit_id].close_reason == "oco_cancel"
    cluster.start_nodes("matcher-1")
    quote(700)
    last_sale = seller.place_order(MARKET, Side.SELL, price_ticks=695, quantity_lots=1)
    client.get_verified_fill(last_sale.fill_ids[0])

    cluster.run_command("audit --rematch")
    for account in (MAKER, SELLER, USER, *(it.account for it in strategies)):
        path = tmp_path / f"statement-{account}.csv"
        cluster.run_command(f"export statement --account {account} --output {path}")
        with path.open() as file:
            closing = {int(row["asset"]): int(row["balance"]) for row in csv.DictReader(file)}
        totals = {it.asset: it.available + it.locked for it in client.get_account(account).balances}
        assert {asset: totals[asset] for asset in closing} == closing
        assert BASE in closing
