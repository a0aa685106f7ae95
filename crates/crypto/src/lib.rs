//! Signatures and committee certificates.

mod provider;

pub use provider::*;
