//! The members' declared regions. Those of the validators change only with the validator epoch,
//! because every node derives the epoch's topology from them.

use std::sync::Arc;

use bexley_types::{
    EpochRegions, ErrorCode, MatcherSet, Member, MemberRegion, MemberRegions, RegionName,
    find_main_region,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::epochs::EpochRegistry;

/// The default before rules version 4.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RegionRegistry {
    active: Arc<EpochRegions>,
    /// The default while no validator change is scheduled.
    scheduled: Arc<EpochRegions>,
    /// Of the last matcher epoch's members and the scheduled ones.
    matchers: Arc<MemberRegions>,
}

/// Returns the regions of `members`: those of `declared`, and otherwise those of `previous`.
fn select_regions<'a>(
    members: impl Iterator<Item = &'a Member>,
    previous: &MemberRegions,
    declared: &MemberRegions,
) -> MemberRegions {
    let find_entry = |Member { node_key, .. }: &Member| {
        Some((*node_key, declared.get(node_key).or(previous.get(node_key))?.clone()))
    };
    members.filter_map(find_entry).collect()
}

fn iter_matchers(epochs: &EpochRegistry) -> impl Iterator<Item = &Member> {
    let sets = [&epochs.get_last_epoch().matcher_set].into_iter().chain(&epochs.scheduled_set);
    sets.flat_map(|set| &set.members)
}

/// Fails unless each entry of `regions` names another one of `members`.
fn collect_regions<'a>(
    regions: &[MemberRegion],
    members: impl Iterator<Item = &'a Member>,
) -> Result<MemberRegions, ErrorCode> {
    let declared = regions.iter().map(|it| (it.node_key, it.region.clone())).collect();
    let selected = select_regions(members, &MemberRegions::new(), &declared);
    (selected.len() == regions.len()).then_some(selected).ok_or(ErrorCode::InvalidRegions)
}

impl RegionRegistry {
    pub fn for_genesis(
        validators: &[Member],
        matchers: &[Member],
        declared: &MemberRegions,
    ) -> Self {
        let select = |members: &[Member]| select_regions(members.iter(), declared, declared);
        let matcher_region = find_main_region(declared, matchers).map(|(name, _)| name.clone());
        Self {
            active: Arc::new(EpochRegions { validators: select(validators), matcher_region }),
            matchers: Arc::new(select(matchers)),
            ..Self::default()
        }
    }

    /// Returns whether `for_genesis` creates this state for these members.
    pub fn is_genesis_state(&self, validators: &[Member], matchers: &[Member]) -> bool {
        let mut declared = self.active.validators.clone();
        declared.extend(MemberRegions::clone(&self.matchers));
        *self == Self::for_genesis(validators, matchers, &declared)
    }

    pub fn get_active(&self) -> &Arc<EpochRegions> {
        &self.active
    }

    pub fn get_scheduled(&self) -> &Arc<EpochRegions> {
        &self.scheduled
    }

    pub fn get_matchers(&self) -> &MemberRegions {
        &self.matchers
    }

    pub fn find_matcher_region(&self, epochs: &EpochRegistry) -> Option<&RegionName> {
        let members = &epochs.get_last_epoch().matcher_set.members;
        find_main_region(&self.matchers, members).map(|(name, _)| name)
    }

    /// `regions` may also name matchers. `set` is `None` if the schedule is cancelled. On `Err`,
    /// nothing has changed.
    pub fn schedule_validators(
        &mut self,
        set: Option<&MatcherSet>,
        epochs: &EpochRegistry,
        regions: &[MemberRegion],
    ) -> Result<(), ErrorCode> {
        let members = set.map_or(&[][..], |set| &set.members);
        let declared = collect_regions(regions, members.iter().chain(iter_matchers(epochs)))?;
        self.update_matchers(epochs, &declared);
        self.scheduled = Arc::new(EpochRegions {
            validators: select_regions(members.iter(), &self.active.validators, &declared),
            matcher_region: set.and(self.find_matcher_region(epochs)).cloned(),
        });
        Ok(())
    }

    /// `epochs` has a new scheduled set. On `Err`, nothing has changed.
    pub fn schedule_matchers(
        &mut self,
        epochs: &EpochRegistry,
        regions: &[MemberRegion],
    ) -> Result<(), ErrorCode> {
        let members = epochs.scheduled_set.iter().flat_map(|set| &set.members);
        self.update_matchers(epochs, &collect_regions(regions, members)?);
        Ok(())
    }

    fn update_matchers(&mut self, epochs: &EpochRegistry, declared: &MemberRegions) {
        self.matchers = Arc::new(select_regions(iter_matchers(epochs), &self.matchers, declared));
    }

    pub fn apply_handover(&mut self) {
        self.active = std::mem::take(&mut self.scheduled);
    }
}
