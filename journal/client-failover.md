# Client failover

## Problem

One process must submit up to 400,000 requests a second, keep each account's requests in order, and
leave a paused matcher in well under a second. A paused matcher keeps its sockets open, so only silence
shows it. But every matcher is also late with acks while the order log changes leader, and resending
everything then would double the load at the worst time.

## Choice

- One task owns all pending requests and scans them on a 20 ms timer. A task and a timeout per request
  was not built: such tasks would race each other on failover, and reorder an account's requests.
- Silence and lateness have separate timeouts. A quiet connection gets a status probe, and 500 ms
  without any frame moves its accounts. A matcher that answers probes gets 2 s per request, doubling
  with each retry.
- An account returns to a recovered matcher only when it has no pending request. The cost is that an
  account that is never idle stays where it moved.
- A rejection needs f + 1 matchers. Ingress checks read state that may lag, so one `UnknownAccount`
  right after a deposit means little. It costs only invalid requests anything.
- An ack needs one matcher by default. `requires_ack_quorum` sends each request to f + 1 at once, which
  is 4 times the ingress load with 12 matchers. Its latency was not measured. A fill is proven by the
  stream in either case.

## Measurements

`cargo bench -p bexley-client --bench submission`: 3 s per rate against four mock matchers, on a shared
32-core AMD EPYC virtual machine. CPU time includes building the request, TLS and the kernel.

| Runtime | 60,000/s | 400,000/s |
|---|---|---|
| One thread (one run) | 3.8 µs per request, 0.23 core | failed: the queue filled |
| Four workers (three runs) | 8.1, 8.2, 8.4 µs; 0.5 core | 4.1, 5.6, 4.8 µs; 1.6 to 2.2 cores |

The guess that one thread would carry 400,000/s was wrong. With four workers the profile is flat: the
largest entries are context switches (8%), copying (5%) and `free` (4%).

One run against a real cluster (12 matchers, 12 standby matchers, 4 validators, development build, load
average up to 90) made 386 fills, one at a time. Meanwhile the maker's matcher was paused for 3 s, the
taker's was stopped, and the set rotated onto the standby matchers. Every fill arrived once and in order
as certified and then settled. Only the pause delayed a trade past 300 ms: its two acks took 638 ms.

## A weakness of the first version

A header did not commit to the active matcher set, and a view carried no proof of its height. So a
Byzantine node could give a client a false set after epoch 0, or a false height that blocked its reads.
[verified-heights.md](verified-heights.md) records the fix. Failover could also reorder an account's requests, until
[account-order.md](account-order.md).
