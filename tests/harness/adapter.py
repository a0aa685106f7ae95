"""`bexley adapter`, and raw calls to it."""

import hmac
import json
import select
import time
from pathlib import Path
from typing import Any, Self
from urllib.parse import urlencode

from .cluster import Cluster
from .polling import call_http, require

SYMBOL = "COIN0USD"


class Adapter:
    """It signs with the account's owner key. Market m is COINmUSD; a tick and a lot are 0.001."""

    def __init__(self, cluster: Cluster, account: int, arguments: str = "") -> None:
        self.cluster, self.account, self.arguments = cluster, account, arguments
        self.gateway_urls = cluster.gateway_urls[:1]
        self.state_directory: Path = cluster.root_directory / f"adapter-{account}"
        self.log_path = cluster.root_directory / f"adapter-{account}.log"

    def start_process(self, timeout_s: float = 90) -> Self:
        """Returns once the adapter listens. Raises ChildProcessError if it exits instead."""
        with self.log_path.open("a") as log:
            self.process = self.cluster.spawn_command(
                f"adapter --json --account {self.account} --gateway {','.join(self.gateway_urls)}"
                f" --state-directory {self.state_directory} --listen 127.0.0.1:0 {self.arguments}",
                stderr=log,
            )
        assert self.process.stdout
        if not select.select([self.process.stdout], [], [], timeout_s)[0]:
            raise TimeoutError(f"the adapter does not listen after timeout_s={timeout_s}")
        if '"url"' not in (line := self.process.stdout.readline()):
            status, log_tail = self.process.wait(), self.log_path.read_text()[-400:]
            raise ChildProcessError(f"exit status {status}: {line} {log_tail}")
        self.url: str = json.loads(line)["url"].rstrip("/")
        self.credentials = json.loads((self.state_directory / "credentials.json").read_text())
        return self

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def call_public(self, path: str, **parameters: object) -> tuple[int, Any]:
        return call_http(f"{self.url}/api/v3/{path}?{urlencode(parameters)}")

    def call_signed(
        self, method: str, path: str, timeout_s: float = 30, **parameters: object
    ) -> tuple[int, Any]:
        """A relative `path` is below /api/v3."""
        timestamp_ms = int((time.time() + self.cluster.clock_offset_s) * 1000)
        query = urlencode({"recvWindow": 10000, "timestamp": timestamp_ms} | parameters)
        signature = hmac.new(self.credentials["secret"].encode(), query.encode(), "sha256")
        path = path if path.startswith("/") else f"/api/v3/{path}"
        url = f"{self.url}{path}?{query}&signature={signature.hexdigest()}"
        return call_http(url, method, None, {"X-MBX-APIKEY": self.credentials["apiKey"]}, timeout_s)

    def send_order(
        self, side: str, price: object, quantity: object, **more: Any
    ) -> tuple[int, Any]:
        terms = {"symbol": SYMBOL, "type": "LIMIT", "timeInForce": "GTC", "side": side, **more}
        return self.call_signed("POST", "order", price=price, quantity=quantity, **terms)

    def place_order(self, side: str, price: object, quantity: object, **more: Any) -> Any:
        status, body = self.send_order(side, price, quantity, **more)
        require(status == 200, f"POST order returned status={status}, body={body}")
        return body

    def get_order(self, **selector: Any) -> tuple[int, Any]:
        return self.call_signed("GET", "order", symbol=SYMBOL, **selector)
