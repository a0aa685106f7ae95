//! Executes a block's requests before the block is final. See `journal/speculative-matching.md`.
//!
//! Each structure that a request can change logs its previous values. Confirming drops those logs,
//! and reverting takes about as long as the execution did. The ledger never speculates.

use bexley_types::{BatchHeader, Block, BlockHeight, LogPayload};

use super::{
    LogBlockResult, MatchingEngine,
    halts::HaltCancels,
    post_trade::{PostTrade, batcher::BatcherSavepoint},
    risk::{
        PreTradeRisk,
        order_limits::{ReferencePrices, UnfilledSides},
        phases::Phases,
    },
};

/// The state before the speculative block that no undo log covers.
#[derive(Clone)]
pub(super) struct Savepoint {
    log_height: BlockHeight,
    template: BatchHeader,
    batcher: BatcherSavepoint,
    reference_prices: ReferencePrices,
    unfilled_sides: UnfilledSides,
    halt_cancels: HaltCancels,
    phases: Phases,
}

impl MatchingEngine {
    /// Like `execute_block_requests`. The next call must be `confirm_speculation` or
    /// `revert_speculation`: until then, every read sees a state that is not final.
    pub fn speculate_block_requests(
        &mut self,
        block: &Block,
        payloads: &[LogPayload],
    ) -> LogBlockResult {
        // The patterns are exhaustive, so that a new field needs a decision here.
        let Self {
            books,
            risk,
            post_trade,
            sequencer,
            log_height,
            // It holds no state.
            worker: _,
            // Only settlement changes these.
            halted_markets: _,
            ledger_age: _,
            ledger_lease: _,
            // Only reads of a final state change it.
            long_searches: _,
            // Each block resets these.
            expiry_budget: _,
            placement: _,
            savepoint: _,
            // These are empty between blocks.
            events: _,
            request_expires_at: _,
            request_session: _,
        } = self;
        let PreTradeRisk {
            funds,
            timers,
            sessions,
            reference_prices,
            unfilled_sides,
            halt_cancels,
            phases,
            template,
            // Only settlement changes it.
            ledger: _,
            // No block changes it.
            work_limits: _,
            // Each action or block resets these.
            fill_capacity: _,
            scan_budget: _,
            sweep_budget: _,
        } = risk;
        let PostTrade {
            batcher,
            closed_orders,
            // A revert rebuilds it.
            feed: _,
            // These are empty between blocks.
            block_fill_count: _,
            usage: _,
        } = post_trade;
        let savepoint = Savepoint {
            log_height: *log_height,
            template: *template,
            batcher: batcher.start_speculation(),
            reference_prices: reference_prices.clone(),
            unfilled_sides: unfilled_sides.clone(),
            halt_cancels: halt_cancels.clone(),
            phases: phases.clone(),
        };
        funds.start_speculation();
        timers.start_speculation();
        sessions.start_speculation();
        closed_orders.start_speculation();
        sequencer.iter_mut().for_each(|sequencer| sequencer.start_speculation());
        books.start_speculation();
        let result = self.execute_block_requests(block, payloads);
        self.savepoint = Some(savepoint);
        result
    }

    /// Keeps the speculative block, as if `execute_block_requests` had executed it.
    pub fn confirm_speculation(&mut self) {
        self.finish_speculation(false);
    }

    /// Restores the state before the speculative block.
    pub fn revert_speculation(&mut self) {
        let Savepoint {
            log_height,
            template,
            batcher,
            reference_prices,
            unfilled_sides,
            halt_cancels,
            phases,
        } = self.finish_speculation(true);
        (self.log_height, self.risk.template) = (log_height, template);
        self.risk.reference_prices = reference_prices;
        self.risk.unfilled_sides = unfilled_sides;
        (self.risk.halt_cancels, self.risk.phases) = (halt_cancels, phases);
        self.post_trade.batcher.restore_savepoint(batcher);
        self.set_event_recording(self.post_trade.feed.is_some());
    }

    fn finish_speculation(&mut self, reverts: bool) -> Savepoint {
        self.risk.funds.finish_speculation(reverts);
        self.risk.timers.finish_speculation(reverts);
        self.risk.sessions.finish_speculation(reverts);
        self.post_trade.batcher.finish_speculation(reverts);
        self.post_trade.closed_orders.finish_speculation(reverts);
        self.get_sequencer_mut().finish_speculation(reverts);
        self.books.finish_speculation(reverts);
        self.savepoint.take().expect("speculate_block_requests precedes this call")
    }

    pub(super) fn assert_final(&self) {
        assert!(self.savepoint.is_none(), "a speculative block is neither confirmed nor reverted");
    }
}
