"""A gateway on loopback whose answers a test sets."""

import contextlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

from websockets.sync.server import serve

from bexley import UnixTime

ACK = {"log_height": "7", "results": [{"type": "cancelled"}]}


def create_error(code, reason=None):
    return {"code": code, "reason": reason, "message": "from the mock"}


class MockGateway:
    """`routes` maps a path to a JSON answer, or to a function from the parameters to one.

    An answer with a `code` is an error, and `None` leaves the connection silent.
    """

    def __init__(self, genesis):
        self.chain_id, self.status = genesis.compute_chain_id().hex(), {}
        self.routes = {"/status": lambda _: self.create_status(), "/requests": ACK}
        self.calls, self.url, self.stopped = [], None, threading.Event()

    def create_status(self):
        times = ["server_time_us", "log_time_us", "settlement_time_us"]
        heights = ["height", "indexed_height", "log_height", "log_settlement_height"]
        return {
            "chain_id": self.chain_id,
            "is_ready": True,
            "is_log_stale": False,
            "is_settlement_stale": False,
            "book_generation": 0,
            "ledger_clock_us": "1000",
            **dict.fromkeys(times, str(UnixTime.now())),
            **dict.fromkeys(heights, "5"),
            **self.status,
        }

    def set_answers(self, path, *answers):
        """The last answer repeats."""
        pending = list(answers)
        self.routes[path] = lambda _: pending.pop(0) if pending[1:] else pending[0]

    def list_calls(self, path):
        return [parameters for called_path, parameters in self.calls if called_path == path]


@contextlib.contextmanager
def run_mock_gateway(genesis):
    gateway = MockGateway(genesis)

    class Handler(BaseHTTPRequestHandler):
        def answer_call(self):
            url, body = (
                urlsplit(self.path),
                self.rfile.read(int(self.headers["Content-Length"] or 0)),
            )
            path = url.path.removeprefix("/v1")
            parameters = json.loads(body) if body else dict(parse_qsl(url.query))
            gateway.calls.append((path, parameters))
            route = gateway.routes.get(path, create_error("not_found"))
            answer = route(parameters) if callable(route) else route
            if answer is None:
                gateway.stopped.wait()
                return
            self.send_response(503 if "code" in answer else 200)
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode())

        do_GET = do_POST = answer_call  # noqa: N815

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        gateway.url = f"http://127.0.0.1:{server.server_address[1]}"
        try:
            yield gateway
        finally:
            gateway.stopped.set()
            server.shutdown()


@contextlib.contextmanager
def run_mock_stream(monkeypatch, handler):
    """Directs every WebSocket of the client to `handler`."""
    with serve(handler, "127.0.0.1", 0, compression=None) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"ws://127.0.0.1:{server.socket.getsockname()[1]}"
        monkeypatch.setattr("bexley.stream.get_stream_url", lambda _: url)
        yield
