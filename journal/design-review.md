# Design review

A model review, by a model that wrote none of the code. No person took part. It covers layout, names, comments,
dead code and duplication, and is not a review of correctness. Scripts scanned every Rust, Python and JavaScript
file. The model read about 30 files in full, most of them the largest ones of the replica, consensus and the
simulator. It read only excerpts of the gateway, adapter, client, storage, network, matching and CLI crates.

## Problem

The review took place before release 0.1.0, and names the files of that time. The crates had been written in parallel, and three experiments (pipelined votes, two relays, chunked dissemination) had
just been removed. Release measurements were under way, so no change could alter behavior, formats or speed.

## Method

- Unused functions: a scratch copy marked every `pub fn` as `#[deprecated]`, each with its own note. A function
  whose note appears in no warning of `cargo check --workspace --all-targets` has no caller. A search by name came
  first, and missed two functions whose names other types also use.
- Unused dependencies: a search by name, then rustc's `unused_crate_dependencies` on each library.
- Duplication: a search for repeated runs of six lines gave 130 pairs, nearly all declarations of the same shape.
  Listing repeated function names, constants and long lines found the real cases.
- Equivalence: simulator seeds 0 to 99 have the same trace hash, view count and simulated time before and after,
  and the coverage totals are equal. The hash covers the time, the sender and the last 128 bytes of each frame.
  The resolved dependency features are the same too. Speed was not measured.

## Findings and changes

| Finding | Change |
|---|---|
| Voters and followers each had a copy of the rule that compares a block with its execution; a test had a third. | One function in the ledger. |
| Four versions of a height's generation anchor, by two formulas. | `BlockHeight::round_down_to_anchor` |
| Nine lookups of a node key by member index, some range-checked and some not. | `Committee::find_node_key` and `get_node_key` |
| `MAX_PEER_FRAME_BYTES` looked like the frame limit, but nothing read it. | Removed. The limit is `PeerLimits::max_frame_bytes`. |
| Three functions and one dependency were unused. | Removed. |
| Six files of 373 to 488 lines held several jobs: the validator, the matcher, its order log application, and the simulator's driver, faults and operator. | Split, with the moved code unchanged. |
| No lint kept clocks, threads, I/O or hash maps out of the deterministic crates. There was no violation. | `crates/clippy.toml`. An added `Instant::now()` and `rand::rng()` both fail it. |
| 15 dependencies stated their version in several manifests. | Moved to the workspace manifest. |
| About 35 names and 55 comments used a metaphor or a vague verb (room, debt, victim, vouch). | Technical terms. |

The searches found no message variant, option or comment left from the three experiments.

Before the review, the median Rust file outside tests had 115 lines and the 90th percentile 239. The median function
had 7 lines, the 90th percentile 23, and the longest 56.

## Left as it is

- `matcher/certifier.rs`, `chain/catch_up.rs` and `chain/mod.rs` have about 370 lines, but each has one job.
  That judged files and missed the size of the objects, which [executor-ownership.md](executor-ownership.md) and
  [consensus-components.md](consensus-components.md) later split.
- The longest functions are `match` dispatches, constructors and tests.
- `PeerMessage::is_request_frame` lists Borsh tags as numbers, to refuse a frame before it is decoded. Separate
  request and response enums would make that structural, but change the wire format. A test checks the list.
- The real and the fake `BlsKeySet` repeat two forwarding methods. One method over bytes would remove them, and
  also the types that keep a share apart from a compressed signature.
- The three `bind_listener` functions use different socket types and options. The two `raise_descriptor_limit`
  functions share two lines.
- The varint decoder of receipts, the AVX2 Ed25519 code and the engine's collections are hand-written and on the
  measured path, so they were not touched. The review replaced no code by a library call.
- `Trader::get_order` and `Trader::schedule_cancel_all` have no caller and no test. They are one-line methods of the
  public SDK. `OverlayVector::is_empty` exists because Clippy requires it beside `len`.
- Several functions take a tuple of references in place of a named type, as in `Disseminator::send_new_batch`.
- One-word names remain where Rust has the convention (`load`, `create`, `take`, `build`) or a trait requires them.
- `tests/faults` repeats the Python client's codec, and has its own ledger and matching models. It must stay
  independent of what it checks, and this review did not edit it.
