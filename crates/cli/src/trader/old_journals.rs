//! Finds an issuer's journal files that have no [`JournalAlias`](super::journal::JournalAlias).
//!
//! Earlier releases named a file only by a hash of the issuer key, and for a deposit without an
//! idempotency key also of the owner key. Either key may have been replaced since.

use std::{collections::BTreeSet, fs, io::ErrorKind, path::Path};

use anyhow::{Context, Result};
use bexley_client::{Client, ClientError, PendingPayment};
use bexley_terminal::files::{create_private_json_file, read_json};
use bexley_types::{
    AccountId, AssetId, Ed25519PublicKey, Sender, TransactionEffect,
    client_protocol::AccountSelector,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    journal::{Record, RepeatOptions, Stage, create_journal_directory},
    payment::TransactionStage,
};

const INDEX_FILE: &str = "old-journals.json";

/// The replaceable keys in the old files. An earlier release may add files at any time.
#[derive(Default, Serialize, Deserialize)]
struct OldJournalIndex {
    issuer_keys: BTreeSet<(AssetId, Ed25519PublicKey)>,
    /// The deposits without an idempotency key that an identical command would repeat.
    #[serde(skip)]
    deposits: Vec<Value>,
}

/// An issuer's command as it is about to be journaled.
pub struct IssuerPayment {
    pub asset: AssetId,
    pub issuer_key: Ed25519PublicKey,
    pub command: Value,
    /// Set if a deposit's owner key was read from this account.
    pub account: Option<AccountId>,
}

fn read_file(path: &Path) -> Result<Vec<u8>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        result => result.with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Returns the signer of the first attempt in a file, if that is an issuer.
fn find_issuer(bytes: &[u8]) -> Option<(AssetId, Ed25519PublicKey)> {
    bytes.split(|byte| *byte == b'\n').find_map(|line| {
        match serde_json::from_slice::<Record<TransactionStage>>(line).ok()?.stage {
            Stage::Pending(pending) => match pending.payment.transaction.get_signer()? {
                (Sender::Issuer(asset), issuer_key) => Some((asset, *issuer_key)),
                (Sender::Account(_) | Sender::Guardian, _) => None,
            },
            _ => None,
        }
    })
}

/// Returns the file's last record, unless the command would be signed anew.
fn find_live_record(bytes: &[u8], has_key: bool) -> Option<Record<TransactionStage>> {
    let record = Record::<TransactionStage>::parse_last(bytes).ok()??;
    let is_live = match record.stage {
        Stage::Unsigned => false,
        Stage::Pending(_) => true,
        Stage::Executed { .. } => has_key || record.is_in_repetition_window(),
    };
    is_live.then_some(record)
}

fn remove_owner(command: &Value) -> Value {
    let mut command = command.clone();
    command.pointer_mut("/deposit/owner").map(Value::take);
    command
}

impl OldJournalIndex {
    /// Reads every file if `issuer` is new, or for `deposits`, which are not stored.
    fn load_or_build(
        directory: &Path,
        issuer: (AssetId, Ed25519PublicKey),
        needs_deposits: bool,
    ) -> Result<Self> {
        let path = directory.join(INDEX_FILE);
        let mut index: Self = read_json(&path).unwrap_or_default();
        if !index.issuer_keys.insert(issuer) && !needs_deposits {
            return Ok(index);
        }
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "jsonl") {
                index.add_file(&path)?;
            }
        }
        let temporary_path = path.with_extension(format!("{}.tmp", rand::random::<u64>()));
        create_private_json_file(&temporary_path, &index)?;
        fs::rename(&temporary_path, &path)?;
        Ok(index)
    }

    fn add_file(&mut self, path: &Path) -> Result<()> {
        let bytes = read_file(path)?;
        let Some(issuer) = find_issuer(&bytes) else { return Ok(()) };
        self.issuer_keys.insert(issuer);
        if let Some(Record { command, arguments: None, .. }) = find_live_record(&bytes, false)
            && path
                .ends_with(RepeatOptions::default().compute_file_name(&json!(issuer.1), &command))
        {
            self.deposits.push(command);
        }
        Ok(())
    }
}

impl IssuerPayment {
    /// Returns the `payer` and `command` under which an earlier run journaled this payment, or else
    /// the current ones.
    pub async fn find_journal_identity(
        self,
        client: &Client,
        repeat: &RepeatOptions,
    ) -> Result<(Value, Value)> {
        let directory = create_journal_directory(client.get_chain_id())?;
        let has_key = repeat.idempotency_key.is_some();
        let needs_deposits = !has_key && self.account.is_some();
        let index = OldJournalIndex::load_or_build(
            &directory,
            (self.asset, self.issuer_key),
            needs_deposits,
        )
        .with_context(|| format!("cannot index {}", directory.display()))?;
        let old_keys = index.issuer_keys.iter().filter(|(asset, _)| *asset == self.asset);
        let issuer_keys = [self.issuer_key].into_iter().chain(old_keys.map(|(_, key)| *key));
        let old_commands = (index.deposits.iter())
            .filter(|command| !has_key && self.differs_only_in_owner(command));
        let commands: Vec<_> = [&self.command].into_iter().chain(old_commands).collect();
        for payer in issuer_keys.map(|key| json!(key)) {
            for command in &commands {
                let bytes = read_file(&directory.join(repeat.compute_file_name(&payer, command)))?;
                let Some(record) = find_live_record(&bytes, has_key) else { continue };
                if record.command == self.command
                    || self.credits_same_account(client, &record, has_key).await?
                {
                    return Ok((payer, record.command));
                }
                if has_key && find_issuer(&bytes).is_some_and(|(asset, _)| asset == self.asset) {
                    // The journal refuses the key, which names another command.
                    return Ok((payer, self.command));
                }
            }
        }
        Ok((json!(self.issuer_key), self.command))
    }

    fn differs_only_in_owner(&self, command: &Value) -> bool {
        self.account.is_some()
            && *command != self.command
            && remove_owner(command) == remove_owner(&self.command)
    }

    /// Returns whether `record` is this deposit to an earlier owner key of the account.
    async fn credits_same_account(
        &self,
        client: &Client,
        record: &Record<TransactionStage>,
        has_key: bool,
    ) -> Result<bool> {
        if record.arguments.is_some() || !self.differs_only_in_owner(&record.command) {
            return Ok(false);
        }
        let effect = match &record.stage {
            Stage::Executed { outcome: (effect, _), .. } => Some(*effect),
            Stage::Pending(pending) => {
                let owner_key = serde_json::from_value(record.command["deposit"]["owner"].clone())?;
                if client
                    .get_account_credentials(AccountSelector::OwnerKey(owner_key))
                    .await?
                    .is_some()
                {
                    return Ok(false);
                }
                match find_effect(client, &pending.payment).await? {
                    // It has credited nobody, so only an idempotency key can tie it to this command.
                    None => return Ok(has_key),
                    effect => effect,
                }
            }
            Stage::Unsigned => None,
        };
        Ok(self
            .account
            .is_some_and(|account| effect == Some(TransactionEffect::Deposited { account })))
    }
}

/// Returns the effect of a deposit, if it has executed.
async fn find_effect(
    client: &Client,
    pending: &PendingPayment,
) -> Result<Option<TransactionEffect>> {
    let signed = pending.transaction.get_issuer_authorization().context("expected a deposit")?;
    let issuer = client.get_issuer_credentials(signed.asset).await?;
    if issuer.is_none_or(|issuer| issuer.next_deposit_sequence <= signed.deposit_sequence) {
        return Ok(None);
    }
    // Its sequence is used, so this executes nothing.
    match client.resubmit_transaction(pending.transaction.clone(), pending.from_height).await {
        Ok(transaction) => Ok(Some(transaction.effect)),
        Err(ClientError::TransactionFailed { .. }) => Ok(None),
        Err(error) => Err(error).context("cannot find the outcome of an earlier equal deposit"),
    }
}
