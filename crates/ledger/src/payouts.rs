//! Numbers each asset's withdrawals, and records which of those from before rules version 4 the
//! issuer has paid or refunded. An issuer that resolves them in about their order needs a few runs.

use std::{collections::BTreeMap, io, sync::Arc};

use bexley_types::{AssetId, ErrorCode, MAX_RESOLVED_RUN_COUNT};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::paged_vector::PagedVector;

/// Indexed by asset, up to the last one with a withdrawal. It has the encoding of a map.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Payouts(PagedVector<Option<Arc<AssetPayouts>>>);

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct AssetPayouts {
    last_sequence: u64,
    /// The last `payout_sequence` of each run, by its first. No two runs are adjacent.
    resolved_runs: BTreeMap<u64, u64>,
}

impl Payouts {
    fn get_asset_mut(&mut self, asset: AssetId) -> &mut AssetPayouts {
        self.0.grow_to_length(usize::from(asset.0) + 1, None);
        Arc::make_mut(self.0[usize::from(asset.0)].get_or_insert_default())
    }

    fn find_asset(&self, asset: AssetId) -> Option<&AssetPayouts> {
        self.0.get(usize::from(asset.0))?.as_deref()
    }

    pub fn get_last_sequence(&self, asset: AssetId) -> u64 {
        self.find_asset(asset).map_or(0, |payouts| payouts.last_sequence)
    }

    pub fn iter_last_sequences(&self) -> impl Iterator<Item = (AssetId, u64)> {
        let entries = list_entries(self.0.iter().enumerate());
        entries.into_iter().map(|(asset, payouts)| (asset, payouts.last_sequence))
    }

    /// Returns the new withdrawal's `payout_sequence`.
    pub fn add_withdrawal(&mut self, asset: AssetId) -> u64 {
        let payouts = self.get_asset_mut(asset);
        payouts.last_sequence += 1;
        payouts.last_sequence
    }

    /// On `Err` nothing changed.
    pub fn resolve_withdrawal(&mut self, asset: AssetId, sequence: u64) -> Result<(), ErrorCode> {
        let runs = &(self.find_asset(asset))
            .filter(|payouts| (1..=payouts.last_sequence).contains(&sequence))
            .ok_or(ErrorCode::UnknownWithdrawal)?
            .resolved_runs;
        let first = match runs.range(..=sequence).next_back() {
            Some((_, &last)) if last >= sequence => return Err(ErrorCode::WithdrawalResolved),
            Some((&first, &last)) if last + 1 == sequence => first,
            _ => sequence,
        };
        let is_new_run = first == sequence && !runs.contains_key(&(sequence + 1));
        if is_new_run && runs.len() >= MAX_RESOLVED_RUN_COUNT {
            return Err(ErrorCode::ResolvedRunLimitReached);
        }
        let runs = &mut self.get_asset_mut(asset).resolved_runs;
        let last = runs.remove(&(sequence + 1)).unwrap_or(sequence);
        runs.insert(first, last);
        Ok(())
    }

    /// Appends the list of the assets whose entry differs from that of `parent`.
    pub fn append_changes(&self, parent: &Self, bytes: &mut Vec<u8>) {
        let changes = list_entries(self.0.iter_changes(&parent.0));
        changes.serialize(bytes).expect("writing to a Vec cannot fail");
    }
}

fn list_entries<'a>(
    elements: impl Iterator<Item = (usize, &'a Option<Arc<AssetPayouts>>)>,
) -> Vec<(AssetId, &'a AssetPayouts)> {
    elements.filter_map(|(index, it)| Some((AssetId(index as u16), it.as_deref()?))).collect()
}

impl BorshSerialize for Payouts {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        list_entries(self.0.iter().enumerate()).serialize(writer)
    }
}

impl BorshDeserialize for Payouts {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut payouts = Self::default();
        for (asset, entry) in BTreeMap::<AssetId, AssetPayouts>::deserialize_reader(reader)? {
            *payouts.get_asset_mut(asset) = entry;
        }
        Ok(payouts)
    }
}
