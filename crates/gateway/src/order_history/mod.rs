//! Every order that this gateway has seen, with its outcome, as a function of the order log.
//!
//! Open and recently closed orders are in memory, with a journal. Each million closed orders become
//! an immutable table, and the oldest table is deleted when the history reaches its size limit. Archives
//! do not keep the order log's results, so blocks that the gateway missed cannot be recorded later: the
//! history lists them as gaps.

mod changes;
mod codec;
mod files;
mod filter;
mod journal;
mod reads;
mod reconciliation;
mod recorder;
mod records;
mod state;
mod table;
#[cfg(test)]
mod tests;
mod void_fills;
mod writer;

use std::{io, path::Path, sync::Arc};

use bexley_types::{BlockHeight, Timestamp};
use borsh::BorshDeserialize;
use parking_lot::Mutex;
pub use reads::HistoryReader;
pub use recorder::{create_block_queue, write_blocks};
pub use records::convert_close_reason;
use tokio::sync::watch;
pub use void_fills::remove_void_fills;
pub use writer::HistoryWriter;

use crate::index::IndexError;

pub struct OrderHistory {
    /// The writer holds the lock for one block, and a reader to clone the state.
    state: Arc<Mutex<state::HistoryState>>,
    /// Of the last recorded block.
    position: watch::Receiver<records::Position>,
}

impl OrderHistory {
    /// A damaged snapshot or journal is moved to `directory` with the extension `damaged`. The tables stay.
    pub fn open(directory: &Path, max_bytes: u64) -> Result<(Self, HistoryWriter), IndexError> {
        let writer = match HistoryWriter::open(directory, max_bytes) {
            Err(error) if error.is_damage() => {
                let target = directory.with_extension("damaged");
                tracing::error!(
                    %error, target = %target.display(),
                    "the order history is damaged; continuing from its last table"
                );
                writer::discard_open_orders(directory, &target)?;
                HistoryWriter::open(directory, max_bytes)?
            }
            result => result?,
        };
        Ok((writer.create_history(), writer))
    }

    /// Waits until `is_reached` accepts the height and the time of the last recorded block.
    pub async fn wait_for_block(&self, is_reached: impl Fn(BlockHeight, Timestamp) -> bool) {
        let mut position = self.position.clone();
        if position.wait_for(|&(height, time)| is_reached(height, time)).await.is_err() {
            std::future::pending().await
        }
    }

    pub fn get_height(&self) -> BlockHeight {
        self.position.borrow().0
    }
}

fn decode_stored_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, IndexError> {
    T::try_from_slice(bytes).map_err(|error: io::Error| IndexError::OrderHistory(error.to_string()))
}
