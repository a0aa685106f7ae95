//! The rules version in force, and the activation that governance has scheduled.

use bexley_types::{BlockHeight, ErrorCode, RulesActivation, RulesVersion};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::UnsupportedRules;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RulesSchedule {
    pub version: RulesVersion,
    /// Its version is above `version`, and its height above the ledger's.
    pub scheduled: Option<RulesActivation>,
}

impl Default for RulesSchedule {
    fn default() -> Self {
        Self { version: RulesVersion::V1, scheduled: None }
    }
}

impl RulesSchedule {
    /// It accepts a version that this build lacks, so that every build computes the same state.
    pub fn schedule_rules(&mut self, activation: RulesActivation) -> Result<(), ErrorCode> {
        if activation.version < self.version {
            return Err(ErrorCode::RulesDowngrade);
        }
        self.scheduled = (activation.version > self.version).then_some(activation);
        Ok(())
    }

    /// Returns the schedule under which the next block, at `height`, executes.
    pub fn advance_to_height(self, height: BlockHeight) -> Result<Self, UnsupportedRules> {
        match self.scheduled.filter(|activation| activation.height <= height) {
            None => Ok(self),
            Some(RulesActivation { version, .. }) if version.is_supported() => {
                Ok(Self { version, scheduled: None })
            }
            Some(RulesActivation { version, .. }) => Err(UnsupportedRules { version, height }),
        }
    }
}
