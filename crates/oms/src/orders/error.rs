//! Failures of the order store.

pub type StoreResult<T> = Result<T, StoreError>;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("The order database failed: {0}")]
    Storage(#[from] fjall::Error),
    #[error("The order database holds an invalid value: {0}")]
    InvalidValue(#[from] serde_json::Error),
    #[error("{0}; restore it, or delete it to recover the orders from the gateway")]
    Damaged(bexley_database::DatabaseError),
    #[error("it holds {stored}; expected {expected}")]
    WrongIdentity { stored: String, expected: String },
    #[error("Order {order_id} was deleted.")]
    DeletedOrder { order_id: u64 },
    #[error("An open order has this name.")]
    DuplicateName,
}
