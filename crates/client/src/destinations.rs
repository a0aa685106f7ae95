//! Encrypts a withdrawal's destination to its issuer, as `docs/protocol.md` specifies.

use bexley_crypto::{CryptoProvider, Ed25519Signer, NativeCrypto, SecretSeed};
use bexley_types::{
    AccountId, Amount, AssetId, ChainId, DetailDigest, Ed25519PublicKey, Ed25519Signature,
    EncryptedDestination, ErrorCode, IdempotencyKey, LedgerTime, MAX_WITHDRAWAL_DESTINATION_BYTES,
    OwnerCommand, OwnerOperation, SigningDomain, SigningMessage, Transaction, Withdrawal,
    encode_value,
};
use curve25519_dalek::edwards::CompressedEdwardsY;
use hpke::{
    Deserializable, OpModeR, OpModeS, Serializable, aead::AesGcm128, kdf::HkdfSha256,
    kem::X25519HkdfSha256,
};
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};
use sha2::{Digest, Sha512};

type Kem = X25519HkdfSha256;

const INFO_LABEL: &[u8; 18] = b"bexley-destination";
const ENCAPSULATED_KEY_BYTES: usize = 32;
/// A length byte, and the text with zeros after it.
const PLAINTEXT_BYTES: usize = 1 + MAX_WITHDRAWAL_DESTINATION_BYTES;
const COMMITMENT_BYTES: usize = size_of::<DetailDigest>();

/// Identifies one withdrawal, so that two with equal destinations cannot be linked.
#[derive(Clone, Copy, Debug, borsh::BorshSerialize)]
pub enum DestinationSalt {
    Nonce(u64),
    Key(IdempotencyKey),
}

/// A destination with a secret that only its owner key can compute. Equal inputs give equal
/// ciphertexts, so a repetition is recognizable, but nobody else can test a guess.
pub struct SecretDestination<'a> {
    info: Vec<u8>,
    destination: &'a str,
    secret: Ed25519Signature,
}

fn create_info(chain_id: &ChainId, account: AccountId, asset: AssetId) -> Vec<u8> {
    encode_value(&(INFO_LABEL, chain_id, account, asset))
}

/// Applies the rules for a public destination.
fn check_destination(destination: &str) -> Result<(), ErrorCode> {
    let destination = destination.to_owned();
    let operation = OwnerOperation::Withdraw { asset: AssetId(0), amount: Amount(1), destination };
    operation.check_arguments(LedgerTime(0))?;
    let command = OwnerCommand::new(AccountId(0), 0, operation);
    let (owner_key, signature) = (Ed25519PublicKey::ZERO, Ed25519Signature::ZERO);
    Transaction::Owner { command, owner_key, signature }.check_text()
}

impl<'a> SecretDestination<'a> {
    pub fn new(
        owner: &dyn Ed25519Signer,
        chain_id: &ChainId,
        (account, asset): (AccountId, AssetId),
        salt: DestinationSalt,
        destination: &'a str,
    ) -> Self {
        let payload = (account, asset, salt, destination);
        let message = SigningMessage::new(SigningDomain::DestinationSecret, chain_id, &payload);
        let info = create_info(chain_id, account, asset);
        Self { info, destination, secret: owner.sign_message(&message) }
    }

    /// It does not depend on the encryption key.
    pub fn compute_commitment(&self) -> DetailDigest {
        let hash = blake3::derive_key("bexley destination commitment v1", &self.secret.0);
        DetailDigest(*hash.first_chunk().expect("a hash is longer"))
    }

    /// Returns whether the same owner key has encrypted this destination, with this salt.
    pub fn is_encrypted_in(&self, encrypted: &EncryptedDestination) -> bool {
        encrypted.ciphertext.ends_with(&self.compute_commitment().0)
    }

    pub fn encrypt_to(
        &self,
        encryption_key: Ed25519PublicKey,
    ) -> Result<EncryptedDestination, ErrorCode> {
        check_destination(self.destination)?;
        let mut plaintext = [&[self.destination.len() as u8], self.destination.as_bytes()].concat();
        plaintext.resize(PLAINTEXT_BYTES, 0);
        let seed_input = encode_value(&(self.secret, encryption_key));
        let seed = blake3::derive_key("bexley destination ephemeral key v1", &seed_input);
        let seal = || {
            let point = CompressedEdwardsY(encryption_key.0).decompress()?.to_montgomery();
            hpke::single_shot_seal_with_rng::<AesGcm128, HkdfSha256, Kem>(
                &OpModeS::Base,
                &Deserializable::from_bytes(point.as_bytes()).ok()?,
                &self.info,
                &plaintext,
                &[],
                &mut ChaCha20Rng::from_seed(seed),
            )
            .ok()
        };
        let (encapsulated_key, sealed) = seal().ok_or(ErrorCode::InvalidPublicKey)?;
        let commitment = self.compute_commitment().0;
        let ciphertext = [&encapsulated_key.to_bytes()[..], &sealed, &commitment].concat();
        Ok(EncryptedDestination { encryption_key, ciphertext })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecryptionError {
    #[error("the destination is encrypted to the key {encryption_key}, whose file was not given")]
    MissingKey { encryption_key: Ed25519PublicKey },
    #[error("the ciphertext holds no valid destination for this account and asset; refund it")]
    InvalidCiphertext,
}

/// An issuer's current and earlier encryption keys.
pub struct DecryptionKeys(Vec<(Ed25519PublicKey, <Kem as hpke::Kem>::PrivateKey)>);

impl DecryptionKeys {
    pub fn new(seeds: impl IntoIterator<Item = SecretSeed>) -> Self {
        let convert_seed = |seed: SecretSeed| {
            let scalar = Deserializable::from_bytes(&Sha512::digest(seed.0)[..32]);
            let public_key = NativeCrypto.create_ed25519_signer(&seed).get_public_key();
            (public_key, scalar.expect("any 32 bytes are an X25519 key"))
        };
        Self(seeds.into_iter().map(convert_seed).collect())
    }

    /// Returns the destination of `withdrawal`, whether it is public or encrypted. A decrypted one
    /// obeys the limits on a public one's length and characters.
    pub fn read_destination(
        &self,
        chain_id: &ChainId,
        withdrawal: &Withdrawal,
    ) -> Result<String, DecryptionError> {
        let Some(EncryptedDestination { encryption_key, ciphertext }) =
            withdrawal.parse_encrypted_destination()
        else {
            return Ok(withdrawal.destination.clone());
        };
        let (_, private_key) = (self.0.iter().find(|(key, _)| *key == encryption_key))
            .ok_or(DecryptionError::MissingKey { encryption_key })?;
        let open = || {
            let (encapsulated_key, rest) = ciphertext.split_at_checked(ENCAPSULATED_KEY_BYTES)?;
            let plaintext = hpke::single_shot_open::<AesGcm128, HkdfSha256, Kem>(
                &OpModeR::Base,
                private_key,
                &Deserializable::from_bytes(encapsulated_key).ok()?,
                &create_info(chain_id, withdrawal.account, withdrawal.asset),
                rest.split_last_chunk::<COMMITMENT_BYTES>()?.0,
                &[],
            )
            .ok()?;
            let (length, padded) = plaintext.split_first()?;
            let text = str::from_utf8(padded.get(..usize::from(*length))?).ok()?;
            check_destination(text).ok().map(|()| text.to_owned())
        };
        open().ok_or(DecryptionError::InvalidCiphertext)
    }
}
