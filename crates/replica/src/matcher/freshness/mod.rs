//! What a matcher knows about the newest final settlement block. It proposes and votes for orders
//! only while the order log's ledger is close to that block.

mod stall_recovery;

use bexley_types::{BlockHeader, BlockHeight, SECOND_US, Timestamp};

pub(super) use self::stall_recovery::StallRecovery;
use crate::{context::Context, settlement::SettlementChain};

/// Longer than a running validator takes to answer a node that has just started.
pub(super) const SETTLEMENT_HALT_US: u64 = 2 * SECOND_US;
/// A ready node that commits no settlement block for this long counts the validators as down.
const SETTLEMENT_OUTAGE_US: u64 = 5 * SECOND_US;

/// Each `timestamp` is that of this node's own ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LedgerFreshness {
    /// After a start or a stall, any number of blocks of any age may still arrive.
    Unknown,
    /// The settlement chain is catching up, so its blocks up to `final_height` may have any age.
    CatchingUp { final_height: BlockHeight },
    /// The settlement chain is ready, but no validator has confirmed its tip since a stall.
    Unconfirmed { timestamp: Timestamp },
    /// The settlement chain is ready, and no block above `final_height` is known to be obtainable.
    Following { final_height: BlockHeight, timestamp: Timestamp },
}

/// How the settlement chain has advanced on this node.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SettlementActivity {
    Advancing,
    /// No block was committed for `SETTLEMENT_HALT_US`.
    Silent,
    /// No block was committed for `SETTLEMENT_OUTAGE_US`.
    Down,
}

impl SettlementActivity {
    fn new(context: &Context<'_>, settlement: &SettlementChain) -> Self {
        let silence_us = context.now.get_us_since(settlement.get_committed_at());
        if silence_us >= SETTLEMENT_OUTAGE_US {
            Self::Down
        } else if silence_us > SETTLEMENT_HALT_US {
            Self::Silent
        } else {
            Self::Advancing
        }
    }
}

impl LedgerFreshness {
    /// Uses only the blocks that are known to be final. `executed` heads this node's own ledger.
    pub fn from_known_blocks(
        context: &Context<'_>,
        settlement: &SettlementChain,
        executed: &BlockHeader,
    ) -> Self {
        let known_height =
            BlockHeight(settlement.get_height().0 + settlement.count_missing_blocks());
        if !settlement.is_ready() {
            return Self::CatchingUp { final_height: known_height };
        }
        let final_height = match SettlementActivity::new(context, settlement) {
            // While the validators are down, nobody may supply the missing blocks.
            SettlementActivity::Advancing | SettlementActivity::Down => executed.height,
            SettlementActivity::Silent => known_height,
        };
        Self::Following { final_height, timestamp: executed.timestamp }
    }

    /// Returns whether a final block above `height` may exist.
    pub fn may_exceed(self, height: BlockHeight) -> bool {
        match self {
            Self::Unknown | Self::Unconfirmed { .. } => true,
            Self::CatchingUp { final_height } | Self::Following { final_height, .. } => {
                final_height > height
            }
        }
    }

    /// Returns the timestamp of this node's ledger, unless the ledger may have any age.
    pub fn get_ready_timestamp(self) -> Option<Timestamp> {
        match self {
            Self::Unknown | Self::CatchingUp { .. } => None,
            Self::Unconfirmed { timestamp } | Self::Following { timestamp, .. } => Some(timestamp),
        }
    }
}
