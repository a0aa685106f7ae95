//! Reads. None returns a state older than one that was proven to this client before the call, and
//! none of the order log returns a stale one.

use std::{sync::Arc, time::Duration};

use bexley_types::{
    AccountId, AuctionStatusView, BalanceProof, BlockHeight, MarketId, SECOND_US, Tier,
    client_protocol::{
        AccountSelector, AccountView, LedgerView, LogPosition, MAX_BLOCK_AGE_US, OrderBookView,
        Query, Response, TradingAccountView,
    },
    compute_quorum_size,
};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    Client, ClientError, NodeConnection, NodeEndpoint, Verifier, directory::NodeGroup,
    error::match_response, evidence::check_min_height, get_wall_time,
    options::compute_failover_delay,
};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A view of the matching state, or `None` if its subject does not exist at the position.
pub(crate) type LogRead<T> = Result<(LogPosition, Option<T>), ClientError>;

/// A matcher that is cut off keeps answering, because it cannot tell that from a halted log.
fn check_log_age(position: &LogPosition) -> Result<(), ClientError> {
    let age_us = get_wall_time().get_us_since(position.log_time);
    let age = Duration::from_secs(age_us / SECOND_US);
    if age_us > MAX_BLOCK_AGE_US { Err(ClientError::StaleOrderLog { age }) } else { Ok(()) }
}

impl Client {
    pub async fn get_ledger(&self) -> Result<Arc<LedgerView>, ClientError> {
        self.directory.read_ledger().await
    }

    /// The view is one node's claim. `None` is that of f + 1 validators.
    pub async fn get_account(
        &self,
        selector: AccountSelector,
    ) -> Result<Option<AccountView>, ClientError> {
        let min_height = self.directory.settlement_height.get();
        let attempt = |node| async move {
            let query = Query::GetAccount { selector, min_height };
            let (height, account) = match_response!(
                self.directory.query_node(&node, query).await?,
                Response::Account { height, account } => (height, account)
            )?;
            check_min_height(height, min_height)?;
            self.directory.confirm_height(&node, Tier::Settlement, height).await?;
            if account.is_none() && self.get_account_credentials(selector).await?.is_some() {
                return Err(ClientError::UnexpectedResponse { expected: "an existing account" });
            }
            Ok(account.map(|view| *view))
        };
        self.directory.call_with_failover(NodeGroup::ValidatorsThenMatchers, attempt).await
    }

    pub async fn get_trading_account(&self, account: AccountId) -> LogRead<TradingAccountView> {
        self.read_log(
            |min_log_height| Query::GetTradingAccount { account, min_log_height },
            |response| {
                match_response!(
                    response, Response::TradingAccount { position, account } => (position, account)
                )
            },
        )
        .await
    }

    pub async fn get_order_book(
        &self,
        market: MarketId,
        max_level_count: u32,
    ) -> LogRead<OrderBookView> {
        self.read_log(
            |min_log_height| Query::GetOrderBook { market, max_level_count, min_log_height },
            |response| {
                match_response!(response, Response::OrderBook { position, book } => (position, book))
            },
        )
        .await
    }

    /// Returns the market's auction, if it is in one, and its breaker's prices. It needs rules version 4.
    pub async fn get_auction_status(&self, market: MarketId) -> LogRead<AuctionStatusView> {
        self.read_log(
            |min_log_height| Query::GetAuctionStatus { market, min_log_height },
            |response| match_response!(response, Response::AuctionStatus { position, status } => (position, status)),
        )
        .await
    }

    /// Fails if `position` is below `min_height`, stale, or of a closed generation.
    pub(crate) fn check_log_position(
        &self,
        position: &LogPosition,
        min_height: BlockHeight,
    ) -> Result<(), ClientError> {
        check_min_height(position.log_height, min_height)?;
        check_log_age(position)?;
        if position.book_generation < self.get_book_generation() {
            return Err(ClientError::BooksDiscarded { book_generation: position.book_generation });
        }
        Ok(())
    }

    /// Waits only for a while for the height of an ack that has no proof.
    pub(crate) async fn read_log<T>(
        &self,
        create_query: impl Fn(BlockHeight) -> Query,
        parse: impl Fn(Response) -> LogRead<Box<T>>,
    ) -> LogRead<T> {
        let (directory, create_query, parse) = (&*self.directory, &create_query, &parse);
        let read_from = |min_height| {
            directory.call_with_failover(NodeGroup::Matchers, move |node| async move {
                let response = directory.query_node(&node, create_query(min_height)).await?;
                let (position, view) = parse(response)?;
                self.check_log_position(&position, min_height)?;
                tokio::try_join!(
                    directory.confirm_height(&node, Tier::OrderLog, position.log_height),
                    directory.confirm_height(&node, Tier::Settlement, position.settlement_height),
                )?;
                Ok((position, view.map(|view| *view)))
            })
        };
        let acked_height = directory.acked_heights.get_highest();
        if acked_height <= directory.log_height.get() {
            return read_from(directory.log_height.get()).await;
        }
        // One silent node takes an `attempt_timeout` by itself.
        let ack_timeout = directory.options.attempt_timeout.saturating_mul(2);
        if let Ok(Ok(result)) = timeout(ack_timeout, read_from(acked_height)).await {
            return Ok(result);
        }
        let (position, view) = read_from(directory.log_height.get()).await?;
        if position.log_height < acked_height {
            // Either the ack or this state is wrong. Later reads no longer wait for the ack.
            directory.acked_heights.discard_from(acked_height);
            return Err(ClientError::AckNotReached {
                acked_height,
                log_height: position.log_height,
            });
        }
        Ok((position, view))
    }

    /// Returns a verified proof of `account` at a recent checkpoint, which lags the ledger.
    pub async fn get_balance_proof(&self, account: AccountId) -> Result<BalanceProof, ClientError> {
        if self.get_account(AccountSelector::Id(account)).await?.is_none() {
            return Err(ClientError::NotFound(format!("account {account}")));
        }
        let min_height = self.directory.settlement_height.get();
        let attempt = |node: NodeConnection| async move {
            let query = Query::GetBalanceProof { account };
            let response = self.directory.query_node(&node, query).await?;
            let proof = match_response!(response, Response::BalanceProof(proof) => *proof)?;
            // An old proof is valid too.
            check_min_height(proof.header.height, min_height)?;
            // The proof must hold for the requested account, whichever one the node named.
            let proof = BalanceProof { account, ..proof };
            self.directory.follow_validators(&node, proof.header.epoch).await?;
            let verify = |verifier: &Verifier| verifier.verify_balance_proof(&proof).and(Ok(proof));
            Ok(self.run_verifier(verify).await?)
        };
        // With a `snapshot_stride`, the validators that stored the checkpoint may all be down.
        self.directory.call_with_failover(NodeGroup::ValidatorsThenMatchers, attempt).await
    }

    /// Waits until a quorum of matchers has executed the settlement block `height`. Later requests
    /// can then use the accounts, locks and trading keys of that block.
    pub async fn wait_for_settlement_height(&self, height: BlockHeight) -> Result<(), ClientError> {
        let mut sets = self.directory.matcher_set.subscribe();
        let wait = async {
            loop {
                let set = sets.borrow_and_update().clone();
                let mut polls: JoinSet<_> = (set.members.iter())
                    .map(|member| self.clone().poll_settlement_height(member.into(), height))
                    .collect();
                let wait_for_quorum = async {
                    for _ in 0..compute_quorum_size(set.members.len()) {
                        polls.join_next().await;
                    }
                };
                tokio::select! {
                    () = wait_for_quorum => return,
                    _ = sets.changed() => {}
                }
            }
        };
        self.run_with_timeout(format!("the matchers to reach settlement_height {height}"), wait)
            .await
    }

    async fn poll_settlement_height(self, endpoint: NodeEndpoint, height: BlockHeight) {
        for poll_count in 0.. {
            let node = self.directory.get_connection(endpoint.clone());
            let timeout = self.directory.options.attempt_timeout;
            match node.run_with_timeout(timeout, node.get_status()).await {
                Ok(status) => {
                    if status.log_position.is_some_and(|log| log.settlement_height >= height) {
                        return;
                    }
                    sleep(POLL_INTERVAL).await;
                }
                Err(error) => {
                    self.directory.discard_if_faulty(&node, &error);
                    sleep(compute_failover_delay(poll_count)).await;
                }
            }
        }
    }
}
