"""Runs `bexley adapter`, and configures ccxt for it with the code in docs/adapter.md."""

import contextlib
import hmac
import itertools
import json
import os
import select
import socket
import socketserver
import subprocess
import threading
import time
from http.client import HTTPResponse
from urllib.parse import urlsplit

import ccxt
import requests
from cluster_support import read_code_blocks
from harness import TIMEOUT_S, wait_until

from bexley import CancelAll, SigningKey, TradingKey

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


@contextlib.contextmanager
def run_proxy(gateway_url, rewrite, tls_context=None):
    """Yields the URL of a gateway whose bytes pass through `rewrite`."""
    gateway = urlsplit(gateway_url)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection((gateway.hostname, gateway.port)) as upstream:
                peers = {upstream: self.request, self.request: upstream}
                while data := (source := select.select(peers, [], [])[0][0]).recv(1 << 16):
                    peers[source].sendall(rewrite(data))

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"{'https' if tls_context else 'http'}://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def send_call(adapter, method, query):
    """Returns the socket without waiting for the response."""
    timestamp = time.time_ns() // 10**6
    query = f"symbol={adapter.symbol_id}&recvWindow=60000&timestamp={timestamp}&{query}"
    signature = hmac.new(adapter.exchange.secret.encode(), query.encode(), "sha256").hexdigest()
    host, port = adapter.address.split(":")
    connection = socket.create_connection((host, int(port)), TIMEOUT_S)
    connection.sendall(
        f"{method} /api/v3/order?{query}&signature={signature} HTTP/1.1\r\nHost: {host}\r\n"
        f"X-MBX-APIKEY: {adapter.exchange.apiKey}\r\n\r\n".encode()
    )
    return connection


def read_response(connection):
    with connection, HTTPResponse(connection) as response:
        response.begin()
        return json.load(response)


class Adapter:
    """Trades market `m` for account `m`. `counterparty` is account `m - 1`, a native client."""

    def __init__(self, cluster, directory, market):
        self.cluster, self.market, self.address = cluster, market, "127.0.0.1:0"
        self.symbol, self.symbol_id = f"COIN{market}/USD", f"COIN{market}USD"
        self.state_directory, self.key_file = directory / "adapter", directory / "trading.key"
        self.credentials_file = self.state_directory / "credentials.json"
        self.extra_arguments, self.gateway_url = "", cluster.gateway_url
        self.owner = cluster.create_trader(market)
        self.counterparty = cluster.create_trader(market - 1)
        self.key = SigningKey.generate()
        self.key.write_file(self.key_file)
        self.owner.execute_operation(TradingKey(self.key.public_key))
        cluster.client.wait_for_matchers()

    def get_command(self):
        arguments = (
            f"adapter --json --genesis {self.cluster.directory}/genesis.json --key {self.key_file}"
            f" --account {self.market} --gateway {self.gateway_url}"
            f" --state-directory {self.state_directory} --listen {self.address}"
            f" {self.extra_arguments}"
        )
        return [os.environ["BEXLEY"], *arguments.split()]

    def __enter__(self):
        # SIGXFSZ stays ignored, so that a write above RLIMIT_FSIZE fails as on a full disk.
        command = self.get_command()
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, restore_signals=False)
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

    def call_public(self, path, unit=None):
        url, headers = f"http://{self.address}/api/v3/{path}", {"X-MBX-TIME-UNIT": unit}
        return requests.get(url, headers=headers, timeout=TIMEOUT_S).json()

    def fetch_order(self, order):
        return self.exchange.fetch_order(order["id"], self.symbol)

    def call_signed(
        self, method, path, query="", body="", *, age_ms=0, secret=None, api_key=None, **options
    ):
        """Sends parameters exactly as given, unlike ccxt, which rounds prices. `options` are
        `timestamp`, `window` and `unit`; `symbol=False` omits the symbol, as `account` does."""
        timestamp = options.get("timestamp", time.time_ns() // 10**6 - age_ms)
        query = f"recvWindow={options.get('window', 60_000)}&timestamp={timestamp}&{query}"
        query = (
            f"symbol={self.symbol_id}&{query}"
            if options.get("symbol", path != "account")
            else query
        )
        key = (secret or self.exchange.secret).encode()
        signature = hmac.new(key, (query + body).encode(), "sha256").hexdigest()
        return requests.request(
            method,
            f"http://{self.address}/api/v3/{path}?{query}&signature={signature}",
            data=body,
            headers={
                "X-MBX-APIKEY": api_key or self.exchange.apiKey,
                "X-MBX-TIME-UNIT": options.get("unit"),
            },
            timeout=TIMEOUT_S,
        )


class StallMonitor:
    """Measures the round trips of the adapter and the matchers while it waits. The adapter needs
    two within its lead of 1 s to spare other symbols, and otherwise the matchers' switch fires."""

    MAX_ROUND_TRIP_S = 0.25

    def __init__(self, adapter):
        self.adapter, self.times_s = adapter, [time.monotonic()]

    def __repr__(self):
        return f"StallMonitor(max_interval_s={self.get_max_interval_s()})"

    def wait_until(self, condition):
        def probe_and_check():
            self.adapter.call_public("time")
            # The counterparty's account is not the adapter's, so this renews nothing.
            self.adapter.counterparty.submit_action(CancelAll(self.adapter.market))
            self.times_s.append(time.monotonic())
            return condition()

        wait_until(probe_and_check, interval_s=0.02)

    def wait_for_log_time(self, duration_s):
        get_status = self.adapter.cluster.client.get_status
        end_us = get_status().log_time_us + duration_s * 10**6
        self.wait_until(lambda: get_status().log_time_us > end_us)

    def get_max_interval_s(self):
        return max((end - start for start, end in itertools.pairwise(self.times_s)), default=0)

    def has_stalled(self):
        return self.get_max_interval_s() > self.MAX_ROUND_TRIP_S
