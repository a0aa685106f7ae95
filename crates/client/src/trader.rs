//! Signs and submits one account's actions and ledger operations.

use std::{sync::Arc, time::Duration};

use bexley_crypto::Ed25519Signer;
use bexley_types::{
    AccountId, Action, ActionEffect, Amount, AssetId, ClientOrderId, MarketId, NewOrder,
    OptionsEffect, OrderEffect, OrderOptions, Request, RequestAck, RequestIdentity, SelfTradeMode,
    Side, SignedRequest, TimeInForce, Timestamp, client_protocol::OrderView,
};
use tokio::sync::{Mutex, oneshot};

use crate::{
    AccountCredentials, Client, ClientError, IssuedReceipt, OrderLookup, SubmitError,
    error::match_response, sign_request, subaccounts::parse_issued_receipt,
    transactions::PendingCommands,
};

const DEFAULT_REQUEST_LIFETIME: Duration = Duration::from_secs(10);

/// An action is submitted by the call, not by the first poll of its future, so actions execute in
/// call order.
pub struct Trader {
    pub(crate) client: Client,
    pub(crate) account: AccountId,
    pub(crate) signer: Arc<dyn Ed25519Signer>,
    pub(crate) request_lifetime: Duration,
    /// Serializes ledger operations, each of which reads the account's nonce.
    pub(crate) pending_commands: Mutex<PendingCommands>,
    /// As of this trader's last successful ledger operation.
    pub(crate) expected_credentials: parking_lot::Mutex<Option<AccountCredentials>>,
}

impl Trader {
    /// `signer` holds the owner key or a trading key. Unlocks and ledger operations need the former.
    pub fn new(client: Client, account: AccountId, signer: Arc<dyn Ed25519Signer>) -> Self {
        let request_lifetime = DEFAULT_REQUEST_LIFETIME;
        Self {
            client,
            account,
            signer,
            request_lifetime,
            pending_commands: Mutex::default(),
            expected_credentials: Default::default(),
        }
    }

    /// Sets how long each request is valid and retried. Matchers reject more than 60 s.
    #[must_use]
    pub fn with_request_lifetime(self, request_lifetime: Duration) -> Self {
        Self { request_lifetime, ..self }
    }

    pub fn get_account_id(&self) -> AccountId {
        self.account
    }

    /// Signs `actions` for a later submission, and so without a session header.
    pub fn sign_actions(&self, actions: Vec<Action>) -> SignedRequest {
        self.sign_request(self.create_request(actions, self.client.get_log_time()))
    }

    fn sign_request(&self, request: Request) -> SignedRequest {
        sign_request(self.signer.as_ref(), self.client.get_chain_id(), request)
    }

    /// `request_id` is random, so that processes may share an account.
    fn create_request(&self, actions: Vec<Action>, now: Timestamp) -> Request {
        let lifetime_us = self.request_lifetime.as_micros().try_into().unwrap_or(u64::MAX);
        Request {
            book_generation: self.client.get_book_generation(),
            account: self.account,
            public_key: self.signer.get_public_key(),
            request_id: rand::random(),
            expires_at: now.add_us(lifetime_us),
            actions,
        }
    }

    /// Signs `actions` in the client's session, queues them like [`Client::enqueue_request`], and
    /// returns the identity of the request, for [`Client::get_request_status`].
    pub fn enqueue_actions(
        &self,
        actions: Vec<Action>,
        on_outcome: impl FnOnce(Result<RequestAck, SubmitError>) + Send + 'static,
    ) -> RequestIdentity {
        self.enqueue_actions_at(self.client.get_log_time(), actions, on_outcome)
    }

    /// Like [`Self::enqueue_actions`], for processes that share a session and agree on its order.
    /// The sequence is `now`, unless this client has signed that or a higher one.
    pub fn enqueue_actions_at(
        &self,
        now: Timestamp,
        actions: Vec<Action>,
        on_outcome: impl FnOnce(Result<RequestAck, SubmitError>) + Send + 'static,
    ) -> RequestIdentity {
        let account_session = self.client.session.lock_account(self.account);
        let mut request = self.create_request(actions, now);
        // Older rules reject these requests, which is safer than ignoring what they ask for.
        let has_session = self.client.has_sessions()
            || account_session.requires_switch()
            || request.get_required_rules_version().get_config().has_sessions;
        let pending_sequence = has_session.then(|| account_session.add_header(&mut request, now));
        let (identity, signed) = (request.get_identity(), self.sign_request(request));
        let on_outcome = Box::new(move |outcome| {
            drop(pending_sequence);
            on_outcome(outcome);
        });
        let result = self.client.submissions.try_enqueue(signed, None, None, on_outcome);
        // The callback may submit again.
        drop(account_session);
        if let Err((on_outcome, error)) = result {
            on_outcome(Err(error));
        }
        identity
    }

    /// Executes up to 256 actions consecutively. Each succeeds or fails by itself.
    pub fn submit_actions(
        &self,
        actions: Vec<Action>,
    ) -> impl Future<Output = Result<RequestAck, SubmitError>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.enqueue_actions(actions, |outcome| drop(sender.send(outcome)));
        async { receiver.await.unwrap_or(Err(SubmitError::Timeout)) }
    }

    pub(crate) fn submit_action(
        &self,
        action: Action,
    ) -> impl Future<Output = Result<ActionEffect, ClientError>> + use<> {
        let ack = self.submit_actions(vec![action]);
        async { Ok(match_response!(ack.await?.results[..], [result] => result)??) }
    }

    fn submit_order_action(
        &self,
        action: Action,
    ) -> impl Future<Output = Result<OrderEffect, ClientError>> + use<> {
        let effect = self.submit_action(action);
        async { match_response!(effect.await?, ActionEffect::Order(effect) => effect) }
    }

    pub fn place_order(
        &self,
        order: NewOrder,
    ) -> impl Future<Output = Result<OrderEffect, ClientError>> + use<> {
        self.submit_order_action(Action::Place(order))
    }

    /// Places a stop order, one of a one-cancels-other pair, a replacement, or an order for a quote
    /// amount. It needs rules version 4.
    pub fn place_order_with_options(
        &self,
        order: NewOrder,
        options: OrderOptions,
    ) -> impl Future<Output = Result<OptionsEffect, ClientError>> + use<> {
        let effect = self.submit_action(Action::PlaceWithOptions { order, options });
        async { match_response!(effect.await?, ActionEffect::OrderWithOptions(effect) => effect) }
    }

    /// Fills at `price_cap_ticks` or better, and drops the remainder.
    pub fn place_market_order(
        &self,
        client_order_id: ClientOrderId,
        market: MarketId,
        side: Side,
        price_cap_ticks: u64,
        quantity_lots: u64,
    ) -> impl Future<Output = Result<OrderEffect, ClientError>> + use<> {
        self.place_order(NewOrder {
            client_order_id,
            market,
            side,
            time_in_force: TimeInForce::Ioc,
            self_trade_mode: SelfTradeMode::default(),
            price_ticks: price_cap_ticks,
            quantity_lots,
        })
    }

    /// Sets the order's price, and the most that it fills in all. The order is cancelled if it has
    /// already filled `total_quantity_lots`.
    pub fn amend_order_total(
        &self,
        client_order_id: ClientOrderId,
        market: MarketId,
        price_ticks: u64,
        total_quantity_lots: u64,
    ) -> impl Future<Output = Result<OrderEffect, ClientError>> + use<> {
        let action =
            Action::AmendTotal { client_order_id, market, price_ticks, total_quantity_lots };
        self.submit_order_action(action)
    }

    /// `quantity_lots` is the new remaining quantity, on top of any fill that the caller has not
    /// seen yet. To reduce an order, use [`Self::amend_order_total`].
    pub fn amend_order(
        &self,
        client_order_id: ClientOrderId,
        market: MarketId,
        price_ticks: u64,
        quantity_lots: u64,
    ) -> impl Future<Output = Result<OrderEffect, ClientError>> + use<> {
        let action = Action::Amend { client_order_id, market, price_ticks, quantity_lots };
        self.submit_order_action(action)
    }

    pub fn cancel_order(
        &self,
        client_order_id: ClientOrderId,
        market: MarketId,
    ) -> impl Future<Output = Result<(), ClientError>> + use<> {
        let effect = self.submit_action(Action::Cancel { client_order_id, market });
        async { effect.await.map(drop) }
    }

    /// Returns the number of cancelled orders. `None` selects every market. It returns
    /// `OrdersSpared` if a fault has let an order of a later call execute first, which stays open.
    pub fn cancel_all_orders(
        &self,
        market: Option<MarketId>,
    ) -> impl Future<Output = Result<u32, ClientError>> + use<> {
        self.submit_cancel_all(Action::CancelAll { market })
    }

    /// Cancels all of the account's orders, and returns their number. No order that any session of
    /// the account has signed before this call executes afterwards, as far as their clocks agree.
    pub fn fence_account(&self) -> impl Future<Output = Result<u32, ClientError>> + use<> {
        self.submit_cancel_all(Action::FenceAccount)
    }

    fn submit_cancel_all(
        &self,
        action: Action,
    ) -> impl Future<Output = Result<u32, ClientError>> + use<> {
        let effect = self.submit_action(action);
        async {
            match effect.await? {
                ActionEffect::CancelledOlder { order_count, spared_count } => {
                    Err(ClientError::OrdersSpared { order_count, spared_count })
                }
                effect => {
                    match_response!(effect, ActionEffect::Cancelled { order_count } => order_count)
                }
            }
        }
    }

    /// Replaces the time at which the matchers cancel all of the account's orders.
    pub fn schedule_cancel_all(
        &self,
        trigger_at: Option<Timestamp>,
    ) -> impl Future<Output = Result<(), ClientError>> + use<> {
        let effect = self.submit_action(Action::ScheduleCancelAll { trigger_at });
        async { effect.await.map(drop) }
    }

    /// Replaces the time at which the matchers cancel the orders of this client's session.
    pub fn schedule_session_cancel(
        &self,
        trigger_at: Option<Timestamp>,
    ) -> impl Future<Output = Result<(), ClientError>> + use<> {
        let effect = self.submit_action(Action::ScheduleSessionCancel { trigger_at });
        async { effect.await.map(drop) }
    }

    /// Returns the receipt that makes `amount` available, for [`Client::wait_for_unlock_receipt`].
    pub fn unlock_funds(
        &self,
        asset: AssetId,
        amount: Amount,
    ) -> impl Future<Output = Result<IssuedReceipt, ClientError>> + use<> {
        self.submit_funds_action(Action::Unlock { asset, amount })
    }

    pub(crate) fn submit_funds_action(
        &self,
        action: Action,
    ) -> impl Future<Output = Result<IssuedReceipt, ClientError>> + use<> {
        let (from_height, (sender, receiver)) = (self.client.get_next_height(), oneshot::channel());
        let identity = self.enqueue_actions(vec![action], |outcome| drop(sender.send(outcome)));
        async move {
            let ack = receiver.await.unwrap_or(Err(SubmitError::Timeout))?;
            parse_issued_receipt(&ack, identity.book_generation, from_height)
        }
    }

    /// See [`Client::look_up_order`].
    pub async fn look_up_order(
        &self,
        client_order_id: ClientOrderId,
    ) -> Result<OrderLookup, ClientError> {
        self.client.look_up_order(self.account, client_order_id).await
    }

    /// The earlier form of [`Self::look_up_order`]. It is [`Client::find_order`], not `Client::get_order`.
    pub async fn get_order(
        &self,
        client_order_id: ClientOrderId,
    ) -> Result<Option<OrderView>, ClientError> {
        self.client.find_order(self.account, client_order_id).await
    }
}
