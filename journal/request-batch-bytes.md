# An origin's upload

## Problem

The matcher that admits a request sends it to the 11 others, at 158 bytes each. On the test network, no matcher sent more than about
100 MB/s ([matcher-capacity.md](matcher-capacity.md)), which is 58,000 requests a second. With `quote-heavy` at 400,000/s, the home
of the busiest account originates 70,000. That network also spends the matchers' own cores on each byte.

[Steering](client-steering.md) can make this worse. In calm traffic every client moves its accounts to the same four or more matchers,
and its estimates lag by 250 ms or more. Four origins at 58,000/s are about the 250,000/s at which bursts drained. That is a
calculation, not a measurement, and bursts were as slow before steering existed.

## Options

| Option | Verdict |
|---|---|
| Omit the key, and look it up in the ledger | Rejected. A batch would not decode on a matcher whose ledger lags. |
| Change the stored form | Rejected. It changes digests, and old blocks would need a second decoder. |
| A general compressor | Not tried. Apart from the keys, little repeats in runs of more than a few bytes. |
| **A compact form for this one message**, with varints, differences and one copy of each key (`6649f1a`) | Chosen. The receiver encodes the stored form again, and hashes that. |
| **Steer only while the other matcher's newest ack is faster** (`e7c9bb7`) | Chosen. Steering then ends about one ack after a queue starts to build. |

## Result

With 4 matchers on one machine and `fill-heavy` at 100,000/s, a matcher's download fell from 16.2 and 16.0 MB/s to 12.7 and 12.6. About
4 MB/s of both came from its clients, so batches are about 29% shorter. The replica thread's time did not change beyond the noise.
A batch from one account is over 40% shorter.

Loopback has no such limit, so neither change's gain in throughput was measured by itself.
