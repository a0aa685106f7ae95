//! Reads that no proof covers, but that money depends on. Each needs equal answers from f + 1
//! members of a committee, of which at least one is honest.

use std::{pin::pin, time::Duration};

use bexley_types::{
    AccountId, AssetId, BlockHeight, Ed25519PublicKey, LedgerTime, MAX_MATCHER_COUNT, Member,
    ProtocolConfig, RequestError, SignedRequest, Tier,
    client_protocol::{
        AccountSelector, AccountView, CallError, IdRange, LedgerView, Query, Response,
    },
    compute_fault_limit,
};
use futures_util::{StreamExt, stream};
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use crate::{
    Client, ClientError, NodeEndpoint,
    directory::{Directory, compute_retry_delay},
    error::match_response,
    ledger_pages::PageRead,
    options::compute_failover_delay,
};

/// A larger committee is read over temporary connections, this many at a time.
const MAX_CONCURRENT_READ_COUNT: usize = MAX_MATCHER_COUNT;

/// The part of an account that a transaction is signed against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountCredentials {
    pub account: AccountId,
    pub owner_key: Ed25519PublicKey,
    pub next_nonce: u64,
}

impl From<AccountView> for AccountCredentials {
    fn from(AccountView { account, owner_key, next_nonce, .. }: AccountView) -> Self {
        Self { account, owner_key, next_nonce }
    }
}

/// The part of an asset that a deposit is signed against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IssuerCredentials {
    pub issuer_key: Ed25519PublicKey,
    pub next_deposit_sequence: u64,
}

impl Client {
    /// Returns what f + 1 validators report, or `None` if they report no such account.
    pub async fn get_account_credentials(
        &self,
        selector: AccountSelector,
    ) -> Result<Option<AccountCredentials>, ClientError> {
        let min_height = self.directory.settlement_height.get();
        self.read_from_validators(create_credentials_query(selector, min_height), parse_credentials)
            .await
    }

    /// Returns whether f + 1 validators report a `lock_deadline` of at least `min_deadline`.
    pub async fn has_lock_deadline(
        &self,
        account: AccountId,
        min_deadline: LedgerTime,
    ) -> Result<bool, ClientError> {
        let min_height = self.directory.settlement_height.get();
        let query = create_credentials_query(AccountSelector::Id(account), min_height);
        self.read_from_validators(query, |response| {
            let (height, view) =
                match_response!(response, Response::Account { height, account } => (height, account))?;
            Ok((height, view.is_some_and(|view| view.lock_deadline >= min_deadline)))
        })
        .await
    }

    /// Returns the account of `owner_key`. If the validators do not answer, it takes that of f + 1
    /// matchers, so that a cancel needs no validator.
    pub async fn find_account_id(
        &self,
        owner_key: Ed25519PublicKey,
    ) -> Result<Option<AccountId>, ClientError> {
        let selector = AccountSelector::OwnerKey(owner_key);
        let read_from_matchers = async {
            sleep(self.directory.options.silence_timeout).await;
            let query = create_credentials_query(selector, BlockHeight(0));
            let parse = |response| Ok(parse_credentials(response)?.1.map(|it| it.account));
            let answers =
                self.directory.read_confirmed(Tier::OrderLog, query, parse, |a, b| a == b);
            answers.await.ok()?[0]
        };
        tokio::select! {
            result = self.get_account_credentials(selector) => Ok(result?.map(|it| it.account)),
            Some(account) = read_from_matchers => Ok(Some(account)),
        }
    }

    /// Returns what f + 1 validators report, or `None` if they report that `asset` is not listed.
    pub async fn get_issuer_credentials(
        &self,
        asset: AssetId,
    ) -> Result<Option<IssuerCredentials>, ClientError> {
        let min_height = self.directory.settlement_height.get();
        let read = PageRead::for_asset(asset);
        self.read_from_validators(read.create_query(min_height), |response| {
            let ledger = read.parse_view(response)?;
            let credentials = ledger.assets.first().map(|view| IssuerCredentials {
                issuer_key: view.asset.issuer_key,
                next_deposit_sequence: view.next_deposit_sequence,
            });
            Ok((ledger.height, credentials))
        })
        .await
    }

    /// Waits until `signed` expires. Returns `true` if f + 1 matchers then report that it never
    /// executed, and `false` if it did, or if that can no longer be known.
    pub async fn confirm_request_expiry(&self, signed: &SignedRequest) -> bool {
        let expires_at = signed.request.expires_at;
        let retention_end = expires_at.add_us(self.get_genesis().parameters.result_retention_us);
        sleep(Duration::from_micros(expires_at.get_us_since(self.get_log_time()))).await;
        let parse = |response| match response {
            Response::Request(Err(RequestError::Expired { log_time })) if log_time > expires_at => {
                Ok(log_time < retention_end)
            }
            Response::Request(Ok(_) | Err(RequestError::OutcomeUnknown { .. })) => Ok(false),
            _ => Err(ClientError::UnexpectedResponse { expected: "an ack or Expired" }),
        };
        let query = Query::SubmitRequest(signed.clone());
        let answers = self.directory.read_confirmed(Tier::OrderLog, query, parse, |a, b| a == b);
        answers.await.is_ok_and(|answers| answers[0])
    }

    /// A node that understates the version would obtain transactions without an expiry, so `false`
    /// needs f + 1 validators.
    pub(crate) async fn has_rule(
        &self,
        is_set: fn(&ProtocolConfig) -> bool,
    ) -> Result<bool, ClientError> {
        if is_set(self.directory.get_cached_ledger().rules_version.get_config()) {
            return Ok(true);
        }
        self.check_ledger_condition(PageRead::SUMMARY, |ledger| {
            is_set(ledger.rules_version.get_config())
        })
        .await
    }

    /// Returns the value that `condition` has on the ledgers of f + 1 validators.
    pub(crate) async fn check_ledger_condition(
        &self,
        read: PageRead,
        condition: impl Fn(&LedgerView) -> bool,
    ) -> Result<bool, ClientError> {
        let min_height = self.directory.settlement_height.get();
        self.read_from_validators(read.create_query(min_height), |response| {
            read.parse_view(response).map(|ledger| (ledger.height, condition(&ledger)))
        })
        .await
    }

    /// Like `read_from_validators`, but once those are silent it also takes the answer of f + 1 matchers,
    /// whose ledger may be older. It serves only a safeguard that must work without validators.
    pub(crate) async fn read_from_either_committee<T: PartialEq>(
        &self,
        query: Query,
        parse: impl Fn(Response) -> Result<(BlockHeight, T), ClientError>,
    ) -> Option<T> {
        let read_from_matchers = async {
            sleep(self.directory.options.silence_timeout).await;
            let answers =
                (self.directory)
                    .read_confirmed(Tier::OrderLog, query.clone(), &parse, |a, b| a.1 == b.1);
            answers.await.ok()?.pop().map(|(_, value)| value)
        };
        tokio::select! {
            Ok(value) = self.read_from_validators(query.clone(), &parse) => Some(value),
            Some(value) = read_from_matchers => Some(value),
            else => None,
        }
    }

    /// Returns whether `owner_key` is known to own no account. See `read_from_either_committee`.
    pub(crate) async fn is_owner_key_unused(&self, owner_key: Ed25519PublicKey) -> bool {
        let min_height = self.directory.settlement_height.get();
        let query = create_credentials_query(AccountSelector::OwnerKey(owner_key), min_height);
        self.read_from_either_committee(query, parse_credentials).await == Some(None)
    }

    /// Later reads start at the lowest of the answers' heights, which an honest validator has reached.
    pub(crate) async fn read_from_validators<T: PartialEq>(
        &self,
        query: Query,
        parse: impl Fn(Response) -> Result<(BlockHeight, T), ClientError>,
    ) -> Result<T, ClientError> {
        let answers =
            self.directory.read_confirmed(Tier::Settlement, query, parse, |a, b| a.1 == b.1);
        let lowest = answers.await?.into_iter().min_by_key(|(height, _)| *height);
        let (height, value) = lowest.expect("f + 1 is at least 1");
        self.directory.settlement_height.raise_to(height);
        Ok(value)
    }
}

/// Reads an account without its balances.
fn create_credentials_query(selector: AccountSelector, min_height: BlockHeight) -> Query {
    Query::GetAccountPage { selector, assets: IdRange::NONE, min_height }
}

fn parse_credentials(
    response: Response,
) -> Result<(BlockHeight, Option<AccountCredentials>), ClientError> {
    match_response!(response, Response::Account { height, account } => (height, account.map(|view| (*view).into())))
}

impl Directory {
    /// Sends `query` to the members of `tier`, and returns f + 1 answers that satisfy `is_equal`.
    pub async fn read_confirmed<T>(
        &self,
        tier: Tier,
        query: Query,
        parse: impl Fn(Response) -> Result<T, ClientError>,
        is_equal: fn(&T, &T) -> bool,
    ) -> Result<Vec<T>, ClientError> {
        let decide = |answers: &mut Vec<T>, fault_limit| {
            let answer = answers.pop()?;
            let is_confirming = |other: &T| is_equal(other, &answer);
            let is_decided = answers.iter().filter(|it| is_confirming(it)).count() == fault_limit;
            if is_decided {
                answers.retain(is_confirming);
            }
            answers.push(answer);
            is_decided.then(|| std::mem::take(answers))
        };
        self.read_until_decided(tier, query, parse, decide).await
    }

    /// Sends `query` to the members of `tier` in rounds. After each answer, `decide` gets those of
    /// the round so far, and f.
    pub async fn read_until_decided<T, R>(
        &self,
        tier: Tier,
        query: Query,
        parse: impl Fn(Response) -> Result<T, ClientError>,
        decide: impl Fn(&mut Vec<T>, usize) -> Option<R>,
    ) -> Result<R, ClientError> {
        let mut last_error = ClientError::UnexpectedResponse { expected: "equal on f + 1 nodes" };
        let read_rounds = async {
            let mut round_count = 0;
            loop {
                let endpoints = self.list_shuffled_members(tier);
                let member_count = endpoints.len();
                let reads = stream::iter(endpoints)
                    .map(|endpoint| self.query_member(endpoint, &query, member_count));
                let mut responses = pin!(reads.buffer_unordered(MAX_CONCURRENT_READ_COUNT));
                let mut answers = Vec::new();
                while let Some(response) = responses.next().await {
                    match response.and_then(&parse) {
                        Ok(answer) => {
                            answers.push(answer);
                            if let Some(result) =
                                decide(&mut answers, compute_fault_limit(member_count))
                            {
                                return result;
                            }
                        }
                        Err(error) => last_error = error,
                    }
                }
                sleep(compute_retry_delay(&last_error, round_count)).await;
                round_count += 1;
            }
        };
        let result = timeout(self.options.operation_timeout, read_rounds).await;
        result.map_err(|_| ClientError::Unavailable {
            timeout: self.options.operation_timeout,
            last_error: Box::new(last_error),
        })
    }

    fn list_shuffled_members(&self, tier: Tier) -> Vec<NodeEndpoint> {
        let list_endpoints = |members: &[Member]| members.iter().map(Into::into).collect();
        let mut endpoints: Vec<_> = match tier {
            Tier::Settlement => list_endpoints(self.get_validators().get_members()),
            Tier::OrderLog => list_endpoints(&self.get_matcher_set().members),
        };
        endpoints.shuffle(&mut rand::rng());
        endpoints
    }

    /// Waits for a member that is below the query's minimum height.
    async fn query_member(
        &self,
        endpoint: NodeEndpoint,
        query: &Query,
        member_count: usize,
    ) -> Result<Response, ClientError> {
        let node = match member_count <= MAX_CONCURRENT_READ_COUNT {
            true => self.get_connection(endpoint),
            false => self.open_connection(endpoint),
        };
        let query_until_current = async {
            let mut retry_count = 0;
            loop {
                match node.query(query.clone()).await {
                    Err(ClientError::Call(CallError::Behind { .. })) => retry_count += 1,
                    result => return result,
                }
                sleep(compute_failover_delay(retry_count)).await;
            }
        };
        let result = node.run_with_timeout(self.options.attempt_timeout, query_until_current).await;
        result.inspect_err(|error| self.discard_if_faulty(&node, error))
    }
}
