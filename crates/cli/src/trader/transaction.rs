//! Submits a ledger transaction through the journal, and `bexley transaction`, which finds one.

use anyhow::{Context, Result, ensure};
use bexley_client::{
    Client, ClientError, FinalTransaction, Trader, TransactionRecord, has_same_sequence,
};
use bexley_terminal::output::Output;
use bexley_types::{
    AccountId, BlockHeight, Digest, IssuerCommand, IssuerOperation, LedgerTime, OwnerOperation,
    SECOND_US, Transaction, TransactionEffect, TransactionError,
};
use clap::{Args, Subcommand};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    journal::{Journal, Stage},
    text::format_transaction,
};
use crate::chain::ChainOptions;

const UNREAD_OUTCOME_MESSAGE: &str = "the outcome is final; repeat the same command to read it";

#[derive(Args)]
pub struct TransactionCommand {
    #[command(subcommand)]
    action: TransactionAction,
    #[command(flatten)]
    chain: ChainOptions,
}

#[derive(Subcommand)]
enum TransactionAction {
    /// Find a transaction in verified blocks, and print its outcome
    Show {
        /// The transaction's digest in hexadecimal
        digest: Digest,
        /// The first height to search [default: search backward from the newest block]
        #[arg(long)]
        from_height: Option<BlockHeight>,
    },
}

#[derive(Serialize, Deserialize)]
pub struct PendingTransaction {
    pub transaction: Transaction,
    pub from_height: BlockHeight,
    claim_token: u64,
    /// Earlier attempts with the same `deposit_sequence`, which name a key that has been replaced.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    replaced: Vec<Transaction>,
}

impl PendingTransaction {
    /// A replaced issuer key can execute nothing, and a deposit to a replaced owner key would open
    /// another account. Returns whether it signed the command again, which needs an equal sequence.
    async fn update_keys(&mut self, sign: &impl AsyncFn() -> Result<Transaction>) -> bool {
        let get_keys = |transaction: &Transaction| {
            Some((
                transaction.get_issuer_authorization()?,
                transaction.to_issuer_command()?.operation,
            ))
        };
        if get_keys(&self.transaction).is_some()
            && let Ok(current) = sign().await
            && has_same_sequence(&current, &self.transaction)
            && get_keys(&current) != get_keys(&self.transaction)
        {
            self.replaced.push(std::mem::replace(&mut self.transaction, current));
            return true;
        }
        false
    }
}

/// A successful transaction, as a command prints it.
#[derive(Clone, Copy, Serialize)]
#[serde(into = "Value")]
pub struct TransactionReport {
    pub transaction: FinalTransaction,
    pub digest: Digest,
}

/// A withdrawal's `effect` is `applied` under every rules version, and its number is a further field.
impl From<TransactionReport> for Value {
    fn from(TransactionReport { transaction, digest }: TransactionReport) -> Self {
        let FinalTransaction { height, effect } = transaction;
        let mut report = json!({ "height": height, "effect": effect, "digest": digest });
        if let TransactionEffect::Withdrawn { payout_sequence } = effect {
            report["effect"] = json!(TransactionEffect::Applied);
            report["payout_sequence"] = json!(payout_sequence);
        }
        report
    }
}

pub type TransactionStage = Stage<PendingTransaction, (TransactionEffect, Digest)>;

impl TransactionCommand {
    pub async fn run_command(self, output: Output) -> Result<()> {
        let TransactionAction::Show { digest, from_height } = self.action;
        let client = self.chain.connect_client().await?;
        let record = client.find_transaction(digest, from_height).await?.with_context(|| {
            format!(
                "no searched block holds transaction {digest}; it can still execute, until it \
                 expires or its nonce or deposit_sequence is used"
            )
        })?;
        let TransactionRecord { height, transaction, outcome, .. } = record;
        let mut report = match outcome {
            Ok(effect) => {
                TransactionReport { transaction: FinalTransaction { height, effect }, digest }
                    .into()
            }
            Err(_) => json!({ "digest": digest, "height": height, "effect": null }),
        };
        report["error"] = json!(outcome.as_ref().err());
        report["transaction"] = json!(transaction);
        let summary = match outcome {
            Ok(effect) => format_transaction(&FinalTransaction { height, effect }),
            Err(error) => format!("Failed at height {height}: {error}"),
        };
        output.print_result(&report, format!("{summary}\n{:#}", report["transaction"]))
    }
}

/// Fails if the transaction `digest` credited another account than `expected_account`.
fn check_credited_account(
    expected_account: Option<AccountId>,
    &(effect, digest): &(TransactionEffect, Digest),
) -> Result<()> {
    if let (Some(expected), TransactionEffect::Deposited { account }) = (expected_account, effect) {
        ensure!(
            account == expected,
            "deposit {digest} is final, but credited account {account}, not --account {expected}; \
             this happens if the owner key is replaced while the deposit is pending. Do not deposit \
             again before you have checked account {account}: its owner key can transfer the amount \
             to account {expected}"
        );
    }
    Ok(())
}

/// Returns whether `executed` has the amount and the reference of `deposit`.
fn has_same_deposit_terms(executed: &Transaction, deposit: &Transaction) -> bool {
    let get_terms = |transaction: &Transaction| {
        let IssuerCommand { operation, reference, .. } = transaction.to_issuer_command()?;
        let IssuerOperation::Deposit { amount, .. } = operation else { return None };
        Some((amount, reference))
    };
    get_terms(executed) == get_terms(deposit)
}

/// If `record` is a successful lock for less than `duration_s`, returns its account and its deadline.
fn find_short_lock(record: &TransactionRecord, duration_s: u32) -> Option<(AccountId, LedgerTime)> {
    let Transaction::Owner { command, .. } = &record.transaction else { return None };
    let OwnerOperation::Lock { lock_deadline, .. } = command.operation else { return None };
    let is_short =
        lock_deadline.max(record.ledger_clock) < compute_min_deadline(record, duration_s);
    (is_short && record.outcome.is_ok()).then_some((command.account, lock_deadline))
}

fn compute_min_deadline(record: &TransactionRecord, duration_s: u32) -> LedgerTime {
    let duration_us = u64::from(duration_s) * SECOND_US;
    record.ledger_clock.add_us(duration_us.saturating_sub(Trader::LOCK_DEADLINE_TOLERANCE_US))
}

/// A lock's deadline counts from its signing, so one that a repetition has sent may end too early.
/// Raises it only with the nonce after the lock's, because a later command may have lowered it.
async fn extend_late_lock(
    client: &Client,
    trader: &Trader,
    record: &TransactionRecord,
    duration_s: u32,
) -> Result<()> {
    let Some((account, first_deadline)) = find_short_lock(record, duration_s) else {
        return Ok(());
    };
    let lock_deadline = record.ledger_clock.add_us(u64::from(duration_s) * SECOND_US);
    let operation = OwnerOperation::SetLockDeadline { lock_deadline };
    let extension = trader.sign_operation(operation, None).await?;
    if let (Transaction::Owner { command: lock, .. }, Transaction::Owner { command, .. }) =
        (&record.transaction, &extension)
        && command.nonce == lock.nonce + 1
        && first_deadline > client.get_ledger_time().add_us(Trader::LOCK_DEADLINE_TOLERANCE_US)
        && !client.has_lock_deadline(account, lock_deadline).await?
    {
        let height = client.submit_transaction(extension).await?.height;
        eprintln!("The lock executed late, so its deadline was raised at height {height}");
    }
    Ok(())
}

/// Fails if `record` is a successful lock, and the account's deadline is less than `duration_s`
/// after it. Raising the deadline here would use a nonce that the caller may have assigned.
async fn check_lock_duration(
    client: &Client,
    record: &TransactionRecord,
    duration_s: u32,
) -> Result<()> {
    if let Some((account, lock_deadline)) = find_short_lock(record, duration_s) {
        let executed_duration_us = lock_deadline.get_us_since(record.ledger_clock);
        let min_deadline = compute_min_deadline(record, duration_s);
        let has_deadline = (client.has_lock_deadline(account, min_deadline).await)
            .context(UNREAD_OUTCOME_MESSAGE)?;
        ensure!(
            has_deadline,
            "the nonce was already used at height {} to lock this amount for {} s, so the deadline \
             was not raised; do not lock again, but run `bexley account set-lock-deadline \
             --duration-s {duration_s}`, unless `bexley account show` reports that the lock has \
             expired",
            record.height,
            executed_duration_us.div_ceil(SECOND_US)
        );
    }
    Ok(())
}

/// Sends a new nonce or `deposit_sequence` only if `journal` holds no transaction that may execute or has.
/// `lock_owner` is the signer of a lock without a chosen nonce.
pub async fn submit_once(
    client: &Client,
    mut journal: Journal,
    lock_owner: Option<&Trader>,
    sign_transaction: impl AsyncFn() -> Result<Transaction>,
) -> Result<TransactionReport> {
    let expected_account = journal.deposit_account;
    let check_outcome = |outcome: &_| check_credited_account(expected_account, outcome);
    let (mut stage, mut foreign_digest) = (journal.read_stage(check_outcome)?, None);
    let is_resumed = matches!(stage, Stage::Pending(_));
    loop {
        let pending = match std::mem::replace(&mut stage, TransactionStage::Unsigned) {
            Stage::Executed { height, outcome: (effect, digest) } => {
                let transaction = FinalTransaction { height, effect };
                return Ok(TransactionReport { transaction, digest });
            }
            Stage::Pending(mut pending) => {
                if pending.update_keys(&sign_transaction).await {
                    journal.write_stage(Stage::<_, ()>::Pending(&pending))?;
                }
                pending
            }
            Stage::Unsigned => {
                let (from_height, claim_token) = (client.get_next_height(), rand::random());
                let (transaction, replaced) = (sign_transaction().await?, Vec::new());
                // Once it is sent, the validators' refusal would not prove that it never executes.
                // The signer has checked a command with a chosen nonce, unless it may have executed.
                if !(journal.has_fixed_sequence && matches!(transaction, Transaction::Owner { .. }))
                {
                    transaction.check_text().context("nothing was sent")?;
                }
                let pending =
                    PendingTransaction { transaction, from_height, claim_token, replaced };
                journal.write_stage(Stage::<_, ()>::Pending(&pending))?;
                pending
            }
        };
        let PendingTransaction { transaction, from_height, claim_token, replaced } = pending;
        let (mut digest, lookup_digest) =
            (transaction.compute_digest(), transaction.compute_lookup_digest());
        let mut is_own = journal.claim_digest(digest, claim_token)?;
        let mut outcome = match client.resubmit_transaction(transaction.clone(), from_height).await
        {
            outcome @ (Ok(_) | Err(ClientError::TransactionFailed { .. })) => outcome,
            Err(mut error) => {
                // Another machine may have sent a payment with a chosen sequence at any height.
                let first_height =
                    if journal.has_fixed_sequence { BlockHeight(1) } else { from_height };
                if let ClientError::TransactionOutcomeUnknown { from_height, .. } = &mut error {
                    *from_height = first_height;
                }
                return Err(error).context(format!(
                    "the outcome is unknown; repeat the same command, which cannot pay twice, or \
                     run `bexley transaction show {lookup_digest} --from-height {first_height}`"
                ));
            }
        };
        let lock_digest = transaction.compute_lock_digest().filter(|_| journal.has_fixed_sequence);
        let deposit_account = journal.deposit_account.filter(|_| journal.has_fixed_sequence);
        let may_have_other_signer =
            journal.has_fixed_sequence && transaction.get_issuer_authorization().is_some();
        let read_record = async |height| {
            (client.find_sequence_consumer(&transaction, height).await)
                .context(UNREAD_OUTCOME_MESSAGE)?
                .with_context(|| format!("block {height} does not hold the payment's sequence"))
        };
        // The block may hold a replaced attempt, or one with another expiry, deadline or key.
        if let Ok(FinalTransaction { height, .. })
        | Err(ClientError::TransactionFailed { height: Some(height), .. }) = outcome
            && (!replaced.is_empty()
                || lock_digest.is_some()
                || (outcome.is_err() && deposit_account.is_some())
                || (outcome.is_ok() && (lookup_digest != digest || may_have_other_signer)))
        {
            let record = read_record(height).await?;
            let is_same_lock =
                lock_digest.is_some() && record.transaction.compute_lock_digest() == lock_digest;
            if is_same_lock
                && let Err(error) =
                    check_lock_duration(client, &record, journal.lock_duration_s).await
            {
                journal.write_stage(TransactionStage::Unsigned)?;
                return Err(error);
            }
            let is_same_deposit = deposit_account.is_some()
                && record.outcome.is_ok()
                && has_same_deposit_terms(&record.transaction, &transaction);
            // It may be another command's deposit, so its digest stays unclaimed.
            if is_same_deposit
                && let Ok(effect) = record.outcome
                && let Err(error) = check_outcome(&(effect, record.transaction.compute_digest()))
            {
                journal.write_stage(TransactionStage::Unsigned)?;
                return Err(error.context("the deposit_sequence was already used"));
            }
            if outcome.is_ok()
                || is_same_lock
                || is_same_deposit
                || replaced.contains(&record.transaction)
            {
                digest = record.transaction.compute_digest();
                is_own = journal.claim_digest(digest, claim_token)?;
                outcome =
                    (record.outcome.map(|effect| FinalTransaction { height, effect })).map_err(
                        |error| ClientError::TransactionFailed { height: Some(height), error },
                    );
            }
        }
        let mut duration_check = Ok(());
        if let (Ok(FinalTransaction { height, .. }), Some(trader)) = (&outcome, lock_owner)
            && is_own
            && is_resumed
        {
            let record = read_record(*height).await?;
            (extend_late_lock(client, trader, &record, journal.lock_duration_s).await)
                .context("the funds are locked; repeat the same command to check their deadline")?;
            duration_check = check_lock_duration(client, &record, journal.lock_duration_s).await;
        }
        match outcome {
            Ok(transaction @ FinalTransaction { height, effect })
                if is_own || journal.has_payment_id =>
            {
                if !is_own {
                    eprintln!(
                        "An earlier command has this deposit_sequence and reference; they pay once"
                    );
                }
                // If this write fails, a repetition still finds the pending transaction's outcome.
                let stage = TransactionStage::Executed { height, outcome: (effect, digest) };
                journal.write_stage(stage).ok();
                duration_check.and(check_outcome(&(effect, digest)))?;
                return Ok(TransactionReport { transaction, digest });
            }
            // Another command's payment has used the nonce, so this one needs the next.
            Ok(_)
            | Err(ClientError::TransactionFailed {
                error: TransactionError::SequenceUsed { .. },
                ..
            }) => journal.write_stage(TransactionStage::Unsigned)?,
            Err(error) => {
                journal.write_stage(TransactionStage::Unsigned)?;
                return Err(error.into());
            }
        }
        ensure!(
            foreign_digest.replace(digest) != Some(digest),
            "the nonce or deposit_sequence was already used by another command"
        );
    }
}
