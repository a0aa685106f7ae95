use bexley_crypto::{CommitteeError::*, *};
use bexley_types::*;

use crate::fixture::*;

#[test]
fn binds_a_proof_of_possession_to_chain_tier_and_epoch() {
    for crypto in list_providers() {
        let members = Fixture::new(crypto.clone(), 4).set.members;
        let verify =
            |chain_id, tier, epoch| verify_members(&*crypto, &chain_id, tier, epoch, &members);
        assert_eq!(verify(CHAIN_ID, Tier::OrderLog, EPOCH), Ok(()));
        let expected = Err(InvalidPossessionProof(MemberIndex(0)));
        assert_eq!(verify(ChainId::ZERO, Tier::OrderLog, EPOCH), expected);
        assert_eq!(verify(CHAIN_ID, Tier::Settlement, EPOCH), expected);
        assert_eq!(verify(CHAIN_ID, Tier::OrderLog, EPOCH.next()), expected);
    }
}

#[test]
fn separates_proofs_of_possession_from_signatures() {
    for crypto in list_providers() {
        let (fixture, message) = (Fixture::new(crypto.clone(), 4), create_message(0));
        let (signer, certificate) = (&fixture.bls_signers[0], fixture.sign_with(&message, [0]));
        assert!(!crypto.verify_possession(
            &signer.get_public_key(),
            &message,
            &certificate.signature
        ));
        let (committee, proof) = (fixture.create_matchers(), signer.prove_possession(&message));
        assert!(!committee.get_bls_keys().verify_signature(&certificate.signers, &message, &proof));
    }
}

#[test]
fn rejects_each_invalid_member() {
    type Alteration = fn(&mut [Member]);
    let cases: [(Alteration, _); 6] = [
        (|members| members[2].node_key = members[0].node_key, DuplicateNodeKey(MemberIndex(2))),
        (|members| members[3].bls_key = members[1].bls_key, DuplicateBlsKey(MemberIndex(3))),
        (|members| members[1].peer_address = "a".repeat(256), AddressTooLong(MemberIndex(1))),
        (|members| members[1].client_address = "a".repeat(256), AddressTooLong(MemberIndex(1))),
        (|members| members[1].node_key = NodeKey::ZERO, InvalidNodeKey(MemberIndex(1))),
        // A proof cannot be lifted to another owner.
        (
            |members| {
                (members[0].node_key, members[1].node_key) =
                    (members[1].node_key, members[0].node_key)
            },
            InvalidPossessionProof(MemberIndex(0)),
        ),
    ];
    for crypto in list_providers() {
        for (alter, expected) in cases.clone() {
            let mut members = Fixture::new(crypto.clone(), 4).set.members;
            alter(&mut members);
            let result = verify_members(&*crypto, &CHAIN_ID, Tier::OrderLog, EPOCH, &members);
            assert_eq!(result, Err(expected));
        }
    }
}

#[test]
fn refuses_a_committee_outside_the_size_limits() {
    let crypto = FakeCrypto::new_shared();
    for member_count in [0, 3, 65] {
        let set = Fixture::new(crypto.clone(), member_count).set;
        let error = Committee::for_matchers(crypto.clone(), CHAIN_ID, &set).unwrap_err();
        assert_eq!(error, InvalidSize { member_count, max_member_count: 64 });
    }
    let genesis = Fixture::new(crypto.clone(), 1_001).create_genesis();
    let error = Committee::for_validators(crypto, &genesis).unwrap_err();
    assert_eq!(error, InvalidSize { member_count: 1_001, max_member_count: 1_000 });
}

#[test]
fn refuses_a_committee_with_an_undecodable_key() {
    for crypto in list_providers() {
        let mut set = Fixture::new(crypto.clone(), 4).set;
        set.members[1].bls_key = BlsPublicKey([0xff; 96]);
        assert_eq!(Committee::for_matchers(crypto, CHAIN_ID, &set).unwrap_err(), MalformedBlsKey);
    }
}

#[test]
fn finds_members_by_node_key() {
    let committee = Fixture::new(FakeCrypto::new_shared(), 12).create_matchers();
    assert_eq!(committee.find_member(&committee.get_members()[11].node_key), Some(MemberIndex(11)));
    assert_eq!(committee.find_member(&NodeKey::ZERO), None);
}
