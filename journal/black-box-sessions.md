# Checking sessions from outside

**Problem.** Under rules version 3, an earlier recorder with the shipped Python client saw 46 of 715 resent orders execute after their cancel-all, in a run with stalls.
[Signed sessions](signed-sessions.md) should make that impossible. The engine's tests and the simulator share the product's types and its author's reading of the rule, so they cannot show it alone.

## Options

| Option | Verdict |
|---|---|
| Drive the shipped clients | They keep their order by other means too, so few orders would reach the log late, and a pass would say little about the rule. |
| A separate recorder | It would repeat the cluster, the codec and the models, and no later fault would cover sessions. |
| **Sessions of its own in `tests/faults`** | Chosen. They are written from `protocol.md`, and do nothing else to keep their order. They also run under every other schedule, at 30 requests a second. |

The delay is a queue in the client, because the test machine's kernel has no `netem`. That also gives half-open connections: an abandoned one keeps delivering for 3 s.

There are two checkers. `session_order` has no model: it sorts the acked requests by their position in the log, and reports an order that is not `superseded` behind a cancel-all that the
client sent later. `session_answers` compares each copy's ack with a model, so it also reports an order that was superseded without a reason, or a cancel that removed too much.
The model follows `trading-rules.md`, but its author had read the engine.

## Measurements

`tests/faults/run --size sessions`, on a debug build and a shared 32-core machine at load averages of 100 to 350. Six sessions use three kinds of floor: ordered, concurrent and 0. They resend through two
gateways with 5 ms to 2 s of delay. All matchers reorder, repeat and falsely refuse requests. Gateways, minorities and majorities are paused, and leaders killed.
An order counts as resent if at least two copies were written to a socket.

| Run | Orders | Resent | In the log after their cancel-all | Of those, executed | Cancel-alls, all executed |
|---|--:|--:|--:|--:|--:|
| Seed 1, at `3fdb2a74` | 36,510 | 21,019 | 10,994 | **0** | 4,094 |
| Seed 2, at `88a31adc` | 35,997 | 20,279 | 10,376 | **0** | 4,028 |
| Seed 1, at `88a31adc`, `--no-session-headers` | 35,263 | 20,498 | 9,482 | **9,482** | 3,804 |

Every request got an ack. The third run is the control, and only `session_order` failed in it. The last but one column counts all orders, resent or not.

About 44% of the orders were superseded. That is the cost of this hostile delivery, not of normal use.

**Not covered.** These sessions send no single cancel, amend, fence or switch. The model has those rules, and only the adapter's requests exercise some of them.
