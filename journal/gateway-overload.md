# A gateway reads ahead, and refuses what it has no time for

## The problem

A model tester pinned a gateway to one core, and sent it 60,000 requests a second from 100 addresses, a fifth of them cancels. It acked nothing.
The backlog was in the sockets, where a request has no age, and a refusal cost about as much as a relay.

## The design

A connection reads its requests at once, and queues them. A signature check needs a permit, and each pass over the run queue has 512 for each
worker. Cancels get up to seven eighths of them first, and connections take turns of 16. An order without a permit is refused once it has waited 0.5 s *and* 1,024
requests of other connections have passed it; a cancel has twice both limits. The second condition keeps a pause or one client's burst from
counting as an overload. No capacity is estimated.

Rejected without a build:

- **Refusing while a timer is late.** A paused or starved process would refuse a light load.
- **Permits that are returned.** A connection that blocks in a write would keep its permit from all others.
- **Failing `/ready`.** A load balancer would remove every gateway in a general overload, and with them the cancels.

## What each step gave

The load is 4,000 requests a second, then 60,000 for 11 or 12 s, then 4,000 again, with the dev profile. These are single runs on a shared machine
with a load average of 30 to 120, so only large differences count.

| Commit | Acks a second, late in the overload | Their median latency | Finding |
|---|---|---|---|
| Read submissions ahead, and give signature checks permits | 0 | | I had guessed that signatures were the cost. They were 14% of the profile; each refusal still made a lookup, and `hex` took 8%. |
| Bound the lookups of refused requests | 2,000 to 3,600 | 9 to 12 s | Tokio's budget lets the SDK read 128 acks in a pass that relays 512. |
| Run the gateway's SDK on its own threads | 2,000 to 2,700 | 4 to 5 s | |
| Refuse an overloaded connection's new orders on arrival | About 3,300 | 6 to 8 s | No gain. Reads and writes alternated, so most refusals had their own system call. |
| Read a WebSocket's messages in batches | 2,100 to 2,700 | 3 to 5 s | |
| Count only other connections' submissions toward an overload | 1,800 to 5,000 | 1.0 to 4.2 s | Two runs |

On an otherwise idle machine with 32 cores, three runs each. The last row did not alternate with the first.

| Commit | One core: acks a second | Median cancel | One second after the end | All cores: median order at 4,000; at 40,000 a second |
|---|---|---|---|---|
| Before | 0, 0, 0 | None | No answer | 11.6, 11.1, 12.6 ms; 15.1, 16.3, 19.2 ms |
| Refuse an overloaded connection's new orders on arrival | 3,784, 1,631, 3,822 | 7.7, 9.7, 7.7 s | No order acked | 11.2, 12.0, 11.6 ms; 14.1, 24.1, 15.8 ms |
| Refuse excess orders with a prepared answer | 7,321, 4,386, 3,840 | 7.3, 1.0, 1.0 s | 30%, 90%, 89% acked | 11.2, 10.7, 10.1 ms; 13.8, 14.1, 15.2 ms |

The first run of the last row relayed more, but did not drain its sockets. My guess is that permits were issued several times while Tokio had
deferred the reading tasks. A `yield_now` in `issue_permits` should prevent that.

A model reviewer tried it in "Refuse a submission only while it lacks a permit, and bound expired ones", together with a limit of 2,000 expired requests a second
for each worker, so that a backlog from the sockets takes few permits. The next commit removed both, because no run could show a gain. At a load average of 50 to 95, the
earlier code acked 2,432 a second in the last 15 s of a 30 s overload, and recovered after 10 s. The variant acked about as many, but its core could not serve even
4,000 a second before the overload. On a second machine, neither commit acked 90% of that rate in its first 3 s, in three runs each.

## What remains

- A refusal still has a cost. A gateway that cannot even refuse at the arrival rate builds a backlog in its sockets, and then relays expired requests.
  On the shared machine, "Refuse excess orders with a prepared answer" did so: 12 acks a second, and recovery after 34 s.
- Signatures are checked one at a time, although `find_invalid_ed25519` checks batches.
- On one core, each request can wake the SDK's thread. What that costs in peak capacity is not measured.
- When cancels alone exceed the capacity, the orders on their connections are all refused.
