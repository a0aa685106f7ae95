# Returning responses from the replica thread

A matcher answers 60,000 requests a second on about 10,000 connections. The replica thread hands
each pass's responses to one Tokio task, which encodes them and fills the connections' outboxes.
The question was whether that one task keeps up.

`cargo bench -p bexley-node -- CONNECTIONS RATE` sends open-loop requests for 5 s over loopback TLS
to a replica that answers at once. Three client threads served them. The 32-core machine was shared
with other builds (load average 31 to 42), so the tails are noisy. Its limit of 20,000 descriptors
allowed 9,000 connections, because the benchmark holds both ends.

The first version took one group per `recv`. At 400,000 requests a second it refused requests while
the replica thread used under 0.2 core. Tokio's cooperative budget ends a task's turn after 128
operations, and the task then queues behind every busy connection, so that was the suspected cause.
The second version takes all waiting groups with `recv_many`. The runs alternated:

| Load | Version | p50, ms | p99, ms | Refused |
|---|---|---|---|---|
| 9,000 connections, 60,000/s | `recv` | 0.53, 0.75, 0.60 | 45, 82, 7.0 | 0, 0, 0 |
| | `recv_many` | 0.49, 0.56, 402 | 1.3, 1.7, 901 | 0, 0, 0 |
| 100 connections, 400,000/s | `recv` | 171, 1.2, 133 | 366, 5.3, 340 | 392,712; 0; 105,119 |
| | `recv_many` | 18, 1.3, 3.2 | 64, 5.7, 60 | 0, 0, 0 |

`recv_many` stays: it refused nothing, and had the lower p99 in four of six pairs. Its 402 ms run is
the worst of all twelve. The client threads got 1.1 cores in it, against about 1.5 in the others,
which suggests contention for the machine; that was not confirmed.

With 9,000 connections, 60,000 requests a second cost about 1.5 cores on the client threads and 0.13
core on the replica thread. On one connection the same rate cost 0.16 and 0.04 core (one run, first
version). The cost thus follows the number of socket reads and writes, not of requests, and a
4-core matcher should have its busiest clients on few connections.
