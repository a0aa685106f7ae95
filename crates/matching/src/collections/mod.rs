//! Containers whose growth never copies more than a small fraction of their contents at once.

mod arena;
mod forest;
mod minimum_tree;
mod retention_log;
mod segmented_vector;
mod sharded_table;
mod undo_log;

pub use arena::Arena;
pub use forest::{Forest, SearchStep, Tree};
pub use minimum_tree::MinimumTree;
pub use retention_log::{RecordHeader, RecordKey, RetentionLog};
pub use segmented_vector::SegmentedVector;
pub use sharded_table::ShardedTable;
pub use undo_log::UndoLog;
