//! Bounds the unanswered requests of an address, over all their keys.
//!
//! Anyone can generate keys or replay other accounts' requests, and each key has its own share of the
//! matchers' connections. So all keys of an address also count against one share. Only a key that the
//! follower's ledger lists may exceed that, by a second share.

use std::{collections::HashSet, net::IpAddr, time::Duration};

use bexley_api::{ApiError, ApiResult, ErrorCode};
use bexley_types::{
    AccountId, Ed25519PublicKey, Request, Timestamp,
    client_protocol::{AccountSelector, CallError, Query, Response},
};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    time::{Instant, sleep, timeout},
};

use crate::{
    Backend,
    account_shares::{AccountShares, SharePermit},
};

/// Bounds the time for which a revoked key still counts as listed.
const CACHE_LIFETIME: Duration = Duration::from_secs(10);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// A request is still relayed after its connection closes. Each matcher delays a refusal by up to 1 s.
const ABANDONED_PERMIT_LIFETIME: Duration = Duration::from_secs(5);
/// The address's rate limit alone keeps such requests far below the matchers' limit on refusals.
const MAX_EXEMPT_COST: usize = 1;

/// An address, and whether the request only cancels.
type AddressKey = (IpAddr, bool);
type ListedKeys = HashSet<(AccountId, Ed25519PublicKey)>;

#[derive(Default)]
pub struct UnlistedKeyLimit {
    shares: AccountShares<AddressKey>,
    /// For listed keys, once the address's part of `shares` is full.
    overflow_shares: AccountShares<AddressKey>,
    /// The cache's creation time, and its keys.
    listed_keys: Mutex<Option<(Instant, ListedKeys)>>,
}

/// If it is dropped without `release_share`, it counts for another `ABANDONED_PERMIT_LIFETIME`.
pub struct RelayPermit(Option<SharePermit<AddressKey>>);

impl UnlistedKeyLimit {
    /// Queries the follower only if the share of `address` is full.
    pub async fn acquire_permit(
        &self,
        backend: &dyn Backend,
        address: IpAddr,
        request: &Request,
    ) -> ApiResult<RelayPermit> {
        let (address_key, cost) =
            ((address, request.is_cancel_only()), request.estimate_refusal_cost());
        if let Some(permit) = self.shares.acquire_cost(address_key, cost) {
            return Ok(RelayPermit(Some(permit)));
        }
        let key = (request.account, request.public_key);
        if !self.access_cache(|keys| keys.contains(&key)) {
            // A follower that cannot tell must not stop the relay.
            if is_key_unlisted(backend, request, backend.get_current_time()).await {
                let message = "the gateway's ledger does not list public_key for the account, \
                    and this address has too many unanswered requests";
                return Err(ApiError::new(ErrorCode::RateLimited, message));
            }
            self.access_cache(|keys| keys.insert(key));
        }
        match self.overflow_shares.acquire_cost(address_key, cost) {
            None if cost > MAX_EXEMPT_COST => {
                let message = "this address has too many unanswered requests";
                Err(ApiError::new(ErrorCode::RateLimited, message))
            }
            permit => Ok(RelayPermit(permit)),
        }
    }

    fn access_cache(&self, access: impl FnOnce(&mut ListedKeys) -> bool) -> bool {
        let mut cache = self.listed_keys.lock();
        cache.take_if(|(created_at, _)| created_at.elapsed() > CACHE_LIFETIME);
        access(&mut cache.get_or_insert_with(|| (Instant::now(), ListedKeys::new())).1)
    }
}

/// Returns the keys of `account` that are valid until `min_expiry`, or `None` if the follower is
/// syncing or blocked.
pub async fn list_valid_keys(
    backend: &dyn Backend,
    account: AccountId,
    min_expiry: Timestamp,
) -> Option<Vec<Ed25519PublicKey>> {
    let selector = AccountSelector::Id(account);
    let query = Query::GetAccount { selector, min_height: Default::default() };
    match timeout(LOOKUP_TIMEOUT, backend.query(query)).await {
        Ok(Response::Account { account: Some(view), .. }) => {
            let keys = view.trading_keys.iter();
            let keys = keys.filter(|key| key.expires_at.is_none_or(|time| time >= min_expiry));
            Some(keys.map(|key| key.public_key).chain([view.owner_key]).collect())
        }
        Ok(Response::Error(CallError::Syncing)) | Err(_) => None,
        Ok(_) => Some(Vec::new()),
    }
}

/// Returns `false` also if the follower cannot tell.
pub async fn is_key_unlisted(backend: &dyn Backend, request: &Request, now: Timestamp) -> bool {
    let keys = list_valid_keys(backend, request.account, now).await;
    keys.is_some_and(|keys| !keys.contains(&request.public_key))
}

impl RelayPermit {
    /// Call it once the request has an outcome.
    pub fn release_share(mut self) {
        self.0.take();
    }
}

impl Drop for RelayPermit {
    fn drop(&mut self) {
        if let Some(permit) = self.0.take()
            && let Ok(runtime) = Handle::try_current()
        {
            runtime.spawn(async move {
                sleep(ABANDONED_PERMIT_LIFETIME).await;
                drop(permit);
            });
        }
    }
}
