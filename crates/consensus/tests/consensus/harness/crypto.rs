//! Test committees, on a provider that counts pairings.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use bexley_crypto::{
    BlsKeySet, BlsSigner, Committee, CryptoProvider, Ed25519Check, Ed25519Signer, SecretSeed,
    SharedCrypto, create_member,
};
use bexley_types::*;

struct Counting<T> {
    inner: T,
    pairing_count: Arc<AtomicU64>,
}

impl BlsKeySet for Counting<Arc<dyn BlsKeySet>> {
    fn verify_share(
        &self,
        signers: &SignerBitmap,
        message: &SigningMessage,
        sum: &BlsShare,
    ) -> bool {
        self.pairing_count.fetch_add(1, Ordering::Relaxed);
        self.inner.verify_share(signers, message, sum)
    }

    fn verify_signature(
        &self,
        signers: &SignerBitmap,
        message: &SigningMessage,
        signature: &BlsSignature,
    ) -> bool {
        self.pairing_count.fetch_add(1, Ordering::Relaxed);
        self.inner.verify_signature(signers, message, signature)
    }
}

impl CryptoProvider for Counting<SharedCrypto> {
    fn create_ed25519_signer(&self, seed: &SecretSeed) -> Arc<dyn Ed25519Signer> {
        self.inner.create_ed25519_signer(seed)
    }

    fn is_valid_ed25519_key(&self, public_key: &Ed25519PublicKey) -> bool {
        self.inner.is_valid_ed25519_key(public_key)
    }

    fn verify_ed25519(&self, check: &Ed25519Check) -> bool {
        self.inner.verify_ed25519(check)
    }

    fn find_invalid_ed25519(&self, checks: &[Ed25519Check]) -> Vec<usize> {
        self.inner.find_invalid_ed25519(checks)
    }

    fn create_bls_signer(&self, seed: &SecretSeed) -> Arc<dyn BlsSigner> {
        self.inner.create_bls_signer(seed)
    }

    fn verify_possession(
        &self,
        key: &BlsPublicKey,
        message: &SigningMessage,
        proof: &BlsSignature,
    ) -> bool {
        self.inner.verify_possession(key, message, proof)
    }

    fn load_bls_keys(&self, public_keys: &[BlsPublicKey]) -> Option<Arc<dyn BlsKeySet>> {
        let inner = self.inner.load_bls_keys(public_keys)?;
        Some(Arc::new(Counting { inner, pairing_count: self.pairing_count.clone() }))
    }

    fn sum_bls_shares(&self, shares: &[BlsShare]) -> Option<BlsShare> {
        self.inner.sum_bls_shares(shares)
    }

    fn compress_bls_share(&self, share: &BlsShare) -> Option<BlsSignature> {
        self.inner.compress_bls_share(share)
    }
}

/// A committee with the secret keys of all its members.
#[derive(Clone)]
pub struct TestCommittee {
    pub committee: Arc<Committee>,
    pub anchor: BlockHeader,
    pub node_signers: Vec<Arc<dyn Ed25519Signer>>,
    pub bls_signers: Vec<Arc<dyn BlsSigner>>,
    pairing_count: Arc<AtomicU64>,
}

impl TestCommittee {
    pub fn new(inner: SharedCrypto, tier: Tier, member_count: usize, seed: u64) -> Self {
        let pairing_count = Arc::new(AtomicU64::new(0));
        let crypto: SharedCrypto =
            Arc::new(Counting { inner, pairing_count: pairing_count.clone() });
        let seeds = (0..member_count)
            .map(|index| SecretSeed(hash_value(HashDomain::Genesis, &(seed, index)).0));
        let (node_signers, bls_signers): (Vec<_>, Vec<_>) = seeds
            .map(|seed| (crypto.create_ed25519_signer(&seed), crypto.create_bls_signer(&seed)))
            .unzip();
        let members = node_signers.iter().zip(&bls_signers).map(|(node, bls)| {
            let (node_key, address) = (node.get_public_key(), "host:1".to_owned());
            create_member(
                &ChainId::ZERO,
                tier,
                Epoch(0),
                node_key,
                bls.as_ref(),
                address.clone(),
                address,
            )
        });
        let genesis = create_genesis(members.collect());
        let committee = match tier {
            Tier::Settlement => Committee::for_validators(crypto, &genesis),
            Tier::OrderLog => {
                Committee::for_matchers(crypto, genesis.compute_chain_id(), &genesis.matchers)
            }
        };
        let (committee, anchor) =
            (Arc::new(committee.unwrap()), BlockHeader::from_genesis(&genesis));
        Self { committee, anchor, node_signers, bls_signers, pairing_count }
    }

    pub fn get_pairing_count(&self) -> u64 {
        self.pairing_count.load(Ordering::Relaxed)
    }
}

fn create_genesis(members: Vec<Member>) -> GenesisHeader {
    GenesisHeader {
        protocol_version: GENESIS_FORMAT_VERSION,
        chain_name: "consensus-test".to_owned(),
        timestamp: Timestamp(0),
        parameters: ChainParameters::default(),
        governance: GovernanceKeys { keys: Vec::new(), threshold: 0 },
        validators: members.clone(),
        matchers: MatcherSet { epoch: Epoch(0), members },
        state_root: Digest::ZERO,
    }
}
