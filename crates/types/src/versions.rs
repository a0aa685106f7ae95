//! Version numbers. Each one changes independently of the others.

use crate::{BlockHeight, identifiers::integer_types, wire_types};

/// In every signed message. It never changes, because stored signatures cover it; a new kind of
/// message gets a new `SigningDomain`.
pub const SIGNING_VERSION: u16 = 1;
/// The `protocol_version` of a genesis header.
pub const GENESIS_FORMAT_VERSION: u16 = 1;
/// The `protocol_version` of a proof of a fill, a balance or a withdrawal.
pub const PROOF_FORMAT_VERSION: u16 = 1;

integer_types! {
    /// Selects the rules by which blocks execute. A value above `NEWEST` names rules that this
    /// build lacks.
    RulesVersion(u16);
}

impl RulesVersion {
    pub const V1: Self = Self(1);
    pub const V2: Self = Self(2);
    pub const V3: Self = Self(3);
    pub const V4: Self = Self(4);
    pub const V5: Self = Self(5);
    /// The newest rules that this build executes. It also executes all older ones.
    pub const NEWEST: Self = Self::V5;

    pub fn is_supported(self) -> bool {
        (Self::V1..=Self::NEWEST).contains(&self)
    }
}

wire_types! {
    /// The settlement block at `height` is the first that executes under `version`.
    #[derive(Copy)]
    pub struct RulesActivation {
        pub version: RulesVersion,
        pub height: BlockHeight,
    }
}
