//! A matcher's two chains with their applications, and what passes from settlement to the order log.

use std::{panic::resume_unwind, sync::Arc};

use bexley_matching::MatchingEngine;
use bexley_types::{
    BlockHeader, Epoch, LogPayload, MonotonicTime, NodeKey, ReceiptBatch, SettlementBlock,
};
use tracing::{Dispatch, dispatcher};

use super::{
    application::OrderLogApplication,
    embedded_blocks::EmbeddedBlockReader,
    freshness::{LedgerFreshness, SETTLEMENT_HALT_US, StallRecovery},
};
use crate::{
    ChainMessage, ChainRecord, ProvenBlock, StartError,
    chain::{Application, Chain, SnapshotLoader, get_book_generation},
    context::Context,
    settlement::{
        BatchSource, BookStart, SettlementApplication, SettlementChain, create_settlement_chain,
        load_ledger,
    },
};

pub(super) type OrderLogChain = Chain<OrderLogApplication>;

pub(super) struct Chains {
    pub settlement: SettlementChain,
    /// The application of `settlement`.
    pub settlement_application: SettlementApplication,
    pub order_log: OrderLogChain,
    /// The application of `order_log`.
    pub order_log_application: OrderLogApplication,
    stall_recovery: StallRecovery,
    embedded_blocks: EmbeddedBlockReader,
}

impl Chains {
    /// Loads both states, each on its own thread. `poll_startup` replays the stored blocks.
    pub fn load(
        context: &mut Context<'_>,
        records: Vec<ChainRecord<LogPayload>>,
    ) -> Result<Self, StartError> {
        let (environment, config) =
            (&*context.environment, context.environment.config.order_log.clone());
        let (loader, dispatch) = (SnapshotLoader::new(environment), Dispatch::default());
        let load_engine =
            || loader.load_newest_snapshot::<OrderLogApplication>(config.is_archive, None);
        #[expect(
            clippy::disallowed_methods,
            reason = "no driver exists yet, and the loads are independent"
        )]
        let (loaded_ledger, restored) = std::thread::scope(|scope| {
            let thread = scope.spawn(|| dispatcher::with_default(&dispatch, load_engine));
            (load_ledger(environment, None), thread.join().unwrap_or_else(|it| resume_unwind(it)))
        });
        // An archive replays the start of each generation after its log's.
        let generation = restored.as_ref().map(|(header, _)| get_book_generation(header));
        let archived_generation = config.is_archive.then_some(generation.unwrap_or_default());
        let mut loaded_ledger = loaded_ledger?;
        if archived_generation.is_some_and(|max| get_book_generation(&loaded_ledger.0) > max) {
            loaded_ledger = load_ledger(environment, archived_generation)?;
        }
        let (mut settlement, mut settlement_application) =
            create_settlement_chain(context, loaded_ledger, true, Vec::new())?;
        if let Some(generation) = archived_generation {
            settlement.require_book_starts_after(generation);
        }
        let (header, engine) = match restored {
            Some(restored) => restored,
            None => create_genesis_engine(context, &mut settlement_application)?,
        };
        let validators = settlement_application.get_tracker().get_history().clone();
        let mut order_log_application =
            OrderLogApplication::new(context, &header, engine, validators);
        let order_log = Chain::new(context, config, &mut order_log_application, header, records);
        let stall_recovery = StallRecovery::new(context.now);
        Ok(Self {
            settlement,
            settlement_application,
            order_log,
            order_log_application,
            stall_recovery,
            embedded_blocks: EmbeddedBlockReader::default(),
        })
    }

    pub fn is_starting(&self) -> bool {
        self.settlement.is_starting() || self.order_log.is_starting()
    }

    /// Replays both chains at once, each on its executor's thread.
    pub fn poll_startup(&mut self, context: &mut Context<'_>) {
        self.settlement.poll_startup(context, &mut self.settlement_application);
        self.order_log.poll_startup(context, &mut self.order_log_application);
    }

    /// Returns whether the active epoch or the last seal authenticates the committed log block.
    pub fn is_log_trusted(&self) -> bool {
        self.order_log_application.is_readable_tip(self.order_log.get_committed())
    }

    /// Tells the order log which settlement height its ledger should reach.
    pub fn update_ledger_freshness(&mut self, context: &Context<'_>) {
        let Self {
            settlement,
            settlement_application,
            order_log,
            order_log_application,
            stall_recovery,
            ..
        } = self;
        let executed = settlement_application.get_view().finalized_block.get_header();
        // A log that is ahead of the clocks does not show how long a stall has lasted.
        let max_log_time = context.wall_time.add_us(context.environment.config.clock_tolerance_us);
        let view = order_log_application.get_view();
        let has_lease = view.lease_end.is_some() && view.position.log_time <= max_log_time;
        let estimate = match has_lease {
            true => None,
            false => {
                stall_recovery.poll(context, settlement, executed, order_log.get_committed_at())
            }
        };
        let freshness = estimate
            .unwrap_or_else(|| LedgerFreshness::from_known_blocks(context, settlement, executed));
        order_log_application.set_ledger_freshness(freshness);
    }

    pub fn refill_settlement(&mut self, context: &mut Context<'_>) {
        let Self { settlement, settlement_application, order_log, embedded_blocks, .. } = self;
        embedded_blocks.poll(context, order_log, settlement, settlement_application);
    }

    /// Returns whether the validators have just finalized a block, which arrived after `min_time`.
    pub fn has_settlement_advanced(&self, context: &Context<'_>, min_time: MonotonicTime) -> bool {
        let (settlement, tolerance_us) =
            (&self.settlement, context.environment.config.clock_tolerance_us);
        settlement.get_committed_at() > min_time
            && context.now.get_us_since(settlement.get_committed_at()) <= SETTLEMENT_HALT_US
            && settlement.compute_block_age_us(context) <= SETTLEMENT_HALT_US + tolerance_us
    }

    /// A node that starts while the validators are down gets no recent settlement block. Its ledger is
    /// current all the same if a recent order log block embeds no later one.
    pub fn detect_settlement_halt(&mut self, context: &mut Context<'_>) {
        let Self { settlement, order_log, .. } = self;
        let content = order_log.get_committed().get_header().as_order_log();
        let is_halted = !settlement.is_ready()
            && order_log.is_ready()
            && content.is_some_and(|it| it.settlement_height <= settlement.get_height())
            && settlement.count_missing_blocks() == 0
            && context.is_due(settlement.get_committed_at().add_us(SETTLEMENT_HALT_US));
        settlement.set_halted(is_halted);
    }

    pub fn find_last_settlement_proposer(&self) -> Option<NodeKey> {
        self.settlement_application.find_proposer(self.settlement.get_committed().get_header())
    }

    /// Passes a final settlement block to the order log, as a payload.
    pub fn add_settlement_block(
        &mut self,
        context: &Context<'_>,
        block: Arc<SettlementBlock>,
        is_proposed: bool,
    ) {
        self.order_log.offer_payload(&LogPayload::Settlement(block.clone()));
        self.order_log_application.add_settlement_block(context.now, block, is_proposed);
    }

    /// Passes a batch that this node closed to the settlement chain, as a payload.
    pub fn add_receipt_batch(&mut self, context: &Context<'_>, batch: ReceiptBatch) {
        let node_key = context.environment.node_key;
        self.settlement.offer_payload(&batch);
        let source = BatchSource { is_indirect: false, sender: node_key, origin: node_key };
        self.settlement_application.get_batch_pool().insert_batch(
            context.now,
            source,
            batch,
            None,
            false,
        );
    }

    /// Verifies a settlement block from the leader's proposal, as if the leader had announced it.
    pub fn verify_proposed_block(&mut self, context: &mut Context<'_>, block: &SettlementBlock) {
        let header = block.block.get_header();
        let is_skipped = header.height <= self.settlement.get_height();
        // A state sync has skipped it or may do so, and the validators may have pruned it.
        if (is_skipped || !self.settlement.is_ready())
            && self
                .settlement_application
                .get_tracker()
                .get_history()
                .verify_finality(header, &block.proof)
                .is_ok()
        {
            self.add_settlement_block(context, Arc::new(block.clone()), true);
            context.schedule_poll(context.now);
        }
        let Some(leader) = self.order_log.get_leader().filter(|_| !is_skipped) else { return };
        let announcement = ChainMessage::Announcement {
            block: ProvenBlock { block: block.block.clone(), proof: block.proof.clone() },
            payloads: block.payloads.clone(),
            sent_at: context.wall_time,
        };
        self.settlement.handle_message(context, &self.settlement_application, leader, announcement);
    }

    /// Fetches the committed settlement blocks that a voter needs for the order log and lacks, and
    /// keeps them from pruning.
    pub fn fetch_missing_settlement(&mut self, context: &mut Context<'_>) {
        let is_voter = self.order_log.get_voting_committee().is_some();
        let next_height = self.order_log_application.get_view().position.settlement_height.next();
        self.settlement.set_retained_height(is_voter.then_some(next_height));
        if is_voter
            && let Some(height) = self.order_log_application.find_missing_settlement_height()
            && height <= self.settlement.get_height()
        {
            self.settlement.request_history(context, &mut self.settlement_application, height);
        }
    }

    /// Restarts the order log with empty books after a forced closure. An archive fetches the rest
    /// of the closed generation afterwards.
    pub fn restart_books(&mut self, context: &mut Context<'_>, start: BookStart) {
        if context.environment.config.order_log.is_archive {
            self.settlement.require_book_starts_after(get_book_generation(&start.anchor));
        }
        if start.anchor.height > self.order_log.get_height() {
            self.order_log.stop_voting();
            let engine = MatchingEngine::new(start.ledger, &start.anchor);
            self.order_log.install_state(
                context,
                &mut self.order_log_application,
                start.anchor,
                engine,
            );
        }
    }
}

fn create_genesis_engine(
    context: &Context<'_>,
    application: &mut SettlementApplication,
) -> Result<(BlockHeader, MatchingEngine), StartError> {
    let genesis_header = BlockHeader::from_genesis(&context.environment.genesis);
    let anchor = BlockHeader::create_order_log_anchor(&genesis_header, Epoch(0));
    let ledger = (application.take_book_start(&anchor))
        .or_else(|| {
            SnapshotLoader::new(context.environment).load_genesis_state::<SettlementApplication>()
        })
        .ok_or(StartError::GenesisSnapshot)?;
    let engine = MatchingEngine::new(ledger, &anchor);
    Ok((anchor, engine))
}
