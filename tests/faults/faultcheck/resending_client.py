"""Sessions that resend their unanswered requests through either gateway, over delayed connections.

No request waits for another or looks one up, so only the session header keeps their order.
"""

import asyncio
import secrets
import time
from contextlib import suppress
from dataclasses import dataclass

import aiohttp

from .client import Account
from .cluster import Node
from .codec import Struct, Variant, encode_value
from .history import get_time_us
from .http_recorder import HTTP_ERRORS, HttpRecorder
from .matching_model import FIRST_RULES_VERSION_WITH_SESSIONS
from .protocol import SECOND_US
from .workload import Workload

ACCOUNT_COUNT = 3
SESSIONS_PER_ACCOUNT = 2
FLOOR_MODES = ("ordered", "concurrent", "stateless")
LIFETIME_US = 20 * SECOND_US
OUTCOME_TIMEOUT_US = 20 * SECOND_US  # After the expiry.
MAX_PENDING_COUNT = 150
CONNECTION_LIFETIME_RANGE_S = 0.1, 0.6
HALF_OPEN_DURATION_S = 3


@dataclass
class PendingRequest:
    request: Struct
    sequence: int
    is_order: bool
    message: Struct
    copy_count: int = 0


class DelayedConnection:
    """A WebSocket that delays each message. An abandoned one still delivers what it holds."""

    def __init__(self, node: Node, delay_s: float) -> None:
        self.node, self.delay_s = node, delay_s
        self.queue = asyncio.Queue[tuple[float, PendingRequest]]()

    def send_request(self, pending: PendingRequest) -> None:
        self.queue.put_nowait((time.monotonic() + self.delay_s, pending))


class ResendingSession:
    """`pending` holds the unanswered requests by request_id, oldest first."""

    def __init__(self, owner: "ResendingClient", account: Account, floor_mode: str) -> None:
        self.owner, self.account, self.floor_mode = owner, account, floor_mode
        self.workload, self.client = owner.workload, owner.workload.client
        self.recorder, self.random = self.client.recorder, self.client.random
        self.session_id, self.sequence = secrets.randbits(62) + 1, 0
        self.pending: dict[int, PendingRequest] = {}
        self.connection: DelayedConnection | None = None

    def create_action(self) -> Variant:
        if self.random.random() < 0.1:
            return Variant(
                "CancelAll", {"market": self.random.choice([None, *self.workload.markets])}
            )
        order = self.workload.create_order(self.account)
        return Variant("Place", order | {"time_in_force": Variant("Gtc")})

    def compute_floor(self, *, is_order: bool) -> int:
        if self.floor_mode == "stateless":
            return 0
        if self.floor_mode == "ordered" and is_order:
            return self.sequence
        return min(
            (row.sequence for row in self.pending.values() if row.is_order), default=self.sequence
        )

    async def submit_request(self) -> None:
        if len(self.pending) >= MAX_PENDING_COUNT:
            return
        self.sequence = max(get_time_us(), self.sequence + 1)
        actions = [self.create_action()]
        is_order = actions[0].name == "Place"
        if self.owner.has_headers:
            header = {
                "session_id": self.session_id,
                "sequence": self.sequence,
                "requires_switch": False,
            }
            actions.append(
                Variant("Session", header | {"floor": self.compute_floor(is_order=is_order)})
            )
        signed = self.client.sign_request(self.account, actions, self.sequence + LIFETIME_US)
        request_id = signed["request"]["request_id"]
        message = {
            "op": "submit",
            "id": request_id,
            "borsh": encode_value("SignedRequest", signed).hex(),
        }
        self.pending[request_id] = PendingRequest(
            signed["request"], self.sequence, is_order, message
        )
        if self.connection:
            self.connection.send_request(self.pending[request_id])

    async def run_connections(self) -> None:
        """Replace the connection at random times, until every request has an outcome."""
        while self.pending or not self.workload.is_stopping:
            delay_s = self.random.uniform(0.005, 2 if self.random.random() < 0.1 else 0.15)
            connection = DelayedConnection(
                self.random.choice(self.client.cluster.gateways), delay_s
            )
            self.connection = connection
            task = self.recorder.start_task(self.serve_connection(connection))
            for pending in list(self.pending.values()):
                if get_time_us() > pending.request["expires_at"] + OUTCOME_TIMEOUT_US:
                    self.finish_request(pending, None)
                else:
                    connection.send_request(pending)
            await asyncio.sleep(self.random.uniform(*CONNECTION_LIFETIME_RANGE_S))
            linger_s = self.random.choice((0, HALF_OPEN_DURATION_S))
            asyncio.get_running_loop().call_later(linger_s, task.cancel)

    async def serve_connection(self, connection: DelayedConnection) -> None:
        with suppress(*HTTP_ERRORS):
            async with self.owner.http.session.ws_connect(
                f"{connection.node.url}/v1/stream"
            ) as socket:
                writer = self.recorder.start_task(self.write_messages(connection, socket))
                try:
                    async for message in socket:
                        if message.type == aiohttp.WSMsgType.TEXT:
                            self.handle_answer(connection, message.json())
                finally:
                    writer.cancel()

    async def write_messages(
        self, connection: DelayedConnection, socket: aiohttp.ClientWebSocketResponse[bool]
    ) -> None:
        with suppress(*HTTP_ERRORS):
            while True:
                due_time, pending = await connection.queue.get()
                await asyncio.sleep(due_time - time.monotonic())
                await socket.send_json(pending.message)
                pending.copy_count += 1

    def handle_answer(self, connection: DelayedConnection, answer: Struct) -> None:
        """Record every answer, although the client reads only those of its current connection."""
        self.recorder.writer.record_event(
            "session answer",
            node=connection.node.name,
            account=self.account.account_id,
            body=answer,
        )
        pending = self.pending.get(answer.get("id", 0))
        if not pending or connection is not self.connection:
            return
        if answer["type"] == "ack":
            self.client.log_height = max(self.client.log_height, int(answer["data"]["log_height"]))
            self.finish_request(pending, answer["data"])
        elif answer["data"]["code"] == "request_refused" or (
            pending.request["book_generation"] < self.recorder.get_book_generation()
        ):
            self.finish_request(pending, answer["data"])

    def finish_request(self, pending: PendingRequest, answer: Struct | None) -> None:
        del self.pending[pending.request["request_id"]]
        self.owner.resent_order_count += pending.is_order and pending.copy_count > 1
        self.recorder.writer.record_event(
            "session request",
            account=self.account.account_id,
            request_id=pending.request["request_id"],
            session_id=self.session_id,
            sequence=pending.sequence,
            is_order=pending.is_order,
            copy_count=pending.copy_count,
            answer=answer,
        )


class ResendingClient:
    """Without has_headers the sessions are not signed, which `session_order` must then report."""

    def __init__(self, workload: Workload, http: HttpRecorder, request_rate: float) -> None:
        self.workload, self.http, self.request_rate = workload, http, request_rate
        self.has_headers = True
        self.resent_order_count = 0

    async def start_clients(self) -> None:
        """Start nothing under rules without sessions."""
        workload = self.workload
        if (await workload.client.read_ledger())[
            "rules_version"
        ] < FIRST_RULES_VERSION_WITH_SESSIONS:
            return
        accounts = [await workload.add_trader() for _ in range(ACCOUNT_COUNT)]
        await workload.wait_for_matchers()
        delay_s = ACCOUNT_COUNT * SESSIONS_PER_ACCOUNT / self.request_rate
        for account, floor_mode in zip(accounts, FLOOR_MODES, strict=True):
            for _ in range(SESSIONS_PER_ACCOUNT):
                session = ResendingSession(self, account, floor_mode)
                workload.start_loop(session.submit_request, delay_s)
                workload.start_loop(session.run_connections, 0)
