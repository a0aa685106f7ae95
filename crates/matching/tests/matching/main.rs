//! Tests of the matching engine through its public interface, with the real ledger.

mod backpressure;
mod batches;
mod expiry;
mod funds;
mod golden;
mod harness;
mod lease;
mod many_markets;
mod order_events;
mod order_options;
mod orders;
mod properties;
mod protection;
mod random_traffic;
mod reference;
mod reference_keys;
mod reference_options;
mod reference_prices;
mod reference_sessions;
mod removals;
mod requests;
mod session_model;
mod sessions;
mod snapshots;
mod speculation;
mod work;
