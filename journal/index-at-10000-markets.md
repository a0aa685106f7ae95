# The gateway's index with 10,000 markets

## The problem

Compaction had quadrupled in 12 minutes with 300 markets. `examples/index_load.rs` (ab9a295a) writes the fills of `peak` as fast as it can: blocks of 1,250, over 10 million accounts and 10,000 markets, both Zipf.
The writer then took 12 µs per fill, so it could not follow the peak's 100,000 fills a second, and compaction took twice that after eight minutes' worth of fills.

A block had a key for each of its accounts (1.3 per fill) and three for each of its markets (another 1.3). It also copied every market's open candles, 5 MB, and each second stored them all, even with no trade.

## Options

Single runs of 25 million fills on a busy 32-core virtual machine, in CPU µs per fill. Compaction comes in bursts, so it is the mean of the last four tenths.

| Version | Writer | Compaction | Written bytes | Fills/s |
|---|--:|--:|--:|--:|
| A key per block (ab9a295a) | 11.8 | 23.7 | 770 | 81,000 |
| A key per owner and checkpoint; no keys for fill IDs and receipts; a key per changed market (5042eb11) | 3.7 | 5.7 | 420 | 253,000 |
| Also tables of 12 MiB, a first level of 96 MiB, and level ratios from 4 (3be5cff2; **reverted**) | 3.6 | 2.9 | 281 | 268,000 |

The three changes of the second row share one format, and were not measured apart.

- **A longer interval gains little.** By calculation, the distinct accounts are 66% of a block's entries, 47% of a second's, 39% of 4 s and 33% of 10 s. The markets' keys gain most. A checkpoint under load now comes after 4 s.
- **Fill IDs and receipts need no keys.** Both ascend with the height, so a binary search over the market's runs finds them in about 25 seeks.
- **Time partitions** would bound compaction exactly, but a rare account's page would then visit each partition, for ever by default. Levels grow with the logarithm. Not built.
- **fjall's bulk ingestion** skips the journal, but is not atomic with the checkpoint, and under a light load makes a tiny table each second. Not built.
- **Transactions are still not pruned.** A lookup's "not found" decides whether a client pays again, so pruning needs a new answer in every client first.

## Released data

The old keys are read up to the height of the old checkpoint, which is never written again. A release that is rolled back resumes from there, and writes its own keys for the later blocks. Updating one
checkpoint for both would have let it answer without the fills that it cannot decode.

## Small tables halted the index

I ran the third version for one hour's fills, on the same busy machine, without transactions or reads. Each column is six minutes of `peak`.

| Million fills | 18 | 36 | 54 | 72 | 90 | 108 |
|---|--:|--:|--:|--:|--:|--:|
| Writer, µs per fill | 3.6 | 4.0 | 4.1 | 3.7 | 3.9 | 3.9 |
| Compaction, µs per fill | 2.2 | 3.8 | 5.7 | 5.2 | 5.3 | 5.3 |
| Memory, MiB | 389 | 444 | 548 | 471 | 505 | 531 |

It seemed level, and then **stopped for good** before 126 million fills. The writer slept in fjall's `check_write_halt`, which waits for fewer than 30 runs in level 0, and both workers had no task.
fjall 3.1.14 requests compaction only at a start and after a flush, one step per worker thread. A step moves about one table. By my estimate, a 10 MB flush needs nearly one step per level with 12 MiB tables, so
two steps no longer sufficed at that depth. Level 0 filled, the halt prevented the next flush, and nothing requested another step. The level cost in the table was partly that limit.

The default 64 MiB tables need a fifth as many steps. They are back, with four threads in place of two, so four steps per flush cover about one that five levels need. A run of 25 million fills could not show this.

One run of that version (e995dd20), which I ended before the hour's 180 million fills:

| Million fills | 18 | 36 | 54 | 72 | 90 | 108 | 126 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Writer, µs per fill | 3.5 | 3.3 | 3.6 | 3.5 | 3.6 | 3.6 | 3.6 |
| Compaction, µs per fill | 1.5 | 3.3 | 4.4 | 5.1 | 5.6 | 2.8 | 4.8 |
| Memory, MiB | 467 | 402 | 561 | 520 | 576 | 531 | 496 |

## The other costs per market

| Cost | Change |
|---|---|
| Each 5 ms, the book feed scanned every changed market, and encoded updates that nobody followed | One list per phase; encoding on demand |
| 200 retained updates per market, about 600 MB in the end | 262,144 in all |
| The page read every market and asset, 6 MB, each 3 s | It reads the last 100, and those around the selected one |
| Python read every asset for one key; the adapter matched tickers in quadratic time | One asset; by index |

Still linear in the markets: the gateway copies the ledger's listings once per block while anyone reads them, the adapter does so every 5 s, and a fee account's statement visits every market.
