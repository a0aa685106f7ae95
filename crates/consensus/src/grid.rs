//! The overlay: a shuffled grid in which a member's column and the rows form a two-hop tree.
//!
//! Each region has its own rows, so only a tree's first hop leaves a region. No row is shorter than
//! half of the longest. A small committee has a single row, which is a full mesh.

use std::collections::BTreeMap;

use bexley_crypto::Committee;
use bexley_types::{Epoch, MemberIndex, Tier, encode_value};

use crate::{RegionIndex, Regions};

/// Up to this size, all-to-all votes save a hop and a serial pairing per phase for few messages.
const MAX_MESH_VALIDATOR_COUNT: usize = 20;

/// Equal on every node. It does not depend on the epoch, so continuing members keep their links.
#[derive(Clone, Debug)]
pub struct Grid {
    rows: Vec<Vec<MemberIndex>>,
    row_regions: Vec<Option<RegionIndex>>,
    /// The row index and column index of each member.
    cells: Vec<(u16, u16)>,
}

impl Grid {
    pub(crate) fn new(committee: &Committee, regions: &Regions) -> Self {
        let members = shuffle_members(committee, Epoch(0), "bexley grid order");
        let mut cells = vec![(0, 0); members.len()];
        let is_mesh =
            committee.get_tier() == Tier::OrderLog || members.len() <= MAX_MESH_VALIDATOR_COUNT;
        let rows = if is_mesh { vec![members] } else { assign_rows(members, regions) };
        for (row, row_index) in rows.iter().zip(0..) {
            for (member, column_index) in row.iter().zip(0..) {
                cells[usize::from(member.0)] = (row_index, column_index);
            }
        }
        let find_common_region = |row: &Vec<MemberIndex>| {
            let region = regions.get_region(row[0]);
            region.filter(|_| row.iter().all(|member| regions.get_region(*member) == region))
        };
        Self { row_regions: rows.iter().map(find_common_region).collect(), rows, cells }
    }

    pub fn is_mesh(&self) -> bool {
        self.rows.len() == 1
    }

    pub fn list_rows(&self) -> &[Vec<MemberIndex>] {
        &self.rows
    }

    pub fn get_max_row_length(&self) -> usize {
        self.rows.iter().map(Vec::len).max().unwrap_or(0)
    }

    /// Returns `None` unless every member of the row declares the same region.
    pub fn get_row_region(&self, row_index: usize) -> Option<RegionIndex> {
        self.row_regions[row_index]
    }

    pub fn get_row_index(&self, member: MemberIndex) -> usize {
        usize::from(self.cells[usize::from(member.0)].0)
    }

    pub fn get_column_index(&self, member: MemberIndex) -> usize {
        usize::from(self.cells[usize::from(member.0)].1)
    }

    /// Includes `member`.
    pub fn get_row(&self, member: MemberIndex) -> &[MemberIndex] {
        &self.rows[self.get_row_index(member)]
    }

    /// Returns one member of each row, `member` among them. The column wraps in a shorter row.
    pub fn list_column(&self, member: MemberIndex) -> Vec<MemberIndex> {
        self.iter_column(self.get_column_index(member)).collect()
    }

    fn iter_column(&self, column_index: usize) -> impl Iterator<Item = MemberIndex> {
        self.rows.iter().map(move |row| row[column_index % row.len()])
    }

    /// Returns the members with a persistent link to `member`, in ascending order: its row, and
    /// each column that contains it. Symmetric.
    pub fn list_neighbors(&self, member: MemberIndex) -> Vec<MemberIndex> {
        let mut neighbors = self.get_row(member).to_vec();
        let column_indexes =
            (self.get_column_index(member)..self.get_max_row_length()).step_by(neighbors.len());
        neighbors.extend(column_indexes.flat_map(|index| self.iter_column(index)));
        neighbors.retain(|neighbor| *neighbor != member);
        neighbors.sort_unstable();
        neighbors.dedup();
        neighbors
    }
}

/// A short row would give each of its members the links of several columns. So regions with less
/// than half a row share rows, if necessary also with the smallest other region.
fn assign_rows(members: Vec<MemberIndex>, regions: &Regions) -> Vec<Vec<MemberIndex>> {
    let max_row_length = members.len().div_ceil(members.len().isqrt());
    let is_short = |group: &[MemberIndex]| 2 * group.len() < max_row_length;
    let mut members_by_region = BTreeMap::<_, Vec<_>>::new();
    for member in members {
        members_by_region.entry(regions.get_region(member)).or_default().push(member);
    }
    let (short_groups, mut groups): (Vec<_>, Vec<_>) =
        members_by_region.into_values().partition(|group| is_short(group));
    let mut pooled = short_groups.concat();
    if !pooled.is_empty() && is_short(&pooled) {
        let smallest = (0..groups.len()).min_by_key(|index| groups[*index].len());
        pooled.extend(groups.remove(smallest.expect("pooled holds less than one row")));
    }
    let mut rows = Vec::new();
    for group in groups {
        let row_count = group.len().div_ceil(max_row_length);
        let create_row = |index| group[index..].iter().copied().step_by(row_count).collect();
        rows.extend((0..row_count).map(create_row));
    }
    // Consecutive ranges keep each pooled region in as few rows as possible.
    let row_count = pooled.len().div_ceil(max_row_length);
    let compute_start = |index: usize| index * pooled.len() / row_count;
    rows.extend((0..row_count).map(|it| pooled[compute_start(it)..compute_start(it + 1)].to_vec()));
    rows
}

/// Returns a permutation that depends on the chain, the tier, the size, `epoch` and `context`.
pub(crate) fn shuffle_members(
    committee: &Committee,
    epoch: Epoch,
    context: &str,
) -> Vec<MemberIndex> {
    let seed = (committee.get_chain_id(), committee.get_tier(), epoch);
    let mut stream =
        blake3::Hasher::new_derive_key(context).update(&encode_value(&seed)).finalize_xof();
    let mut members: Vec<_> = (0..committee.get_members().len() as u16).map(MemberIndex).collect();
    let mut random_bytes = vec![0; members.len() * 8];
    stream.fill(&mut random_bytes);
    for (index, bytes) in random_bytes.as_chunks::<8>().0.iter().enumerate() {
        members.swap(index, (u64::from_le_bytes(*bytes) % (index as u64 + 1)) as usize);
    }
    members
}
