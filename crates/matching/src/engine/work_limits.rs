//! The limits on the work of one log block.
//!
//! A limit may delay a result or refuse an action. It never changes a price, a quantity or a trigger; see
//! `journal/limits-on-work.md`.

use super::MatchingEngine;
use crate::book::Sweep;

/// The defaults are consensus rules.
#[derive(Clone, Copy)]
pub struct WorkLimits {
    /// Any action may fill this many orders and remove as many, whatever the block's other actions did.
    pub free_sweep_count: usize,
    /// What a block's actions may sweep in addition. The removals cost about as much as a full block.
    /// Fills are what a trader asks and pays for, so only a sweep that takes about half a second ends.
    pub max_block_sweep: Sweep,
    /// The removals of closed orders that no action needs: one to two milliseconds of work.
    pub max_expiry_count: usize,
    /// Those of `max_expiry_count` that may follow a block's requests, whose acks wait for them.
    pub max_deferred_removal_count: usize,
    /// A fill or a removal that ends an auction costs 1.
    pub max_uncross_work: usize,
    /// A step of a queue of stops costs 1, and 1 for each fill.
    pub max_firing_work: usize,
    /// Each fill adds this to `max_firing_work`, so that its queues drain as fast as they grow.
    pub firing_work_per_fill: usize,
}

impl Default for WorkLimits {
    fn default() -> Self {
        Self {
            free_sweep_count: 64,
            max_block_sweep: Sweep { fill_count: 262_144, removal_count: 32_768 },
            max_expiry_count: 2_048,
            max_deferred_removal_count: 512,
            max_uncross_work: 32_768,
            max_firing_work: 1_024,
            firing_work_per_fill: 2,
        }
    }
}

impl MatchingEngine {
    /// For tests only: an engine with other limits diverges from its network. No snapshot has them.
    #[doc(hidden)]
    pub fn set_work_limits(&mut self, limits: WorkLimits) {
        self.risk.work_limits = limits;
    }
}
