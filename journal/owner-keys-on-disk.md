# A validator's owner keys in a file

## Problem

With 10 million accounts, a validator [needed 1,148 to 1,190 MiB](long-runs.md#with-10-million-accounts) after five minutes of `peak`, against a limit of 1,100. Rows take 464 MiB, owner keys 310, the owner index 57, overlay indexes 22,
and the code 21. **Wrong guess: the allocator wastes a block in each of its pages.** Allocating 300 MiB of the rows' and the keys' sizes took 1.4% more. Trimming the small items would gain about 50 MiB, which four minutes of new balances use up.

Keys do not compress, but a validator needs one only for a transaction, an account's view and a snapshot. A matcher needs one for each request, and keeps them all.

## Options

| Option | Resident MiB saved | Verdict |
|---|--:|---|
| Map a file | 0 | Not built. Each fault maps 64 KiB, so a scan or a second of transactions maps it all again. |
| Read each key from a file (`abb25d746`) | 241 | Rejected in review. With a warm page cache it only moves the memory out of the statistic. With a cold one, any sender makes the execution thread wait for the disk. |
| Keep the first 16 bytes | 120 | Not built. It needs no secret, but 10 million targets lower a forgery to 2^105 attempts offline, and it saves less. |
| **A file, and 8 bytes of a keyed hash** (`85d193315`) | **181** | Chosen |

A transaction names its signer's key, and a deposit its recipient's. So the ledger only compares, and a match also supplies the key for the digest of the nonce's write. The hash is SipHash with a random key of the process.
A forgery needs about 2^64 transactions, and convinces one validator, whose state then differs from the final block's.

The newest 2^21 keys stay in memory, so a smaller ledger has no file, and a speculative account never reaches it. The file is only appended to, so a captured state shares it. A changed key goes to a map. Each KiB has a checksum
in memory, and a start writes the file again, so it needs no sync and no format.

## Cost

- A failed read stops the validator, where any other read error only costs time. A failed write leaves the keys in memory.
- An account's view can wait for the disk on the execution thread. A block waits for at most one view.
- A load still builds all keys in memory first, because the search for duplicates reads them at random. So the peak is that of the load.

## Result

One of four validators ran in a memory cgroup that counted the page cache, with its data on a disk, beside `peak` at 150,000 actions/s on a busy 32-core machine. Each row is one run of 100 s.

| Further load | Limit, MiB | Its mean apply lag, ms | The other three | Reads of its execution thread |
|---|--:|--:|--:|--:|
| 2,400 views a second, of uniformly spread accounts | 900 | 10.8 | 10.7 to 11.1 | 129,000, of 483 MB from the disk |
| 16,700 transactions a second, from uniformly spread accounts | 900 | Killed for lack of memory | | |
| The same | 1,000 | 26.2 | 25.8 to 26.2 | 0 |

The second limit was too low: under that load, the validators grew from 770 to between 924 and 969 MiB. With every key in memory, that would be 1,105 to 1,150.
