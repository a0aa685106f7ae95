//! `bexley governance`: m-of-n signing with each key on its own machine.
//!
//! A proposal file and an approval file hold no secret. An approval covers the chain ID, the nonce
//! and the operation, so it cannot be used for another proposal, on another chain, or twice.

mod command;
mod operation;
mod pause;
mod region_shares;
mod summary;

pub use command::GovernanceCommand;
