//! The regions that members declare. They select routes and leaders, and never decide a vote.

use std::{collections::BTreeMap, fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Member, NodeKey, wire_types};

pub const MAX_REGION_NAME_BYTES: usize = 32;

/// Members with the same name are a few milliseconds apart.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct RegionName(String);

#[derive(Debug, thiserror::Error)]
#[error(
    "region {0:?} must have 1 to {MAX_REGION_NAME_BYTES} lowercase ASCII letters, digits or hyphens"
)]
pub struct InvalidRegionName(String);

/// A member that declares no region has no entry.
pub type MemberRegions = BTreeMap<NodeKey, RegionName>;

wire_types! {
    pub struct MemberRegion {
        pub node_key: NodeKey,
        pub region: RegionName,
    }

    /// The regions from which every node derives the topology of one validator epoch.
    #[derive(Default)]
    pub struct EpochRegions {
        pub validators: MemberRegions,
        /// The matchers' main region when the epoch was scheduled.
        pub matcher_region: Option<RegionName>,
    }
}

/// Returns the region with the most `members`, and their count. A tie selects the last name.
pub fn find_main_region<'a>(
    regions: &'a MemberRegions,
    members: &[Member],
) -> Option<(&'a RegionName, usize)> {
    let mut member_counts = BTreeMap::new();
    for region in members.iter().filter_map(|member| regions.get(&member.node_key)) {
        *member_counts.entry(region).or_default() += 1;
    }
    member_counts.into_iter().max_by_key(|(_, member_count)| *member_count)
}

impl TryFrom<String> for RegionName {
    type Error = InvalidRegionName;

    fn try_from(name: String) -> Result<Self, InvalidRegionName> {
        let is_valid = (1..=MAX_REGION_NAME_BYTES).contains(&name.len())
            && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'));
        if is_valid { Ok(Self(name)) } else { Err(InvalidRegionName(name)) }
    }
}

impl FromStr for RegionName {
    type Err = InvalidRegionName;

    fn from_str(name: &str) -> Result<Self, InvalidRegionName> {
        name.to_owned().try_into()
    }
}

impl fmt::Display for RegionName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

impl BorshDeserialize for RegionName {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        (String::deserialize_reader(reader)?.try_into())
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}
