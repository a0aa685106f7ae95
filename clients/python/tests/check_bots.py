"""freqtrade and Hummingbot trade through the adapter. `scripts/check-bots` runs this file."""

import contextlib
import functools
import itertools
import json
import os
import re
import shutil
import socket
import subprocess
import threading
from pathlib import Path

import pytest
from adapter_support import run_proxy
from harness import TIMEOUT_S, wait_until

from bexley import Cancel, Ioc, Side

BOT_DIRECTORY = Path(os.environ["BOT_DIRECTORY"])
LAUNCHER_DIRECTORY = Path(__file__).parents[1] / "bots"
BOT_ENVIRONMENT = os.environ | {"HBOT_PASSWORD": "test", "PYTHONPATH": ""}
# Longer than the interval of each bot's slowest poll and of a candle.
MIN_DURATION_S = 130

FREQTRADE_STRATEGY = """
from freqtrade.strategy import IStrategy

class RoundTrip(IStrategy):
    timeframe, stoploss, minimal_roi = "1m", -0.5, {"0": 10}

    def populate_indicators(self, dataframe, metadata):
        return dataframe

    def populate_entry_trend(self, dataframe, metadata):
        return dataframe.assign(enter_long=1)

    def populate_exit_trend(self, dataframe, metadata):
        return dataframe

    def custom_exit(self, **arguments):
        return "round_trip"
"""


@pytest.fixture(scope="session", autouse=True)
def _check_namespace():
    assert [name for _, name in socket.if_nameindex()] == ["lo"]


@contextlib.contextmanager
def run_market(adapter):
    """Quotes 9.9 and 10.1. Each second, another account takes the best order of one side."""
    taker, is_stopped = adapter.cluster.create_trader(adapter.market + 31), threading.Event()

    adapter.place_native_order(Side.BUY, 9.9, 90)
    adapter.place_native_order(Side.SELL, 10.1, 90)

    def make_trades():
        for side, price_ticks in itertools.cycle([(Side.BUY, 10_100), (Side.SELL, 9_900)]):
            taker.place_order(
                adapter.market,
                side,
                price_ticks=price_ticks,
                quantity_lots=500,
                time_in_force=Ioc(),
            )
            if is_stopped.wait(1):
                return

    thread = threading.Thread(target=make_trades)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def run_bot(adapter, command, directory):
    """Runs it until it has bought and sold, stops it, and returns its output."""
    output_file = directory / "output.log"
    with output_file.open("w") as output:
        process = subprocess.Popen(
            command, cwd=directory, env=BOT_ENVIRONMENT, stdout=output, stderr=output
        )
    with process:
        try:
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(MIN_DURATION_S)
            list_trades = functools.partial(adapter.exchange.fetch_my_trades, adapter.symbol)
            wait_until(lambda: {trade["side"] for trade in list_trades()} == {"buy", "sell"})
        finally:
            process.terminate()
            process.wait(TIMEOUT_S)
            print(output_file.read_text())
    print(f"{len(list_trades())} fills")
    return output_file.read_text()


def check_log(text):
    pattern = r"- (WARNING|ERROR|CRITICAL|NETWORK) -|Traceback"
    assert " - INFO - " in text
    # A cancel can cross the order's last fill, on Binance too.
    text = re.sub(r"WARNING - Failed to cancel order \S+ \(order not found\)", "", text)
    assert [line for line in text.splitlines() if re.search(pattern, line)] == []


def test_freqtrade(adapter, tmp_path):
    programs = BOT_DIRECTORY / "freqtrade/bin"
    arguments = [
        LAUNCHER_DIRECTORY / "configure_freqtrade.py",
        adapter.address,
        adapter.credentials_file,
    ]
    (tmp_path / "adapter.json").write_bytes(
        subprocess.check_output([programs / "python", *arguments])
    )
    pricing = {"price_side": "other", "use_order_book": True, "order_book_top": 1}
    configuration = {
        "dry_run": False,
        "stake_currency": "USD",
        "stake_amount": 10,
        "max_open_trades": 1,
        "entry_pricing": pricing,
        "exit_pricing": pricing,
        "unfilledtimeout": {"entry": 20, "exit": 20, "unit": "seconds"},
        "exchange": {"pair_whitelist": [adapter.symbol]},
        "pairlists": [{"method": "StaticPairList"}],
        "initial_state": "running",
        "internals": {"process_throttle_secs": 2},
    }
    (tmp_path / "bot.json").write_text(json.dumps(configuration))
    (tmp_path / "user_data/strategies").mkdir(parents=True)
    (tmp_path / "user_data/strategies/round_trip.py").write_text(FREQTRADE_STRATEGY)
    arguments = "trade --strategy RoundTrip --config bot.json --config adapter.json"
    with run_market(adapter):
        # freqtrade warns until the market has a finished candle.
        wait_until(lambda: adapter.exchange.fetch_ohlcv(adapter.symbol, "1m")[1:])
        check_log(run_bot(adapter, [programs / "freqtrade", *arguments.split()], tmp_path))


def configure_hummingbot(adapter, address, spread_percent=0.3):
    """Returns its command and its log file."""
    # Hummingbot keeps its files next to its package.
    [root] = (BOT_DIRECTORY / "hummingbot").glob("lib/*/site-packages")
    for name in ("conf", "data", "logs"):
        shutil.rmtree(root / name, ignore_errors=True)
    for name in ("conf/connectors", "conf/strategies", "logs"):
        (root / name).mkdir(parents=True)
    client_settings = {
        "anonymized_metrics_mode": {},
        "send_error_logs": False,
        "rate_oracle_source": {"name": "binance"},
        "global_token": {"global_token_name": "USD"},
        "paper_trade": {"paper_trade_exchanges": []},
    }
    (root / "conf/conf_client.yml").write_text(json.dumps(client_settings))
    strategy = {
        "template_version": 24,
        "strategy": "pure_market_making",
        "exchange": "binance",
        "market": adapter.symbol.replace("/", "-"),
        "bid_spread": spread_percent,
        "ask_spread": spread_percent,
        "order_amount": 1,
        "order_refresh_time": 5,
        "order_refresh_tolerance_pct": -1,
        "filled_order_delay": 2,
    }
    (root / "conf/strategies/quotes.yml").write_text(json.dumps(strategy))
    launcher = [BOT_DIRECTORY / "hummingbot/bin/python", LAUNCHER_DIRECTORY / "run_hummingbot.py"]
    command = [*launcher, address, adapter.credentials_file, "quotes.yml"]
    return command, root / "logs/logs_quotes.log"


def test_hummingbot(adapter, tmp_path):
    command, log_file = configure_hummingbot(adapter, adapter.address)
    with run_market(adapter):
        output = run_bot(adapter, command, tmp_path)
    print(log := log_file.read_text())
    check_log(output + log)
    assert adapter.exchange.fetch_open_orders(adapter.symbol) == []


@contextlib.contextmanager
def run_proxied_hummingbot(adapter, rewrite):
    """It quotes 25% from the mid of a book whose worst prices are 9 and 11."""
    adapter.place_native_order(Side.BUY, 9, 1)
    adapter.place_native_order(Side.SELL, 11, 1)
    with run_proxy(f"http://{adapter.address}", rewrite) as url:
        command, _ = configure_hummingbot(adapter, url.removeprefix("http://"), spread_percent=25)
        with subprocess.Popen(command, env=BOT_ENVIRONMENT) as process:
            try:
                yield
            finally:
                process.kill()


def test_hummingbot_cancels_an_order_whose_outcome_was_unknown(adapter):
    order_ids = []

    def hide_first_ack(data):
        if order_ids or not data.startswith(b"HTTP/1.1 200") or b"transactTime" not in data:
            return data
        order_ids.append(str(json.loads(data.partition(b"\r\n\r\n")[2])["orderId"]))
        body = b'{"code":-1007,"msg":"unknown"}'
        return b"HTTP/1.1 504 Timeout\r\ncontent-length: %d\r\n\r\n%s" % (len(body), body)

    with run_proxied_hummingbot(adapter, hide_first_ack):
        [order_id] = wait_until(lambda: order_ids)
        wait_until(lambda: adapter.fetch_order({"id": order_id})["status"] == "canceled")


def test_hummingbot_reads_the_book_again_after_its_stream_closed(adapter):
    def close_stream_at_cancel(data):
        if b"depthUpdate" in data and b'["10.8' in data:
            raise ConnectionError("the update of the price 10.8 is lost")
        return data

    def has_bid(price):
        orders = adapter.exchange.fetch_open_orders(adapter.symbol)
        return any(order["price"] == price for order in orders)

    best_bid = adapter.place_native_order(Side.BUY, 10.8, 1)
    with run_proxied_hummingbot(adapter, close_stream_at_cancel):
        wait_until(lambda: has_bid(8.175))
        adapter.counterparty.submit_action(Cancel(best_bid.client_order_id, adapter.market))
        wait_until(lambda: has_bid(7.5))
