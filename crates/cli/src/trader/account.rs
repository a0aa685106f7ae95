//! `bexley account`: funds and trading keys.

use std::{cell::Cell, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use bexley_client::{Client, ClientError, Trader};
use bexley_cluster::keys::{load_signer, parse_public_key};
use bexley_terminal::output::Output;
use bexley_types::{
    AccountId, Amount, AssetId, BlockHeight, Ed25519PublicKey, KeyLimit, KeyedOperation,
    OwnerOperation, SECOND_US, TradingKey, TransactionError,
};
use clap::{Args, Subcommand};
use serde::Serialize;
use serde_json::json;

use super::{
    issuer::DepositOptions,
    journal::RepeatOptions,
    payment::execute_payment,
    text::{
        describe_staleness, format_account, format_account_settings, format_trading_account,
        format_transaction,
    },
    transaction::TransactionReport,
    unlock::unlock_once,
};
use crate::chain::AccountOptions;

/// Bounds the delay of the error for a key that the account never had.
const REVOCATION_SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
/// A command goes on without a setting that the validators do not report.
pub(super) const SETTING_READ_TIMEOUT: Duration = Duration::from_secs(3);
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
    /// Show balances, the lock deadline, sub-accounts, trading keys and open orders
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
    /// Move locked funds that no order reserves to another account of the family, and wait until its orders can spend them
    MoveLocked {
        #[command(flatten)]
        funds: Funds,
        /// The ID of the parent or of a sub-account, or the name of a sub-account that is not a number
        #[arg(long)]
        recipient: String,
        #[command(flatten)]
        repeat: RepeatOptions,
    },
    /// Replace the owner key of the account and its sub-accounts, revoke their trading keys, and wait until none can trade. Funds and open orders stay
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
    /// Burn available funds, which the issuer then pays out. Under an automatic lock, it unlocks them first
    Withdraw {
        #[command(flatten)]
        funds: Funds,
        /// Where the issuer pays. It is encrypted to the issuer; for an asset without an encryption
        /// key, it is public for ever
        #[arg(long)]
        destination: String,
        #[command(flatten)]
        payment: PaymentOptions,
    },
    /// Move available funds to another account. Under an automatic lock, it unlocks them first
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
    /// Lock all funds and every incoming payment for trading, with a deadline that renews while the matchers work
    EnableAutomaticLock,
    /// Open a sub-account with its own funds, trading keys and orders, or report the one with this name
    CreateSubaccount {
        /// Up to 32 of a-z, 0-9, - and _. It is public
        #[arg(long)]
        name: String,
    },
    /// Set when all locked funds return by themselves, and end an automatic lock. Trading ends one receipt TTL earlier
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
    /// Make the books that start after a forced closure schedule a cancel of all the account's orders
    SetCancelAfterClosure {
        /// How long after their start those books cancel, unless the owner key schedules again
        #[arg(long, required_unless_present = "remove", value_parser = clap::value_parser!(u32).range(1..))]
        timeout_s: Option<u32>,
        /// Remove the setting
        #[arg(long, conflicts_with = "timeout_s")]
        remove: bool,
    },
    /// Revoke a trading key, and wait until it cannot trade
    RevokeKey {
        /// The trading key
        #[arg(long, value_name = "HEX")]
        public_key: Ed25519PublicKey,
    },
}

#[derive(Args, Serialize)]
struct PaymentOptions {
    /// Set it so that the command pays once even from several machines. Without a key, it then never expires [default: the account's next]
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
                    unlock_once(client, &trader, journal, (funds.asset, funds.amount), None)
                        .await?;
                return output.print_result(
                    &json!({ "height": height }),
                    format!("Unlocked at height {height}"),
                );
            }
            AccountAction::MoveLocked { funds, recipient, repeat } => {
                let height = move_funds(options, client, funds, &recipient, &repeat).await?;
                return output.print_result(
                    &json!({ "height": height }),
                    format!("Moved at height {height}"),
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
                let account = trader.get_account_id();
                let journal = payment.repeat.open_journal(
                    client.get_chain_id(),
                    json!(account),
                    json!(self),
                    None,
                )?;
                let mut payment = payment
                    .repeat
                    .create_payment(KeyedOperation::Owner { account, operation }, payment.nonce);
                match self {
                    Self::Lock { duration_s, .. } => {
                        payment.lock_duration_us = Some(u64::from(duration_s) * SECOND_US);
                    }
                    Self::Withdraw { funds: Funds { asset, .. }, .. } => {
                        warn_if_public(client, asset).await
                    }
                    _ => {}
                }
                match execute_payment(
                    client,
                    &*options.load_account_signer(account)?,
                    &payment,
                    journal,
                )
                .await
                {
                    Ok(report) => report,
                    Err(error) if matches!(self, Self::Lock { .. }) => return Err(error),
                    Err(error) => return Err(explain_shortfall(client, account, error).await),
                }
            }
            // A repetition of these moves no funds.
            Self::SetLockDeadline { .. }
            | Self::EnableAutomaticLock
            | Self::CreateSubaccount { .. }
            | Self::AddKey { .. }
            | Self::SetCancelAfterClosure { .. } => {
                submit_state_change(client, &trader, &operation).await?
            }
            Self::RevokeKey { public_key } => revoke_key(client, &trader, *public_key).await?,
        };
        if matches!(
            self,
            Self::Lock { .. }
                | Self::EnableAutomaticLock
                | Self::CreateSubaccount { .. }
                | Self::AddKey { .. }
                | Self::SetCancelAfterClosure { .. }
        ) {
            warn_unless_matchers_have(client, report.transaction.height).await;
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
            Self::SetCancelAfterClosure { timeout_s, .. } => {
                OwnerOperation::SetCancelAfterClosure { timeout_us: timeout_s.map(convert_to_us) }
            }
            Self::EnableAutomaticLock => OwnerOperation::EnableAutomaticLock,
            Self::CreateSubaccount { ref name } => {
                OwnerOperation::CreateSubaccount { name: name.clone() }
            }
            Self::RevokeKey { public_key } => OwnerOperation::RevokeTradingKey { public_key },
        }
    }
}

/// Returns the height at which the move settled.
async fn move_funds(
    options: &AccountOptions,
    client: &Client,
    funds: Funds,
    recipient: &str,
    repeat: &RepeatOptions,
) -> Result<BlockHeight> {
    client.read_log_time().await;
    let trader = options.create_trader(client).await?;
    let account = trader.get_account_id();
    let recipient = match recipient.parse() {
        Ok(recipient) => recipient,
        Err(_) => (client.find_subaccount(account, recipient).await?).with_context(|| {
            format!("the family of account {account} has no sub-account named {recipient:?}")
        })?,
    };
    let command = json!({ "move_locked": funds, "recipient": recipient });
    let journal = repeat.open_journal(client.get_chain_id(), json!(account), command, None)?;
    let height =
        unlock_once(client, &trader, journal, (funds.asset, funds.amount), Some(recipient)).await?;
    warn_unless_matchers_have(client, height).await;
    Ok(height)
}

/// The block `height` is final, so a failure here must not suggest that the command be repeated.
async fn warn_unless_matchers_have(client: &Client, height: BlockHeight) {
    if let Err(error) = client.wait_for_settlement_height(height).await {
        eprintln!("warning: the transaction is final, but orders cannot use it yet: {error}");
    }
}

/// Explains a payment that lacked available funds although the account locks them by itself.
async fn explain_shortfall(
    client: &Client,
    account: AccountId,
    error: anyhow::Error,
) -> anyhow::Error {
    let settings = tokio::time::timeout(SETTING_READ_TIMEOUT, client.get_account_settings(account));
    match error.downcast_ref() {
        Some(ClientError::TransactionFailed {
            error: TransactionError::InsufficientFunds { .. },
            ..
        }) if settings.await.is_ok_and(|it| it.is_ok_and(|it| it.has_automatic_lock)) => error
            .context(
                "the account's lock is automatic, and the missing funds were not unlocked: check \
                 `bexley account show` for orders that reserve them. With --nonce, run `bexley \
                 account unlock` first. Without matchers, `bexley account set-lock-deadline \
                 --duration-s 0` returns all funds after one receipt TTL",
            ),
        _ => error,
    }
}

/// The signing reads the key again, and fails if the validators do not answer.
async fn warn_if_public(client: &Client, asset: AssetId) {
    let key = tokio::time::timeout(SETTING_READ_TIMEOUT, client.get_encryption_key(asset)).await;
    match key {
        Ok(Ok(Some(_))) => {}
        Ok(Ok(None)) => eprintln!(
            "warning: asset {asset} has no encryption key, so --destination will be public for ever"
        ),
        _ => eprintln!(
            "warning: unless asset {asset} has an encryption key, --destination will be public for ever"
        ),
    }
}

/// The suspension needs no validator, so it stops the key even if the revocation fails.
async fn revoke_key(
    client: &Client,
    trader: &Trader,
    public_key: Ed25519PublicKey,
) -> Result<TransactionReport> {
    let is_suspended = Cell::new(false);
    let suspend = async {
        match trader.suspend_trading_keys(Some(public_key)).await {
            Ok(0) => {}
            Ok(_) => {
                is_suspended.set(true);
                eprintln!("The matchers have suspended the key");
            }
            Err(error) => {
                eprintln!("warning: the matchers have not confirmed the key's suspension: {error}")
            }
        }
        std::future::pending().await
    };
    let revoke = async {
        let report =
            submit_state_change(client, trader, &OwnerOperation::RevokeTradingKey { public_key })
                .await?;
        client.wait_for_revocation(report.transaction.height).await?;
        Ok(report)
    };
    let result = tokio::select! {
        result = revoke => result,
        result = suspend => result,
    };
    match is_suspended.get() {
        true => result.context(
            "the key is suspended, but a forced closure could end that, and its revocation is not \
             confirmed; repeat the command",
        ),
        false => result,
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
    let setting =
        tokio::time::timeout(SETTING_READ_TIMEOUT, client.get_account_settings(account.account));
    let (trading, setting) = tokio::join!(query, setting);
    let trading = trading.ok().and_then(|result| result.ok()?.1);
    let settings = setting.ok().and_then(Result::ok);
    let remaining_us = account.lock_deadline.get_us_since(ledger.ledger_clock);
    let report = json!({
        "account": account,
        "is_stale": staleness.is_some(),
        "lock_deadline_ledger_us": account.lock_deadline,
        "ledger_clock_us": ledger.ledger_clock,
        "estimated_lock_expiry": ledger.timestamp.add_us(remaining_us),
        "trading": trading,
        "settings": settings,
    });
    let text = format!(
        "{}{}\nLocks return in {} s of ledger time\n{}{}",
        staleness.unwrap_or_default(),
        format_account(&account),
        remaining_us / SECOND_US,
        settings.as_ref().map(format_account_settings).unwrap_or_default(),
        trading
            .as_ref()
            .map_or("No matcher reported the open orders".into(), format_trading_account)
    );
    output.print_result(&report, text)
}
