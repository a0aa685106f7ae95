"""WebSockets through a TLS 1.3 proxy, whose session tickets arrive during the first write."""

import socket
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from adapter_support import run_proxy
from harness import ACCOUNT_SEED, TIMEOUT_S
from test_market_maker import write_certificate

import bexley
from bexley import Client, SigningKey, Trader
from bexley.stream import connect_stream
from bexley.tls import create_tls_context


@pytest.fixture
def server_context(tmp_path, monkeypatch):
    write_certificate(path := tmp_path / "proxy.pem", is_authority=True)
    monkeypatch.setenv("SSL_CERT_FILE", str(path))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.load_cert_chain(path)
    return context


@pytest.fixture
def listener(server_context):
    with server_context.wrap_socket(socket.create_server(("127.0.0.1", 0)), True) as listener:
        yield listener


def test_handshake_with_a_silent_gateway_times_out(listener):
    with ThreadPoolExecutor() as pool:
        future = pool.submit(connect_stream, f"https://127.0.0.1:{listener.getsockname()[1]}", 3)
        with listener.accept()[0]:
            assert isinstance(future.exception(TIMEOUT_S / 2), TimeoutError)


def test_socket_reads_while_its_write_blocks(listener):
    content = bytes(range(256)) * (1 << 16)

    def echo_bytes():
        with listener.accept()[0] as connection:
            while chunk := connection.recv(1 << 16):
                connection.sendall(chunk)

    threading.Thread(target=echo_bytes, daemon=True).start()
    plain = socket.create_connection(listener.getsockname(), TIMEOUT_S)
    with create_tls_context().wrap_socket(plain, server_hostname="127.0.0.1") as connection:
        threading.Thread(target=connection.sendall, args=[content], daemon=True).start()
        received = bytearray()
        while len(received) < len(content):
            chunk = connection.recv(1 << 16)
            assert chunk
            received += chunk
    assert received == content


def test_streams_work_through_a_proxy(cluster, server_context):
    with run_proxy(cluster.gateway_url, bytes, server_context) as url:
        client = Client(url, cluster.genesis, TIMEOUT_S)
        trader = Trader(client, 63, SigningKey.derive_test_key(ACCOUNT_SEED, 63))
        with client.subscribe("blocks") as blocks, client.open_order_stream() as stream:
            assert blocks.receive_message(TIMEOUT_S).cursor
            assert stream.submit_request(trader.sign_actions([bexley.CancelAll()])).result().results
