//! The Rust SDK. It needs only a genesis header and a Tokio runtime; see `docs/sdk.md`.
//!
//! Blocks, transaction outcomes, final fills and proofs are verified from the genesis header.
//! `docs/sdk.md` lists what each other answer rests on.

mod addresses;
mod agreed_views;
mod anchor;
mod anchor_store;
mod blocking;
mod channel;
mod client;
mod confirmation;
mod connection;
mod destinations;
mod directory;
mod error;
mod evidence;
mod guardian;
mod heights;
mod ledger_pages;
mod log_clock;
mod log_time;
mod options;
mod order_lookup;
mod order_records;
mod payments;
mod queries;
mod results;
mod session_signer;
mod session_support;
mod session_switch;
mod settings;
mod signing;
mod streams;
mod subaccounts;
mod submission;
mod trader;
mod trading_views;
mod transactions;
mod validators;
mod verification;

pub use anchor::*;
pub use bexley_session::{
    AttemptEvent, AttemptKind, Delivery, RefusalReason, Session, SubmitError,
};
pub use channel::NodeEndpoint;
pub use client::Client;
pub use confirmation::{AccountCredentials, IssuerCredentials};
pub use connection::{NodeConnection, ResponseStream};
pub use destinations::*;
pub use error::*;
pub use options::*;
pub use order_lookup::OrderLookup;
pub use payments::{
    Payment, PaymentStore, PendingPayment, SequenceChoice, check_idempotency_key,
    derive_idempotency_key, get_replaced_owner_key,
};
pub use results::{FinalPayment, FinalTransaction, PaymentMismatch};
pub use session_switch::SessionSwitch;
pub use signing::*;
pub use streams::{
    EventStream, FillCursor, FillEvent, FillStatus, IssuedReceipt, ReceiptStatus, ResolvedReceipt,
};
pub use trader::Trader;
pub use trading_views::TradingPermissions;
pub use transactions::{TransactionRecord, has_consumed_sequence, has_same_sequence};
pub use verification::*;

/// Compiles the manual's examples.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/sdk.md")]
struct ManualExamples;
