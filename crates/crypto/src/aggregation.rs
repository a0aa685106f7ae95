//! Builds a certificate from unverified shares.
//!
//! An unweighted sum proves only the sum, so a group that passes is kept whole. A member is
//! reported as invalid only after its own share has failed, so an honest member never is.

use std::collections::BTreeMap;

use bexley_types::{AggregateCertificate, BlsShare, MemberIndex, SignerBitmap, SigningMessage};

use crate::Committee;

type MemberShare = (MemberIndex, BlsShare);

struct ShareSearch<'a> {
    committee: &'a Committee,
    message: &'a SigningMessage,
    valid_signers: SignerBitmap,
    valid_sums: Vec<BlsShare>,
    invalid_members: Vec<MemberIndex>,
}

impl ShareSearch<'_> {
    /// Keeps `group` and returns `true` if its sum is valid.
    fn try_accept_group(&mut self, group: &[MemberShare]) -> bool {
        let mut signers = SignerBitmap::new(self.committee.get_members().len());
        group.iter().for_each(|(member, _)| signers.insert(*member));
        let shares: Vec<_> = group.iter().map(|(_, share)| *share).collect();
        let sum = (self.committee.get_crypto().sum_bls_shares(&shares))
            .filter(|sum| self.committee.get_bls_keys().verify_share(&signers, self.message, sum));
        let Some(sum) = sum else { return false };
        self.valid_signers.merge(&signers);
        self.valid_sums.push(sum);
        true
    }

    /// Returns whether `group` passed whole. `is_known_invalid` skips the check of its sum.
    fn bisect_group(&mut self, group: &[MemberShare], is_known_invalid: bool) -> bool {
        let is_checked = !is_known_invalid || group.len() == 1;
        if group.is_empty() || (is_checked && self.try_accept_group(group)) {
            return true;
        }
        if let [(member, _)] = group {
            self.invalid_members.push(*member);
        } else {
            let (left, right) = group.split_at(group.len() / 2);
            let is_left_valid = self.bisect_group(left, false);
            self.bisect_group(right, is_left_valid);
        }
        false
    }

    fn build_certificate(&self) -> Option<AggregateCertificate> {
        self.committee.check_signers(&self.valid_signers).ok()?;
        let crypto = self.committee.get_crypto();
        let signature = crypto.compress_bls_share(&crypto.sum_bls_shares(&self.valid_sums)?)?;
        Some(AggregateCertificate { signers: self.valid_signers.clone(), signature })
    }
}

impl Committee {
    /// Verifies only the sum, and bisects on failure (fewer than two pairing checks per share).
    /// Returns the certificate if the valid shares reach a quorum, and the members whose share or
    /// index is invalid, ascending. Only a member's first share counts, so the caller must have
    /// authenticated each sender.
    pub fn aggregate_shares(
        &self,
        message: &SigningMessage,
        shares: &[(MemberIndex, BlsShare)],
    ) -> (Option<AggregateCertificate>, Vec<MemberIndex>) {
        let member_count = self.get_members().len();
        let mut first_shares = BTreeMap::new();
        for (member, share) in shares {
            first_shares.entry(*member).or_insert(*share);
        }
        let unknown_shares = first_shares.split_off(&MemberIndex(member_count as u16));
        let mut search = ShareSearch {
            committee: self,
            message,
            valid_signers: SignerBitmap::new(member_count),
            valid_sums: Vec::new(),
            invalid_members: Vec::new(),
        };
        search.bisect_group(&Vec::from_iter(first_shares), false);
        search.invalid_members.extend(unknown_shares.keys());
        (search.build_certificate(), search.invalid_members)
    }
}
