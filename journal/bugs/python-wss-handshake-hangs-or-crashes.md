# Python's WebSockets hung or crashed over TLS 1.3

- **Found by:** an independent model tester, also as python-wss-failover-waits-for-proxy-timeout.
- **Symptom:** Behind nginx, some streams took the proxy's 60 s to fail, and with websockets 15 the interpreter could die. A hung gateway always delayed the failover that long.
- **Cause:** `websockets.sync` reads a TLS socket in one thread while another writes it, which OpenSSL does not permit. Session tickets arrive just as the
  upgrade is written. They also start a blocking read, which `close` does not end.
- **Fix:** The client's TLS socket makes non-blocking calls under one lock, and waits without it. A limit to TLS 1.2 would have refused some proxies.
- **Cost:** Two more system calls for each read and write over TLS.
- **Tests:** `test_handshake_with_a_silent_gateway_times_out`, and the others in `test_tls.py`. The race has no deterministic test; the tester's 1,500 connections through nginx pass.
