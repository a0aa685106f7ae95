//! After a power loss, the last seconds of final blocks can be in the vote logs alone.

use bexley_cluster::{Cluster, NodeEntry};
use bexley_consensus::VoteRecord;
use bexley_replica::{ChainRecord, Record};
use bexley_storage::read_vote_log;
use bexley_types::{Block, BlockHeight, Vote, VoteCertificate, decode_value};

/// Returns the highest final height of the chain of `node` for which its vote log has a block with
/// a transaction, a receipt or a request. Any other block changes no export.
pub(super) fn find_logged_height(cluster: &Cluster, node: &NodeEntry) -> Option<BlockHeight> {
    let records = read_vote_log(&cluster.load_node_config(node).ok()?.data_directory).ok()?;
    let mut scan = LogScan::default();
    for record in records.iter().filter_map(|bytes| decode_value(bytes).ok()) {
        match record {
            Record::Settlement(record) => scan.add_record(&record, |block, batches| {
                !block.get_transactions().is_empty()
                    || batches.iter().any(|batch| batch.get_header().receipt_count > 0)
            }),
            Record::OrderLog(record) => scan.add_record(&record, |_, payloads| {
                payloads.iter().any(|payload| !payload.get_requests().is_empty())
            }),
            _ => {}
        }
    }
    scan.block_heights.into_iter().filter(|height| *height <= scan.final_height).max()
}

#[derive(Default)]
struct LogScan {
    block_heights: Vec<BlockHeight>,
    final_height: BlockHeight,
}

impl LogScan {
    fn add_record<P>(&mut self, record: &ChainRecord<P>, has_content: fn(&Block, &[P]) -> bool) {
        match record {
            ChainRecord::Block { block, payloads } if has_content(block, payloads) => {
                self.block_heights.push(block.get_header().height)
            }
            ChainRecord::Consensus {
                record: VoteRecord::Certificate(VoteCertificate { vote: Vote::Finalize(block), .. }),
                ..
            } => self.final_height = self.final_height.max(block.height),
            _ => {}
        }
    }
}
