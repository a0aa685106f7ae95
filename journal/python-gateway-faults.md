# The Python client trusted one answer of one gateway

Independent model testers (clients, interfaces, limits) found these. The tests are in `clients/python/tests/test_gateway_faults.py`,
and the one of the clock is in `test_transactions.py`.

| Report | Symptom | Cause | Fix |
|---|---|---|---|
| python-proxy-json-error-hides-order | An order that executed was reported as failed. | Any JSON with a `code` counted as the gateway's. | Only the gateway's codes and fields do. Any other answer, also with status 200, leaves the outcome unknown. |
| A lead from the code | A refusal of repeated bytes was definite, and `get_order` reported no order before the expiry. | Each call forgot the earlier ones. | The client keeps its requests without an ack. Absence counts only between the expiry and the end of the retention, in the same generation. |
| lookup-denies-settled-order-after-forced-rotation | After a forced closure, `get_order` reported no order for one that had settled. | `OrderLookup` dropped the generation. | It has `book_generation`. `get_order` raises while the retention of one of the client's requests in an older generation lasts. |
| A lead from the code | A lagging gateway made `sign_operation` refuse a new owner key. | One read decided. | It waits for a later block, and reads again. |
| python-cannot-withdraw-without-matchers, last-ack-blocks-withdrawal-without-matchers | A withdrawal failed without matchers. | The read of the nonce waited for the last ack. | It waits for no ack. The gateway also limits its own wait. |
| deposit-repeat-after-issuer-rotation-credits-twice | The advice after `sequence_used` paid twice. | The refusal was passed on even if the lookup had failed. | That reason needs a negative lookup. The guide says to store the `reference`. |
| python-stays-on-stale-gateway | A lock deadline came from a ledger time that was 40 s old. | `/status` has no error code. | `get_status` selects a ready gateway, and `get_ledger_time` refuses an old value. |
| python-order-stream-stale-generation | No quote traded after a forced closure. | Only `submit_actions` read the generation again. | The client holds it, and reads it after any path's failure. |
| python-clock-behind-expired | Requests expired 20 s after the last reading of the log's time. | The reading advances at half speed. | It is read again after 5 s while a chain is ahead. A trading key's expiry is checked against it. |
| python-single-gateway-no-resend | A silent connection lost a cancel. | With one URL, an attempt had all of `timeout_s`. | An attempt has 3 s, and the last one 10 s. |
| python-subscription-failover-unknown-cursor | A failover ended the subscription. | `unknown_cursor` was permanent. | It is retried, on the next gateway. |
| python-subscription-hangs-on-large-snapshot | A snapshot of 110,000 orders never arrived, and no timeout came. | A limit of 16 MiB, and reconnections without a deadline | The limit is 512 MiB and raises `CodecError`. Reconnections count toward `timeout_s`. |
| byte-order-mark-refused | A key or genesis file with a byte order mark was refused. | The locale's decoding | `utf-8-sig` |

**Cost:** A cursor that no gateway knows fails only after `timeout_s`. While no gateway is ready, `get_status` asks all of them, which
takes 3 s for each silent one. `sign_actions` can make a call after a failure, or every 5 s while the local clock is behind.
