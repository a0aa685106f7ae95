//! An issuer's commands: `bexley account deposit` and `bexley withdrawal`.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use bexley_client::{Client, Payment, SequenceChoice};
use bexley_cluster::keys::{load_signer, parse_public_key};
use bexley_crypto::Ed25519Signer;
use bexley_terminal::output::Output;
use bexley_types::{
    AssetId, BlockHeight, Digest, Ed25519PublicKey, ExecutedTransaction, IssuerOperation,
    KeyedOperation, Withdrawal,
};
use clap::{Args, Subcommand};
use serde_json::json;

use super::{
    account::Funds,
    destination::DecryptionOptions,
    journal::{JournalAlias, RepeatOptions},
    old_journals::IssuerPayment,
    payment::execute_payment,
    text::format_transaction,
    transaction::TransactionReport,
};
use crate::chain::{AccountOptions, ChainOptions};

#[derive(Args)]
struct IssuerOptions {
    /// The issuer's key file [default: the generated one, with --directory]
    #[arg(long, value_name = "FILE")]
    issuer_key: Option<PathBuf>,
    /// Your own ID of the payment, of up to 128 bytes. It is public
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    reference: Option<String>,
    #[command(flatten)]
    repeat: RepeatOptions,
}

#[derive(Args)]
pub struct DepositOptions {
    #[command(flatten)]
    funds: Funds,
    /// The public key to credit, instead of --account [default: that of --key]
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    owner: Option<Ed25519PublicKey>,
    /// Set it, with --reference, so that the command credits once even from several machines
    /// [default: the asset's next]
    #[arg(long)]
    deposit_sequence: Option<u64>,
    #[command(flatten)]
    issuer: IssuerOptions,
}

#[derive(Args)]
pub struct WithdrawalCommand {
    #[command(subcommand)]
    action: WithdrawalAction,
    #[command(flatten)]
    chain: ChainOptions,
}

#[derive(Subcommand)]
enum WithdrawalAction {
    /// Read a withdrawal from a verified block, and decrypt its destination
    Show {
        #[command(flatten)]
        location: WithdrawalLocation,
        #[command(flatten)]
        decryption: DecryptionOptions,
    },
    /// Record that you pay a withdrawal outside the ledger. It can then not be refunded
    MarkPaid(ResolutionOptions),
    /// Return a withdrawal's amount to its account. It can then not be marked paid
    Refund(ResolutionOptions),
    /// Publish the key to which later withdrawals encrypt their destinations. Keep the replaced
    /// key's file for the earlier ones
    SetEncryptionKey {
        /// The asset's ID
        #[arg(long)]
        asset: AssetId,
        /// The public key of a key file [default: the issuer's]
        #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
        public_key: Option<Ed25519PublicKey>,
        /// Remove the key, so that later destinations are public
        #[arg(long, conflicts_with = "public_key")]
        remove: bool,
        /// The issuer's key file [default: the generated one, with --directory]
        #[arg(long, value_name = "FILE")]
        issuer_key: Option<PathBuf>,
    },
}

#[derive(Args)]
struct WithdrawalLocation {
    /// The withdrawal's digest in hexadecimal
    digest: Digest,
    /// The withdrawal's height [default: search backward from the newest block]
    #[arg(long)]
    height: Option<BlockHeight>,
}

#[derive(Args)]
struct ResolutionOptions {
    #[command(flatten)]
    location: WithdrawalLocation,
    #[command(flatten)]
    issuer: IssuerOptions,
}

fn load_issuer_key(path: Option<&PathBuf>, chain: &ChainOptions) -> Result<Arc<dyn Ed25519Signer>> {
    let path = path.cloned().or(chain.get_generated_issuer_key_path());
    load_signer(&path.context("set --issuer-key")?)
}

impl IssuerOptions {
    /// `identity` names the journal's file.
    async fn execute_operation(
        &self,
        client: &Client,
        signer: &dyn Ed25519Signer,
        identity: IssuerPayment,
        operation: IssuerOperation,
        sequence: Option<u64>,
    ) -> Result<TransactionReport> {
        let (asset, mut arguments) = (identity.asset, identity.command.clone());
        if let Some(account) = identity.account {
            arguments["deposit"]["owner"] = json!({ "account": account });
        }
        let alias = JournalAlias { payer: json!({ "asset": asset }), arguments };
        let (payer, command) = identity.find_journal_identity(client, &self.repeat).await?;
        let journal =
            self.repeat.open_journal(client.get_chain_id(), payer, command, Some(alias))?;
        let reference = self.reference.clone().unwrap_or_default();
        let payment = self
            .repeat
            .create_payment(KeyedOperation::Issuer { asset, operation, reference }, sequence);
        execute_payment(client, signer, &payment, journal).await
    }
}

impl DepositOptions {
    pub async fn submit_deposit(
        self,
        options: &AccountOptions,
        client: &Client,
    ) -> Result<TransactionReport> {
        let Self { funds: funds @ Funds { asset, amount }, owner, deposit_sequence, issuer } = self;
        ensure!(
            owner.is_none() || (options.account.is_none() && options.subaccount.is_none()),
            "--owner excludes --account and --subaccount, because each names the recipient"
        );
        let signer = load_issuer_key(issuer.issuer_key.as_ref(), &options.chain)?;
        let owner_key = match owner {
            Some(owner_key) => owner_key,
            None => options.find_owner_key(client).await?,
        };
        let mut command = json!({
            "deposit": { "funds": funds, "owner": owner_key, "deposit_sequence": deposit_sequence },
        });
        if let Some(reference) = &issuer.reference {
            command["reference"] = json!(reference);
        }
        let account = match options.subaccount {
            Some(_) => Some(options.find_account_id(client).await?),
            None => options.account,
        };
        // The owner key does not tell a sub-account's deposit from an equal one to its parent.
        if let Some(account) = account
            && client.get_account_settings(account).await?.parent.is_some()
        {
            command["deposit"]["owner"] = json!({ "account": account });
        }
        let operation = match account {
            Some(account) => IssuerOperation::DepositToAccount { account, amount },
            None => IssuerOperation::Deposit { owner_key, amount },
        };
        let identity =
            IssuerPayment { asset, issuer_key: signer.get_public_key(), command, account };
        issuer.execute_operation(client, &*signer, identity, operation, deposit_sequence).await
    }
}

impl WithdrawalCommand {
    pub async fn run_command(self, output: Output) -> Result<()> {
        let chain = &self.chain;
        match self.action {
            WithdrawalAction::Show { location, decryption } => {
                let reader = decryption.create_reader(chain)?;
                let mut withdrawal =
                    location.find_withdrawal(&chain.connect_client().await?).await?;
                reader.decrypt_destination(&mut withdrawal)?;
                let Withdrawal { account, asset, amount, destination, .. } = &withdrawal;
                let text = format!(
                    "{amount} atoms of asset {asset}, from account {account} to {destination:?}"
                );
                output.print_result(&withdrawal, text)
            }
            WithdrawalAction::MarkPaid(options) => {
                options.resolve_withdrawal(chain, false, output).await
            }
            WithdrawalAction::Refund(options) => {
                options.resolve_withdrawal(chain, true, output).await
            }
            WithdrawalAction::SetEncryptionKey { asset, public_key, remove, issuer_key } => {
                let signer = load_issuer_key(issuer_key.as_ref(), chain)?;
                let encryption_key =
                    (!remove).then(|| public_key.unwrap_or(signer.get_public_key()));
                let operation = IssuerOperation::SetEncryptionKey { encryption_key };
                let payment = Payment {
                    sequence: SequenceChoice::Next,
                    ..Payment::new(KeyedOperation::Issuer {
                        asset,
                        operation,
                        reference: String::new(),
                    })
                };
                // A repetition moves no funds, so it needs no journal.
                let client = chain.connect_client().await?;
                let success = client.execute_payment(&*signer, &payment, &mut None).await?;
                let report =
                    TransactionReport { transaction: success.transaction, digest: success.digest };
                output.print_result(&report, format_transaction(&report.transaction))
            }
        }
    }
}

impl ResolutionOptions {
    async fn resolve_withdrawal(
        self,
        chain: &ChainOptions,
        is_refund: bool,
        output: Output,
    ) -> Result<()> {
        let Self { location, issuer } = self;
        let signer = load_issuer_key(issuer.issuer_key.as_ref(), chain)?;
        let client = &chain.connect_client().await?;
        let Withdrawal { account, asset, amount, payout_sequence, .. } =
            location.find_withdrawal(client).await?;
        let payout_sequence = payout_sequence.context(
            "the withdrawal executed under rules version 1, so the ledger cannot record its \
             payment; to refund it, deposit its amount",
        )?;
        let (operation, verb) = match is_refund {
            true => (IssuerOperation::Refund { payout_sequence, account, amount }, "Refunded"),
            false => (IssuerOperation::MarkPaid { payout_sequence }, "Marked as paid"),
        };
        let reference = issuer.reference.clone().unwrap_or_default();
        let command = json!({ "asset": asset, "operation": operation, "reference": reference });
        let identity =
            IssuerPayment { asset, issuer_key: signer.get_public_key(), command, account: None };
        let report = issuer.execute_operation(client, &*signer, identity, operation, None).await?;
        let text = format!(
            "{verb} at height {}: {amount} atoms of asset {asset}, withdrawn by account {account}\n\
             Transaction {}",
            report.transaction.height, report.digest
        );
        output.print_result(&report, text)
    }
}

impl WithdrawalLocation {
    /// Reads the withdrawal from a verified block.
    async fn find_withdrawal(&self, client: &Client) -> Result<Withdrawal> {
        let Self { digest, height } = *self;
        let record = (client.find_transaction(digest, height).await?)
            .with_context(|| format!("no searched block holds transaction {digest}"))?;
        let executed =
            ExecutedTransaction { transaction: record.transaction, outcome: record.outcome };
        (executed.to_withdrawal())
            .with_context(|| format!("transaction {digest} is not a withdrawal that took effect"))
    }
}
