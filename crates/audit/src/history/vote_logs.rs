//! After a power loss, the last seconds of final blocks can be in the vote logs alone.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use bexley_cluster::{Cluster, NodeEntry};
use bexley_consensus::VoteRecord;
use bexley_replica::{ChainRecord, Record};
use bexley_storage::read_vote_log;
use bexley_types::{
    Block, BlockHeight, Member, NodeKey, Vote, VoteCertificate, compute_quorum_size, decode_value,
};
use rayon::prelude::*;

/// The readable vote logs of the nodes that are stopped or syncing.
pub(super) struct VoteLogs(HashMap<NodeKey, LogScan>);

impl VoteLogs {
    pub fn read(cluster: &Cluster, nodes: &[&NodeEntry]) -> Self {
        let scans = nodes.par_iter().filter_map(|it| Some((it.node_key, scan_log(cluster, it)?)));
        Self(scans.collect())
    }

    /// Fails if a block with content above `end_height` may be final. Its finalization may be on no
    /// disk, but each of its signers has logged its vote.
    pub fn check_end(&self, members: &[Member], end_height: BlockHeight) -> Result<()> {
        let heights = self.0.values().flat_map(|scan| &scan.block_heights);
        let Some(&height) = heights.filter(|it| **it > end_height).min() else { return Ok(()) };
        ensure!(
            self.0.values().all(|scan| scan.final_height < height),
            "only a vote log holds the final block {height}; start the nodes to restore it"
        );
        let scans = members.iter().filter_map(|member| self.0.get(&member.node_key));
        let (voters, nonvoters): (Vec<_>, Vec<_>) = scans.partition(|it| it.voted_height >= height);
        ensure!(
            voters.is_empty()
                || members.len() - nonvoters.len() < compute_quorum_size(members.len()),
            "only a vote log holds block {height}, which may be final; start the nodes to restore it"
        );
        Ok(())
    }
}

fn scan_log(cluster: &Cluster, node: &NodeEntry) -> Option<LogScan> {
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
    Some(scan)
}

#[derive(Default)]
struct LogScan {
    /// Of the blocks with a transaction, a receipt or a request. Any other block changes no export.
    block_heights: Vec<BlockHeight>,
    final_height: BlockHeight,
    /// Of the node's highest finalize vote.
    voted_height: BlockHeight,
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
            ChainRecord::Consensus { record: VoteRecord::Vote(Vote::Finalize(block)), .. } => {
                self.voted_height = self.voted_height.max(block.height)
            }
            _ => {}
        }
    }
}
