//! Executes a block's requests before the block is final. See `journal/speculative-matching.md`.
//!
//! Each structure that a request can change logs its previous values. Confirming drops those logs,
//! and reverting takes about as long as the execution did. The ledger never speculates.

use bexley_types::{BatchHeader, Block, BlockHeight, LogPayload};

use super::{
    Clearing, LogBlockResult, MatchingEngine, batcher::BatcherSavepoint, halts::HaltClosures,
    order_limits::ReferencePrices,
};

/// The state before the speculative block that no undo log covers.
#[derive(Clone)]
pub(super) struct Savepoint {
    log_height: BlockHeight,
    template: BatchHeader,
    batcher: BatcherSavepoint,
    reference_prices: ReferencePrices,
    halt_closures: HaltClosures,
}

impl MatchingEngine {
    /// Like `execute_block_requests`. The next call must be `confirm_speculation` or
    /// `revert_speculation`: until then, every read sees a state that is not final.
    pub fn speculate_block_requests(
        &mut self,
        block: &Block,
        payloads: &[LogPayload],
    ) -> LogBlockResult {
        // Both patterns are exhaustive, so that a new field needs a decision here.
        let Self {
            books,
            clearing,
            retained_results,
            log_height,
            // Only settlement changes these.
            halted_markets: _,
            ledger_age: _,
            // Each block resets these.
            expiry_budget: _,
            savepoint: _,
        } = self;
        let Clearing {
            funds,
            timers,
            reference_prices,
            halt_closures,
            batcher,
            closed_orders,
            template,
            // Only settlement changes it.
            ledger: _,
            // These are empty between blocks.
            request_expires_at: _,
            events: _,
            block_fill_count: _,
            scan_budget: _,
            sweep_budget: _,
            usage: _,
        } = clearing;
        let savepoint = Savepoint {
            log_height: *log_height,
            template: *template,
            batcher: batcher.create_savepoint(),
            reference_prices: reference_prices.clone(),
            halt_closures: halt_closures.clone(),
        };
        funds.start_speculation();
        timers.start_speculation();
        closed_orders.start_speculation();
        retained_results.start_speculation();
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
        let Savepoint { log_height, template, batcher, reference_prices, halt_closures } =
            self.finish_speculation(true);
        (self.log_height, self.clearing.template) = (log_height, template);
        self.clearing.reference_prices = reference_prices;
        self.clearing.halt_closures = halt_closures;
        self.clearing.batcher.restore_savepoint(batcher);
    }

    fn finish_speculation(&mut self, reverts: bool) -> Savepoint {
        let Clearing { funds, timers, closed_orders, .. } = &mut self.clearing;
        funds.finish_speculation(reverts);
        timers.finish_speculation(reverts);
        closed_orders.finish_speculation(reverts);
        self.retained_results.finish_speculation(reverts);
        self.books.finish_speculation(reverts);
        self.savepoint.take().expect("speculate_block_requests precedes this call")
    }

    pub(super) fn assert_final(&self) {
        assert!(self.savepoint.is_none(), "a speculative block is neither confirmed nor reverted");
    }
}
