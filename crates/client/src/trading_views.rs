//! Agreed reads that a trading program can poll. They ask the matchers first, because f + 1
//! validators are hundreds of nodes, and a cancel must not need them.

use std::time::Duration;

use bexley_types::{
    AccountId, BlockHeight, Ed25519PublicKey, LedgerTime, RulesVersion, Tier, Timestamp,
    TradingKey,
    client_protocol::{AccountSelector, LedgerView, Query, Response, SessionsView},
};
use tokio::time::sleep;

use crate::{Client, ClientError, error::match_response, evidence::check_min_height};

/// The part of an account that decides whether a key can trade. It rarely changes with a fill.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TradingPermissions {
    pub owner_key: Ed25519PublicKey,
    pub trading_keys: Vec<TradingKey>,
    pub lock_deadline: LedgerTime,
    pub has_locked_funds: bool,
}

impl Client {
    /// Returns the version in the last ledger that the client has read. It is one node's claim.
    pub fn get_cached_rules_version(&self) -> RulesVersion {
        self.directory.get_cached_ledger().rules_version
    }

    /// Like [`Self::get_agreed_ledger`], but asks the validators only if the matchers are silent or behind.
    pub async fn get_trading_ledger(&self) -> Result<LedgerView, ClientError> {
        let claimed = self.get_ledger().await?;
        self.read_matchers_first(|tier, min_height| {
            self.read_agreed_ledger(&claimed, tier, min_height)
        })
        .await
    }

    /// Returns what f + 1 matchers or f + 1 validators report, or `None` for an unknown `account`.
    pub async fn get_trading_permissions(
        &self,
        account: AccountId,
    ) -> Result<Option<TradingPermissions>, ClientError> {
        let read = |tier, min_height| async move {
            let query = Query::GetAccount { selector: AccountSelector::Id(account), min_height };
            let parse = |response| {
                let (height, view) = match_response!(
                    response, Response::Account { height, account } => (height, account)
                )?;
                check_min_height(height, min_height)?;
                Ok(view.map(|view| TradingPermissions {
                    has_locked_funds: view.balances.iter().any(|balance| balance.locked.0 > 0),
                    owner_key: view.owner_key,
                    trading_keys: view.trading_keys,
                    lock_deadline: view.lock_deadline,
                }))
            };
            Ok(self.directory.read_confirmed(tier, query, parse, |a, b| a == b).await?.remove(0))
        };
        self.read_matchers_first(read).await
    }

    /// Returns the newest of f + 1 matchers' claims, or an empty view for an unknown `account`.
    pub async fn get_sessions(&self, account: AccountId) -> Result<SessionsView, ClientError> {
        let query = Query::GetSessions { account, min_log_height: BlockHeight(0) };
        let parse = |response| match_response!(response, Response::Sessions { position, sessions } => (position.log_height, sessions));
        let answers = self.directory.read_confirmed(Tier::OrderLog, query, parse, |_, _| true);
        let newest = answers.await?.into_iter().max_by_key(|(log_height, _)| *log_height);
        Ok(newest.and_then(|(_, view)| view).map(|view| *view).unwrap_or_default())
    }

    /// Waits until f + 1 matchers report a log time of at least `min_time`.
    pub async fn wait_for_log_time(&self, min_time: Timestamp) -> Result<(), ClientError> {
        let parse = |response| {
            let status = match_response!(response, Response::Status(status) => status)?;
            (status.log_position.filter(|position| position.log_time >= min_time))
                .ok_or(ClientError::UnexpectedResponse { expected: "an order log that advances" })
        };
        self.directory
            .read_confirmed(Tier::OrderLog, Query::GetStatus, parse, |_, _| true)
            .await
            .map(drop)
    }

    /// `read` takes a tier and a minimum settlement height.
    async fn read_matchers_first<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        read: impl Fn(Tier, BlockHeight) -> F,
    ) -> Result<T, ClientError> {
        let (options, min_height) =
            (&self.directory.options, self.directory.settlement_height.get());
        let read_after = |delay: Duration, read: F| async move {
            sleep(delay).await;
            read.await
        };
        let validators = read_after(options.silence_timeout, read(Tier::Settlement, min_height));
        // The last block before an outage of the validators may have reached only one node.
        let any_height = read_after(options.attempt_timeout, read(Tier::OrderLog, BlockHeight(0)));
        tokio::select! {
            result = read(Tier::OrderLog, min_height) => result,
            Ok(value) = validators => Ok(value),
            Ok(value) = any_height => Ok(value),
        }
    }
}
