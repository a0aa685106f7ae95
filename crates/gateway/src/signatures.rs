//! Checks signatures before a relay.
//!
//! A node throttles a connection that sends invalid signatures, and all of a gateway's clients share
//! its connections.

use bexley_client::{ClientError, SubmitError};
use bexley_crypto::{CryptoProvider, Ed25519Check, NativeCrypto};
use bexley_ledger::append_signature_checks;
use bexley_types::{ChainId, RequestError, SignedRequest, Transaction, TransactionError};

pub fn verify_request(chain_id: &ChainId, signed: &SignedRequest) -> Result<(), ClientError> {
    let check = Ed25519Check {
        public_key: signed.request.public_key,
        message: signed.request.create_signing_message(chain_id),
        signature: signed.signature,
    };
    match NativeCrypto.verify_ed25519(&check) {
        true => Ok(()),
        false => Err(SubmitError::Rejected(RequestError::InvalidSignature).into()),
    }
}

/// Refuses a seal, which only the matchers submit, and whose check takes a pairing.
pub fn verify_transaction(
    chain_id: &ChainId,
    transaction: &Transaction,
) -> Result<(), ClientError> {
    let mut checks = Vec::new();
    append_signature_checks(&mut checks, transaction, chain_id);
    let error = if checks.is_empty() {
        TransactionError::Unauthorized
    } else if checks.iter().all(|check| NativeCrypto.verify_ed25519(check)) {
        return Ok(());
    } else {
        TransactionError::InvalidSignature
    };
    Err(ClientError::TransactionFailed { height: None, error })
}
