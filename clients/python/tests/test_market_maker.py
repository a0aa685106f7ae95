"""What protects a market maker, and the adapter's calls and streams that one uses."""

import asyncio
import datetime
import ipaddress
import json
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor

import ccxt
import ccxt.pro
import pytest
from adapter_support import Adapter, run_proxy
from cluster_support import run_cluster
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from harness import TIMEOUT_S, wait_until
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect

from bexley import (
    ActionError,
    Client,
    Gtc,
    KeyLimit,
    Place,
    ScheduleCancelAll,
    SelfTradeMode,
    Side,
    SigningKey,
    Trader,
    TradingKey,
)

LIMIT_BUY = "side=BUY&type=LIMIT&timeInForce=GTC"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(
        tmp_path_factory.mktemp("makers"), "--gateways 2 --allowance-multiplier 100"
    ) as cluster:
        yield cluster
        assert json.loads(cluster.run_command("audit --json"))["passed"]


def make_trade(adapter, price, amount):
    """Returns once the adapter reports the fill."""
    adapter.place_native_order(Side.SELL, price, amount)
    order = adapter.exchange.create_order(adapter.symbol, "limit", "buy", amount, price)
    wait_until(lambda: adapter.fetch_order(order)["status"] == "closed")


def list_orders(adapter):
    """Reads a gateway, which may lag, so it first makes a write that the read waits for."""
    adapter.counterparty.submit_action(ScheduleCancelAll(None))
    return adapter.cluster.client.list_orders(adapter.market)


def test_price_band_minimum_notional_and_key_limits(cluster, adapter):
    exchange, symbol, market = adapter.exchange, adapter.symbol, adapter.market
    make_trade(adapter, 11, 1)
    adapter.place_native_order(Side.BUY, 0.1, 50)
    for order_type, price in [("limit", 0.1), ("market", None)]:
        with pytest.raises(ccxt.BaseError, match=r"PERCENT_PRICE_BY_SIDE.*ends at 10000"):
            exchange.create_order(symbol, order_type, "sell", 50, price)
    band = cluster.client.get_price_bands(market).trading_key
    assert (band.min_sell_price_ticks, band.max_buy_price_ticks) == (10_000, 12_100)
    reference = adapter.call_public(f"referencePrice?symbol={adapter.symbol_id}")
    assert reference["referencePrice"] == "11.000"

    cluster.execute_proposal(f"set-market-limits --market {market} --min-notional 5000000")
    cluster.execute_proposal(
        "set-limits --max-open-orders-per-account 777 --max-unresolved-receipts 1000000"
    )
    cluster.run_command(
        f"account add-key --account {market} --public-key {adapter.key.public_key.hex()}"
        f" --limit {market}:2000"
    )
    info = adapter.call_public(f"exchangeInfo?symbol={adapter.symbol_id}")
    filters = {entry["filterType"]: entry for entry in info["symbols"][0]["filters"]}
    assert info["exchangeFilters"][0]["maxNumOrders"] == 777
    assert filters["NOTIONAL"]["minNotional"] == "5.000000"
    assert filters["LOT_SIZE"]["maxQty"] == "2.000"
    assert filters["PERCENT_PRICE_BY_SIDE"]["bidMultiplierUp"] == "1.10000000"
    for quantity, expected in [(0.499, "NOTIONAL"), (2.001, "LOT_SIZE"), (2, "orderId")]:
        query = f"{LIMIT_BUY}&price=10&quantity={quantity}"
        assert expected in adapter.call_signed("POST", "order", query).text
    for terms, expected in [
        ("price=10&quantity=0.499", "NOTIONAL"),
        ("price=10&quantity=2.001", "LOT_SIZE"),
        ("price=99&quantity=1", "PERCENT_PRICE_BY_SIDE"),
        ("price=10&quantity=2", "{}"),
    ]:
        assert expected in adapter.call_signed("POST", "order/test", f"{LIMIT_BUY}&{terms}").text

    key = SigningKey.generate()
    adapter.owner.execute_operation(TradingKey(key.public_key, limits=[KeyLimit(market + 1, 1)]))
    cluster.client.wait_for_matchers()
    trader = Trader(cluster.client, market, key)
    with pytest.raises(ActionError, match="at most 0 lots"):
        trader.place_order(market, Side.BUY, price_ticks=10_000, quantity_lots=1000)


def test_fee_tier_pays_a_rebate(cluster, adapter):
    exchange, symbol = adapter.exchange, adapter.symbol
    cluster.execute_proposal("set-fee-tier --tier 1 --maker-ppm -100 --taker-ppm 300")
    cluster.execute_proposal(f"assign-fee-tier --tier 1 --accounts {adapter.market}")
    assert cluster.client.get_account(adapter.market).fee_tier.maker_fee_ppm == -100
    for fees in (exchange.fetch_trading_fee(symbol), exchange.fetch_trading_fees()[symbol]):
        assert (fees["maker"], fees["taker"]) == (-0.0001, 0.0003)
    rates = adapter.call_signed("GET", "account/commission").json()["standardCommission"]
    assert rates == adapter.call_signed("GET", "account").json()["commissionRates"]
    assert rates["maker"] == "-0.00010000"
    order = exchange.create_order(symbol, "limit", "buy", 2, 10)
    [fill_id] = adapter.place_native_order(Side.SELL, 10, 2).fill_ids
    assert cluster.client.get_verified_fill(fill_id).fee_rates.maker_ppm == -100
    wait_until(lambda: adapter.fetch_order(order)["status"] == "closed")
    assert exchange.fetch_my_trades(symbol)[0]["fee"] == {"currency": "USD", "cost": -0.002}
    balances = exchange.fetch_balance()["total"]
    assert (balances["USD"], balances[f"COIN{adapter.market}"]) == (980.002, 1002)


def test_amend_keeps_priority(adapter):
    exchange, symbol = adapter.exchange, adapter.symbol
    first, second = (exchange.create_order(symbol, "limit", "buy", 5, 10) for _ in range(2))

    def amend_order(query):
        query = f"orderId={first['id']}&{query}"
        return adapter.call_signed("PUT", "order/amend/keepPriority", query).json()

    amended = amend_order("newQty=3&newClientOrderId=less")["amendedOrder"]
    assert (amended["qty"], amended["origClientOrderId"]) == ("3.000", first["clientOrderId"])
    for query in ("newQty=3", "newQty=4", f"newQty=1&newClientOrderId={second['clientOrderId']}"):
        assert amend_order(query)["code"] == -2038
    adapter.place_native_order(Side.SELL, 10, 4)
    wait_until(lambda: adapter.fetch_order(second)["filled"] == 1)
    order = exchange.fetch_order(None, symbol, {"clientOrderId": "less"})
    assert (order["id"], order["status"], order["filled"]) == (first["id"], "closed", 3)
    assert amend_order("newQty=1")["code"] == -2011


def test_order_by_quote_quantity_and_average_price(adapter):
    exchange, symbol = adapter.exchange, adapter.symbol
    for price in (10, 10.05):
        adapter.place_native_order(Side.SELL, price, 1)
    buy = exchange.create_market_buy_order_with_cost(symbol, 15)
    wait_until(lambda: adapter.fetch_order(buy)["status"] == "closed")
    buy = adapter.fetch_order(buy)
    assert (buy["filled"], buy["cost"], buy["info"]["origQuoteOrderQty"]) == (1.497, 14.99485, "15")
    adapter.place_native_order(Side.BUY, 9.9, 5)
    sell = exchange.create_market_sell_order_with_cost(symbol, 10)
    wait_until(lambda: adapter.fetch_order(sell)["cost"] == 9.999)
    path = f"avgPrice?symbol={adapter.symbol_id}"
    wait_until(lambda: adapter.call_public(path)["price"] == f"{24.99385 / 2.507:.8f}")


def test_market_order_is_valued_at_the_best_price(cluster, adapter):
    cluster.execute_proposal(f"set-market-limits --market {adapter.market} --min-notional 10000000")
    adapter.exchange.load_markets()
    adapter.place_native_order(Side.BUY, 20, 5)
    adapter.place_native_order(Side.SELL, 20.001, 5)
    for terms, expected in [("SELL&quantity=0.503", "orderId"), ("BUY&quantity=0.496", "NOTIONAL")]:
        assert expected in adapter.call_signed("POST", "order", f"type=MARKET&side={terms}").text
    ticker = adapter.call_public(f"ticker/24hr?symbol={adapter.symbol_id}")
    assert ticker["openTime"] % 300_000 == 0


def test_buys_by_quote_quantity_reach_every_level_that_they_need(cluster, adapter):
    cluster.execute_proposal(
        "set-limits --max-open-orders-per-account 10000 --max-unresolved-receipts 1000000"
    )
    terms = (adapter.market, Side.SELL, Gtc(), SelfTradeMode.CANCEL_MAKER)
    asks = [Place(index, *terms, 400_000 + index, 1) for index in range(2000)]
    for start in range(0, len(asks), 250):
        adapter.counterparty.submit_actions(asks[start : start + 250])

    def buy_amount(amount):
        query = f"side=BUY&type=MARKET&quoteOrderQty={amount}"
        order_id = adapter.call_signed("POST", "order", query).json()["orderId"]
        order = wait_until(lambda: cluster.client.get_order(adapter.market, order_id).order)
        return order.filled_lots

    with ThreadPoolExecutor(5) as executor:
        assert list(executor.map(buy_amount, [40] * 5)) == [99] * 5
    assert buy_amount(500) > 1200


def test_symbol_moves_to_the_relisted_market(cluster, adapter):
    make_trade(adapter, 10, 1)
    [old_order] = adapter.exchange.fetch_orders(adapter.symbol)
    with connect(f"ws://{adapter.address}/ws/{adapter.symbol_id.lower()}@depth") as socket:
        cluster.execute_proposal(f"delist-market --market {adapter.market}")
        cluster.execute_proposal("set-auction-rules --duration-ms 0")
        cluster.execute_proposal(
            f"list-market --base-asset {adapter.market + 1} --quote-asset 0"
            " --base-atoms-per-lot 1000 --quote-atoms-per-tick-lot 10 --max-price-ticks 1000000"
            " --max-quantity-lots 1000000 --maker-ppm 200 --taker-ppm 500"
        )
        with pytest.raises(ConnectionClosed):
            list(iter(lambda: socket.recv(TIMEOUT_S), None))
    exchange, symbol = adapter.exchange, adapter.symbol
    assert exchange.load_markets(reload=True)[symbol]["precision"]["price"] == 0.01
    new_market = len(cluster.client.list_markets()) - 1
    adapter.counterparty.place_order(new_market, Side.SELL, price_ticks=1100, quantity_lots=1000)
    order = exchange.create_order(symbol, "limit", "buy", 1, 11)
    wait_until(lambda: adapter.fetch_order(order)["status"] == "closed")
    assert adapter.fetch_order(old_order) == old_order
    assert [order["price"] for order in exchange.fetch_orders(symbol)] == [10, 11]
    trades = [(1, 10), (2**48 + 1, 11)]
    for parameters, expected in [({}, trades), ({"fromId": 2}, trades[1:])]:
        for fetch_trades in (exchange.fetch_my_trades, exchange.fetch_trades):
            rows = fetch_trades(symbol, params=parameters)
            assert [(int(row["id"]), row["price"]) for row in rows] == expected


def test_concurrent_replacements_and_cancels_keep_their_order(adapter):
    def call_all(calls):
        with ThreadPoolExecutor(len(calls)) as executor:
            return list(executor.map(lambda call: adapter.call_signed(*call).json(), calls))

    def create_place(index, price):
        return f"{LIMIT_BUY}&quantity=0.1&price={price}&newClientOrderId=quote{index}"

    call_all([("POST", "order", create_place(index, 1)) for index in range(40)])
    replace = "cancelReplaceMode=STOP_ON_FAILURE&cancelOrigClientOrderId=quote"
    queries = [f"{create_place(index, 2)}&{replace}{index}" for index in range(40)]
    results = call_all([("POST", "order/cancelReplace", query) for query in queries])
    assert [result["newOrderResult"] for result in results] == ["SUCCESS"] * 40
    assert [order.price_ticks for order in list_orders(adapter)] == [2000] * 40

    # Whichever orders precede the cancel, it reports exactly those that it removed.
    for first_index in range(100, 400, 30):
        adapter.call_signed("POST", "order", create_place(first_index, 1))
        expected_ids = {order.client_order_id for order in list_orders(adapter)}
        calls = [("POST", "order", create_place(first_index + 1 + i, 1)) for i in range(29)]
        orders = call_all([*calls[:15], ("DELETE", "openOrders"), *calls[15:]])
        cancelled = orders.pop(15)
        expected_ids |= {order["orderId"] for order in orders}
        expected_ids -= {order.client_order_id for order in list_orders(adapter)}
        assert {order["orderId"] for order in cancelled} == expected_ids


def test_ticker_book_ticker_and_kline_streams(adapter):
    make_trade(adapter, 10, 1)
    symbol = adapter.symbol

    async def watch_until(watch, is_expected):
        while not is_expected(await watch()):
            pass

    async def watch_streams():
        exchange = adapter.create_exchange(ccxt.pro.binance)
        try:
            await exchange.watch_bids_asks([symbol])
            adapter.place_native_order(Side.BUY, 9.5, 2)
            await watch_until(
                lambda: exchange.watch_bids_asks([symbol]),
                lambda best: (best[symbol]["bid"], best[symbol]["bidVolume"]) == (9.5, 2),
            )
            await exchange.watch_ohlcv(symbol, "1s")
            await asyncio.to_thread(make_trade, adapter, 10.5, 3)
            await watch_until(
                lambda: exchange.watch_ticker(symbol),
                lambda ticker: (ticker["last"], ticker["baseVolume"]) == (10.5, 4),
            )
            await watch_until(
                lambda: exchange.watch_ohlcv(symbol, "1s"),
                lambda _: any(row[4] == 10.5 and row[5] for row in exchange.ohlcvs[symbol]["1s"]),
            )
        finally:
            await exchange.close()

    asyncio.run(asyncio.wait_for(watch_streams(), TIMEOUT_S))

    with connect(f"ws://{adapter.address}/ws/{adapter.symbol_id.lower()}@kline_1s") as socket:
        socket.recv(TIMEOUT_S)
        make_trade(adapter, 10.2, 2)
        closed = []
        while [kline["c"] for kline in closed[-2:]] != ["10.200"] * 2:
            kline = json.loads(socket.recv(TIMEOUT_S))["k"]
            closed += [kline] * kline["x"]
    query = f"symbol={adapter.symbol_id}&interval=1s&startTime={closed[0]['t']}&limit={len(closed)}"
    expected = [row[:9] for row in adapter.call_public(f"klines?{query}")]
    assert [[kline[name] for name in "tohlcvTqn"] for kline in closed] == expected


def test_listen_key_stream(adapter):
    exchange = adapter.exchange
    key = exchange.public_post_userdatastream()
    assert exchange.public_put_userdatastream(key) == {}
    with connect(f"ws://{adapter.address}/ws/{key['listenKey']}") as socket:
        events = (json.loads(socket.recv(TIMEOUT_S)) for _ in iter(int, 1))
        assert next(events)["e"] == "outboundAccountPosition"
        order = exchange.create_order(adapter.symbol, "limit", "buy", 2, 10)
        adapter.call_signed("PUT", "order/amend/keepPriority", f"orderId={order['id']}&newQty=1")
        reports = ((event["x"], event["q"]) for event in events if event["e"] == "executionReport")
        assert [next(reports), next(reports)] == [("NEW", "2.000"), ("REPLACED", "1.000")]
        exchange.public_delete_userdatastream(key)
        next(event for event in events if event["e"] == "listenKeyExpired")
        socket.send(json.dumps({"id": 1, "method": "SUBSCRIBE", "params": [key["listenKey"]]}))
        assert "error" in next(events)
    with pytest.raises(ccxt.BaseError, match="-1125"):
        exchange.public_put_userdatastream(key)


def test_adapter_and_client_fail_over(cluster, tmp_path):
    adapter = Adapter(cluster, tmp_path, next(cluster.unused_markets))
    urls = cluster.gateway_urls[::-1]
    adapter.gateway_url, adapter.extra_arguments = urls[0], f"--gateway {urls[1]}"
    client = cluster.client = Client(urls, cluster.genesis, TIMEOUT_S)
    adapter.counterparty = cluster.create_trader(adapter.market - 1)
    with adapter, client.subscribe(f"fills:{adapter.market}") as messages:
        order = adapter.exchange.create_order(adapter.symbol, "limit", "buy", 3, 10)
        fills = (message.data for message in messages if message.cursor and message.type == "fill")

        def check_fill(filled_count):
            adapter.place_native_order(Side.SELL, 10, 1)
            assert next(fills)["fill_sequence"] == str(filled_count)
            assert client.get_book(adapter.market).asks == []
            query, expected = f"orderId={order['id']}", f'"executedQty":"{filled_count}.000"'
            wait_until(lambda: expected in adapter.call_signed("GET", "order", query).text)

        check_fill(1)
        with cluster.pause_nodes("gateway-1"):
            check_fill(2)
        cluster.run_command("cluster stop --node gateway-0")
        try:
            check_fill(3)
        finally:
            cluster.start()


def write_certificate(
    path, *, is_authority=False, address="127.0.0.1", validity_days=1, purposes=()
):
    """Writes a self-signed certificate and its key."""
    key, now = Ed25519PrivateKey.generate(), datetime.datetime.now(datetime.UTC)
    name = x509.Name.from_rfc4514_string("CN=test")
    addresses = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(address))])
    times = [now + datetime.timedelta(days=days) for days in (-2, validity_days)]
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, *times)
    builder = builder.add_extension(x509.BasicConstraints(is_authority, None), critical=True)
    if purposes:
        builder = builder.add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
    certificate = builder.add_extension(addresses, critical=False).sign(key, None)
    pem, pkcs8 = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    key_bytes = key.private_bytes(pem, pkcs8, serialization.NoEncryption())
    path.write_bytes(certificate.public_bytes(pem) + key_bytes)


def test_trusted_certificate_needs_the_name_and_validity(cluster, tmp_path, monkeypatch):
    adapter = Adapter(cluster, tmp_path, next(cluster.unused_markets))
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate_file := tmp_path / "gateway.pem"))
    for options in [
        {"address": "127.0.0.2"},
        {"validity_days": -1},
        {"purposes": [x509.OID_CLIENT_AUTH]},
    ]:
        write_certificate(certificate_file, is_authority=True, **options)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(certificate_file)
        with run_proxy(cluster.gateway_url, bytes, context) as adapter.gateway_url:
            command = adapter.get_command()
            result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
            assert (result.returncode, "certificate" in result.stderr) == (1, True), result.stderr


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"is_authority": True},
        {"is_authority": True, "purposes": [x509.OID_CLIENT_AUTH, x509.OID_SERVER_AUTH]},
    ],
)
def test_gateway_behind_tls(cluster, tmp_path, monkeypatch, options):
    write_certificate(certificate_file := tmp_path / "gateway.pem", **options)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_file)
    adapter = Adapter(cluster, tmp_path, next(cluster.unused_markets))
    with run_proxy(cluster.gateway_url, bytes, context) as adapter.gateway_url:
        assert adapter.gateway_url.startswith("https://")
        command = adapter.get_command()
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert (result.returncode, "certificate" in result.stderr) == (1, True), result.stderr
        monkeypatch.setenv("SSL_CERT_FILE", str(certificate_file))
        with adapter:
            make_trade(adapter, 10, 1)
