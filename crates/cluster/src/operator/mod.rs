//! What an operator does to a network: genesis, node keys, governance proposals, rotations and
//! upgrades.

mod genesis;
mod listing_changes;
mod member_record;
mod node_keys;
mod parameters;
mod proposal;
mod rotation;
mod rules_support;
mod upgrade;
mod validator_rotation;

pub use genesis::{GenesisDraft, verify_genesis_files};
pub use member_record::{MemberRecord, check_replacements, read_members, read_regions};
pub use node_keys::{NodeKeys, get_tier};
pub use parameters::{ParameterOptions, create_lease_parser};
pub use proposal::{ProposalFile, check_matcher_set};
pub use rotation::{
    RotationOptions, RotationReport, create_matcher_set, execute_governance,
    finish_matcher_rotation, rotate_matchers, wait_for_epoch,
};
pub use rules_support::RulesSupportOptions;
pub use upgrade::{UpgradeOptions, UpgradeReport, upgrade_rules};
pub use validator_rotation::{
    ValidatorRotationOptions, ValidatorRotationReport, finish_validator_rotation, rotate_validators,
};

const POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(50);
