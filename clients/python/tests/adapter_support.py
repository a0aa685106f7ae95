"""Runs `bexley adapter`, and configures ccxt for it with the code in docs/adapter.md."""

import hmac
import json
import os
import subprocess
import time
from urllib.parse import urlsplit

import ccxt
import requests
from cluster_support import TIMEOUT_S, read_code_blocks

from bexley import SigningKey, TradingKey

[EXAMPLE_SOURCE] = read_code_blocks("adapter.md", "python")
EXAMPLE = {"__name__": "example"}
exec(EXAMPLE_SOURCE, EXAMPLE)


def list_urls(urls):
    if isinstance(urls, dict):
        return [url for value in urls.values() for url in list_urls(value)]
    return [urls]


def check_loopback(exchange):
    for url in list_urls(exchange.urls["api"]):
        assert urlsplit(url).hostname == "127.0.0.1", f"{url} is not on loopback"


class Adapter:
    """Trades market `m` for account `m`. `counterparty` is account `m - 1`, a native client."""

    def __init__(self, cluster, directory, market):
        self.cluster, self.market, self.address = cluster, market, "127.0.0.1:0"
        self.symbol, self.symbol_id = f"COIN{market}/USD", f"COIN{market}USD"
        self.state_directory, self.key_file = directory / "adapter", directory / "trading.key"
        self.credentials_file = self.state_directory / "credentials.json"
        self.owner = cluster.create_trader(market)
        self.counterparty = cluster.create_trader(market - 1)
        self.key = SigningKey.generate()
        self.key.write_file(self.key_file)
        self.owner.execute_operation(TradingKey(self.key.public_key))
        cluster.client.wait_for_matchers()

    def get_command(self):
        arguments = (
            f"adapter --json --genesis {self.cluster.directory}/genesis.json --key {self.key_file}"
            f" --account {self.market} --gateway {self.cluster.gateway_url}"
            f" --state-directory {self.state_directory} --listen {self.address}"
        )
        return [os.environ["BEXLEY"], *arguments.split()]

    def __enter__(self):
        self.process = subprocess.Popen(self.get_command(), stdout=subprocess.PIPE)
        try:
            self.address = urlsplit(json.loads(self.process.stdout.readline())["url"]).netloc
            self.exchange = self.create_exchange(ccxt.binance)
        except BaseException:
            self.kill()
            raise
        return self

    def __exit__(self, *exception):
        self.kill()

    def kill(self):
        self.process.kill()
        self.process.wait()
        self.process.stdout.close()

    def restart(self):
        self.kill()
        self.address = "127.0.0.1:0"
        self.__enter__()

    def create_exchange(self, exchange_class):
        exchange = EXAMPLE["create_exchange"](exchange_class, self.address, self.credentials_file)
        check_loopback(exchange)
        exchange.timeout, exchange.enableRateLimit = TIMEOUT_S * 1000, False
        return exchange

    def place_native_order(self, side, price, amount):
        """A tick and a lot are both 0.001."""
        return self.counterparty.place_order(
            self.market, side, price_ticks=round(price * 1000), quantity_lots=round(amount * 1000)
        )

    def fetch_order(self, order):
        return self.exchange.fetch_order(order["id"], self.symbol)

    def call_signed(self, method, path, query="", body="", *, age_ms=0, secret=None, api_key=None):
        """Sends parameters exactly as given, unlike ccxt, which rounds prices."""
        timestamp = time.time_ns() // 10**6 - age_ms
        query = f"symbol={self.symbol_id}&recvWindow=60000&timestamp={timestamp}&{query}"
        key = (secret or self.exchange.secret).encode()
        signature = hmac.new(key, (query + body).encode(), "sha256").hexdigest()
        return requests.request(
            method,
            f"http://{self.address}/api/v3/{path}?{query}&signature={signature}",
            data=body,
            headers={"X-MBX-APIKEY": api_key or self.exchange.apiKey},
            timeout=TIMEOUT_S,
        )
