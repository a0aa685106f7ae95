# Changing the rules of a running chain

## Problem

At `a800f50` one `PROTOCOL_VERSION` stood in signed messages, hellos, genesis, proofs and files. Raising it to change
one rule would have invalidated every stored signature. Block headers also committed to English error text and to
two client view types, so rewording a message or adding a field to a view would have forked the chain.

The released Python client parses the genesis header and block headers, and refuses any other `protocol_version`.

## Options

Nothing here was decided by timing.

| Question | Option | Result |
|---|---|---|
| Where the version stands | A field of the genesis header and of each block header | Breaks the released client's chain ID and proof checks. |
| | The ledger's state (chosen) | `state_root` and `state_digest` commit to it, and no encoding that a client parses changes. |
| New state | New fields in the globals chunk | Changes the roots that version 1 headers already hold. |
| | One `ExtendedState` that adds no byte while it is the default (chosen) | Version 1 roots stay the same until governance schedules an upgrade. |
| Error text | Keep the text in the block, outside its digest | Equal digests would no longer mean equal blocks. |
| | Typed errors with their values | Every client that decodes a block must know every variant. |
| | A one-byte code (chosen) | The values are in the transaction itself, and a client can skip an unknown code. |
| A proposal's expiry | An operation that wraps another | Decoding becomes recursive, and every `match` must unwrap it. |
| | A tagged field before the operation (chosen) | Without it, the bytes are those of version 1. |
| Who decides the height | Validators advertise a version, as on Sui | Needs a vote format, and matchers would have no say. |
| | Governance, as on Cosmos (chosen) | One transaction. Operators must check that the nodes are upgraded. |

A ledger accepts the schedule of a version that it lacks, because all builds must compute the same state until that
height. Only admission refuses it.

The engine reads the version from its embedded ledger, which advances with the order log, so every matcher switches
at the same log block without a mechanism of its own.

Wire version 1 is not spoken any more. Keeping it would have meant a second copy of every peer message and view, only
so that old binaries run. That costs one full stop, for the upgrade from 0.1.0.
