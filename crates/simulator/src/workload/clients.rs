//! Traders and the issuer: orders, retries, deposits, locks, unlocks, withdrawals, refunds and reads.

use bexley_replica::{Caller, Input, Role};
use bexley_types::{
    AccountId, Action, ActionError, Amount, AssetId, BlockHeight, ClientOrderId, Deposit, KeyLimit,
    LedgerTime, MarketId, NewOrder, OrderOptions, OwnerCommand, OwnerOperation, Request,
    RequestError, RulesVersion, SelfTradeMode, Side, SignedRequest, Tier, TimeInForce, TradingKey,
    Transaction, Trigger, TriggerDirection,
    client_protocol::{AccountSelector, Query, Response},
};

use super::{FIRST_TRADER_ACCOUNT, probe::Probe};
use crate::{
    checkers::ASSET_COUNT,
    cluster::{NodeId, ProcessEvent},
    report::CheckResult,
    simulation::{Event, Simulation},
};

const MAX_ACCOUNT_COUNT: usize = 10;
/// A retry repeats one of this many last calls, or any earlier one.
const RECENT_CALL_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct Clients {
    pub is_stopped: bool,
    /// Whether requests expire by the order log's time while that is ahead, as the SDK's do.
    pub follows_log_time: bool,
    pub(super) probe: Probe,
    /// Numbers the requests and the orders.
    last_id: u64,
    submissions: Vec<Query>,
    orders: Vec<(AccountId, NewOrder)>,
    /// The greatest heights that a response has shown.
    seen_height: BlockHeight,
    seen_log_height: BlockHeight,
}

impl Simulation {
    pub fn run_client(&mut self) {
        if self.clients.is_stopped {
            return;
        }
        // One call in four is part of a burst.
        let max_delay_ms = self.random.choose_item(&[2, 250, 250, 250]);
        let delay_us = self.random.draw_duration(0..max_delay_ms);
        self.events.schedule_after(delay_us, Event::RunClient);
        let query = match self.random.draw_index(100) {
            0..45 => Query::SubmitRequest(self.generate_request()),
            45..65 => {
                let transaction = self.generate_transaction();
                Query::SubmitTransaction(Box::new(self.draw_keyed_form(transaction)))
            }
            65..85 => return self.retry_submission(),
            _ => {
                let query = self.generate_read();
                return self.send_query(query);
            }
        };
        self.clients.submissions.push(query.clone());
        self.send_query(query);
    }

    fn retry_submission(&mut self) {
        let count = self.clients.submissions.len();
        if count > 0 {
            let window = self.random.choose_item(&[RECENT_CALL_COUNT.min(count), count]);
            let query =
                self.clients.submissions[count - 1 - self.random.draw_index(window)].clone();
            let query = self.draw_retry(query);
            self.send_query(query);
        }
    }

    /// Most requests go to a member of the last epoch, and all measured ones do.
    pub fn send_query(&mut self, query: Query) {
        let role = match query {
            Query::SubmitRequest(_) | Query::GetOrderBook { .. } => Some(Role::Matcher),
            Query::SubmitTransaction(_) | Query::SubmitBatch(_) => Some(Role::Validator),
            _ => None,
        };
        let needs_member =
            role == Some(Role::Matcher) && (self.latency.is_some() || self.random.draw_bool(90));
        let set = &self.checkers.get_last_epoch().matcher_set;
        let validators = self.checkers.get_validators();
        let candidates = self.list_nodes(|node| {
            node.process.is_some()
                && (role != Some(Role::Validator) || validators.find_member(&node.key).is_some())
                && !node.is_byzantine
                && role.is_none_or(|role| node.role == role)
                && (!needs_member || set.find_member(&node.key).is_some())
        });
        if let Some(node) = self.random.choose_optional(&candidates) {
            self.send_query_to(node, query);
        }
    }

    pub fn send_query_to(&mut self, node: NodeId, query: Query) {
        let call_id = self.checkers.calls.record_call(node, query.clone());
        let caller = Caller { connection_id: self.random.draw_integer(0..4), call_id };
        let event = ProcessEvent::Input(Input::from_call(caller, query).into());
        self.schedule_process_event(node, self.get_now_us(), event);
    }

    pub fn receive_response(
        &mut self,
        node: NodeId,
        caller: Caller,
        response: Response,
    ) -> CheckResult {
        if self.verbosity > 1 {
            self.print_trace(format_args!("node {node} answers {caller:?}: {response:?}"));
        }
        if self.forward_session_response(caller, &response) {
            return Ok(());
        }
        let log_heights = self.get_process(node).log_heights;
        let query = self.checkers.check_response((node, log_heights), caller.call_id, &response)?;
        let clients = &mut self.clients;
        match (query, response) {
            (Query::SubmitRequest(signed), Response::Request(Ok(ack))) => {
                self.coverage.record_path("client.ack");
                clients.seen_log_height = clients.seen_log_height.max(ack.log_height);
                for result in &ack.results {
                    self.coverage.record_path(match result {
                        Err(ActionError::BelowMinNotional { .. }) => "client.below_min_notional",
                        Err(ActionError::OutsidePriceBand { .. }) => "client.outside_price_band",
                        Err(ActionError::KeyLimitExceeded { .. }) => "client.key_limit_exceeded",
                        _ => continue,
                    });
                }
                clients.probe.record_ack(&signed.request, &ack);
            }
            (
                _,
                Response::Account { height, .. }
                | Response::Transaction { height: Some(height), .. },
            ) => {
                clients.seen_height = clients.seen_height.max(height);
            }
            (Query::SubmitRequest(_), Response::Request(Err(RequestError::Overloaded))) => {
                self.coverage.record_path("client.overload_refusal");
            }
            (Query::SubmitRequest(_), Response::Request(Err(RequestError::LedgerStale))) => {
                self.coverage.record_path("client.stale_ledger_refusal");
            }
            (_, Response::BalanceProof(_)) => self.coverage.record_path("client.balance_proof"),
            _ => {}
        }
        Ok(())
    }

    pub(super) fn draw_trader(&mut self) -> AccountId {
        let account_count = self.checkers.balances.accounts.len() as u64;
        AccountId(self.random.draw_integer(FIRST_TRADER_ACCOUNT.into()..account_count) as u32)
    }

    pub(super) fn draw_funds(&mut self) -> (AssetId, Amount) {
        let asset = AssetId(self.random.draw_index(ASSET_COUNT) as u16);
        (asset, Amount(self.random.draw_integer(1..700_000)))
    }

    fn generate_read(&mut self) -> Query {
        let (account, clients) = (self.draw_trader(), &self.clients);
        match self.random.draw_index(4) {
            0 => Query::GetBalanceProof { account },
            1 => Query::GetOrderBook {
                market: MarketId(0),
                max_level_count: 10,
                min_log_height: clients.seen_log_height,
            },
            _ => Query::GetAccount {
                selector: AccountSelector::Id(account),
                min_height: self.random.choose_item(&[BlockHeight(0), clients.seen_height]),
            },
        }
    }

    pub fn create_order(&mut self, market: MarketId, side: Side, price_ticks: u64) -> NewOrder {
        self.clients.last_id += 1;
        NewOrder {
            client_order_id: ClientOrderId(self.clients.last_id),
            market,
            side,
            time_in_force: TimeInForce::Gtc,
            self_trade_mode: SelfTradeMode::default(),
            price_ticks,
            quantity_lots: 1,
        }
    }

    pub fn sign_request(&mut self, account: AccountId, actions: Vec<Action>) -> SignedRequest {
        self.clients.last_id += 1;
        let owner = self.genesis.create_owner(self.get_family_root(account));
        let log_time = self.checkers.chains.get_tip(Tier::OrderLog).timestamp;
        let now = match self.clients.follows_log_time {
            true => self.get_wall_time().max(log_time),
            false => self.get_wall_time(),
        };
        let request = Request {
            book_generation: self.checkers.ledger.get_book_generation(),
            account,
            public_key: owner.get_public_key(),
            request_id: self.clients.last_id,
            expires_at: now.add_us(self.random.draw_duration(500..10_000)),
            actions,
        };
        let signature = owner.sign_message(&request.create_signing_message(&self.genesis.chain_id));
        SignedRequest { request, signature }
    }

    fn generate_request(&mut self) -> SignedRequest {
        let (account, action_count) = (self.draw_trader(), self.random.draw_integer(1..4));
        let actions = (0..action_count).map(|_| self.generate_action(account)).collect();
        let mut signed = self.sign_request(account, actions);
        let (key, request) = (&self.genesis.issuer, &mut signed.request);
        let has_key =
            self.checkers.ledger.find_trading_key(account, &key.get_public_key()).is_some();
        if has_key && request.request_id.is_multiple_of(4) {
            request.public_key = key.get_public_key();
            signed.signature =
                key.sign_message(&request.create_signing_message(&self.genesis.chain_id));
        }
        signed.signature.0[0] ^= u8::from(self.random.draw_bool(2)) << 1;
        signed
    }

    fn generate_action(&mut self, account: AccountId) -> Action {
        if let Some(action) = self.draw_move(account) {
            return action;
        }
        let price_ticks = self.random.draw_integer(995..1_005);
        let quantity_lots = self.random.draw_integer(1..200);
        let own_order = self.clients.orders.iter().rfind(|(owner, _)| *owner == account);
        match (self.random.draw_index(20), own_order.map(|(_, order)| *order)) {
            (0, _) => {
                let (asset, amount) = self.draw_funds();
                Action::Unlock { asset, amount }
            }
            (1, _) => Action::CancelAll { market: None },
            (2, Some(NewOrder { client_order_id, market, .. })) => {
                Action::Cancel { client_order_id, market }
            }
            (3, Some(NewOrder { client_order_id, market, .. }))
                if quantity_lots.is_multiple_of(3)
                    && self.checkers.ledger.get_rules_version() >= RulesVersion::V4 =>
            {
                Action::CancelUnfilled { client_order_id, market }
            }
            (3, Some(NewOrder { client_order_id, market, .. })) => {
                Action::Amend { client_order_id, market, price_ticks, quantity_lots }
            }
            _ => {
                let market = MarketId(self.random.draw_index(2) as u16);
                let side = self.random.choose_item(&[Side::Buy, Side::Sell]);
                let expires_at = self.get_wall_time().add_us(self.random.draw_duration(0..3_000));
                let time_in_force = self.random.choose_weighted(&[
                    (6, TimeInForce::Gtc),
                    (2, TimeInForce::GoodTillTime { expires_at }),
                    (2, TimeInForce::Ioc),
                    (1, TimeInForce::Fok),
                ]);
                let order = self.create_order(market, side, price_ticks);
                let order = NewOrder { time_in_force, quantity_lots, ..order };
                let options = self.draw_order_options(account, &order);
                self.clients.orders.push((account, order));
                Action::create_placement(order, options)
            }
        }
    }

    /// From rules version 4, a third of the orders have options.
    fn draw_order_options(&mut self, account: AccountId, order: &NewOrder) -> OrderOptions {
        if self.checkers.ledger.get_rules_version() < RulesVersion::V4 || !self.random.draw_bool(33)
        {
            return OrderOptions::default();
        }
        let related_id = (self.clients.orders.iter())
            .rfind(|(owner, it)| {
                (*owner, it.market, it.side) == (account, order.market, order.side)
            })
            .map(|(_, it)| it.client_order_id);
        let direction = self.random.choose_item(&TriggerDirection::ALL);
        let trigger =
            Some(Trigger { direction, price_ticks: self.random.draw_integer(995..1_005) });
        let max_quote_atoms = Some(Amount(self.random.draw_integer(500..200_000)));
        let none = OrderOptions::default();
        match (self.random.draw_index(4), order.time_in_force) {
            (0, _) => OrderOptions { trigger, ..none },
            (1, _) => OrderOptions { trigger, oco_with: related_id, ..none },
            (_, TimeInForce::Ioc) => OrderOptions { max_quote_atoms, ..none },
            _ => OrderOptions { replaces: related_id, ..none },
        }
    }

    fn generate_transaction(&mut self) -> Transaction {
        if let Some(pause) = self.draw_pause() {
            return pause;
        }
        let (account, (asset, amount)) = (self.draw_trader(), self.draw_funds());
        let lock_duration_us =
            self.genesis.header.parameters.receipt_ttl_us * self.random.draw_integer(0..12) / 4;
        let lock_deadline = LedgerTime(self.checkers.balances.clock_us + lock_duration_us);
        let operation = match self.random.draw_index(13) {
            11.. if self.checkers.ledger.get_protocol_config().has_issuer_commands => {
                return self.generate_issuer_command(asset);
            }
            10 if self.checkers.ledger.get_protocol_config().has_order_limits => {
                let limits = vec![KeyLimit { market: MarketId(0), max_quantity_lots: 150 }];
                let public_key = self.genesis.issuer.get_public_key();
                OwnerOperation::AddTradingKey(TradingKey { public_key, expires_at: None, limits })
            }
            0..2 => return self.generate_deposit(asset, amount),
            2..4 => self.generate_withdrawal(asset, amount),
            4 => OwnerOperation::Transfer { recipient: AccountId(0), asset, amount },
            5..7 => OwnerOperation::SetLockDeadline { lock_deadline },
            _ => OwnerOperation::Lock { asset, amount, lock_deadline },
        };
        let operation = self.draw_family_operation().unwrap_or(operation);
        let next_nonce = self.checkers.balances.accounts[account.0 as usize].next_nonce;
        let nonce = next_nonce + u64::from(self.random.draw_bool(10));
        let command = OwnerCommand::new(account, nonce, operation);
        self.genesis.sign_command_as(self.get_family_root(account), command)
    }

    /// Only asset 0 opens accounts, so that its sequence orders them as `create_owner` expects.
    /// Sub-accounts would break that order.
    fn generate_deposit(&mut self, asset: AssetId, amount: Amount) -> Transaction {
        let account_count = self.checkers.balances.accounts.len();
        let may_open = account_count < MAX_ACCOUNT_COUNT && !self.scenario.has_families;
        let account = match asset == AssetId(0) && may_open {
            true => AccountId(account_count as u32),
            false => self.draw_trader(),
        };
        let deposit_sequence = self.checkers.balances.next_deposit_sequences[usize::from(asset.0)];
        let owner_key = self.genesis.create_owner(self.get_family_root(account)).get_public_key();
        self.genesis.sign_deposit(Deposit { asset, deposit_sequence, owner_key, amount })
    }
}
