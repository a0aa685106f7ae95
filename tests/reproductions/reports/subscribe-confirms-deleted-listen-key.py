#!/usr/bin/env python3
"""SUBSCRIBE with a listenKey that has ended must fail, because the stream sends no event.

The call is sent on the connection that received listenKeyExpired. With --control, it is sent on a new connection.
"""

import json

from support import IS_CONTROL, Adapter, run_scenario
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect


def receive_message(socket, is_selected):
    while not is_selected(message := json.loads(socket.recv(timeout=5))):
        pass
    return message


def subscribe_stream(socket, name):
    socket.send(json.dumps({"id": 1, "method": "SUBSCRIBE", "params": [name]}))
    return receive_message(socket, lambda message: "id" in message)


def check_cluster(cluster):
    adapter = Adapter(cluster, 0)
    url = adapter.url.replace("http", "ws") + "/ws"
    listen_key = adapter.call_endpoint("POST", "userDataStream")[1]["listenKey"]
    with connect(url, proxy=None) as first_socket, connect(url, proxy=None) as second_socket:
        assert "error" not in subscribe_stream(first_socket, listen_key), "a valid listen_key was refused"
        adapter.call_endpoint("DELETE", "userDataStream", listenKey=listen_key)
        receive_message(first_socket, lambda message: message.get("e") == "listenKeyExpired")
        socket = second_socket if IS_CONTROL else first_socket
        try:
            response = subscribe_stream(socket, listen_key)
        except ConnectionClosed:
            return False, "the adapter closed the connection"
        if "error" in response:
            return False, "SUBSCRIBE with the deleted listenKey was refused"
        cluster.settle_fill(20000, 5)
        try:
            receive_message(socket, lambda message: message.get("e") == "executionReport")
        except TimeoutError:
            return (
                True,
                f"SUBSCRIBE with the deleted listenKey returned {response}; a settled fill produced no event in 5 s",
            )
        return False, "the stream delivered an executionReport"


run_scenario(check_cluster)
