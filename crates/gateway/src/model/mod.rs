//! The JSON types of the API. Every integer wider than 32 bits is a decimal string.

mod accounts;
mod chain;
mod fills;
mod markets;
mod scalars;

pub use accounts::*;
pub use chain::*;
pub use fills::*;
pub use markets::*;
pub use scalars::*;

/// Derives JSON conversions and an OpenAPI schema for each enclosed item.
macro_rules! json_types {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
        #[serde(rename_all = "snake_case")]
        $item
    )*};
}
pub(crate) use json_types;
