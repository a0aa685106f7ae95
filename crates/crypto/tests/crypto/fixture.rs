//! A committee with its secret keys.

use std::sync::Arc;

use bexley_crypto::*;
use bexley_types::*;

pub const CHAIN_ID: ChainId = ChainId([7; 32]);
pub const EPOCH: Epoch = Epoch(3);

pub fn list_secure_providers() -> [SharedCrypto; 2] {
    [NativeCrypto::new_shared(), ReferenceCrypto::new_shared(create_seed(0))]
}

pub fn list_providers() -> [SharedCrypto; 3] {
    let [native, reference] = list_secure_providers();
    [native, reference, FakeCrypto::new_shared()]
}

pub fn create_seed(index: usize) -> SecretSeed {
    derive_test_seed(0, AccountId(index as u32))
}

pub fn create_message(payload: u64) -> SigningMessage {
    SigningMessage::new(SigningDomain::Request, &CHAIN_ID, &payload)
}

pub fn create_bitmap(
    member_count: usize,
    indexes: impl IntoIterator<Item = usize>,
) -> SignerBitmap {
    let mut bitmap = SignerBitmap::new(member_count);
    indexes.into_iter().for_each(|index| bitmap.insert(MemberIndex(index as u16)));
    bitmap
}

pub struct Fixture {
    pub crypto: SharedCrypto,
    pub set: MatcherSet,
    pub bls_signers: Vec<Arc<dyn BlsSigner>>,
}

impl Fixture {
    pub fn new(crypto: SharedCrypto, member_count: usize) -> Self {
        let bls_signers: Vec<_> =
            (0..member_count).map(|index| crypto.create_bls_signer(&create_seed(index))).collect();
        let members = bls_signers.iter().enumerate().map(|(index, signer)| {
            let node_key = crypto.create_ed25519_signer(&create_seed(index)).get_public_key();
            create_member(
                &CHAIN_ID,
                Tier::OrderLog,
                EPOCH,
                node_key,
                &**signer,
                "".into(),
                "".into(),
            )
        });
        Self { set: MatcherSet { epoch: EPOCH, members: members.collect() }, crypto, bls_signers }
    }

    pub fn create_matchers(&self) -> Committee {
        Committee::for_matchers(self.crypto.clone(), CHAIN_ID, &self.set).unwrap()
    }

    pub fn create_genesis(&self) -> GenesisHeader {
        GenesisHeader {
            protocol_version: GENESIS_FORMAT_VERSION,
            chain_name: "test".into(),
            timestamp: Timestamp(0),
            parameters: ChainParameters::default(),
            governance: GovernanceKeys { keys: Vec::new(), threshold: 1 },
            validators: self.set.members.clone(),
            matchers: self.set.clone(),
            state_root: Digest::ZERO,
        }
    }

    pub fn create_validators(&self) -> Committee {
        Committee::for_validators(self.crypto.clone(), &self.create_genesis()).unwrap()
    }

    pub fn create_shares(&self, message: &SigningMessage) -> Vec<(MemberIndex, BlsShare)> {
        let shares = self.bls_signers.iter().map(|signer| signer.sign_message(message));
        (0..).map(MemberIndex).zip(shares).collect()
    }

    /// Sums one share per entry of `indexes`, repeated entries included.
    pub fn sign_with(
        &self,
        message: &SigningMessage,
        indexes: impl IntoIterator<Item = usize> + Clone,
    ) -> AggregateCertificate {
        let signers = create_bitmap(self.bls_signers.len(), indexes.clone());
        let shares = indexes.into_iter().map(|index| self.bls_signers[index].sign_message(message));
        let sum = self.crypto.sum_bls_shares(&shares.collect::<Vec<_>>()).unwrap();
        AggregateCertificate { signers, signature: self.crypto.compress_bls_share(&sum).unwrap() }
    }
}
