"""One client connection: TLS with a pinned key, and length-prefixed frames."""

import asyncio
import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import cache

from .cluster import Node
from .codec import Variant, decode_value, encode_value

CONNECT_TIMEOUT_S = 5
CERTIFICATE_PREFIX = bytes.fromhex(
    "3081d0308183a003020102020101300506032b65703011310f300d06035504030c066265786c65793020170d3730"
    "303130313030303030305a180f39393939313233313233353935395a3011310f300d06035504030c066265786c65"
    "79302a300506032b6570032100"
)
# TimeoutError and ssl.SSLError are subclasses of OSError.
CONNECTION_ERRORS = (OSError, asyncio.IncompleteReadError)


class Connection:
    """An authenticated connection."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer

    def write_frame(self, frame: bytes) -> None:
        if self.writer.is_closing():
            raise ConnectionResetError("the connection is closed")
        self.writer.write(encode_value("Vec<u8>", frame))

    async def read_frame(self) -> bytes:
        byte_count = int.from_bytes(await self.reader.readexactly(4), "little")
        return await self.reader.readexactly(byte_count)

    def send_call(self, call_id: int, call: Variant) -> None:
        self.write_frame(encode_value("ClientFrame", {"call_id": call_id, "call": call}))

    async def read_response(self) -> tuple[int, bytes]:
        """Return the call_id and the encoded Response of the next ServerFrame."""
        frame = await self.read_frame()
        return int.from_bytes(frame[:8], "little"), frame[8:]


@cache
def get_tls_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE  # open_connection pins the node key instead.
    context.set_alpn_protocols(["bexley-client"])
    return context


@asynccontextmanager
async def open_connection(
    node: Node, chain_id: bytes, wire_version: int
) -> AsyncIterator[Connection]:
    host, port = node.client_address.rsplit(":", 1)
    async with asyncio.timeout(CONNECT_TIMEOUT_S):
        reader, writer = await asyncio.open_connection(host, port, ssl=get_tls_context())
    try:
        ssl_object = writer.get_extra_info("ssl_object")
        if not ssl_object.getpeercert(True).startswith(CERTIFICATE_PREFIX + node.node_key):
            raise ValueError(f"the certificate of {node.name} does not hold its node_key")
        connection = Connection(reader, writer)
        hello = {"chain_id": chain_id, "instance_id": 0, "sequence": 0}
        hello |= {"max_version": wire_version, "min_version": wire_version}
        connection.write_frame(encode_value("Hello", hello | {"refusal": None}))
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            answer = decode_value("Hello", await connection.read_frame())
        is_compatible = answer["min_version"] <= wire_version <= answer["max_version"]
        if not is_compatible or (answer["chain_id"], answer["refusal"]) != (chain_id, None):
            raise ConnectionRefusedError(f"{node.name} answered {answer}")
        yield connection
    finally:
        writer.transport.abort()


class QueryChannel:
    """Pipelines queries to one node, and reconnects after a failure."""

    def __init__(self, node: Node, chain_id: bytes, wire_version: int) -> None:
        self.node, self.chain_id, self.wire_version = node, chain_id, wire_version
        self.connection: Connection | None = None
        self.pending: dict[int, asyncio.Future[bytes | None]] = {}
        self.last_call_id = 0

    async def maintain_connection(self) -> None:
        while True:
            try:
                async with open_connection(
                    self.node, self.chain_id, self.wire_version
                ) as self.connection:
                    await self.dispatch_responses(self.connection)
            except CONNECTION_ERRORS:
                self.connection = None
                for call_id in list(self.pending):
                    self.complete_call(call_id, None)
                await asyncio.sleep(0.05)

    async def dispatch_responses(self, connection: Connection) -> None:
        while True:
            # Status polls keep a live connection busy, so silence means that the host is gone.
            async with asyncio.timeout(3 * CONNECT_TIMEOUT_S):
                self.complete_call(*await connection.read_response())

    def complete_call(self, call_id: int, response: bytes | None) -> None:
        future = self.pending.pop(call_id, None)
        if future and not future.done():
            future.set_result(response)

    async def send_query(self, query: Variant, timeout_s: float) -> bytes | None:
        """Return the encoded Response, or None after timeout_s or a lost connection."""
        if not self.connection:
            return None
        call_id = self.last_call_id = self.last_call_id + 1
        future = self.pending[call_id] = asyncio.Future[bytes | None]()
        try:
            self.connection.send_call(call_id, Variant("Query", query))
            async with asyncio.timeout(timeout_s):
                return await future
        except CONNECTION_ERRORS:
            return None
        finally:
            self.pending.pop(call_id, None)
