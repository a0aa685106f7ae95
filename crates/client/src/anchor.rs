//! What a client keeps between runs: the validator handovers, the matchers and the announced addresses.

use std::{sync::Arc, time::Duration};

use bexley_types::{MatcherSet, SECOND_US, SignedAddressRecord, Timestamp, ValidatorHandover};
use serde::{Deserialize, Serialize};

use crate::{error::ClientError, signing::get_wall_time};

/// The least advance of `verified_at` for which a stored anchor is replaced.
const RENEWAL_INTERVAL_US: u64 = 3_600 * SECOND_US;
pub const DEFAULT_MAX_ANCHOR_AGE_DAYS: u32 = 30;
pub const DAY: Duration = Duration::from_secs(86_400);

/// With it, a client finds the network after the nodes of genesis are gone, and takes nothing new
/// from keys that had retired by `verified_at`. Its signatures are verified on each use.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Anchor {
    /// The timestamp of a verified block of the last validators in `handovers`.
    pub verified_at: Timestamp,
    pub handovers: Vec<Arc<ValidatorHandover>>,
    pub address_records: Vec<SignedAddressRecord>,
    /// Further nodes to ask for the first ledger, in case no validator answers. It is not trusted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub matchers: Option<MatcherSet>,
}

impl Anchor {
    /// Returns whether it is worth storing instead of `stored`. One that adds nothing to genesis is not.
    pub fn should_replace(&self, stored: Option<&Self>) -> bool {
        let Some(stored) = stored else {
            return !(self.handovers.is_empty() && self.address_records.is_empty());
        };
        let is_due = self.verified_at.get_us_since(stored.verified_at) > RENEWAL_INTERVAL_US;
        let has_update = is_due || self.address_records != stored.address_records;
        (self.handovers.len(), has_update) > (stored.handovers.len(), false)
    }

    pub(crate) fn check_age(&self, max_age: Duration) -> Result<(), ClientError> {
        let age = Duration::from_micros(get_wall_time().get_us_since(self.verified_at));
        let [age_days, max_age_days] = [age, max_age].map(|it| it.as_secs() / DAY.as_secs());
        (age <= max_age).then_some(()).ok_or(ClientError::AnchorExpired { age_days, max_age_days })
    }
}
