# One topology for each epoch

**Problem.** Five sites built a `Grid` and two a `LeaderSchedule`: consensus, the voter's block fetching, the validator's batch relaying, a
candidate's early links, and the matchers' batch routes. They agreed only because both are fixed shuffles of the member count. Rows by region and
leaders near the matchers would have needed the same new inputs at each site.

**Decision.** `Topology::new(committee)` is the only public constructor of either, and `ConsensusConfig` takes the result instead of a committee. A voter's
consensus, fetching and relaying share one instance. A matcher derives its own from the validators' committee, so whatever shapes the overlay must be
part of that committee.

**Not done.** A design review also proposed splitting `Router` into a broadcaster and a vote aggregator, since 12 of its 22 methods serve one
implementation. In the grid, a relay's task is opened by the broadcast that it forwards and ended by the sum that it returns, so both halves would share that
state. Relays that form the notarization themselves will couple them further. The trait stays whole.

**Check.** The simulator's trace hashes of seeds 0 to 5 are equal before and after.
