//! Tests the SDK against mock nodes on loopback, which serve a real ledger's signed blocks.

mod anchors;
mod connection;
mod destinations;
mod evidence;
mod fill_stream;
mod ledger;
mod lookups;
mod mock;
mod ordering;
mod outcomes;
mod payments;
mod protocol_vectors;
mod sessions;
mod submission;
mod transaction_load;
mod verification;
