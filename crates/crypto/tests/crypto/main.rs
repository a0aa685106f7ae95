//! Tests that do not depend on curve arithmetic run against both providers.

mod aggregation;
mod certificates;
mod curve_points;
mod ed25519;
mod fixture;
mod registration;
