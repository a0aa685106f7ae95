//! `bexley account`: funds and trading keys.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail};
use bexley_client::{Client, FinalTransaction, Trader, get_wall_time, sign_deposit};
use bexley_cluster::keys::{load_signer, parse_public_key};
use bexley_crypto::Ed25519Signer;
use bexley_terminal::output::Output;
use bexley_types::{
    AccountId, Amount, AssetId, BlockHeight, Deposit, Ed25519PublicKey, LedgerTime, MarketId,
    OwnerOperation, Receipt, ReceiptOutcome, SECOND_US, TradingKey,
};
use clap::{Args, Subcommand};
use serde_json::json;

use super::text::{format_account, format_trading_account, format_transaction};
use crate::chain::AccountOptions;

const UNLOCK_TIMEOUT: Duration = Duration::from_secs(60);
/// Balances are shown even when no matcher answers.
const TRADING_VIEW_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct AccountCommand {
    #[command(subcommand)]
    action: AccountAction,
    #[command(flatten)]
    options: AccountOptions,
}

#[derive(Subcommand)]
enum AccountAction {
    /// Show balances, the lock deadline, trading keys and open orders
    Show,
    /// As an asset's issuer: credit an owner key, and open its account if it has none
    Deposit(DepositOptions),
    /// Release locked funds that no order reserves, and wait until they are available
    Unlock(Funds),
    #[command(flatten)]
    Owner(OwnerAction),
}

#[derive(Subcommand)]
enum OwnerAction {
    /// Burn available funds, which the issuer then pays out
    Withdraw {
        #[command(flatten)]
        funds: Funds,
        /// Where the issuer pays
        #[arg(long)]
        destination: String,
    },
    /// Move available funds to another account
    Transfer {
        #[command(flatten)]
        funds: Funds,
        /// The receiving account's ID
        #[arg(long)]
        recipient: AccountId,
    },
    /// Lock available funds for trading, and wait until orders can spend them
    Lock {
        #[command(flatten)]
        funds: Funds,
        /// Raise the account's lock deadline to at least this far ahead
        #[arg(long, default_value_t = 86_400)]
        duration_s: u32,
    },
    /// Set when all locked funds return by themselves. Trading ends one receipt TTL earlier
    SetLockDeadline {
        /// The ledger time from now. The least is one receipt TTL
        #[arg(long)]
        duration_s: u32,
    },
    /// Let another key trade for the account. It cannot move funds
    AddKey {
        /// The trading key
        #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
        public_key: Ed25519PublicKey,
        /// The time after which the key expires [default: never]
        #[arg(long)]
        lifetime_s: Option<u32>,
    },
    /// Revoke a trading key
    RevokeKey {
        /// The trading key
        #[arg(long, value_name = "HEX")]
        public_key: Ed25519PublicKey,
    },
}

#[derive(Args, Clone, Copy)]
struct Funds {
    /// The asset's ID
    #[arg(long)]
    asset: AssetId,
    /// The amount in atoms
    #[arg(long)]
    amount: Amount,
}

#[derive(Args)]
struct DepositOptions {
    #[command(flatten)]
    funds: Funds,
    /// The public key to credit [default: the owner of --account, or --key]
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    owner: Option<Ed25519PublicKey>,
    /// The issuer's key file [default: the generated one, with --directory]
    #[arg(long, value_name = "FILE")]
    issuer_key: Option<PathBuf>,
    /// Set it so that a repeated command cannot deposit twice [default: the asset's next]
    #[arg(long)]
    deposit_sequence: Option<u64>,
}

impl AccountCommand {
    pub async fn run_command(self, output: Output) -> Result<()> {
        let (options, client) = (&self.options, &self.options.chain.connect_client().await?);
        let transaction = match self.action {
            AccountAction::Show => return show_account(options, client, output).await,
            AccountAction::Unlock(funds) => {
                let height =
                    unlock_funds(client, &options.create_trader(client).await?, funds).await?;
                return output.print_result(
                    &json!({ "height": height }),
                    format!("Unlocked at height {height}"),
                );
            }
            AccountAction::Deposit(deposit) => deposit.submit_deposit(options, client).await?,
            AccountAction::Owner(action) => action.execute_action(options, client).await?,
        };
        output.print_result(&transaction, format_transaction(&transaction))
    }
}

impl OwnerAction {
    async fn execute_action(
        self,
        options: &AccountOptions,
        client: &Client,
    ) -> Result<FinalTransaction> {
        let enables_trading = matches!(self, Self::Lock { .. } | Self::AddKey { .. });
        let operation = self.into_operation(client.get_ledger().await?.ledger_clock);
        let transaction = options.create_trader(client).await?.execute_operation(operation).await?;
        // The transaction is final, so a failure here must not suggest that it be repeated.
        if enables_trading
            && let Err(error) = client.wait_for_settlement_height(transaction.height).await
        {
            eprintln!("warning: the transaction is final, but orders cannot use it yet: {error}");
        }
        Ok(transaction)
    }

    fn into_operation(self, clock: LedgerTime) -> OwnerOperation {
        let convert_to_us = |duration_s: u32| u64::from(duration_s) * SECOND_US;
        match self {
            Self::Withdraw { funds: Funds { asset, amount }, destination } => {
                OwnerOperation::Withdraw { asset, amount, destination }
            }
            Self::Transfer { funds: Funds { asset, amount }, recipient } => {
                OwnerOperation::Transfer { recipient, asset, amount }
            }
            Self::Lock { funds: Funds { asset, amount }, duration_s } => OwnerOperation::Lock {
                asset,
                amount,
                lock_deadline: clock.add_us(convert_to_us(duration_s)),
            },
            Self::SetLockDeadline { duration_s } => OwnerOperation::SetLockDeadline {
                lock_deadline: clock.add_us(convert_to_us(duration_s)),
            },
            Self::AddKey { public_key, lifetime_s } => OwnerOperation::AddTradingKey(TradingKey {
                public_key,
                expires_at: lifetime_s
                    .map(|lifetime_s| get_wall_time().add_us(convert_to_us(lifetime_s))),
            }),
            Self::RevokeKey { public_key } => OwnerOperation::RevokeTradingKey { public_key },
        }
    }
}

impl DepositOptions {
    async fn submit_deposit(
        self,
        options: &AccountOptions,
        client: &Client,
    ) -> Result<FinalTransaction> {
        let issuer_path = self.issuer_key.or(options.chain.get_generated_issuer_key_path());
        let issuer = load_signer(&issuer_path.context("set --issuer-key")?)?;
        let owner_key = match self.owner {
            Some(owner_key) => owner_key,
            None => options.find_owner_key(client).await?,
        };
        let Funds { asset, amount } = self.funds;
        deposit_funds(client, &*issuer, owner_key, (asset, amount), self.deposit_sequence).await
    }
}

/// `deposit_sequence` defaults to the asset's next.
pub async fn deposit_funds(
    client: &Client,
    issuer: &dyn Ed25519Signer,
    owner_key: Ed25519PublicKey,
    (asset, amount): (AssetId, Amount),
    deposit_sequence: Option<u64>,
) -> Result<FinalTransaction> {
    let ledger = client.get_ledger().await?;
    let view = (ledger.assets.get(usize::from(asset.0)))
        .with_context(|| format!("asset {asset} is not listed"))?;
    let deposit_sequence = deposit_sequence.unwrap_or(view.next_deposit_sequence);
    let deposit = Deposit { asset, deposit_sequence, owner_key, amount };
    let transaction = sign_deposit(issuer, client.get_chain_id(), deposit);
    (client.submit_transaction(transaction).await)
        .with_context(|| format!("deposit_sequence {deposit_sequence} of asset {asset}"))
}

/// Returns the height at which the unlock's receipt settled.
async fn unlock_funds(client: &Client, trader: &Trader, funds: Funds) -> Result<BlockHeight> {
    let mut blocks = client.stream_blocks(client.get_ledger().await?.height);
    let sequence = trader.unlock_funds(funds.asset, funds.amount).await?;
    let find_outcome = async {
        loop {
            let block = blocks.recv().await;
            let is_unlock = |receipt: &Receipt| {
                (receipt.market, receipt.sequence) == (MarketId::UNLOCK, sequence)
            };
            if let Some((_, _, outcome)) = block.iter_receipts().find(|entry| is_unlock(&entry.1)) {
                return (block.block.get_header().height, outcome);
            }
        }
    };
    match tokio::time::timeout(UNLOCK_TIMEOUT, find_outcome).await {
        Ok((height, ReceiptOutcome::Settled)) => Ok(height),
        Ok((_, outcome)) => bail!("unlock receipt {sequence} did not settle: {outcome:?}"),
        Err(_) => bail!(
            "unlock receipt {sequence} is not final after {UNLOCK_TIMEOUT:?}; it may still settle"
        ),
    }
}

async fn show_account(options: &AccountOptions, client: &Client, output: Output) -> Result<()> {
    let (account, ledger) = (options.read_account(client).await?, client.get_ledger().await?);
    let query =
        tokio::time::timeout(TRADING_VIEW_TIMEOUT, client.get_trading_account(account.account));
    let trading = query.await.ok().and_then(|result| result.ok()?.1);
    let remaining_us = account.lock_deadline.get_us_since(ledger.ledger_clock);
    let report = json!({
        "account": account,
        "estimated_lock_expiry": ledger.timestamp.add_us(remaining_us),
        "trading": trading,
    });
    let text = format!(
        "{}\nLocks return in {} s of ledger time\n{}",
        format_account(&account),
        remaining_us / SECOND_US,
        trading
            .as_ref()
            .map_or("No matcher reported the open orders".into(), format_trading_account)
    );
    output.print_result(&report, text)
}
