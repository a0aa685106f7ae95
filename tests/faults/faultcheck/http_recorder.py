"""Records HTTP calls and WebSocket messages. It checks nothing."""

import json
from collections.abc import AsyncGenerator
from typing import Any

import aiohttp

from .codec import Struct
from .history import get_time_us
from .recorder import Recorder

READ_TIMEOUT_S = 5
WRITE_TIMEOUT_S = 40  # Above the longest lifetime of a request.
HEARTBEAT_S = 5
HTTP_ERRORS = (aiohttp.ClientError, OSError)


class HttpRecorder:
    """Opens a connection per call, so that the library never repeats one by itself."""

    def __init__(self, recorder: Recorder) -> None:
        self.recorder = recorder
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(force_close=True, limit=0)
        )

    async def send_call(
        self, node: str, name: str, context: Struct, method: str, url: str, **options: Any
    ) -> Struct:
        """Return the event. context holds what the checkers need to know about the call."""
        event: Struct = {"node": node, "start_us": get_time_us(), "name": name, "context": context}
        timeout = aiohttp.ClientTimeout(READ_TIMEOUT_S if method == "GET" else WRITE_TIMEOUT_S)
        try:
            async with self.session.request(method, url, timeout=timeout, **options) as response:
                event |= {"status": response.status, "body": json.loads(await response.read())}
        except HTTP_ERRORS:
            event |= {"status": None, "body": None}
        self.recorder.writer.record_event("http", **event)
        return event

    async def read_messages(
        self, node: str, topic: str, url: str, subscription: Struct | None
    ) -> AsyncGenerator[Struct, None]:
        """Yield each message of one connection, until the connection fails."""
        stream = {"node": node, "stream_id": next(self.recorder.stream_ids), "topic": topic}
        try:
            async with self.session.ws_connect(url, heartbeat=HEARTBEAT_S) as socket:
                if subscription:
                    await socket.send_json(subscription)
                async for message in socket:
                    if message.type != aiohttp.WSMsgType.TEXT:
                        return
                    body = message.json()
                    self.recorder.writer.record_event("message", **stream, body=body)
                    yield body
        except HTTP_ERRORS:
            pass
