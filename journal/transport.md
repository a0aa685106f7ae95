# Transport

## Problem

One machine runs 1,000 validators with 75 links each, and a matcher has 1,100 links. Most messages are a few
hundred bytes and on the latency path. Any key may connect.

## Measurements

`examples/peer_benchmark.rs` on loopback, three alternating runs, on a 32-core virtual machine at load average 42.

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| 200 µs timeout with mio's own timeout, p50 | 1.1 ms | 1.1 ms | 1.1 ms |
| 200 µs timeout with a `timerfd`, p50 | 232 µs | 225 µs | 245 µs |
| Round trip of 200 bytes between two threads, p50 | 20 µs | 66 µs | 85 µs |
| The same, p99 | 77 µs | 130 µs | 170 µs |
| Queue and flush 200 bytes to 30 peers, p50 | 37 µs | 37 µs | 47 µs |
| 16 MiB one way, p50 | 13.4 ms | 12.2 ms | 10.2 ms |
| Connection set-up, per endpoint | 265 µs | 214 µs | 258 µs |
| Resident memory per endpoint, without kernel buffers | 10.9 KB | 10.9 KB | 10.9 KB |

The fan-out figure is a lower bound, because its receivers do not read and so are never woken. One link carries
1.2 to 1.6 GB/s, about 30 times the 355 Mbit/s that a prototype measured for one TCP flow between two virtual machines,
so the copies through the
buffered rustls API were left in place. 75 links take 0.8 MB.

mio rounds its timeout up to a millisecond, a third of the order log's block interval. The timer costs one system
call, and only when it has fired or the deadline moves earlier. `epoll_pwait2` would save that call but needs
Linux 5.11, and mio does not offer it.

## Choices

These were reasoned, not measured.

- **mio on the replica's thread**, so that a message needs no thread hand-off. A short read counts as a drained
  socket, which saves the read that would return `EAGAIN`.
- **TLS 1.3 with pinned keys**, X25519 and AES-128-GCM, from `ring`, which is a smaller build than
  `aws-lc-rs`. It has no post-quantum key exchange; the signatures are not post-quantum either. The first version
  sent raw public keys (RFC 7250). Python's `ssl` cannot negotiate those, so no Python client could connect. The key
  now travels in a self-signed certificate of 211 bytes with a fixed layout, which needs no X.509 parser.
- **Version and chain ID in a hello frame**, not in ALPN, whose refusal cannot carry the other side's values. The
  reply also decides which of two simultaneous dials survives, before either carries a frame. It costs one more
  round trip per dial.
- **The lower key wins only when both hellos have left.** If it won whenever it had a dial in progress, a node
  whose outbound route is broken would refuse the working inbound link almost all the time.
- **Kernel keepalive and `TCP_USER_TIMEOUT`** (5 s), not heartbeats, which would wake every process for every
  idle link. The kernel of a paused process still acknowledges until its buffer fills, so a pause is left to the
  view timeout.
- **Separate read queues and memory budgets** for registered peers, unregistered peers and handshakes. A
  connection flood evicts the oldest handshake of the busiest source address.

## Known limits

Anyone can fill the 256 slots for unregistered peers, so a follower that must connect has to be registered. A
flood from a peer's own address can evict that peer's handshakes. Packet loss and partitions were not tested
here; the test of `TCP_USER_TIMEOUT` uses a receiver that stops reading.

## Checking the tests

Removing the tie-break failed the test of 200 random interleavings of two dials. Removing the check for the
delayed hello of a cancelled dial did not, because loopback never reorders two connections that way. That case
now has its own test, with a proxy that withholds the hello, and it fails without the check.
