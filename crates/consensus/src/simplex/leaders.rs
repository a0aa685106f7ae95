//! Leader selection: a function of the parent block and the view.
//!
//! Members lead in a fixed, shuffled order. A term lasts until its leader ends it, its block or
//! time limit, or its first nullified view, so a failed leader costs one view.
//! Each block lists the upcoming
//! members that its proposer found absent, and they are skipped. A skip costs one credit and a
//! term adds one, so Byzantine members, at most a third of the order, cannot lead every term.

use bexley_crypto::Committee;
use bexley_types::{
    BlockHeader, MemberIndex, SECOND_US, Tier, Timestamp, View, compute_fault_limit, decode_value,
    encode_value,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::grid::shuffle_members;

const MAX_TERM_US: u64 = 2 * SECOND_US;
/// With the default `max_clock_step_us`, a term advances the ledger clock by at most 32 s.
const MAX_VALIDATOR_TERM_BLOCKS: u16 = 32;
const MAX_MATCHER_TERM_BLOCKS: u16 = 256;
const MAX_SKIP_CREDIT: usize = 8;
/// A prime above any member count, so that successive views start at distant members.
const RANK_STRIDE: u64 = 7_331;

/// A block's `consensus_data`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Term {
    /// The leader's index in the order.
    order_index: u16,
    /// The number of earlier blocks in the term.
    block_index: u16,
    /// The timestamp of the term's first block, or 0 in that block.
    started_at: Timestamp,
    used_credit_count: u8,
    /// Whether the leader ends its term with this block. Either value is valid.
    is_last_block: bool,
    /// Bit `i` is set if the member `i + 1` after the leader is absent. Any value is valid.
    absent_mask: u32,
}

impl Term {
    pub fn is_first_block(&self) -> bool {
        self.block_index == 0
    }
}

pub struct LeaderSchedule {
    order: Vec<MemberIndex>,
    max_term_blocks: u16,
    max_credit_count: u8,
}

impl LeaderSchedule {
    pub(crate) fn new(committee: &Committee) -> Self {
        let order = shuffle_members(committee, committee.get_epoch(), "bexley leader order");
        let max_term_blocks = match committee.get_tier() {
            Tier::Settlement => MAX_VALIDATOR_TERM_BLOCKS,
            Tier::OrderLog => MAX_MATCHER_TERM_BLOCKS,
        };
        let max_credit_count = compute_fault_limit(order.len()).min(MAX_SKIP_CREDIT) as u8;
        Self { order, max_term_blocks, max_credit_count }
    }

    /// Returns the leader of the view after `parent`, and the member that leads if that view fails
    /// or ends the term. `parent` is `None` at the epoch's anchor.
    pub fn predict_leaders(&self, parent: Option<&BlockHeader>) -> [MemberIndex; 2] {
        let view = parent.map_or(View(0), |parent| parent.view).next();
        [view, view.next()].map(|view| self.get_leader(&self.compute_term(parent, view)))
    }

    /// Returns the term of a block in `view`. `parent` is `None` at the epoch's anchor.
    pub(crate) fn compute_term(&self, parent: Option<&BlockHeader>, view: View) -> Term {
        let mut term = Term::default();
        let mut change_count = view.0.saturating_sub(1);
        if let Some(parent) = parent {
            term = decode_value(&parent.consensus_data).unwrap_or_default();
            if term.is_first_block() {
                term.started_at = parent.timestamp;
            }
            term.block_index = term.block_index.saturating_add(1);
            let is_complete = std::mem::take(&mut term.is_last_block)
                || term.block_index >= self.max_term_blocks
                || parent.timestamp.get_us_since(term.started_at) >= MAX_TERM_US;
            change_count = change_count.saturating_sub(parent.view.0) + u64::from(is_complete);
        }
        // After this many changes the mask is empty and `used_credit_count` is 0.
        let stepped_count = change_count.min(u64::from(u32::BITS) + MAX_SKIP_CREDIT as u64);
        for _ in 0..stepped_count {
            term = self.start_next_term(term);
        }
        term.order_index = self.add_to_index(term.order_index, change_count - stepped_count);
        term
    }

    fn start_next_term(&self, term: Term) -> Term {
        let used_credit_count = term.used_credit_count.saturating_sub(1);
        let credit = self.max_credit_count.saturating_sub(used_credit_count);
        let skip_count = (term.absent_mask.trailing_ones() as u8).min(credit);
        Term {
            order_index: self.add_to_index(term.order_index, u64::from(skip_count) + 1),
            used_credit_count: used_credit_count + skip_count,
            absent_mask: term.absent_mask >> (skip_count + 1),
            ..Term::default()
        }
    }

    fn add_to_index(&self, order_index: u16, step_count: u64) -> u16 {
        let member_count = self.order.len() as u64;
        ((u64::from(order_index) + step_count % member_count) % member_count) as u16
    }

    fn get_member_after(&self, term: &Term, step_count: u32) -> MemberIndex {
        self.order[usize::from(self.add_to_index(term.order_index, step_count.into()))]
    }

    pub(crate) fn get_leader(&self, term: &Term) -> MemberIndex {
        self.get_member_after(term, 0)
    }

    /// Returns the index of `member` in a rotation of the order that depends on `view` alone, so
    /// that nodes with different tips agree on it.
    pub(crate) fn compute_rank(&self, member: MemberIndex, view: View) -> u64 {
        let order_index = self.order.iter().take_while(|other| **other != member).count();
        self.add_to_index(order_index as u16, view.0.wrapping_mul(RANK_STRIDE)).into()
    }

    /// Slow members take at most half of the credit, so that the rest is left for absent ones.
    pub(crate) fn create_consensus_data(
        &self,
        term: Term,
        is_last_block: bool,
        is_absent: impl Fn(MemberIndex) -> bool,
        is_slow: impl Fn(MemberIndex) -> bool,
    ) -> Vec<u8> {
        let members = (0..u32::BITS).map(|bit| (1 << bit, self.get_member_after(&term, bit + 1)));
        let (absent, present): (Vec<_>, Vec<_>) = members.partition(|(_, it)| is_absent(*it));
        let slow_count = (self.max_credit_count / 2).saturating_sub(term.used_credit_count);
        let slow = present.into_iter().filter(|(_, it)| is_slow(*it)).take(slow_count.into());
        let absent_mask = absent.into_iter().chain(slow).map(|(mask, _)| mask).sum();
        encode_value(&Term { is_last_block, absent_mask, ..term })
    }

    /// Returns whether `header` has the proposer and the `consensus_data` of `term`.
    pub(crate) fn is_block_of_term(&self, header: &BlockHeader, term: &Term) -> bool {
        header.proposer == self.get_leader(term)
            && decode_value(&header.consensus_data).is_ok_and(|actual: Term| {
                Term { is_last_block: false, absent_mask: term.absent_mask, ..actual } == *term
            })
    }
}
