use bexley_crypto::{CertificateError::*, *};
use bexley_types::*;

use crate::fixture::*;

#[test]
fn requires_nine_distinct_signers_of_twelve() {
    for crypto in list_providers() {
        let (fixture, message) = (Fixture::new(crypto, 12), create_message(0));
        let committee = fixture.create_matchers();
        let verify = |certificate| committee.verify_aggregate(&message, &certificate);
        assert_eq!(verify(fixture.sign_with(&message, 3..12)), Ok(()));
        assert_eq!(verify(fixture.sign_with(&message, 0..12)), Ok(()));
        let no_quorum = Err(NoQuorum { signer_count: 8, quorum_size: 9 });
        assert_eq!(verify(fixture.sign_with(&message, 0..8)), no_quorum);
        let mut repeated = fixture.sign_with(&message, (0..8).chain([0]));
        assert_eq!(verify(repeated.clone()), no_quorum);
        repeated.signers.insert(MemberIndex(8));
        assert_eq!(verify(repeated), Err(InvalidSignature));
        assert_eq!(verify(fixture.sign_with(&create_message(1), 0..9)), Err(InvalidSignature));
    }
}

#[test]
fn rejects_malformed_bitmaps() {
    for crypto in list_providers() {
        let (fixture, message) = (Fixture::new(crypto, 12), create_message(0));
        let committee = fixture.create_matchers();
        let signature = fixture.sign_with(&message, 0..8).signature;
        for bytes in [vec![], vec![0xff], vec![0xff, 0x10], vec![0xff, 0, 0], vec![0xff; 9_000]] {
            let expected = MalformedBitmap { byte_count: bytes.len(), member_count: 12 };
            let signers = SignerBitmap(bytes);
            assert!(!committee.get_bls_keys().verify_signature(&signers, &message, &signature));
            let certificate = AggregateCertificate { signers, signature };
            assert_eq!(committee.verify_aggregate(&message, &certificate), Err(expected));
        }
    }
}

#[test]
fn aggregates_keys_by_addition_and_by_subtraction() {
    for crypto in list_secure_providers() {
        let (fixture, message) = (Fixture::new(crypto.clone(), 1_000), create_message(0));
        let committee = fixture.create_validators();
        assert_eq!(committee.get_quorum_size(), 667);
        for signer_count in [1, 32, 500, 501, 667, 999, 1_000] {
            let indexes = (0..signer_count).map(|index| index * 7 % 1_000);
            let AggregateCertificate { mut signers, signature } =
                fixture.sign_with(&message, indexes);
            assert!(committee.get_bls_keys().verify_signature(&signers, &message, &signature));
            signers.0[0] ^= 1;
            assert!(!committee.get_bls_keys().verify_signature(&signers, &message, &signature));
        }
    }
}

#[test]
fn binds_a_batch_certificate_to_chain_epoch_set_and_header() {
    for crypto in list_providers() {
        let (fixture, digest) = (Fixture::new(crypto.clone(), 4), Digest([1; 32]));
        let message = create_batch_message(&CHAIN_ID, &fixture.set.compute_digest(), &digest);
        let certificate = fixture.sign_with(&message, 0..3);
        let verify = |chain_id, set: &MatcherSet, digest| {
            let committee = Committee::for_matchers(crypto.clone(), chain_id, set).unwrap();
            committee.verify_batch_certificate(&digest, &certificate)
        };
        assert_eq!(verify(CHAIN_ID, &fixture.set, digest), Ok(()));
        assert_eq!(verify(ChainId::ZERO, &fixture.set, digest), Err(InvalidSignature));
        assert_eq!(verify(CHAIN_ID, &fixture.set, Digest::ZERO), Err(InvalidSignature));
        let next_epoch = MatcherSet { epoch: EPOCH.next(), ..fixture.set.clone() };
        assert_eq!(verify(CHAIN_ID, &next_epoch, digest), Err(InvalidSignature));
        let mut other_absentee = fixture.set.clone();
        other_absentee.members[3] = Fixture::new(crypto.clone(), 5).set.members.remove(4);
        assert_eq!(verify(CHAIN_ID, &other_absentee, digest), Err(InvalidSignature));
    }
}

#[test]
fn verifies_the_matchers_signature_list() {
    for crypto in list_providers() {
        let (fixture, vote) = (Fixture::new(crypto.clone(), 4), Vote::Nullify(View(5)));
        let message = vote.create_signing_message(&CHAIN_ID, Tier::OrderLog, EPOCH);
        let verify = |epoch, signature| {
            let certificate = VoteCertificate { epoch, vote, signature };
            fixture.create_matchers().verify_vote_certificate(&certificate)
        };
        let sign = |index: &usize| {
            crypto.create_ed25519_signer(&create_seed(*index)).sign_message(&message)
        };
        let create_list = |indexes: &[usize]| QuorumSignature::List {
            signers: create_bitmap(4, [0, 2, 3]),
            signatures: indexes.iter().map(sign).collect(),
        };
        assert_eq!(verify(EPOCH, create_list(&[0, 2, 3])), Ok(()));
        assert_eq!(verify(EPOCH, create_list(&[0, 0, 0])), Err(InvalidSignature));
        assert_eq!(verify(EPOCH, create_list(&[0, 3, 2])), Err(InvalidSignature));
        let mismatch = SignatureCountMismatch { signature_count: 2, signer_count: 3 };
        assert_eq!(verify(EPOCH, create_list(&[0, 2])), Err(mismatch));
        let wrong_epoch = WrongEpoch { expected: EPOCH, actual: Epoch(0) };
        assert_eq!(verify(Epoch(0), create_list(&[0, 2, 3])), Err(wrong_epoch));
        let aggregate = QuorumSignature::Aggregate(fixture.sign_with(&message, 0..3));
        assert_eq!(verify(EPOCH, aggregate), Err(WrongTier { expected: Tier::OrderLog }));
    }
}

#[test]
fn verifies_finality_through_descendants() {
    for crypto in list_providers() {
        let fixture = Fixture::new(crypto, 4);
        let validators = fixture.create_validators();
        let parent = BlockHeader::from_genesis(&fixture.create_genesis());
        let child = BlockHeader { parent_digest: parent.compute_digest(), ..parent.clone() };
        let block = Block::new(child.clone(), Vec::new()).get_reference();
        let create_proof = |vote: Vote, signed: Vote, descendants: &[BlockHeader]| {
            let message = signed.create_signing_message(
                validators.get_chain_id(),
                Tier::Settlement,
                Epoch(0),
            );
            let signature = QuorumSignature::Aggregate(fixture.sign_with(&message, 0..3));
            let certificate = VoteCertificate { epoch: Epoch(0), vote, signature };
            FinalityProof { descendants: descendants.to_vec(), certificate }
        };
        let (finalize, notarize) = (Vote::Finalize(block), Vote::Notarize(block));
        let (direct, unlinked) =
            (create_proof(finalize, finalize, &[]), UnlinkedProof { height: BlockHeight(0) });
        assert_eq!(validators.verify_finality(&child, &direct), Ok(()));
        assert_eq!(validators.verify_finality(&parent, &direct), Err(unlinked.clone()));
        let indirect = create_proof(finalize, finalize, std::slice::from_ref(&child));
        assert_eq!(validators.verify_finality(&parent, &indirect), Ok(()));
        assert_eq!(validators.verify_finality(&child, &indirect), Err(unlinked.clone()));
        assert_eq!(
            validators.verify_finality(&child, &create_proof(notarize, notarize, &[])),
            Err(unlinked)
        );
        assert_eq!(
            validators.verify_finality(&child, &create_proof(finalize, notarize, &[])),
            Err(InvalidSignature)
        );
        let wrong_tier = WrongTier { expected: Tier::OrderLog };
        assert_eq!(fixture.create_matchers().verify_finality(&child, &direct), Err(wrong_tier));
    }
}
