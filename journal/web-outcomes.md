# What the trading page may claim

## Problem

In release 0.1.0 the page reported a lost reply as a failure although the order rested, and showed `live` for as
long as its WebSocket was open. Of 27 browser tests with lost, slow and invalid replies, paused nodes and repeated
input, 26 fail on that release.

## Options

The alternatives were rejected on paper; none was built.

**A lost reply.** Saying "unknown" is true, but leaves the user to guess. The page resends the same signed bytes,
which the matchers execute at most once, and looks the order up after the request expires. A refusal is final
only on the first attempt, because a later one says nothing about an earlier copy.

**Liveness.** Comparing block times with the browser's clock fails when that clock is wrong, and a flag from the
gateway says nothing when the gateway hangs. The page measures, on its own monotonic clock, when it last saw each
height advance. The cost is about a second of `connecting` at the start.

**A double click.** Disabling the button during the request is not enough: on loopback the ack arrives before the
second click, and after a cancel the next row's button is under the pointer. The page discards a click that the
browser counts as a repeat, and any click within 500 ms.

**A reload.** Storing the key, even as a non-exportable one, would leave it usable on a shared computer. The page
stores only the account's number, shows that account read-only, and no longer loads the demo key.
