//! Signatures and committee certificates.
//!
//! Every result is a function of the arguments: this crate reads no clock and no randomness.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod address_book;
mod aggregation;
mod bls;
mod committee;
mod ed25519;
#[cfg(target_arch = "x86_64")]
mod ed25519_vector;
#[cfg(feature = "test-crypto")]
mod fake;
mod native;
mod pairing;
#[cfg(target_arch = "x86_64")]
mod pairing_ifma;
mod provider;
#[cfg(feature = "reference")]
mod reference;
mod registration;
mod validator_history;

pub use address_book::*;
pub use committee::*;
pub use ed25519::{Ed25519Backend, has_small_order};
#[cfg(feature = "test-crypto")]
pub use fake::FakeCrypto;
pub use native::*;
pub use provider::*;
#[cfg(feature = "reference")]
pub use reference::ReferenceCrypto;
pub use registration::*;
pub use validator_history::*;
