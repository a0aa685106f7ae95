# The SDK keeps an anchor by default

## Problem

Without `ClientOptions::anchor`, the SDK trusted the validators of genesis at every start, even after it had seen them retire. A quorum of their keys could show it a false chain at any later time.
The commands already kept an anchor beside `genesis.json`.

## Options

| Option | Result |
|---|---|
| Refuse a genesis older than 30 days | Every default client of a network would stop on its 31st day, even if no validator had changed. |
| Refuse once the chain shows that genesis retired 30 days ago | Only the honest chain shows that. It stops honest clients and no forger. |
| Ask many nodes at the first start | A forger with a quorum can sign a handover too, and the client cannot tell which of two is real. |
| Store the anchor in the user's data directory | Chosen, in `ed2aa7a3`. |

Nothing is stored before the first handover, so a network with its first validators has nothing that expires. After one, a client that has not connected for 30 days is refused, as the commands are.

## Why the first start stays open

A client that has only genesis gets the same messages from a network whose validators never changed, and from a fork that their retired keys signed. Any rule that accepts the first accepts the second.
Only a newer input separates them, which is the anchor that operators publish.
