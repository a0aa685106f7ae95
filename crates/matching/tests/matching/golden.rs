//! Pins the engine's output under rules versions 1 to 4, whose blocks must replay exactly.
//!
//! Release 0.3.3's engine produced the digests of versions 1 to 3, and 0.4.0's those of version 4.
//! Never change a digest or those versions' traffic.

use bexley_matching::{BookEvent, OrderEvent};
use bexley_types::{client_protocol::OrderStatus, *};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    harness::*,
    random_traffic::{add_random_options, create_auction_rules, list_related_ids},
};

pub const ACCOUNT_COUNT: u64 = 4;
pub const MARKET_COUNT: u64 = 2;

#[derive(Clone, Copy, PartialEq)]
pub enum Profile {
    /// Few orders, scarce funds and short locks, so that most errors occur.
    Shallow,
    /// More orders than one block may remove, so that removals are deferred.
    Deep,
}

pub struct Traffic {
    pub exchange: Exchange,
    rng: ChaCha8Rng,
    profile: Profile,
    previous_request: Option<Request>,
}

impl Traffic {
    pub fn new(rules_version: RulesVersion, profile: Profile, seed: u64) -> Self {
        let is_deep = profile == Profile::Deep;
        let exchange = Exchange::with_config(|config| {
            config.rules_version = rules_version;
            (config.account_count, config.market_count) =
                (ACCOUNT_COUNT as u32, MARKET_COUNT as u16);
            config.market.base_atoms_per_lot = 50;
            config.locked = Amount(if is_deep { 1_500_000 } else { 6_000 });
            config.lock_deadline = LedgerTime(3 * RECEIPT_TTL_US);
            config.parameters.max_open_orders_per_account = if is_deep { 7_000 } else { 8 };
            config.parameters.result_retention_us = SECOND_US;
        });
        Self { exchange, rng: ChaCha8Rng::seed_from_u64(seed), profile, previous_request: None }
    }

    fn draw_below(&mut self, bound: u64) -> u64 {
        self.rng.next_u64() % bound
    }

    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.draw_below(values.len() as u64) as usize]
    }

    pub fn execute_block(&mut self) {
        let is_deep = self.profile == Profile::Deep;
        let (mut payloads, mut elapsed_us) = (Vec::new(), self.draw_below(4) * 5 * MILLISECOND_US);
        if self.draw_below(10) < 6 {
            let step_us = if self.draw_below(80) == 0 { RECEIPT_TTL_US + 1 } else { SECOND_US };
            let (transactions, batch_count) = (self.create_transactions(), self.draw_below(6));
            let block =
                self.exchange.commit_settlement(step_us, &transactions, batch_count as usize);
            let timestamp = block.block.get_header().timestamp;
            elapsed_us = timestamp.get_us_since(self.exchange.get_log_time());
            payloads.push(LogPayload::Settlement(block));
        }
        let log_time = self.exchange.get_log_time().add_us(elapsed_us);
        for _ in 0..self.draw_below(3) {
            let mut requests: Vec<_> =
                (0..self.draw_below(10)).map(|_| self.create_request(log_time)).collect();
            if is_deep && self.draw_below(3) == 0 {
                requests.extend(self.create_quotes(log_time));
            }
            payloads.push(create_payload(requests));
        }
        self.exchange.execute_block(elapsed_us, payloads);
    }

    fn create_request(&mut self, log_time: Timestamp) -> Request {
        let expires_at = log_time.add_us(self.draw_below(5) * SECOND_US);
        if self.draw_below(20) == 0
            && let Some(request) = self.previous_request.take()
        {
            let expires_at = self.choose_value(&[expires_at, request.expires_at]);
            return Request { expires_at, ..request };
        }
        let account = AccountId(self.draw_below(ACCOUNT_COUNT) as u32);
        let actions = (0..=self.draw_below(2)).map(|_| self.create_action(log_time)).collect();
        let actions = self.add_options(account, actions);
        let mut request = Request { expires_at, ..self.exchange.create_request(account, actions) };
        if self.draw_below(8) == 0 {
            request.public_key = self.exchange.chain.genesis.issuer.get_public_key();
        }
        self.previous_request.insert(request).clone()
    }

    /// Before version 4, it changes nothing and draws nothing.
    fn add_options(&mut self, account: AccountId, actions: Vec<Action>) -> Vec<Action> {
        let has_options = self.exchange.chain.ledger.get_rules_version() >= RulesVersion::V4;
        let mut related_ids = Vec::new();
        let convert_action = |action: Action| match action.get_new_order().filter(|_| has_options) {
            Some(order) if related_ids.is_empty() => {
                related_ids = list_related_ids(&self.exchange, account, order);
                add_random_options(&mut self.rng, *order, 45..56, &related_ids)
            }
            Some(order) => {
                let id = order.client_order_id.0;
                add_random_options(&mut self.rng, *order, 45..56, &[id.saturating_sub(2)])
            }
            None => action,
        };
        actions.into_iter().map(convert_action).collect()
    }

    /// Returns 5,000 orders of one account that do not cross each other.
    fn create_quotes(&mut self, log_time: Timestamp) -> Vec<Request> {
        let account = AccountId(self.draw_below(ACCOUNT_COUNT) as u32);
        let expires_at = log_time.add_us((1 + self.draw_below(4)) * SECOND_US);
        let time_in_force = self.choose_value(&[
            TimeInForce::Gtc,
            TimeInForce::Gtc,
            TimeInForce::GoodTillTime { expires_at },
        ]);
        let (first_id, main_market) = (self.draw_below(8_000), self.draw_below(MARKET_COUNT));
        let create_quote = |id| {
            let (offset, lots) = (self.draw_below(9), 1 + self.draw_below(3));
            let market = MarketId(if id % 9 == 0 { 1 - main_market } else { main_market } as u16);
            let order = match id % 2 {
                0 => create_bid(id, 49 - offset, lots),
                _ => create_ask(id, 51 + offset, lots),
            };
            Action::Place(NewOrder { market, time_in_force, ..order })
        };
        let actions: Vec<_> = (first_id..first_id + 5_000).map(create_quote).collect();
        let actions = self.add_options(account, actions);
        let create_request = |actions: &[Action]| Request {
            expires_at,
            ..self.exchange.create_request(account, actions.to_vec())
        };
        actions.chunks(250).map(create_request).collect()
    }

    fn create_action(&mut self, log_time: Timestamp) -> Action {
        use {SelfTradeMode::*, TimeInForce::*};
        let is_deep = self.profile == Profile::Deep;
        let id = self.draw_below(if is_deep { 13_000 } else { 12 });
        let client_order_id = ClientOrderId(id);
        let market = MarketId(if self.draw_below(50) == 0 { 9 } else { id % 4 / 3 } as u16);
        let price_ticks = if self.draw_below(60) == 0 { 0 } else { 46 + self.draw_below(9) };
        let quantity_lots = self.draw_below(if is_deep { 1_500 } else { 15 });
        let time = log_time.add_us(self.draw_below(8) * SECOND_US);
        match self.draw_below(if is_deep { 108 } else { 100 }) {
            0..60 => Action::Place(NewOrder {
                client_order_id,
                market,
                side: self.choose_value(&[Side::Buy, Side::Sell]),
                time_in_force: self.choose_value(&[
                    Gtc,
                    Gtc,
                    GoodTillTime { expires_at: time },
                    Ioc,
                    Fok,
                    PostOnly,
                ]),
                self_trade_mode: self.choose_value(&[CancelMaker, CancelTaker, CancelBoth]),
                price_ticks,
                quantity_lots,
            }),
            60..68 => {
                let price_ticks = self.choose_value(&[price_ticks, Action::KEEP_PRICE_TICKS]);
                let total_quantity_lots = quantity_lots;
                Action::AmendTotal { client_order_id, market, price_ticks, total_quantity_lots }
            }
            68..86 => Action::Amend { client_order_id, market, price_ticks, quantity_lots },
            86..95 => Action::Cancel { client_order_id, market },
            95..98 => {
                let asset = AssetId(self.draw_below(MARKET_COUNT + 2) as u16);
                Action::Unlock { asset, amount: Amount(self.draw_below(1_000)) }
            }
            98 | 100..104 => Action::CancelAll { market: self.choose_value(&[None, Some(market)]) },
            _ => Action::ScheduleCancelAll { trigger_at: self.choose_value(&[None, Some(time)]) },
        }
    }

    fn create_transactions(&mut self) -> Vec<Transaction> {
        use {GovernanceOperation::*, MarketStatus::*};
        let account = AccountId(self.draw_below(ACCOUNT_COUNT) as u32);
        let market = MarketId(self.draw_below(MARKET_COUNT) as u16);
        let asset = AssetId(self.draw_below(MARKET_COUNT + 1) as u16);
        let duration_us = self.choose_value(&[0, 103, 200, 400, 400, 400]) * SECOND_US;
        let (choice, value) = (self.draw_below(48), self.draw_below(10));
        let chain = &self.exchange.chain;
        let has_version_2 = chain.ledger.get_rules_version() > RulesVersion::V1;
        let lock_deadline = chain.ledger.get_clock().add_us(duration_us);
        let create_command = |operation| vec![chain.create_command(account, operation)];
        let create_proposals = |operations: Vec<GovernanceOperation>| {
            let nonces = chain.ledger.get_view().next_governance_nonce..;
            let proposals = nonces.zip(operations).map(|(n, it)| GovernanceProposal::new(n, it));
            proposals.map(|proposal| chain.genesis.sign_proposal(proposal)).collect()
        };
        let set_status = |status| SetMarketStatus { market, status };
        match choice {
            0..14 => {
                create_command(OwnerOperation::Lock { asset, amount: Amount(2_000), lock_deadline })
            }
            14..17 => create_command(OwnerOperation::SetLockDeadline { lock_deadline }),
            17 => create_proposals(vec![set_status(Halted)]),
            18 => create_proposals(vec![set_status(CancelOnly)]),
            19..21 => create_proposals(vec![set_status(Halted), set_status(Open)]),
            21..37 => create_proposals(vec![set_status(Open)]),
            37 => {
                let fee_rates =
                    FeeRates { maker_ppm: value as i32 * 900 - 2_000, taker_ppm: 5_000 };
                create_proposals(vec![SetFeeRates { market, fee_rates }])
            }
            38 if has_version_2 => {
                let limits = MarketLimits {
                    min_notional: Amount(value * 10),
                    trading_key_band_ppm: Some(30_000),
                    owner_key_band_ppm: (value < 5).then_some(60_000),
                    drift_ppm_per_second: 5_000,
                };
                create_proposals(vec![SetMarketLimits { market, limits }])
            }
            39 if has_version_2 => {
                create_proposals(vec![SetReferencePrice { market, price_ticks: 45 + value }])
            }
            40..43 => {
                let public_key = chain.genesis.issuer.get_public_key();
                let key = TradingKey { public_key, expires_at: None, limits: Vec::new() };
                create_command(OwnerOperation::AddTradingKey(key))
            }
            43.. if chain.ledger.get_rules_version() >= RulesVersion::V4 => {
                create_proposals(vec![create_auction_rules(&mut self.rng, market)])
            }
            _ => Vec::new(),
        }
    }
}

/// A hash chain over the appended values.
struct Transcript(Digest);

impl Transcript {
    fn append_value(&mut self, value: &impl borsh::BorshSerialize) {
        self.0 = hash_bytes(HashDomain::RequestBatch, &encode_value(&(self.0, value)));
    }
}

/// With deferred removals, the feeds may report a closed order in any block up to its removal, so
/// `Profile::Deep` pins only each order's sequence of quantities.
fn append_events(transcript: &mut Transcript, exchange: &Exchange, profile: Profile) {
    let mut changes = Vec::new();
    for event in exchange.history.iter().flat_map(|(_, _, result)| &result.events) {
        match (*event, profile) {
            (BookEvent::Filled { fill_id, fill }, _) => transcript.append_value(&(fill_id, fill)),
            (BookEvent::LevelChanged { .. }, Profile::Deep)
            | (BookEvent::ClaimChanged { .. }, _) => {}
            (BookEvent::LevelChanged { market, side, price_ticks, quantity_lots, .. }, _) => {
                transcript.append_value(&(market, side, price_ticks, quantity_lots));
            }
            (BookEvent::OrderChanged(event), _) if event.is_rejected_repeat() => {}
            (BookEvent::OrderChanged(OrderEvent { account, order, .. }), _) => match profile {
                Profile::Shallow => transcript.append_value(&(account, order)),
                Profile::Deep if order.status == OrderStatus::Rejected => {}
                Profile::Deep => {
                    changes.push((account, order.order, order.filled_lots, order.resting_lots));
                }
            },
        }
    }
    changes.sort_by_key(|(account, terms, ..)| (*account, terms.client_order_id));
    transcript.append_value(&changes);
}

/// Returns the digests of the snapshots, the acks with their usage, the batches and the events.
fn compute_digests(rules_version: RulesVersion, profile: Profile) -> [String; 4] {
    let mut transcripts = [(); 4].map(|()| Transcript(Digest::ZERO));
    let [snapshots, acks, batches, events] = &mut transcripts;
    let (seed_count, block_count) = if profile == Profile::Deep { (3, 120) } else { (12, 400) };
    for seed in 0..seed_count {
        let mut traffic = Traffic::new(rules_version, profile, seed);
        for _ in 0..block_count {
            traffic.execute_block();
            let (engine, result) = (&traffic.exchange.engine, traffic.exchange.get_last_result());
            snapshots.append_value(&(list_chunks(engine), engine.get_next_due_time()));
            acks.append_value(&(result.list_results(), result.fill_count));
            for usage in &result.usage {
                acks.append_value(&(&usage.charges, &usage.credits, usage.unexecuted_action_count));
            }
            batches.append_value(&result.closed_batches);
        }
        let exchange = &mut traffic.exchange;
        while exchange.engine.get_next_due_time().is_some_and(|at| at <= exchange.get_log_time()) {
            exchange.execute_block(0, Vec::new());
        }
        append_events(events, exchange, profile);
    }
    transcripts.map(|transcript| transcript.0.to_string()[..16].to_owned())
}

#[test]
fn version_1_equals_the_release() {
    let digests = [Profile::Shallow, Profile::Deep].map(|it| compute_digests(RulesVersion::V1, it));
    let expected = [
        ["a909d6202e05b7fd", "0779b7bdcd1a921d", "a28e3fee93889570", "86a5137d7edde4e4"],
        ["9858b67b8c07360f", "7ae0a8f3c805eed3", "99ab5646b18503d0", "44a6a6bb8526b299"],
    ];
    assert_eq!(digests, expected);
}

#[test]
fn version_2_equals_the_release() {
    let digests = [Profile::Shallow, Profile::Deep].map(|it| compute_digests(RulesVersion::V2, it));
    let expected = [
        ["0abb93b1d70a0011", "e245c8fc722afd28", "64c3e8721471d079", "8954505be9c85406"],
        ["3ab2f0c50cd286e0", "3849cd1df3dcb7e2", "28e11380087080bb", "e28ea7cbf01c4a6a"],
    ];
    assert_eq!(digests, expected);
}

#[test]
fn version_3_equals_the_release() {
    let digests = [Profile::Shallow, Profile::Deep].map(|it| compute_digests(RulesVersion::V3, it));
    let expected = [
        ["b36a30321ac41631", "aae0191e377138af", "aa7336c1720d3c0d", "b2e6224915904ad5"],
        ["7df4040cfa32b926", "03ec65c3e06df866", "d50d9081e2abdf8e", "5e579fc73d0b09fc"],
    ];
    assert_eq!(digests, expected);
}

#[test]
fn version_4_equals_the_release() {
    let digests = [Profile::Shallow, Profile::Deep].map(|it| compute_digests(RulesVersion::V4, it));
    let expected = [
        ["cc3bb69730e3417d", "0d896aa92ce94124", "3fddf2f9fe2fa5ab", "6d0ec82c0443d6f2"],
        ["6d8472bac783c169", "2a9dbfa85964712b", "976a95b24e20824a", "b116279eaf50f0eb"],
    ];
    assert_eq!(digests, expected);
}
