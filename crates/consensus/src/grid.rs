//! The overlay: a shuffled grid in which a member's column and the rows form a two-hop tree.
//!
//! Row lengths differ by at most one. A small committee has a single row, which is a full mesh.

use bexley_crypto::Committee;
use bexley_types::{Epoch, MemberIndex, Tier, encode_value};

/// Up to this size, all-to-all votes save a hop and a serial pairing per phase for few messages.
const MAX_MESH_VALIDATOR_COUNT: usize = 20;

/// Equal on every node. It does not depend on the epoch, so continuing members keep their links.
#[derive(Clone, Debug)]
pub struct Grid {
    rows: Vec<Vec<MemberIndex>>,
    /// The row index and column index of each member.
    cells: Vec<(u16, u16)>,
}

impl Grid {
    pub(crate) fn new(committee: &Committee) -> Self {
        let members = shuffle_members(committee, Epoch(0), "bexley grid order");
        let is_mesh =
            committee.get_tier() == Tier::OrderLog || members.len() <= MAX_MESH_VALIDATOR_COUNT;
        let row_count = if is_mesh { 1 } else { members.len().isqrt() };
        let mut grid =
            Self { rows: vec![Vec::new(); row_count], cells: vec![(0, 0); members.len()] };
        for (index, member) in members.into_iter().enumerate() {
            let (row_index, column_index) = (index % row_count, index / row_count);
            grid.rows[row_index].push(member);
            grid.cells[usize::from(member.0)] = (row_index as u16, column_index as u16);
        }
        grid
    }

    pub fn is_mesh(&self) -> bool {
        self.rows.len() == 1
    }

    pub fn list_rows(&self) -> &[Vec<MemberIndex>] {
        &self.rows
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
        let column_index = self.get_column_index(member);
        self.rows.iter().map(|row| row[column_index % row.len()]).collect()
    }

    /// Returns the members with a persistent link to `member`, in ascending order. Symmetric.
    pub fn list_neighbors(&self, member: MemberIndex) -> Vec<MemberIndex> {
        let row = self.get_row(member);
        let is_in_column_of =
            |other: &MemberIndex| row[self.get_column_index(*other) % row.len()] == member;
        let mut neighbors = self.list_column(member);
        neighbors.extend(row);
        neighbors.extend(self.rows.iter().flatten().copied().filter(is_in_column_of));
        neighbors.retain(|neighbor| *neighbor != member);
        neighbors.sort_unstable();
        neighbors.dedup();
        neighbors
    }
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
