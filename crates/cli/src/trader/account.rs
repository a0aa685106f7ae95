//! `bexley account`: funds and trading keys.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use bexley_client::{Client, ClientError, Trader};
use bexley_cluster::keys::{load_signer, parse_public_key};
use bexley_terminal::output::Output;
use bexley_types::{
    AccountId, Amount, AssetId, Ed25519PublicKey, KeyLimit, OwnerOperation, SECOND_US, TradingKey,
    TransactionError,
};
use clap::{Args, Subcommand};
use serde::Serialize;
use serde_json::json;

use super::{
    issuer::DepositOptions,
    journal::RepeatOptions,
    text::{describe_staleness, format_account, format_trading_account, format_transaction},
    transaction::{TransactionReport, submit_once},
    unlock::unlock_once,
};
use crate::chain::AccountOptions;

/// Bounds the delay of the error for a key that the account never had.
const REVOCATION_SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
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
    Unlock {
        #[command(flatten)]
        funds: Funds,
        #[command(flatten)]
        repeat: RepeatOptions,
    },
    /// Replace the owner key, and revoke every trading key. Funds and open orders stay
    SetOwnerKey {
        /// The new key file, from `key create`. It must own no account
        #[arg(long, value_name = "FILE")]
        new_key: PathBuf,
    },
    #[command(flatten)]
    Owner(OwnerAction),
}

/// Its JSON identifies a payment in the journal.
#[derive(Subcommand, Serialize)]
#[serde(rename_all = "snake_case")]
enum OwnerAction {
    /// Burn available funds, which the issuer then pays out
    Withdraw {
        #[command(flatten)]
        funds: Funds,
        /// Where the issuer pays
        #[arg(long)]
        destination: String,
        #[command(flatten)]
        payment: PaymentOptions,
    },
    /// Move available funds to another account
    Transfer {
        #[command(flatten)]
        funds: Funds,
        /// The receiving account's ID
        #[arg(long)]
        recipient: AccountId,
        #[command(flatten)]
        payment: PaymentOptions,
    },
    /// Lock available funds for trading, and wait until orders can spend them
    Lock {
        #[command(flatten)]
        funds: Funds,
        /// Raise the account's lock deadline to at least this far ahead
        #[arg(long, default_value_t = 86_400)]
        duration_s: u32,
        #[command(flatten)]
        payment: PaymentOptions,
    },
    /// Set when all locked funds return by themselves. Trading ends one receipt TTL earlier
    SetLockDeadline {
        /// The ledger time from now. The least is one receipt TTL
        #[arg(long)]
        duration_s: u32,
    },
    /// Let another key trade for the account. It cannot transfer, withdraw or unlock funds
    AddKey {
        /// The trading key
        #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
        public_key: Ed25519PublicKey,
        /// The time after which the key expires. Add the key again to renew it
        #[arg(long, default_value_t = Trader::DEFAULT_KEY_LIFETIME.as_secs() as u32)]
        lifetime_s: u32,
        /// Keep the key valid until it is revoked
        #[arg(long, conflicts_with = "lifetime_s")]
        no_expiry: bool,
        /// Permit only this market, and orders of up to LOTS; repeat it for up to 16 markets
        /// [default: every market and size]
        #[arg(long = "limit", value_name = "MARKET:LOTS", value_parser = parse_key_limit)]
        limits: Vec<KeyLimit>,
    },
    /// Revoke a trading key
    RevokeKey {
        /// The trading key
        #[arg(long, value_name = "HEX")]
        public_key: Ed25519PublicKey,
    },
}

#[derive(Args, Serialize)]
struct PaymentOptions {
    /// Set it so that the command pays once even from several machines. It then never expires [default: the account's next]
    #[arg(long)]
    nonce: Option<u64>,
    #[command(flatten)]
    #[serde(skip)]
    repeat: RepeatOptions,
}

#[derive(Args, Clone, Copy, Serialize)]
pub(super) struct Funds {
    /// The asset's ID
    #[arg(long)]
    pub asset: AssetId,
    /// The amount in atoms
    #[arg(long)]
    pub amount: Amount,
}

fn parse_key_limit(text: &str) -> Result<KeyLimit> {
    let (market, lots) = text.split_once(':').context("expected MARKET:LOTS, such as 3:500")?;
    Ok(KeyLimit { market: market.parse()?, max_quantity_lots: lots.parse()? })
}

impl AccountCommand {
    pub async fn run_command(self, output: Output) -> Result<()> {
        let (options, client) = (&self.options, &self.options.chain.connect_client().await?);
        let report = match self.action {
            AccountAction::Show => return show_account(options, client, output).await,
            AccountAction::Unlock { funds, repeat } => {
                client.read_log_time().await;
                let trader = options.create_trader(client).await?;
                let (payer, command) = (json!(trader.get_account_id()), json!({ "unlock": funds }));
                let journal = repeat.open_journal(client.get_chain_id(), payer, command, None)?;
                let height =
                    unlock_once(client, &trader, journal, (funds.asset, funds.amount)).await?;
                return output.print_result(
                    &json!({ "height": height }),
                    format!("Unlocked at height {height}"),
                );
            }
            AccountAction::SetOwnerKey { new_key } => {
                let new_owner = load_signer(&new_key)?;
                let account = match options.find_account_id(client).await {
                    Ok(account) => account,
                    // An earlier run may have replaced --key.
                    Err(error) => {
                        client.find_account_id(new_owner.get_public_key()).await?.ok_or(error)?
                    }
                };
                let trader =
                    Trader::new(client.clone(), account, options.load_account_signer(account)?);
                let result = trader.replace_owner_key(&*new_owner).await?;
                return output.print_result(&result, format_transaction(&result));
            }
            AccountAction::Deposit(deposit) => deposit.submit_deposit(options, client).await?,
            AccountAction::Owner(action) => action.execute_action(options, client).await?,
        };
        let summary = format_transaction(&report.transaction);
        output.print_result(&report, format!("{summary}\nTransaction {}", report.digest))
    }
}

impl OwnerAction {
    async fn execute_action(
        self,
        options: &AccountOptions,
        client: &Client,
    ) -> Result<TransactionReport> {
        let trader = options.create_trader(client).await?;
        let operation = self.create_operation(client);
        let report = match &self {
            Self::Withdraw { payment, .. }
            | Self::Transfer { payment, .. }
            | Self::Lock { payment, .. } => {
                let payer = json!(trader.get_account_id());
                let mut journal =
                    payment.repeat.open_journal(client.get_chain_id(), payer, json!(self), None)?;
                journal.has_fixed_sequence = payment.nonce.is_some();
                if let Self::Lock { duration_s, .. } = self {
                    journal.lock_duration_s = duration_s;
                }
                let sign =
                    async || Ok(trader.sign_operation(operation.clone(), payment.nonce).await?);
                let may_extend = matches!(self, Self::Lock { .. }) && payment.nonce.is_none();
                submit_once(client, journal, may_extend.then_some(&trader), sign).await?
            }
            // A repetition of these moves no funds.
            Self::SetLockDeadline { .. } | Self::AddKey { .. } | Self::RevokeKey { .. } => {
                submit_state_change(client, &trader, &operation).await?
            }
        };
        // The transaction is final, so a failure here must not suggest that it be repeated.
        if matches!(self, Self::Lock { .. } | Self::AddKey { .. })
            && let Err(error) = client.wait_for_settlement_height(report.transaction.height).await
        {
            eprintln!("warning: the transaction is final, but orders cannot use it yet: {error}");
        }
        Ok(report)
    }

    fn create_operation(&self, client: &Client) -> OwnerOperation {
        let clock = client.get_ledger_time();
        let convert_to_us = |duration_s: u32| u64::from(duration_s) * SECOND_US;
        match *self {
            Self::Withdraw { funds: Funds { asset, amount }, ref destination, .. } => {
                OwnerOperation::Withdraw { asset, amount, destination: destination.clone() }
            }
            Self::Transfer { funds: Funds { asset, amount }, recipient, .. } => {
                OwnerOperation::Transfer { recipient, asset, amount }
            }
            Self::Lock { funds: Funds { asset, amount }, duration_s, .. } => OwnerOperation::Lock {
                asset,
                amount,
                lock_deadline: clock.add_us(convert_to_us(duration_s)),
            },
            Self::SetLockDeadline { duration_s } => OwnerOperation::SetLockDeadline {
                lock_deadline: clock.add_us(convert_to_us(duration_s)),
            },
            Self::AddKey { public_key, lifetime_s, no_expiry, ref limits } => {
                let expires_at = client.get_log_time().add_us(convert_to_us(lifetime_s));
                let expires_at = (!no_expiry).then_some(expires_at);
                OwnerOperation::AddTradingKey(TradingKey {
                    public_key,
                    expires_at,
                    limits: limits.clone(),
                })
            }
            Self::RevokeKey { public_key } => OwnerOperation::RevokeTradingKey { public_key },
        }
    }
}

/// Signs once more if another transaction takes the nonce, as that of an earlier run can.
async fn submit_state_change(
    client: &Client,
    trader: &Trader,
    operation: &OwnerOperation,
) -> Result<TransactionReport> {
    let submit_operation = async || {
        let signed = trader.sign_operation(operation.clone(), None).await?;
        let digest = signed.compute_digest();
        Ok((digest, client.submit_transaction(signed).await?))
    };
    let result = match submit_operation().await {
        Err(ClientError::TransactionFailed {
            error: TransactionError::SequenceUsed { .. },
            ..
        }) => submit_operation().await,
        result => result,
    };
    let (digest, transaction) = match result {
        Ok(success) => success,
        Err(error) => {
            let search = trader.find_earlier_revocation(operation, &error);
            let revocation = tokio::time::timeout(REVOCATION_SEARCH_TIMEOUT, search).await;
            revocation.ok().flatten().ok_or(error)?
        }
    };
    Ok(TransactionReport { transaction, digest })
}

async fn show_account(options: &AccountOptions, client: &Client, output: Output) -> Result<()> {
    let (account, ledger) = (options.read_account(client).await?, client.get_ledger().await?);
    let staleness = describe_staleness(&ledger);
    let query =
        tokio::time::timeout(TRADING_VIEW_TIMEOUT, client.get_trading_account(account.account));
    let trading = query.await.ok().and_then(|result| result.ok()?.1);
    let remaining_us = account.lock_deadline.get_us_since(ledger.ledger_clock);
    let report = json!({
        "account": account,
        "is_stale": staleness.is_some(),
        "lock_deadline_ledger_us": account.lock_deadline,
        "ledger_clock_us": ledger.ledger_clock,
        "estimated_lock_expiry": ledger.timestamp.add_us(remaining_us),
        "trading": trading,
    });
    let text = format!(
        "{}{}\nLocks return in {} s of ledger time\n{}",
        staleness.unwrap_or_default(),
        format_account(&account),
        remaining_us / SECOND_US,
        trading
            .as_ref()
            .map_or("No matcher reported the open orders".into(), format_trading_account)
    );
    output.print_result(&report, text)
}
