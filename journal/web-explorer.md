# The page for traders and auditors

## Problem

Demo visitors shared one account and cancelled each other's orders. Funds could move only by the command line. A receipt showed
digests but no amounts, nothing had a URL, and a click on a busy book could select another price than the one that was under the pointer.

## Options

The alternatives were rejected on paper; none was built.

| Question | Option | Result |
|---|---|---|
| A visitor's account | A faucet route that holds an issuer key | Every production gateway would contain code that mints. |
| | The demo publishes its issuer's key, and the page signs the deposits (chosen) | No new route. A visitor can mint freely, which costs a demo nothing. |
| Who is down | Members that are absent from recent certificates | A certificate holds the first quorum of votes, so a slow member looks down, and an idle market has no matcher certificate. |
| | The gateway asks each member for its status (chosen) | It works on a halted chain. It runs only while a page is open, at 33 handshakes a second or fewer. |
| Messages in units | Rewrite the English message in the page | It breaks when a message changes. |
| | Errors carry their fields as `details` (chosen) | Other clients can word them too. |
| Rows under the pointer | Freeze the list | It would show sizes that are gone. |
| | Keep the rows, and update their contents (chosen) | A removed level shows a dash, and the best prices stay current. |
| Older fills | Extend the live table | Its memory and its work in each frame have no limit. |
| | Pages with a cursor in the URL (chosen) | A page can be shared. |
| The chart library | Fetch it during the build | `cargo build` would need npm. |
| | A copy, which the tests compare with the npm package (chosen) | 200 KB in the repository. |

The search field sends nothing for 64 hexadecimal digits until the user selects a meaning, because a secret key has that form too.
