# A validator that knew only retired nodes never caught up

Independent model testers of recovery and of the operator's tools found it (`validator-stranded-after-missed-change`,
`wiped-validator-never-rejoins`). A member was down, or lost its disk, and all validators and archives that it knew had been
replaced and stopped. It stayed at its old height, although the current members dialed it.

Only archives and matchers got `ValidatorEpoch`, which makes a node request the handovers. Each voter now sends it to its grid
neighbors, and the leader to its followers. That costs one small frame per neighbor every 2 s.
Test: `a_member_that_knows_only_stopped_validators_catches_up`.
