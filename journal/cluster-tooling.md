# Running 1,000 node processes on one machine

**Problem.** The daily benchmark starts 1,012 processes on one machine while tests start other clusters
beside it. The first run worked, but an idle validator with a 50,000-account ledger (about 6 MiB) had
41 MiB of anonymous memory, so 40 GiB in all.

**Huge pages.** mimalloc asks for transparent huge pages, so every sparsely used region costs 2 MiB. The
figures are the median `RssAnon` of idle nodes, from the optimized development profile on a shared 32-core
machine whose load varied between runs.

| Cluster | `MIMALLOC_ALLOW_THP` | Validator | Matcher | `cluster start` |
|---|---|--:|--:|--:|
| 1,000 validators, 50,000 accounts | default | 40.7, 40.4 MiB | 62.2, 60.7 MiB | 22.8, 16.3 s |
| | 0 | 14.9, 14.9 MiB | 28.8, 28.3 MiB | 8.0, 13.5 s |
| 16 validators, 2,000,000 accounts | default | 279.8 MiB | 408.9 MiB | |
| | 0 | 257.4 MiB | 364.0 MiB | |

The overhead is about 25 MiB per validator at both sizes. That is most of a small validator and 8% of a
large one, whose random balance accesses gain from huge pages. So `cluster start` turns them off only for
validators with at most 200,000 accounts, where the ledger is no larger than the overhead. The threshold
was not tuned, and the system allocator was not measured.

**Ports.** A cluster needs three consecutive ports per node below 16384. A process reserves each block of
64 by binding its first port for UDP, which needs no lock file and ends with the process. Choosing every
range at random was a mistake: with several small test clusters running, no 3,036 consecutive ports were
left for 1,000 nodes. Small clusters now stay below port 10240, and large ones search from the top.

**Ending the demo's nodes.** Each node reads a pipe whose only write end is in the demo, so the kernel ends
them even after SIGKILL. `PR_SET_PDEATHSIG` was not used: it fires when the spawning thread exits, and
misses a parent that dies before the child sets it.
