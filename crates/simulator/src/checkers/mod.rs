//! The checkers. They see every stored block, every message of an honest node and every response.
//!
//! The first node to store a block defines it. A reference ledger and a reference matching engine
//! execute each new block, so that every later claim can be compared with them.

mod balances;
mod calls;
mod chains;
mod history;
mod idempotency;
mod lease;
mod log_claims;
mod lost_logs;
mod order_log;
mod payouts;
mod receipts;
mod sessions;
#[cfg(test)]
mod tests;
mod validators;
mod votes;

use std::{collections::BTreeMap, sync::Arc};

use bexley_crypto::Committee;
use bexley_ledger::{Ledger, fixtures::TestGenesis};
use bexley_replica::{ChainMessage, Event, PeerMessage};
use bexley_types::{
    BlockHeader, BlockHeight, Epoch, OrderLogBlock, Payload, SettlementBlock, SnapshotId, Tier,
    Timestamp, Transaction,
    client_protocol::{EpochStart, EpochView},
};
use bytes::Bytes;

use self::log_claims::EarlyClaim;
pub use self::log_claims::{LogClaim, LogHeights};
pub(crate) use self::{
    balances::ASSET_COUNT,
    sessions::{SESSION_ACCOUNT, SubmittedRequest},
    votes::{RecordSummary, VoteSender},
};
use self::{
    balances::BalanceModel, calls::CallChecker, chains::ChainChecker, order_log::OrderLogChecker,
    receipts::ReceiptChecker, sessions::SessionChecker, votes::VoteChecker,
};
use crate::{
    Coverage,
    cluster::{Disk, NodeId},
    report::{CheckResult, create_violation, require},
};

pub(crate) type Committees = BTreeMap<(Tier, Epoch), Arc<Committee>>;

pub(crate) struct Checkers {
    /// The state after the last final settlement block.
    pub ledger: Ledger,
    pub chains: ChainChecker,
    pub order_log: OrderLogChecker,
    pub receipts: ReceiptChecker,
    pub balances: BalanceModel,
    pub votes: VoteChecker,
    pub calls: CallChecker,
    pub sessions: SessionChecker,
    /// The nodes that published each `batch_sequence` as certified, and have kept their disks.
    pub certificate_holders: BTreeMap<u64, Vec<NodeId>>,
    early_claims: Vec<EarlyClaim>,
    genesis: TestGenesis,
    committees: Committees,
    validator_schedule: Option<validators::Schedule>,
}

impl Checkers {
    pub fn new(genesis: &TestGenesis, config: &bexley_replica::ReplicaConfig) -> Self {
        let (header, ledger) =
            (BlockHeader::from_genesis(&genesis.header), genesis.create_ledger());
        let validators = Committee::for_validators(genesis.crypto.clone(), &genesis.header);
        let validators = Arc::new(validators.expect("the genesis header is valid"));
        let mut checkers = Self {
            chains: ChainChecker::new(header.clone(), config.clock_tolerance_us),
            order_log: OrderLogChecker::default(),
            receipts: ReceiptChecker::default(),
            balances: BalanceModel::new(&ledger),
            votes: VoteChecker::new(config),
            calls: CallChecker::default(),
            sessions: SessionChecker::default(),
            certificate_holders: BTreeMap::new(),
            early_claims: Vec::new(),
            committees: [((Tier::Settlement, Epoch(0)), validators)].into(),
            validator_schedule: None,
            genesis: genesis.clone(),
            ledger,
        };
        checkers.order_log.lease.record_settlement_block(&checkers.ledger);
        checkers.follow_epochs(&header);
        checkers
    }

    pub fn remove_certificate_holder(&mut self, node: NodeId) {
        for holders in self.certificate_holders.values_mut() {
            holders.retain(|holder| *holder != node);
        }
    }

    /// A certificate is useless once `disk` has lost the block that closed its batch.
    pub fn remove_holder_of_lost_batches(&mut self, node: NodeId, disk: &Disk) {
        let contents = disk.lock_contents();
        for batch in self.order_log.iter_batches() {
            let height = self.order_log.find_closing_height(&batch.get_digest());
            let holders = self.certificate_holders.get_mut(&batch.get_header().batch_sequence);
            if let Some((height, holders)) = height.zip(holders)
                && height.round_down_to_anchor()
                    == self.ledger.get_book_generation().get_anchor_height()
                && !contents.has_intact_block(Tier::OrderLog, height)
                && !contents.has_durable_state(Tier::OrderLog, height)
            {
                holders.retain(|holder| *holder != node);
            }
        }
    }

    /// `epoch` has been active.
    pub fn get_committee(&self, tier: Tier, epoch: Epoch) -> Arc<Committee> {
        self.committees[&(tier, epoch)].clone()
    }

    /// Returns the sequence after that of the last certified batch.
    #[cfg(test)]
    pub fn get_certified_end(&self) -> u64 {
        self.certificate_holders.last_key_value().map_or(0, |(sequence, _)| sequence + 1)
    }

    pub fn get_last_epoch(&self) -> &EpochView {
        self.ledger.get_epochs().last().expect("epoch 0 starts at genesis")
    }

    fn follow_epochs(&mut self, settlement: &BlockHeader) {
        for EpochView { matcher_set, start, .. } in self.ledger.get_epochs() {
            let key = (Tier::OrderLog, matcher_set.epoch);
            if self.committees.contains_key(&key) {
                continue;
            }
            let (crypto, chain_id) = (self.genesis.crypto.clone(), self.genesis.chain_id);
            let committee = Committee::for_matchers(crypto, chain_id, matcher_set);
            self.committees.insert(key, Arc::new(committee.expect("the ledger checked the set")));
            if let EpochStart::EmptyBooks { .. } = start {
                let anchor = BlockHeader::create_order_log_anchor(settlement, matcher_set.epoch);
                self.order_log.start_generation(self.ledger.clone(), &anchor);
                self.chains.add_anchor(anchor);
            }
        }
    }

    pub fn record_start(&mut self, node: NodeId, now_us: u64) {
        self.chains.record_start(node);
        self.votes.record_start(node, now_us);
    }

    /// Checks a block that `node` stores. Returns equal bytes, which disks may share.
    pub fn check_block(
        &mut self,
        node: NodeId,
        (tier, height): (Tier, BlockHeight),
        bytes: Bytes,
        wall_time: Timestamp,
        coverage: &mut Coverage,
    ) -> CheckResult<Bytes> {
        if let Some(known) = self.chains.find_equal_bytes(tier, height, &bytes) {
            return Ok(known);
        }
        let (chains, committees) = (&mut self.chains, &self.committees);
        let stored = chains::StoredBlock { node, tier, height, bytes: &bytes, wall_time };
        match tier {
            Tier::Settlement => {
                if let Some(block) = chains.check_block(committees, stored)? {
                    self.check_settlement_block(&block, coverage)?;
                }
            }
            Tier::OrderLog => {
                if let Some(block) = chains.check_block(committees, stored)? {
                    self.check_order_log_block(&block, coverage)?;
                }
            }
        }
        Ok(bytes)
    }

    fn check_settlement_block(
        &mut self,
        block: &SettlementBlock,
        coverage: &mut Coverage,
    ) -> CheckResult {
        self.receipts.check_block(block, &self.committees, &self.order_log)?;
        for executed in block.block.get_transactions().iter().filter(|e| e.outcome.is_ok()) {
            if let Transaction::Seal { seal, .. } = &executed.transaction {
                self.order_log.check_seal(seal)?;
                let backlog_end = self.ledger.get_replay_position().next_batch_sequence;
                let has_backlog = seal.next_batch_sequence > backlog_end;
                coverage.record_path(if has_backlog {
                    "epoch.seal_with_backlog"
                } else {
                    "epoch.seal"
                });
            }
        }
        self.check_validator_epoch(block, coverage)?;
        self.ledger.apply_finalized_block(block).map_err(|error| {
            create_violation!(Agreement, "the reference ledger refuses a final block: {error}")
        })?;
        self.balances.check_block(block, &self.ledger, coverage)?;
        self.order_log.lease.record_settlement_block(&self.ledger);
        self.follow_epochs(block.block.get_header());
        Ok(())
    }

    fn check_order_log_block(
        &mut self,
        block: &OrderLogBlock,
        coverage: &mut Coverage,
    ) -> CheckResult {
        self.chains.check_embedded_blocks(block)?;
        self.order_log.check_block(&self.genesis, block, &mut self.sessions, coverage)
    }

    /// Checks a message of an honest node. Returns the epoch if it holds a vote above everything
    /// that the node signed before it last lost its disk.
    pub fn check_message(
        &mut self,
        sender: &VoteSender<'_>,
        message: &PeerMessage,
    ) -> CheckResult<Option<Epoch>> {
        let (tier, epoch, message) = match message {
            PeerMessage::Settlement(ChainMessage::Consensus { epoch, message }) => {
                (Tier::Settlement, *epoch, message)
            }
            PeerMessage::OrderLog(ChainMessage::Consensus { epoch, message }) => {
                (Tier::OrderLog, *epoch, message)
            }
            _ => return Ok(None),
        };
        let is_recovered =
            self.votes.check_message(sender, &self.committees[&(tier, epoch)], message)?;
        let (tip, contents) = (self.chains.get_tip(tier), sender.disk.lock_contents());
        require!(
            !(is_recovered && tier == Tier::Settlement && tip.ends_epoch() && tip.epoch < epoch)
                || contents.has_durable_state(tier, tip.height)
                || contents.damaged_durable_blocks.contains(&(tier, tip.height)),
            DurableVotes,
            "node {} votes in epoch {epoch} before the previous one's last block is durable",
            sender.node
        );
        Ok(is_recovered.then_some(epoch))
    }

    pub fn check_event(&mut self, node: NodeId, event: &Event) -> CheckResult {
        match event {
            Event::SettlementFinalized(finalized) => {
                let (height, digest) =
                    (finalized.block.get_header().height, finalized.block.get_digest());
                self.chains.check_claim(node, Tier::Settlement, height, digest)
            }
            Event::CheckpointHashed { tier, checkpoint } => {
                let id = SnapshotId { tier: *tier, height: checkpoint.height };
                self.chains.check_snapshot_root(node, id, checkpoint.root)
            }
            Event::BatchCertified(certified) => {
                let digest = certified.batch.get_digest();
                self.certificate_holders
                    .entry(certified.batch.get_header().batch_sequence)
                    .or_default()
                    .push(node);
                require!(
                    self.order_log.find_closing_height(&digest).is_some(),
                    Certification,
                    "node {node} publishes batch {digest}, which the order log did not close"
                );
                receipts::check_certificate(
                    &self.committees,
                    &certified.batch,
                    &certified.certificate,
                )
            }
            _ => Ok(()),
        }
    }
}
