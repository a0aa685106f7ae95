//! Identifiers, amounts and wire formats shared by every Bexley crate.
//!
//! Structures are encoded with Borsh, except [`Receipt`], which uses Postcard varints because
//! every validator downloads every fill. This crate checks no signature.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod addresses;
mod allowance;
mod amount;
mod archives;
mod balance_change;
mod batch_hash;
mod block;
mod byte_arrays;
mod certificate;
pub mod client_protocol;
mod committee;
mod compact_batch;
mod encoding;
mod epoch;
mod error_code;
mod expiry;
mod fees;
mod finalized_block;
mod framing;
mod genesis;
mod governance;
mod identifiers;
mod issuer;
mod listing;
mod market_limits;
pub mod merkle;
mod order_log;
mod overlay_vector;
mod prefetch;
mod proof;
mod protocol_config;
mod receipt;
mod receipt_batch;
mod receipt_decoder;
mod request;
mod request_result;
mod session;
mod signing;
mod store;
mod time;
mod trading_key;
mod transaction;
mod validators;
mod versions;

pub use addresses::*;
pub use allowance::*;
pub use amount::*;
pub use archives::*;
pub use balance_change::*;
pub use block::*;
pub use byte_arrays::*;
pub use certificate::*;
pub use committee::*;
pub use encoding::*;
pub use epoch::*;
pub use error_code::*;
pub use fees::*;
pub use finalized_block::*;
pub use genesis::*;
pub use governance::*;
pub use identifiers::*;
pub use issuer::*;
pub use listing::*;
pub use market_limits::*;
pub use order_log::*;
pub use overlay_vector::*;
pub use prefetch::*;
pub use proof::*;
pub use protocol_config::*;
pub use receipt::*;
pub use receipt_batch::*;
pub use request::*;
pub use request_result::*;
pub use session::*;
pub use signing::*;
pub use store::*;
pub use time::*;
pub use trading_key::*;
pub use transaction::*;
pub use validators::*;
pub use versions::*;
