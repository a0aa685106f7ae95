//! The JSON types of a gateway's REST and WebSocket API, for the gateway and for its clients.
//!
//! Every integer wider than 32 bits is a decimal string.

mod accounts;
mod auctions;
mod chain;
mod error;
mod fills;
mod funds;
mod market_controls;
mod markets;
mod orders;
mod payments;
mod scalars;
mod state_streams;
mod stream;
mod units;
mod wide_integers;

pub use accounts::*;
pub use auctions::*;
pub use chain::*;
pub use error::*;
pub use fills::*;
pub use funds::*;
pub use market_controls::*;
pub use markets::*;
pub use orders::*;
pub use payments::*;
pub use scalars::*;
pub use state_streams::*;
pub use stream::*;
pub use units::UnitSize;
pub use wide_integers::unwrap_wide_integers;

/// Derives JSON conversions and an OpenAPI schema for each enclosed item.
macro_rules! json_types {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
        #[serde(rename_all = "snake_case")]
        $item
    )*};
}
pub(crate) use json_types;
