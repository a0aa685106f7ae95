//! The keys of the order history.
//!
//! | Key | Value for open orders | Value in a segment |
//! |---|---|---|
//! | Order: account, `OrderId` | `ClientOrderId` | `OrderRecord` |
//! | Client: account, `ClientOrderId` | `OrderRecord` | With a `Rank` and an `OrderId` appended: none |
//! | Run: account, a batch's last height | | `Run` |
//! | `CHECKPOINT_KEY` | `Checkpoint` | The last `BlockHeight` |

use bexley_api::OrderId;
use bexley_types::{AccountId, BlockHeight, ClientOrderId};

use super::records::Rank;

pub const CHECKPOINT_KEY: [u8; 1] = [3];
pub const CLIENT_PREFIX: [u8; 1] = [1];
pub const MAX_ORDER_ID: OrderId = OrderId { log_height: u64::MAX, index: u32::MAX };

/// The orders of one account that one batch changed, with the heights of their last changes. Ascending.
pub type Run = Vec<(BlockHeight, OrderId)>;

fn encode_order_id(id: OrderId) -> Vec<u8> {
    [&id.log_height.to_be_bytes()[..], &id.index.to_be_bytes()].concat()
}

pub fn create_order_key(account: AccountId, id: OrderId) -> Vec<u8> {
    [&[0][..], &account.0.to_be_bytes(), &encode_order_id(id)].concat()
}

pub fn create_client_key(account: AccountId, id: ClientOrderId) -> Vec<u8> {
    [&CLIENT_PREFIX[..], &account.0.to_be_bytes(), &id.0.to_be_bytes()].concat()
}

pub fn create_ranked_key(
    (account, client_order_id): (AccountId, ClientOrderId),
    rank: Rank,
    id: OrderId,
) -> Vec<u8> {
    [create_client_key(account, client_order_id), vec![rank as u8], encode_order_id(id)].concat()
}

pub fn create_run_key(account: AccountId, height: BlockHeight) -> Vec<u8> {
    [&[2][..], &account.0.to_be_bytes(), &height.0.to_be_bytes()].concat()
}

/// `key` is an order key or a ranked one.
pub fn parse_order_id(key: &[u8]) -> OrderId {
    let (rest, index) = key.split_last_chunk().expect("the key ends with an order ID");
    let height = rest.last_chunk().expect("the key ends with an order ID");
    OrderId { log_height: u64::from_be_bytes(*height), index: u32::from_be_bytes(*index) }
}
