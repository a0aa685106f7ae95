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
from cluster_support import TIMEOUT_S, wait_until

from bexley import Ioc, Side

BOT_DIRECTORY = Path(os.environ["BOT_DIRECTORY"])
LAUNCHER_DIRECTORY = Path(__file__).parents[1] / "bots"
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
        environment = os.environ | {"HBOT_PASSWORD": "test", "PYTHONPATH": ""}
        process = subprocess.Popen(
            command, cwd=directory, env=environment, stdout=output, stderr=output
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


def test_hummingbot(adapter, tmp_path):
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
        "bid_spread": 0.3,
        "ask_spread": 0.3,
        "order_amount": 1,
        "order_refresh_time": 5,
        "filled_order_delay": 2,
    }
    (root / "conf/strategies/quotes.yml").write_text(json.dumps(strategy))
    launcher = [BOT_DIRECTORY / "hummingbot/bin/python", LAUNCHER_DIRECTORY / "run_hummingbot.py"]
    with run_market(adapter):
        output = run_bot(
            adapter, [*launcher, adapter.address, adapter.credentials_file, "quotes.yml"], tmp_path
        )
    print(log := (root / "logs/logs_quotes.log").read_text())
    check_log(output + log)
    assert adapter.exchange.fetch_open_orders(adapter.symbol) == []
