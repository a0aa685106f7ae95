//! How much of a proposed committee one region holds, and so whether it survives that region's loss.

use bexley_crypto::Committee;
use bexley_types::{
    GovernanceOperation, Member, MemberRegions, ValidatorSet, compute_fault_limit, find_main_region,
};

/// What an online command has read. `regions` are those of the validators and the matchers.
pub struct CurrentMembers {
    pub validators: std::sync::Arc<Committee>,
    pub regions: MemberRegions,
}

/// Returns `None` unless `operation` schedules a committee in which a member has a region.
pub fn summarize_region_share(
    operation: &GovernanceOperation,
    current: Option<&CurrentMembers>,
) -> Option<String> {
    let mut regions = current.map(|it| it.regions.clone()).unwrap_or_default();
    regions.extend(operation.get_regions().iter().map(|it| (it.node_key, it.region.clone())));
    if let Some(set) = operation.get_matcher_set() {
        return format_largest_share(&regions, &set.members, "matchers");
    }
    let change = operation.get_validator_change()?;
    let Some(CurrentMembers { validators, .. }) = current else {
        return (!regions.is_empty()).then(|| "Largest region: run `show --online`".into());
    };
    let members = validators.get_members().to_vec();
    let mut set = ValidatorSet { epoch: validators.get_epoch(), members };
    change.apply_to(&mut set).ok()?;
    format_largest_share(&regions, &set.members, "validators")
}

fn format_largest_share(regions: &MemberRegions, members: &[Member], noun: &str) -> Option<String> {
    let (region, count) = find_main_region(regions, members)?;
    let (member_count, fault_limit) = (members.len(), compute_fault_limit(members.len()));
    let effect = if count > fault_limit { "stops them" } else { "leaves a quorum" };
    let unknown = match members.iter().filter(|it| !regions.contains_key(&it.node_key)).count() {
        0 => String::new(),
        unknown_count => format!("; the region of {unknown_count} is unknown"),
    };
    Some(format!(
        "Largest region: {region}, with {count} of {member_count} {noun}; its loss {effect}{unknown}"
    ))
}
