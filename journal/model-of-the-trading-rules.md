# A model of the trading rules from the manual alone

## Problem

The reference matcher and the fault test's model changed together with the engine for rules version 5, so all three could share a mistake. A model reviewer wrote `tests/system/rules_model.py` from `docs/trading-rules.md` before reading any of them.

## Options

| Option | Result |
|---|---|
| Predict each ack from the requests that a client sent | Steps and auctions depend on every block's time, which a client does not see. Not built. |
| **Replay the order log in the model (chosen)** | Any timing and any fault give an exact prediction. |

## Results

Five recordings of 25 to 150 s had 8 markets each. Four had matchers killed and paused and validators paused, and in one of those a matcher was low on disk space. The final model equals all their 85,274 actions, their 7,397 fills, and every sampled book, reference price and breaker.
On a recording of release 0.4.0 it differs in every market, as it should. The project's test is shorter and has no faults. It fails if the model's auction drift is 100%.

The first model differed in six ways. None was a fault of the engine:

| Difference | Decision from the text |
|---|---|
| A breaker's window ended only at a step | A misreading. |
| No window started while settlement was behind | A misreading: only the reference price stands still. |
| The check of the quotes saw the reference price after an auction's end | A misreading: it follows the step. |
| The auction's price counted lots that self-trade prevention cancels | The page was silent, and only the engine's way gives one price. It now says so. |
| A step's check of the quotes lapsed while settlement was behind | The page was ambiguous. It now says that the check waits. |
| Stops fired after the block's settlement, which could end a backlog | The page was ambiguous. It now says that they precede it. |

One of the project test's first 14 runs failed: the engine rejected an action that the model accepted, and the run kept no data. Reading found two possible causes. The model let an amend to the same quantity count as a reduction, against the page.
And the fill of a new paired order refuses a stop in its block, although it cancels the stop that it waits for; the page leaves that open, so the test's requests now have their stops first. The next 76 runs passed.

The page does not order an action's errors, so the test compares only whether an action is rejected. The model omits funds, families, quote amounts and the limits on work.
