use bexley_crypto::*;
use bexley_types::*;

use crate::fixture::*;

/// Replaces the shares that `invalid_mask` selects, and checks that exactly those are reported.
fn check_aggregation(fixture: &Fixture, committee: &Committee, invalid_mask: u32) {
    let message = create_message(0);
    let mut shares = fixture.create_shares(&message);
    let expected: Vec<_> =
        (0..12).filter(|bit| invalid_mask >> bit & 1 == 1).map(MemberIndex).collect();
    for index in expected.iter().map(|member| usize::from(member.0)) {
        shares[index].1 = match index % 2 {
            0 => fixture.bls_signers[index].sign_message(&create_message(1)),
            _ => BlsShare([0x11; 96]),
        };
    }
    let (certificate, invalid_members) = committee.aggregate_shares(&message, &shares);
    assert_eq!(invalid_members, expected);
    assert_eq!(certificate.is_some(), expected.len() <= 3);
    if let Some(certificate) = certificate {
        assert_eq!(certificate.signers.count_signers(), 12 - expected.len());
        assert_eq!(committee.verify_aggregate(&message, &certificate), Ok(()));
    }
}

#[test]
fn isolates_every_subset_of_invalid_shares() {
    let fixture = Fixture::new(FakeCrypto::new_shared(), 12);
    let committee = fixture.create_matchers();
    (0..1 << 12).for_each(|mask| check_aggregation(&fixture, &committee, mask));
    let fixture = Fixture::new(NativeCrypto::new_shared(), 12);
    let committee = fixture.create_matchers();
    for mask in [0, 1, 0x800, 0x421, 0x0f0, 0xfff] {
        check_aggregation(&fixture, &committee, mask);
    }
}

#[test]
fn counts_a_member_once_and_reports_unknown_members() {
    for crypto in list_providers() {
        let (fixture, message) = (Fixture::new(crypto, 4), create_message(0));
        let (committee, shares) = (fixture.create_matchers(), fixture.create_shares(&message));
        assert_eq!(committee.aggregate_shares(&message, &[]), (None, vec![]));
        let repeated = [shares[0], shares[1], shares[1], (MemberIndex(4), shares[2].1)];
        assert_eq!(committee.aggregate_shares(&message, &repeated), (None, vec![MemberIndex(4)]));
        let replaced = [shares[2], shares[0], shares[1], (MemberIndex(0), BlsShare::ZERO)];
        let expected = fixture.sign_with(&message, 0..3);
        assert_eq!(committee.aggregate_shares(&message, &replaced), (Some(expected), vec![]));
    }
}

/// Swapped shares are invalid singly, but their sum is valid.
#[test]
fn never_splits_a_sum_that_passed() {
    for crypto in list_providers() {
        let (fixture, message) = (Fixture::new(crypto, 12), create_message(0));
        let committee = fixture.create_matchers();
        for (swapped_index, expected) in [(1, vec![11]), (7, vec![0, 7, 11])] {
            let mut shares = fixture.create_shares(&message);
            (shares[0].1, shares[swapped_index].1) = (shares[swapped_index].1, shares[0].1);
            shares[11].1 = BlsShare([0x11; 96]);
            let (certificate, invalid_members) = committee.aggregate_shares(&message, &shares);
            assert_eq!(invalid_members, expected.into_iter().map(MemberIndex).collect::<Vec<_>>());
            assert_eq!(committee.verify_aggregate(&message, &certificate.unwrap()), Ok(()));
        }
    }
}
