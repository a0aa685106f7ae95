//! The consensus records of the epochs in which this node is not voting now.

use std::collections::BTreeMap;

use bexley_consensus::VoteRecord;
use bexley_types::Epoch;

use crate::{ChainRecord, chain::Application, context::Context};

#[derive(Default)]
pub(super) struct InactiveRecords {
    /// Compaction must preserve them.
    records: BTreeMap<Epoch, Vec<VoteRecord>>,
    /// A node whose blocks are damaged can fall back to an epoch whose records it has deleted.
    first_epoch: Epoch,
}

impl InactiveRecords {
    pub fn get_first_epoch(&self) -> Epoch {
        self.first_epoch
    }

    pub fn raise_first_epoch(&mut self, epoch: Epoch) {
        self.first_epoch = self.first_epoch.max(epoch);
    }

    pub fn add_records(&mut self, epoch: Epoch, records: impl IntoIterator<Item = VoteRecord>) {
        self.records.entry(epoch).or_default().extend(records);
    }

    pub fn take_records(&mut self, epoch: Epoch) -> Vec<VoteRecord> {
        self.records.remove(&epoch).unwrap_or_default()
    }

    /// Drops the epochs before the first, and appends the others and then `active`.
    pub fn reappend_records<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        active: Option<(Epoch, Vec<VoteRecord>)>,
    ) {
        self.records.retain(|epoch, _| *epoch >= self.first_epoch);
        if self.first_epoch > Epoch(0) {
            context.append_record(&A::wrap_record(ChainRecord::FirstEpoch(self.first_epoch)));
        }
        for (epoch, records) in self.records.clone().into_iter().chain(active) {
            for record in records {
                context.append_record(&A::wrap_record(ChainRecord::Consensus { epoch, record }));
            }
        }
    }
}
