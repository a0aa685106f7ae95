//! Tests the SDK against mock nodes on loopback, which serve a real ledger's signed blocks.

mod anchors;
mod connection;
mod evidence;
mod fill_stream;
mod ledger;
mod lookups;
mod mock;
mod ordering;
mod outcomes;
mod protocol_vectors;
mod submission;
mod verification;
