//! BLS points at infinity, outside the subgroup, and chosen to cancel other keys.

use bexley_crypto::*;
use bexley_types::*;
use blst::{
    MultiPoint,
    min_sig::{AggregatePublicKey, PublicKey, Signature},
};

use crate::fixture::*;

const COMPRESSED_FLAG: u8 = 0x80;
const INFINITY_FLAG: u8 = 0x40;
const SIGN_FLAG: u8 = 0x20;
/// The order of G1 and G2, big-endian.
const GROUP_ORDER: &str = "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001";

fn encode_point<const LENGTH: usize>(flags: u8, x: u8) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    (bytes[0], bytes[LENGTH - 1]) = (flags, x);
    bytes
}

fn negate_point<const LENGTH: usize>(mut compressed: [u8; LENGTH]) -> [u8; LENGTH] {
    compressed[0] ^= SIGN_FLAG;
    compressed
}

/// Holds the negation of another signer's secret key.
struct NegatedSigner<'a>(&'a dyn BlsSigner);

impl BlsSigner for NegatedSigner<'_> {
    fn get_public_key(&self) -> BlsPublicKey {
        BlsPublicKey(negate_point(self.0.get_public_key().0))
    }

    fn sign_message(&self, message: &SigningMessage) -> BlsShare {
        let signature = NativeCrypto.compress_bls_share(&self.0.sign_message(message)).unwrap();
        BlsShare(Signature::uncompress(&negate_point(signature.0)).unwrap().serialize())
    }

    fn prove_possession(&self, message: &SigningMessage) -> BlsSignature {
        BlsSignature(negate_point(self.0.prove_possession(message).0))
    }
}

#[test]
fn rejects_keys_at_infinity_and_outside_the_subgroup() {
    for crypto in list_secure_providers() {
        let infinity = BlsSignature(encode_point(COMPRESSED_FLAG | INFINITY_FLAG, 0));
        let identity_key = encode_point(COMPRESSED_FLAG | INFINITY_FLAG, 0);
        let outside_key =
            (1..).map(|x| encode_point(COMPRESSED_FLAG, x)).find(|bytes: &[u8; 96]| {
                PublicKey::uncompress(bytes).is_ok_and(|key| key.validate().is_err())
            });
        let message = create_message(0);
        let proof = crypto.create_bls_signer(&create_seed(0)).prove_possession(&message);
        for key in [identity_key, outside_key.unwrap()].map(BlsPublicKey) {
            assert!(!crypto.verify_possession(&key, &message, &infinity));
            assert!(!crypto.verify_possession(&key, &message, &proof));
        }
    }
}

#[test]
fn rejects_a_genuine_key_with_a_component_outside_the_subgroup() {
    for crypto in list_secure_providers() {
        let mut order = GROUP_ORDER.parse::<Digest>().unwrap().0;
        order.reverse();
        let curve_points = (1..)
            .filter_map(|x| PublicKey::uncompress(&encode_point::<96>(COMPRESSED_FLAG, x)).ok());
        for (curve_point, index) in curve_points.zip(0..16) {
            let (signer, message) =
                (crypto.create_bls_signer(&create_seed(index)), create_message(0));
            let (key, proof) = (signer.get_public_key(), signer.prove_possession(&message));
            let mut sum = [curve_point; 2].mult(&order.repeat(2), 256);
            sum.add_public_key(&PublicKey::uncompress(&key.0).unwrap(), false).unwrap();
            assert!(sum.to_public_key().validate().is_err());
            assert!(crypto.verify_possession(&key, &message, &proof));
            let shifted_key = BlsPublicKey(sum.to_public_key().compress());
            assert!(!crypto.verify_possession(&shifted_key, &message, &proof));
        }
    }
}

/// The pairing ignores a component outside G1, so only the subgroup check rejects this share.
#[test]
fn rejects_a_share_with_a_component_outside_the_subgroup() {
    for crypto in list_secure_providers() {
        let (fixture, message) = (Fixture::new(crypto.clone(), 4), create_message(0));
        let curve_point =
            (1..).find_map(|x| Signature::uncompress(&encode_point::<48>(COMPRESSED_FLAG, x)).ok());
        let mut order = GROUP_ORDER.parse::<Digest>().unwrap().0;
        order.reverse();
        // Doubling the list selects blst's generic multiplication, which is valid outside G1.
        let torsion = [curve_point.unwrap(); 2].mult(&order.repeat(2), 256).to_signature();
        assert!(!torsion.subgroup_check());
        let (committee, mut shares) = (fixture.create_matchers(), fixture.create_shares(&message));
        shares[3].1 = crypto.sum_bls_shares(&[shares[3].1, BlsShare(torsion.serialize())]).unwrap();
        let (signers, keys) = (create_bitmap(4, [3]), committee.get_bls_keys());
        let signature = crypto.compress_bls_share(&shares[3].1).unwrap();
        assert!(!keys.verify_signature(&signers, &message, &signature));
        let expected = (Some(fixture.sign_with(&message, 0..3)), vec![MemberIndex(3)]);
        assert_eq!(committee.aggregate_shares(&message, &shares), expected);
    }
}

#[test]
fn proof_of_possession_stops_a_rogue_key() {
    for crypto in list_secure_providers() {
        let (mut fixture, message) = (Fixture::new(crypto.clone(), 4), create_message(0));
        let decode = |member: &Member| PublicKey::uncompress(&member.bls_key.0).unwrap();
        let keys: Vec<_> = fixture.set.members.iter().map(decode).collect();
        let mut rogue_key = AggregatePublicKey::from_public_key(&keys[3]);
        rogue_key.sub_aggregate(&keys[..3].add());
        let rogue = &mut fixture.set.members[3];
        rogue.bls_key = BlsPublicKey(rogue_key.to_public_key().compress());
        let claim = create_possession_message(
            &CHAIN_ID,
            Tier::OrderLog,
            EPOCH,
            &rogue.node_key,
            &rogue.bls_key,
        );
        rogue.proof_of_possession = fixture.bls_signers[3].prove_possession(&claim);
        // If it were registered, its owner alone could sign for all four.
        let forged = AggregateCertificate {
            signers: create_bitmap(4, 0..4),
            ..fixture.sign_with(&message, [3])
        };
        assert_eq!(fixture.create_matchers().verify_aggregate(&message, &forged), Ok(()));
        let result =
            verify_members(&*crypto, &CHAIN_ID, Tier::OrderLog, EPOCH, &fixture.set.members);
        assert_eq!(result, Err(CommitteeError::InvalidPossessionProof(MemberIndex(3))));
    }
}

#[test]
fn cancelling_keys_gain_only_their_own_votes() {
    for crypto in list_secure_providers() {
        let (mut fixture, message) = (Fixture::new(crypto.clone(), 8), create_message(0));
        let (negated, node_key) =
            (NegatedSigner(&*fixture.bls_signers[0]), fixture.set.members[1].node_key);
        fixture.set.members[1] = create_member(
            &CHAIN_ID,
            Tier::OrderLog,
            EPOCH,
            node_key,
            &negated,
            "".into(),
            "".into(),
        );
        assert_eq!(
            verify_members(&*crypto, &CHAIN_ID, Tier::OrderLog, EPOCH, &fixture.set.members),
            Ok(())
        );
        let (committee, mut shares) = (fixture.create_matchers(), fixture.create_shares(&message));
        shares[1].1 = negated.sign_message(&message);

        // Their sum is at infinity, which no path accepts.
        let (pair, keys) = (create_bitmap(8, 0..2), committee.get_bls_keys());
        let infinity = crypto.sum_bls_shares(&[shares[0].1, shares[1].1]).unwrap();
        assert_eq!(infinity, BlsShare(encode_point(INFINITY_FLAG, 0)));
        assert!(!keys.verify_share(&pair, &message, &infinity));
        assert!(!keys.verify_share(&pair, &message, &shares[2].1));
        assert!(!keys.verify_share(&SignerBitmap::new(8), &message, &infinity));
        assert!(!keys.verify_signature(
            &pair,
            &message,
            &crypto.compress_bls_share(&infinity).unwrap()
        ));

        // A relay can still add to such a partial sum, and it never stands in for a third member.
        let sum = crypto.sum_bls_shares(&[infinity, shares[2].1]).unwrap();
        assert!(keys.verify_share(&create_bitmap(8, 0..3), &message, &sum));
        assert!(!keys.verify_share(&create_bitmap(8, 0..4), &message, &sum));

        // Bisection reaches the pair as a group, and reports neither of them.
        shares[2].1 = infinity;
        let (certificate, invalid_members) = committee.aggregate_shares(&message, &shares);
        assert_eq!(invalid_members, [MemberIndex(2)]);
        assert_eq!(committee.verify_aggregate(&message, &certificate.unwrap()), Ok(()));
    }
}
