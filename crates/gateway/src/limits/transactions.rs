//! Bounds the relayed transactions that have no outcome yet.
//!
//! One with a future nonce or sequence can stay pending until the call's timeout. One that the next
//! block can execute has a share of its own, so neither its successors nor other clients block it.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use bexley_api::{ApiError, ApiResult, ErrorCode};
use bexley_types::{
    AccountId, AssetId, BlockHeight, Sender, Transaction,
    client_protocol::{AccountSelector, IdRange, Query, Response},
};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep},
};

use super::AddressLimits;
use crate::{
    account_shares::{AccountShares, SharePermit},
    state::{CATCH_UP_TIMEOUT, GatewayState, query_follower},
};

const MIN_TOTAL_COUNT: usize = 4_000;
/// Each signer always has 2 exempt transactions, and all together have up to 1,024 more.
const EXEMPT_COST: usize = 8;
const HEIGHT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The owner of a nonce or a sequence.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Signer {
    Owner(AccountId),
    Issuer(AssetId),
    Governance,
    Guardian,
}

pub struct TransactionLimit {
    permits: Semaphore,
    exempt_shares: AccountShares<Signer>,
    /// The highest block of a relayed transaction. The follower may not have it yet.
    last_height: AtomicU64,
}

/// Counts as a pending transaction until it is dropped.
pub enum TransactionPermit<'a> {
    Counted { _permits: [SemaphorePermit<'a>; 2] },
    Exempt { _permit: SharePermit<Signer> },
}

impl TransactionLimit {
    pub fn new(max_address_count: usize) -> Self {
        Self {
            permits: Semaphore::new(MIN_TOTAL_COUNT.max(2 * max_address_count)),
            exempt_shares: AccountShares::default(),
            last_height: AtomicU64::new(0),
        }
    }
}

impl AddressLimits {
    /// Reads the follower only if the address or the gateway is at its limit.
    pub async fn acquire_transaction_permit(
        &self,
        state: &GatewayState,
        transaction: &Transaction,
    ) -> ApiResult<TransactionPermit<'_>> {
        let error = match self.acquire_counted_permit() {
            Ok(permit) => return Ok(permit),
            Err(error) => error,
        };
        let limit = &self.shared.transactions;
        let min_height = BlockHeight(limit.last_height.load(Relaxed));
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        let is_behind = || state.backend.get_status().settlement.height < min_height;
        let was_behind = is_behind();
        let mut signer = find_next_signer(state, transaction).await?;
        if signer.is_none() && was_behind {
            while is_behind() && Instant::now() < deadline {
                sleep(HEIGHT_POLL_INTERVAL).await;
            }
            signer = find_next_signer(state, transaction).await?;
        }
        let Some(signer) = signer else { return Err(error) };
        // Otherwise anyone could take a signer's share.
        state.backend.verify_transaction(transaction)?;
        let permit = limit.exempt_shares.acquire_cost(signer, EXEMPT_COST);
        permit.map(|_permit| TransactionPermit::Exempt { _permit }).ok_or(error)
    }

    pub fn record_transaction_height(&self, height: BlockHeight) {
        self.shared.transactions.last_height.fetch_max(height.0, Relaxed);
    }

    fn acquire_counted_permit(&self) -> ApiResult<TransactionPermit<'_>> {
        let describe_limit = |code, subject| {
            let message = format!(
                "{subject} has too many pending transactions; it takes only those with the next \
                 nonce or deposit_sequence"
            );
            ApiError::new(code, message)
        };
        let own = (self.transaction_permits.try_acquire())
            .map_err(|_| describe_limit(ErrorCode::RateLimited, "this address"))?;
        let shared = (self.shared.transactions.permits.try_acquire())
            .map_err(|_| describe_limit(ErrorCode::Unavailable, "the gateway"))?;
        Ok(TransactionPermit::Counted { _permits: [own, shared] })
    }
}

/// Returns `None` unless `transaction` names its signer's keys and next nonce or sequence.
async fn find_next_signer(
    state: &GatewayState,
    transaction: &Transaction,
) -> ApiResult<Option<Signer>> {
    let is_next = |next| transaction.get_sender_sequence() == Some(next);
    Ok(match (transaction, transaction.get_signer()) {
        (_, Some((Sender::Account(account), owner_key))) => {
            let selector = AccountSelector::Id(account);
            let query = Query::GetAccount { selector, min_height: BlockHeight(0) };
            query_follower!(state, query, Response::Account { account, .. } => account)
                .filter(|it| is_next(it.next_nonce) && it.owner_key == *owner_key)
                .map(|it| Signer::Owner(it.account))
        }
        (_, Some((Sender::Issuer(asset), issuer_key))) => {
            (state.get_ledger().await?.assets.get(usize::from(asset.0)))
                .filter(|it| {
                    is_next(it.next_deposit_sequence) && it.asset.issuer_key == *issuer_key
                })
                .map(|_| Signer::Issuer(asset))
        }
        (_, Some((Sender::Guardian, key))) => {
            let view = crate::api::settings::read_market_controls(state, IdRange::NONE).await?;
            let is_guardian = view.guardian.is_some_and(|it| it.public_key == *key);
            (is_guardian && is_next(view.next_guardian_nonce)).then_some(Signer::Guardian)
        }
        (Transaction::Governance { proposal, approvals }, _) => {
            let ledger = state.get_ledger().await?;
            let is_next = proposal.nonce == ledger.next_governance_nonce
                && approvals.iter().any(|it| ledger.governance.keys.contains(&it.public_key));
            is_next.then_some(Signer::Governance)
        }
        _ => None,
    })
}
