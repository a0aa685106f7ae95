//! An issuer's commands: `bexley account deposit` and `bexley withdrawal`.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use bexley_client::{Client, sign_deposit, sign_issuer_command};
use bexley_cluster::keys::{load_signer, parse_public_key};
use bexley_crypto::Ed25519Signer;
use bexley_terminal::output::Output;
use bexley_types::{
    Amount, AssetId, BlockHeight, Deposit, Digest, Ed25519PublicKey, ExecutedTransaction,
    IssuerCommand, IssuerOperation, Transaction, Withdrawal,
};
use clap::{Args, Subcommand};
use serde_json::json;

use super::{
    account::Funds,
    journal::{Journal, JournalAlias, RepeatOptions},
    old_journals::IssuerPayment,
    transaction::{TransactionReport, submit_once},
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
    /// The public key to credit [default: the owner of --account, or --key]
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    owner: Option<Ed25519PublicKey>,
    /// Set it so that the command credits once even from several machines [default: the asset's next]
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
    /// Record that you pay a withdrawal outside the ledger. It can then not be refunded
    MarkPaid(ResolutionOptions),
    /// Return a withdrawal's amount to its account. It can then not be marked paid
    Refund(ResolutionOptions),
}

#[derive(Args)]
struct ResolutionOptions {
    /// The withdrawal's digest in hexadecimal
    digest: Digest,
    /// The withdrawal's height [default: search backward from the newest block]
    #[arg(long)]
    height: Option<BlockHeight>,
    #[command(flatten)]
    issuer: IssuerOptions,
}

impl IssuerOptions {
    fn load_key(&self, chain: &ChainOptions) -> Result<Arc<dyn Ed25519Signer>> {
        let path = self.issuer_key.clone().or(chain.get_generated_issuer_key_path());
        load_signer(&path.context("set --issuer-key")?)
    }

    async fn open_journal(&self, client: &Client, payment: IssuerPayment) -> Result<Journal> {
        let mut arguments = payment.command.clone();
        if let Some(account) = payment.account {
            arguments["deposit"]["owner"] = json!({ "account": account });
        }
        let alias = JournalAlias { payer: json!({ "asset": payment.asset }), arguments };
        let (payer, command) = payment.find_journal_identity(client, &self.repeat).await?;
        self.repeat.open_journal(client.get_chain_id(), payer, command, Some(alias))
    }
}

impl DepositOptions {
    pub async fn submit_deposit(
        self,
        options: &AccountOptions,
        client: &Client,
    ) -> Result<TransactionReport> {
        let Self { funds, owner, deposit_sequence, issuer } = self;
        let signer = issuer.load_key(&options.chain)?;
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
        let (issuer_key, account) =
            (signer.get_public_key(), options.account.filter(|_| owner.is_none()));
        let payment = IssuerPayment { asset: funds.asset, issuer_key, command, account };
        let mut journal = issuer.open_journal(client, payment).await?;
        journal.has_fixed_sequence = deposit_sequence.is_some();
        journal.has_payment_id = journal.has_fixed_sequence
            && issuer.reference.as_ref().is_some_and(|it| !it.is_empty());
        journal.deposit_account = account;
        let sign = async || {
            let (chain_id, funds) = (client.get_chain_id(), (funds.asset, funds.amount));
            let deposit =
                create_deposit(client, &*signer, owner_key, funds, deposit_sequence).await?;
            Ok(match issuer.reference.clone() {
                Some(reference) => {
                    let command = IssuerCommand { reference, ..deposit.into() };
                    sign_issuer_command(&*signer, chain_id, command)
                }
                None if deposit_sequence.is_some() => sign_deposit(&*signer, chain_id, deposit),
                None => client.sign_unique_deposit(&*signer, deposit).await?,
            })
        };
        submit_once(client, journal, None, sign).await
    }
}

impl WithdrawalCommand {
    pub async fn run_command(self, output: Output) -> Result<()> {
        let (WithdrawalAction::MarkPaid(options) | WithdrawalAction::Refund(options)) =
            &self.action;
        let ResolutionOptions { digest, height, issuer } = options;
        let (signer, client) = (issuer.load_key(&self.chain)?, &self.chain.connect_client().await?);
        let Withdrawal { account, asset, amount, payout_sequence, .. } =
            find_withdrawal(client, *digest, *height).await?;
        let payout_sequence = payout_sequence.context(
            "the withdrawal executed under rules version 1, so the ledger cannot record its \
             payment; to refund it, deposit its amount",
        )?;
        let (operation, verb) = match self.action {
            WithdrawalAction::MarkPaid(_) => {
                (IssuerOperation::MarkPaid { payout_sequence }, "Marked as paid")
            }
            WithdrawalAction::Refund(_) => {
                (IssuerOperation::Refund { payout_sequence, account, amount }, "Refunded")
            }
        };
        let reference = issuer.reference.clone().unwrap_or_default();
        let command = json!({ "asset": asset, "operation": operation, "reference": reference });
        let (chain_id, issuer_key) = (client.get_chain_id(), signer.get_public_key());
        let payment = IssuerPayment { asset, issuer_key, command, account: None };
        let journal = issuer.open_journal(client, payment).await?;
        let sign = async || {
            let deposit_sequence = get_next_sequence(client, &*signer, asset).await?;
            let command =
                IssuerCommand { asset, deposit_sequence, operation, reference: reference.clone() };
            Ok(sign_issuer_command(&*signer, chain_id, command))
        };
        let report = submit_once(client, journal, None, sign).await?;
        let text = format!(
            "{verb} at height {}: {amount} atoms of asset {asset}, withdrawn by account {account}\n\
             Transaction {}",
            report.transaction.height, report.digest
        );
        output.print_result(&report, text)
    }
}

/// Reads the withdrawal from a verified block.
async fn find_withdrawal(
    client: &Client,
    digest: Digest,
    height: Option<BlockHeight>,
) -> Result<Withdrawal> {
    let record = (client.find_transaction(digest, height).await?)
        .with_context(|| format!("no searched block holds transaction {digest}"))?;
    let executed = ExecutedTransaction { transaction: record.transaction, outcome: record.outcome };
    (executed.to_withdrawal())
        .with_context(|| format!("transaction {digest} is not a withdrawal that took effect"))
}

async fn get_next_sequence(
    client: &Client,
    issuer: &dyn Ed25519Signer,
    asset: AssetId,
) -> Result<u64> {
    let credentials = (client.get_issuer_credentials(asset).await?)
        .with_context(|| format!("asset {asset} is not listed"))?;
    ensure!(
        credentials.issuer_key == issuer.get_public_key(),
        "the signer is not authorized: the issuer_key of asset {asset} is {}",
        credentials.issuer_key
    );
    Ok(credentials.next_deposit_sequence)
}

/// `deposit_sequence` defaults to the asset's next.
async fn create_deposit(
    client: &Client,
    issuer: &dyn Ed25519Signer,
    owner_key: Ed25519PublicKey,
    (asset, amount): (AssetId, Amount),
    deposit_sequence: Option<u64>,
) -> Result<Deposit> {
    let next_sequence = get_next_sequence(client, issuer, asset).await?;
    let deposit_sequence = deposit_sequence.unwrap_or(next_sequence);
    Ok(Deposit { asset, deposit_sequence, owner_key, amount })
}

pub async fn sign_next_deposit(
    client: &Client,
    issuer: &dyn Ed25519Signer,
    owner_key: Ed25519PublicKey,
    funds: (AssetId, Amount),
) -> Result<Transaction> {
    let deposit = create_deposit(client, issuer, owner_key, funds, None).await?;
    Ok(sign_deposit(issuer, client.get_chain_id(), deposit))
}
