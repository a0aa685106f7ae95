# One harness for the system tests

## Problem

`tests/reproductions` had 40 scripts on five `support.py` files, each with its own cluster class and its own `wait_until`, of which two returned `None` on a timeout and three raised.
The Python client's tests had a sixth. A runner parsed each script's output for `OK:` or `BUG:`. The suite ran alone at the end of CI, because its faults are timed.

## Decision

`tests/harness` has one `Cluster`, one `wait_until`, a firewall and a loop disk. `tests/system` has the 40 cases as plain pytest functions with assertions, and the Python client's tests use the same cluster.
The scripts and their support had 3,350 lines; the tests and the harness have 1,780.

- **Isolation.** A fixture calls `unshare` for new network and mount namespaces before each test, and the whole run has one PID namespace. A subprocess for each test, as before, would lose fixtures and assertion messages.
- **No `--control`.** It showed once that a script passes without its trigger. For a fixed bug the test passes with the trigger too, and CI never ran the controls.
- **CI** runs the suite beside the others, with a worker for four cores and `nice -10`, so that no build delays a timed fault.
- **The longest example** ran five schedules of the fault test in sequence: 126, 37, 36, 65 and 181 s in one run at a load average of 35 to 76. The last now runs beside the others.
- `tests/faults` keeps its own testbed. It is written from the documentation, and shares no code with the product or its Python client on purpose.

## Is it as strict?

Both versions ran against release 0.3.3 (`58cf1de`), which still has some of the bugs. The same 10 of 40 cases failed in each: 6 on their bug, and 4 because that release lacks something that the case needs, such as an option or the order history.
The other 30 guard bugs that 0.3.3 had fixed already, so their conversion was checked only by reading. All 40 pass on the current binary, in 127 s with 8 workers on a 32-core machine at a load average of about 50.

Three sleeps became conditions: for the members after a restart with new group IDs, for a restarted matcher's vote, and for the archives' height. The others are the duration of a fault, or the time in which a wrong
order could still appear, and no condition can replace them. Timeouts that were 60 or 90 s in the support files are now 120 s unless the test names its own.

No case moved to the simulator. Each needs a gateway, the adapter, a command or the kernel, and the simulator runs none of those.

| Scripts | Now in `tests/system` |
|---|---|
| `archive/` | `test_archives.py` |
| `connectors/` | `test_adapter.py`, `test_request_order.py`, `test_gateway.py`; the full index disk in `test_disks.py` |
| `money/`, `operator/` | `test_commands.py`, `test_rotations.py`; the gateway's health in `test_gateway.py` |
| `recovery/` | `test_disks.py`; pruning in `test_rotations.py`; the overloaded gateway in `test_gateway.py` |
