//! Leader selection: a function of the parent block and the view.
//!
//! Members lead in a fixed, shuffled order. A term lasts until its leader ends it, its block or
//! time limit, or its first nullified view, so a failed leader costs one view.
//! Each block lists the upcoming
//! members that its proposer found absent, and they are skipped. A skip costs one credit and a
//! term adds one, so Byzantine members, at most a third of the order, cannot lead every term.
//!
//! In a wide-area committee, each block also names a region, normally the matchers'. The next term is
//! then a *near* one, from the order of that region's members. They may all be Byzantine, so voters
//! refuse a near block that omits something, and the *full* order leads after two nullified views in
//! a row, and after `MAX_NEAR_TERM_COUNT` near terms. See `journal/near-leaders.md`.

use bexley_crypto::Committee;
use bexley_types::{
    BlockHeader, MemberIndex, SECOND_US, Tier, Timestamp, View, compute_fault_limit, encode_value,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{RegionIndex, Regions, grid::shuffle_members, topology::WIDE_AREA_LOOKAHEAD};

const MAX_TERM_US: u64 = 2 * SECOND_US;
/// With the default `max_clock_step_us`, a term advances the ledger clock by at most 32 s.
const MAX_VALIDATOR_TERM_BLOCKS: u16 = 32;
/// Also of a near term, in which voters refuse a timestamp that lags.
const MAX_MATCHER_TERM_BLOCKS: u16 = 256;
const MAX_SKIP_CREDIT: usize = 8;
/// A prime above any member count, so that successive views start at distant members.
const RANK_STRIDE: u64 = 7_331;
/// Bounds an omission that voters cannot see, such as that of a checkpoint's root. A distant leader's
/// block then delays the fills of about 0.2 s in four minutes.
const MAX_NEAR_TERM_COUNT: u16 = 128;
/// After this many nullified views in a row, the full order leads.
const MAX_NEAR_FAILURE_COUNT: u64 = 2;

/// A position in one order of leaders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Rotation {
    /// The index of the order's current or last leader.
    order_index: u16,
    used_credit_count: u8,
    /// Bit `i` is set if the member `i + 1` after that leader is absent. Any value is valid.
    absent_mask: u32,
}

/// The end of `consensus_data` in a wide-area committee.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct NearState {
    /// The region of a near term, or `None` in a term of the full order.
    region: Option<RegionIndex>,
    /// The proposer's choice for the next view. A value other than `region` ends the term.
    next_region: Option<RegionIndex>,
    /// The near terms since the last block of the full order.
    term_count: u16,
    /// In the order of `next_region`.
    rotation: Rotation,
}

/// A block's `consensus_data`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Term {
    /// In the full order.
    rotation: Rotation,
    /// The number of earlier blocks in the term.
    block_index: u16,
    /// The timestamp of the term's first block, or 0 in that block.
    started_at: Timestamp,
    /// Whether the leader ends its term with this block. Either value is valid.
    is_last_block: bool,
    near: NearState,
}

impl Term {
    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let (order_index, block_index, started_at, used_credit_count, is_last_block, absent_mask) =
            BorshDeserialize::deserialize(&mut bytes).ok()?;
        let rotation = Rotation { order_index, used_credit_count, absent_mask };
        let near = match bytes {
            [] => NearState::default(),
            _ => NearState::try_from_slice(bytes).ok()?,
        };
        Some(Self { rotation, block_index, started_at, is_last_block, near })
    }

    fn encode(&self, is_wide_area: bool) -> Vec<u8> {
        let Self { rotation, block_index, started_at, is_last_block, near } = *self;
        let Rotation { order_index, used_credit_count, absent_mask } = rotation;
        let fields =
            (order_index, block_index, started_at, used_credit_count, is_last_block, absent_mask);
        if is_wide_area { encode_value(&(fields, near)) } else { encode_value(&fields) }
    }

    pub fn is_first_block(&self) -> bool {
        self.block_index == 0
    }

    /// Returns the region that the parent block named, if nullified views have cost it the lead.
    pub fn find_failed_region(&self) -> Option<RegionIndex> {
        let NearState { region, next_region, term_count, .. } = self.near;
        next_region.filter(|_| region.is_none() && term_count < MAX_NEAR_TERM_COUNT)
    }
}

/// Returns the region that `header` names for the next view, if it is the block of a near term. A voter
/// refuses such a block if it omits something.
pub fn find_retained_region(header: &BlockHeader) -> Option<RegionIndex> {
    let near = Term::decode(&header.consensus_data)?.near;
    near.region.and(near.next_region)
}

/// Makes the proposal of `header` name no region, so that the full order leads next.
pub fn release_region(header: &mut BlockHeader) {
    if let Some(mut term) = find_wide_area_term(header) {
        term.near.next_region = None;
        header.consensus_data = term.encode(true);
    }
}

/// Makes the proposal of `header` name no region and end its term, so that no voter refuses it for an omission.
pub fn release_term(header: &mut BlockHeader) {
    if let Some(mut term) = find_wide_area_term(header) {
        (term.near.next_region, term.is_last_block) = (None, true);
        header.consensus_data = term.encode(true);
    }
}

/// Returns whether `header` is of a wide-area committee, and neither starts nor ends its term. A voter
/// refuses such a block if it omits something although it has room.
pub fn is_continued_term(header: &BlockHeader) -> bool {
    find_wide_area_term(header).is_some_and(|term| !term.is_first_block() && !term.is_last_block)
}

/// Returns the number of nullifications between the block of `header` and its parent.
pub fn count_failed_views(header: &BlockHeader) -> u64 {
    count_nullifications(header.parent_view, header.view, find_lookahead(header))
}

/// Returns the `Topology::lookahead` of the epoch of `header`, a valid block.
pub fn find_lookahead(header: &BlockHeader) -> u64 {
    find_wide_area_term(header).map_or(0, |_| WIDE_AREA_LOOKAHEAD)
}

fn count_nullifications(parent_view: View, view: View, lookahead: u64) -> u64 {
    view.0.saturating_sub(1).saturating_sub(parent_view.0).div_ceil(lookahead + 1)
}

fn find_wide_area_term(header: &BlockHeader) -> Option<Term> {
    Term::decode(&header.consensus_data).filter(|term| term.encode(true) == header.consensus_data)
}

/// The members of the committee or of one region, in the order in which they lead.
struct Order {
    members: Vec<MemberIndex>,
    max_credit_count: u8,
}

impl Order {
    fn add_to_index(&self, order_index: u16, step_count: u64) -> u16 {
        let member_count = self.members.len() as u64;
        ((u64::from(order_index) + step_count % member_count) % member_count) as u16
    }

    fn get_member_after(&self, rotation: Rotation, step_count: u32) -> MemberIndex {
        self.members[usize::from(self.add_to_index(rotation.order_index, step_count.into()))]
    }

    fn advance_rotation(&self, mut rotation: Rotation, term_count: u64) -> Rotation {
        // After this many terms the mask is empty and `used_credit_count` is 0.
        let stepped_count = term_count.min(u64::from(u32::BITS) + MAX_SKIP_CREDIT as u64);
        for _ in 0..stepped_count {
            let used_credit_count = rotation.used_credit_count.saturating_sub(1);
            let credit = self.max_credit_count.saturating_sub(used_credit_count);
            let skip_count = (rotation.absent_mask.trailing_ones() as u8).min(credit);
            rotation = Rotation {
                order_index: self.add_to_index(rotation.order_index, u64::from(skip_count) + 1),
                used_credit_count: used_credit_count + skip_count,
                absent_mask: rotation.absent_mask >> (skip_count + 1),
            };
        }
        rotation.order_index = self.add_to_index(rotation.order_index, term_count - stepped_count);
        rotation
    }

    /// Slow members take at most half of the credit, so that the rest is left for absent ones.
    fn mark_members(
        &self,
        rotation: Rotation,
        is_absent: impl Fn(MemberIndex) -> bool,
        is_slow: impl Fn(MemberIndex) -> bool,
    ) -> Rotation {
        let members =
            (0..u32::BITS).map(|bit| (1 << bit, self.get_member_after(rotation, bit + 1)));
        let (absent, present): (Vec<_>, Vec<_>) = members.partition(|(_, it)| is_absent(*it));
        let slow_count = (self.max_credit_count / 2).saturating_sub(rotation.used_credit_count);
        let slow = present.into_iter().filter(|(_, it)| is_slow(*it)).take(slow_count.into());
        let absent_mask = absent.into_iter().chain(slow).map(|(mask, _)| mask).sum();
        Rotation { absent_mask, ..rotation }
    }
}

pub struct LeaderSchedule {
    full_order: Order,
    /// By `RegionIndex`. It is empty unless the committee is wide-area.
    near_orders: Vec<Order>,
    max_term_blocks: u16,
    lookahead: u64,
}

impl LeaderSchedule {
    pub(crate) fn new(committee: &Committee, regions: &Regions, lookahead: u64) -> Self {
        let members = shuffle_members(committee, committee.get_epoch(), "bexley leader order");
        let max_term_blocks = match committee.get_tier() {
            Tier::Settlement => MAX_VALIDATOR_TERM_BLOCKS,
            Tier::OrderLog => MAX_MATCHER_TERM_BLOCKS,
        };
        let max_credit_count = compute_fault_limit(members.len()).min(MAX_SKIP_CREDIT) as u8;
        let region_count = if regions.is_wide_area() { regions.get_region_count() } else { 0 };
        let mut near_orders: Vec<_> =
            (0..region_count).map(|_| Order { members: Vec::new(), max_credit_count }).collect();
        for member in members.iter().filter(|_| regions.is_wide_area()) {
            if let Some(region) = regions.get_region(*member) {
                near_orders[usize::from(region.0)].members.push(*member);
            }
        }
        Self {
            full_order: Order { members, max_credit_count },
            near_orders,
            max_term_blocks,
            lookahead,
        }
    }

    /// Returns the leader of the view after `parent`, and the member that leads if that view fails
    /// or ends the term. `parent` is `None` at the epoch's anchor.
    pub fn predict_leaders(&self, parent: Option<&BlockHeader>) -> [MemberIndex; 2] {
        [0, 1].map(|failure_count| self.get_leader(&self.compute_next_term(parent, failure_count)))
    }

    /// Returns the number of nullifications between `parent_view` and `view`.
    pub(crate) fn count_failures(&self, parent_view: View, view: View) -> u64 {
        count_nullifications(parent_view, view, self.lookahead)
    }

    /// Returns the term of a block in `view`. `parent` is `None` at the epoch's anchor.
    pub(crate) fn compute_term(&self, parent: Option<&BlockHeader>, view: View) -> Term {
        let parent_view = parent.map_or(View(0), |parent| parent.view);
        self.compute_next_term(parent, self.count_failures(parent_view, view))
    }

    /// Returns the term of a child of `parent` that follows `failure_count` nullifications.
    pub(crate) fn compute_next_term(
        &self,
        parent: Option<&BlockHeader>,
        failure_count: u64,
    ) -> Term {
        let (mut term, mut is_complete) = (Term::default(), false);
        if let Some(parent) = parent {
            term = Term::decode(&parent.consensus_data).unwrap_or_default();
            if term.is_first_block() {
                term.started_at = parent.timestamp;
            }
            if term.near.region.is_none() {
                term.near.term_count = 0;
            }
            term.block_index = term.block_index.saturating_add(1);
            is_complete = std::mem::take(&mut term.is_last_block)
                || term.block_index
                    >= term.near.region.map_or(self.max_term_blocks, |_| MAX_MATCHER_TERM_BLOCKS)
                || parent.timestamp.get_us_since(term.started_at) >= MAX_TERM_US
                || term.near.next_region != term.near.region;
        }
        let mut change_count = failure_count + u64::from(is_complete);
        if change_count == 0 {
            return term;
        }
        let Term { mut rotation, mut near, .. } = term;
        if let Some(order) = self.find_near_order(near.next_region) {
            let near_count = change_count
                .min(MAX_NEAR_FAILURE_COUNT - 1 + u64::from(is_complete))
                .min(MAX_NEAR_TERM_COUNT.saturating_sub(near.term_count).into());
            near.rotation = order.advance_rotation(near.rotation, near_count);
            near.term_count += near_count as u16;
            change_count -= near_count;
        }
        near.region = near.next_region.filter(|_| change_count == 0);
        if let Some(order) = self.find_near_order(near.next_region).filter(|_| change_count > 0) {
            // The first leader is from outside the region, which may be lost or may collude.
            change_count -= 1;
            rotation = self.full_order.advance_rotation(rotation, 1);
            while order.members.contains(&self.full_order.get_member_after(rotation, 0)) {
                rotation = self.full_order.advance_rotation(rotation, 1);
            }
        }
        let rotation = self.full_order.advance_rotation(rotation, change_count);
        Term { rotation, near, ..Term::default() }
    }

    fn find_near_order(&self, region: Option<RegionIndex>) -> Option<&Order> {
        self.near_orders.get(usize::from(region?.0))
    }

    pub(crate) fn get_leader(&self, term: &Term) -> MemberIndex {
        match self.find_near_order(term.near.region) {
            Some(order) => order.get_member_after(term.near.rotation, 0),
            None => self.full_order.get_member_after(term.rotation, 0),
        }
    }

    /// Returns the index of `member` in a rotation of the order that depends on `view` alone, so
    /// that nodes with different tips agree on it.
    pub(crate) fn compute_rank(&self, member: MemberIndex, view: View) -> u64 {
        let order_index = self.full_order.members.iter().take_while(|it| **it != member).count();
        self.full_order.add_to_index(order_index as u16, view.0.wrapping_mul(RANK_STRIDE)).into()
    }

    /// The block names `preferred_region`, unless the next leader from there would be absent.
    pub(crate) fn create_consensus_data(
        &self,
        mut term: Term,
        is_last_block: bool,
        preferred_region: Option<RegionIndex>,
        is_absent: impl Fn(MemberIndex) -> bool,
        is_slow: impl Fn(MemberIndex) -> bool,
    ) -> Vec<u8> {
        term.is_last_block = is_last_block;
        term.rotation = self.full_order.mark_members(term.rotation, &is_absent, &is_slow);
        term.near.next_region = None;
        if let Some(order) = self.find_near_order(preferred_region) {
            term.near.rotation = order.mark_members(term.near.rotation, &is_absent, &is_slow);
            let successor =
                order.get_member_after(order.advance_rotation(term.near.rotation, 1), 0);
            term.near.next_region = preferred_region.filter(|_| !is_absent(successor));
        }
        term.encode(!self.near_orders.is_empty())
    }

    /// Returns whether `header` has the proposer and the `consensus_data` of `term`.
    pub(crate) fn is_block_of_term(&self, header: &BlockHeader, term: &Term) -> bool {
        let Some(actual) = Term::decode(&header.consensus_data) else { return false };
        let mut expected = Term { is_last_block: actual.is_last_block, ..*term };
        expected.rotation.absent_mask = actual.rotation.absent_mask;
        expected.near.rotation.absent_mask = actual.near.rotation.absent_mask;
        expected.near.next_region =
            actual.near.next_region.filter(|it| self.find_near_order(Some(*it)).is_some());
        header.proposer == self.get_leader(term)
            && header.consensus_data == expected.encode(!self.near_orders.is_empty())
    }
}
