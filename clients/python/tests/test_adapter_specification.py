"""The forms, limits and optional parameters of Binance's specification."""

import hmac
import json
import re
import resource
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from decimal import Decimal
from urllib.parse import urlencode

import pytest
import requests
from adapter_support import Adapter, read_response, send_call
from cluster_support import run_cluster
from harness import TIMEOUT_S, wait_until
from websockets.frames import Opcode
from websockets.sync.client import ClientConnection, connect

from bexley import Gtc, Place, SelfTradeMode, Side

BUY = "type=LIMIT&timeInForce=GTC&side=BUY&quantity=1&price=1"
BLOCKING_SYNC_SOURCE = """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {
    while (access(MARKER_PATH, F_OK) == 0) usleep(1000);
    return syscall(SYS_fdatasync, descriptor);
}
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


def call_json(adapter, *arguments, **options):
    return adapter.call_signed(*arguments, **options).json()


def relist_market(adapter, base_atoms_per_lot, quote_atoms_per_tick_lot):
    """Returns the ID of the market that replaces the adapter's."""
    market = len(adapter.cluster.client.get_json("/markets"))
    adapter.cluster.execute_proposal(f"set-market-status --market {adapter.market} --status halted")
    adapter.cluster.execute_proposal("set-auction-rules --duration-ms 0")
    adapter.cluster.execute_proposal(
        f"list-market --base-asset {adapter.market + 1} --quote-asset 0"
        f" --base-atoms-per-lot {base_atoms_per_lot}"
        f" --quote-atoms-per-tick-lot {quote_atoms_per_tick_lot}"
        " --max-price-ticks 1000000 --max-quantity-lots 1000000 --maker-ppm 200 --taker-ppm 500"
    )
    return market


def test_precision_covers_the_tick_and_every_amount_has_a_point(cluster, adapter):
    """A lot is 100 coins, and a tick is 0.00000001 USD, though USD has 6 decimals."""
    atoms_per_coin = 1000 * int(cluster.client.get_json("/markets")[0]["base_atoms_per_lot"])
    market = relist_market(adapter, 100 * atoms_per_coin, 1)
    [symbol] = adapter.call_public(f"exchangeInfo?symbol={adapter.symbol_id}")["symbols"]
    filters = {entry["filterType"]: entry for entry in symbol["filters"]}
    assert filters["PRICE_FILTER"]["tickSize"] == "0.00000001"
    assert symbol["quotePrecision"] == symbol["quoteAssetPrecision"] == 8
    assert filters["LOT_SIZE"]["stepSize"] == "100.00000000"
    adapter.counterparty.place_order(market, Side.SELL, price_ticks=1249, quantity_lots=2)
    order = call_json(adapter, "POST", "order", "type=MARKET&side=BUY&quoteOrderQty=0.00249799")
    assert (order["executedQty"], order["fills"][0]["price"]) == ("100.00000000", "0.00001249")
    order = call_json(adapter, "GET", "order", f"orderId={order['orderId']}")
    ticker = adapter.call_public(f"ticker/24hr?symbol={adapter.symbol_id}")
    for name, value in (order | ticker).items():
        if re.search("price|qty|volume", name, re.IGNORECASE):
            assert re.fullmatch(r"\d+\.\d+", value), name


def test_depth_is_never_cut_silently(adapter):
    path = f"depth?symbol={adapter.symbol_id}&limit="
    adapter.place_native_order(Side.BUY, 0.001, 0.001)
    wait_until(lambda: len(adapter.call_public(f"{path}7500")["bids"]) == 1)
    for first_ticks in range(2, 5102, 255):
        terms = (adapter.market, Side.BUY, Gtc(), SelfTradeMode.CANCEL_MAKER)
        orders = [Place(ticks, *terms, ticks, 1) for ticks in range(first_ticks, first_ticks + 255)]
        adapter.cluster.client.submit_request(adapter.counterparty.sign_actions(orders))
    wait_until(lambda: len(adapter.call_public(f"{path}5000")["bids"]) == 5000)
    assert adapter.call_public(f"{path}7500").get("code") == -1130


def test_cancel_only_status(cluster, adapter):
    cluster.execute_proposal(f"set-market-status --market {adapter.market} --status cancel-only")
    [symbol] = adapter.call_public("exchangeInfo?symbolStatus=CANCEL_ONLY")["symbols"]
    assert (symbol["symbol"], symbol["status"]) == (adapter.symbol_id, "CANCEL_ONLY")
    for path in ("depth", "ticker/price", "ticker/24hr", "ticker/bookTicker"):
        query = f"{path}?symbol={adapter.symbol_id}&symbolStatus="
        assert "code" not in adapter.call_public(f"{query}CANCEL_ONLY")
        assert adapter.call_public(f"{query}TRADING")["code"] == -1220
    [ticker] = adapter.call_public("ticker/price?symbolStatus=CANCEL_ONLY")
    assert ticker["symbol"] == adapter.symbol_id


def test_rate_limits_and_their_headers(adapter):
    [limit] = adapter.call_public("exchangeInfo")["rateLimits"]
    assert (limit["rateLimitType"], limit["intervalNum"], limit["limit"]) == ("ORDERS", 10, 30_000)
    response = requests.get(f"http://{adapter.address}/api/v3/time", timeout=TIMEOUT_S)
    assert response.headers["X-MBX-USED-WEIGHT-1M"] == "0"
    assert adapter.call_signed("POST", "order", BUY).headers["X-MBX-ORDER-COUNT-10M"] == "1"


def test_cancel_restrictions(adapter):
    def cancel_order(query, restriction):
        answer = call_json(adapter, "DELETE", "order", f"{query}&cancelRestrictions={restriction}")
        return answer.get("status") or (answer["code"], answer["msg"])

    refusal = (-2011, "Order was not canceled due to cancel restrictions.")
    filled, unfilled = (
        f"orderId={call_json(adapter, 'POST', 'order', BUY)['orderId']}" for _ in range(2)
    )
    assert cancel_order(filled, "ONLY_PARTIALLY_FILLED") == refusal
    adapter.place_native_order(Side.SELL, 1, 0.5)
    assert cancel_order(filled, "ONLY_NEW") == refusal
    wait_until(lambda: call_json(adapter, "GET", "order", filled)["status"] == "PARTIALLY_FILLED")
    assert cancel_order(filled, "ONLY_PARTIALLY_FILLED") == "CANCELED"
    assert cancel_order(unfilled, "ONLY_NEW") == "CANCELED"


def test_klines_in_a_time_zone(adapter):
    def sum_volume():
        return sum(Decimal(kline[5]) for kline in adapter.call_public(path))

    adapter.place_native_order(Side.SELL, 1, 1)
    assert call_json(adapter, "POST", "order", BUY)["orderId"]
    path = f"klines?symbol={adapter.symbol_id}&interval=1d&timeZone=05:45"
    wait_until(lambda: sum_volume() == 1)
    assert (adapter.call_public(path)[0][0] + 345 * 60_000) % 86_400_000 == 0


def test_user_stream_subscription_and_execution_ids(adapter):
    def call_method(method, **parameters):
        socket.send(json.dumps({"id": 1, "method": method, "params": parameters}))
        return receive_message(lambda message: "id" in message)

    def receive_message(is_expected):
        return next(filter(is_expected, iter(lambda: json.loads(socket.recv(TIMEOUT_S)), None)))

    def receive_event(name):
        return receive_message(lambda message: message["event"]["e"] == name)["event"]

    def subscribe_events():
        now_ms, exchange = time.time_ns() // 10**6, adapter.exchange
        fields = {"apiKey": exchange.apiKey, "returnRateLimits": "false", "timestamp": now_ms}
        mac = hmac.new(exchange.secret.encode(), urlencode(fields).encode(), "sha256")
        fields |= {"returnRateLimits": False, "signature": mac.hexdigest()}
        return call_method("userDataStream.subscribe.signature", **fields)

    with connect(f"ws://{adapter.address}/ws-api/v3") as socket:
        assert call_method("userDataStream.unsubscribe")["error"]["code"] == -2036
        assert subscribe_events()["status"] == 200
        assert subscribe_events()["error"]["code"] == -2035
        adapter.call_signed("POST", "order", BUY.replace("GTC", "IOC"))
        assert 0 < receive_event("executionReport")["I"] < receive_event("executionReport")["I"]
        assert call_method("userDataStream.unsubscribe")["status"] == 200
        assert receive_event("eventStreamTerminated")["E"]


def test_streams_send_pings(adapter):
    class Connection(ClientConnection):
        has_ping = False

        def process_event(self, event):
            self.has_ping |= getattr(event, "opcode", None) is Opcode.PING
            super().process_event(event)

    with (
        connect(f"ws://{adapter.address}/ws", create_connection=Connection) as market_socket,
        connect(f"ws://{adapter.address}/ws-api/v3", create_connection=Connection) as user_socket,
    ):
        wait_until(lambda: market_socket.has_ping and user_socket.has_ping)


def test_more_connections_than_descriptors(cluster, tmp_path):
    adapter = Adapter(cluster, tmp_path, next(cluster.unused_markets))
    command = adapter.get_command()
    adapter.get_command = lambda: ["prlimit", "--nofile=256", *command]
    with adapter, ExitStack() as stack:
        assert resource.prlimit(adapter.process.pid, resource.RLIMIT_NOFILE) == (256, 256)
        connections = [stack.enter_context(send_call(adapter, "POST", BUY)) for _ in range(400)]
        # Each duplicate is closed after its response, and the connection stays open.
        assert [read_response(it.dup()).get("status") for it in connections] == ["NEW"] * 400


@pytest.mark.parametrize("path", ["order", "openOrders"])
def test_cancel_waits_for_no_disk_sync(cluster, tmp_path, path):
    """The sync of a later order blocks, while a fill changes the database."""

    def is_unanswered():
        return call_json(adapter, "GET", "order", "origClientOrderId=slow").get("code") == -1007

    marker, library = tmp_path / "is_blocked", tmp_path / "blocking_sync.so"
    compiler = ["cc", "-shared", "-fPIC", f'-DMARKER_PATH="{marker}"', "-o", library, "-xc", "-"]
    subprocess.run(compiler, input=BLOCKING_SYNC_SOURCE, text=True, check=True)
    adapter = Adapter(cluster, tmp_path, next(cluster.unused_markets))
    adapter.extra_arguments = "--cancel-after-s 3600"
    command = adapter.get_command()
    adapter.get_command = lambda: ["env", f"LD_PRELOAD={library}", *command]
    with ThreadPoolExecutor() as executor, adapter:
        order_id = call_json(adapter, "POST", "order", BUY)["orderId"]
        marker.touch()
        executor.submit(call_json, adapter, "POST", "order", f"{BUY}&newClientOrderId=slow")
        wait_until(is_unanswered)
        cluster.client.get_fill_proof(adapter.place_native_order(Side.SELL, 1, 0.5).fill_ids[0])
        query = f"orderId={order_id}" if path == "order" else ""
        executor.submit(call_json, adapter, "DELETE", path, query)
        wait_until(lambda: cluster.client.list_orders(adapter.market) == [])
        assert is_unanswered()
