//! The global state that rules version 1 lacks.
//!
//! While it equals its default, it adds no byte to a snapshot or to `state_digest`, so a version 1
//! ledger keeps its encoding. Each block clones it, so a large field belongs in an `Arc`.

use bexley_types::{RulesActivation, RulesVersion};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ExtendedState {
    /// It is the first field in every version, so any build can decode it.
    pub rules: RulesSchedule,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RulesSchedule {
    pub version: RulesVersion,
    pub scheduled: Option<RulesActivation>,
}

impl Default for RulesSchedule {
    fn default() -> Self {
        Self { version: RulesVersion::V1, scheduled: None }
    }
}

impl ExtendedState {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Appends the fields that differ from those of `parent`, or nothing if none does.
    /// The pattern is exhaustive, so a new field cannot be left out.
    pub fn append_changes(&self, parent: &Self, bytes: &mut Vec<u8>) {
        let Self { rules } = self;
        if self != parent {
            append_change(rules, &parent.rules, bytes);
        }
    }
}

fn append_change<T: PartialEq + BorshSerialize>(value: &T, parent: &T, bytes: &mut Vec<u8>) {
    (value != parent).then_some(value).serialize(bytes).expect("writing to a Vec cannot fail");
}
