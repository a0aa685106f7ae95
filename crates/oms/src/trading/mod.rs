//! The operations of a front end. Each takes a [`Slot`](crate::Slot), which fixes its position in
//! the order of execution, and the log time after which it must not execute.

mod amend;
mod cancel;
mod market_order;
mod order_list;
mod place;
mod selector;
mod tasks;

pub use amend::{AmendOutcome, AmendRequest};
pub use cancel::{CancelRequest, Replacement, cancel_market_orders};
pub use market_order::compute_stop_cap;
pub use order_list::{OrderListRequest, find_open_list, list_members};
pub use place::OrderRequest;
pub use selector::OrderSelector;
pub use tasks::{run_detached, wait_for_record};
