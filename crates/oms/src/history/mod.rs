//! Queries of past trades, which a gateway answers.

mod candle_search;
mod pair_trades;
mod trade_ids;
mod trade_query;

pub use candle_search::CandleSearch;
pub use pair_trades::PairTrade;
pub(crate) use trade_ids::RunCache;
pub use trade_query::{TradeQuery, limit_items};
