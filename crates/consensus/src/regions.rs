//! The declared region of each member of one committee.

use std::collections::BTreeMap;

use bexley_crypto::Committee;
use bexley_types::{EpochRegions, MemberIndex, RegionName};
use borsh::{BorshDeserialize, BorshSerialize};

/// An index into the ascending names of one committee's regions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RegionIndex(pub u16);

/// Equal on every node, and fixed for the epoch.
pub struct Regions {
    /// Each name with its members. Both are ascending.
    regions: Vec<(RegionName, Vec<MemberIndex>)>,
    member_regions: Vec<Option<RegionIndex>>,
    matcher_region: Option<RegionIndex>,
}

impl Regions {
    pub(crate) fn new(committee: &Committee, declared: &EpochRegions) -> Self {
        let mut members_by_name = BTreeMap::<_, Vec<_>>::new();
        for (node_key, index) in committee.iter_node_keys().zip(0..) {
            if let Some(name) = declared.validators.get(&node_key) {
                members_by_name.entry(name.clone()).or_default().push(MemberIndex(index));
            }
        }
        let mut member_regions = vec![None; committee.get_members().len()];
        for (members, index) in members_by_name.values().zip(0..) {
            for member in members {
                member_regions[usize::from(member.0)] = Some(RegionIndex(index));
            }
        }
        let regions = members_by_name.into_iter().collect();
        let mut regions = Self { regions, member_regions, matcher_region: None };
        regions.matcher_region =
            declared.matcher_region.as_ref().and_then(|name| regions.find_region(name));
        regions
    }

    /// Returns whether the members declare several regions, which needs rules version 4.
    pub fn is_wide_area(&self) -> bool {
        self.regions.len() > 1
    }

    pub fn get_region_count(&self) -> usize {
        self.regions.len()
    }

    /// Returns `None` if `member` declares no region.
    pub fn get_region(&self, member: MemberIndex) -> Option<RegionIndex> {
        self.member_regions[usize::from(member.0)]
    }

    /// Returns `None` if no member declares `name`.
    pub fn find_region(&self, name: &RegionName) -> Option<RegionIndex> {
        let index = self.regions.binary_search_by_key(&name, |(name, _)| name).ok()?;
        Some(RegionIndex(index as u16))
    }

    /// Panics if `region` is out of range.
    pub fn get_name(&self, region: RegionIndex) -> &RegionName {
        &self.regions[usize::from(region.0)].0
    }

    /// Returns an empty list if `region` is out of range.
    pub fn list_members(&self, region: RegionIndex) -> &[MemberIndex] {
        self.regions.get(usize::from(region.0)).map_or(&[], |(_, members)| members)
    }

    /// Returns the matchers' main region when the epoch was scheduled, if a member declares it.
    pub fn get_matcher_region(&self) -> Option<RegionIndex> {
        self.matcher_region
    }

    pub fn is_near_matchers(&self, member: MemberIndex) -> bool {
        self.matcher_region.is_some() && self.get_region(member) == self.matcher_region
    }
}
