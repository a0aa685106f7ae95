//! Seeded log blocks over few accounts, prices and order IDs, with scarce funds and short locks,
//! so that every rule and most errors occur.

use std::ops::Range;

use bexley_types::*;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::harness::*;

pub const ACCOUNT_COUNT: u32 = 5;
pub const MARKET_COUNT: u16 = 2;
/// From this seed on, the last two accounts are sub-accounts, and locks can be automatic.
pub const FIRST_FAMILY_SEED: u64 = 1 << 32;

/// It fails with `SettlementBacklog` or `InvalidAmount`.
pub const BACKLOG_PROBE: Action = Action::Unlock { asset: AssetId(u16::MAX), amount: Amount::ZERO };

/// Gives a third of the orders options. Most of them have a trigger within `prices`, and any may name
/// one of `related_ids`.
pub fn add_random_options(
    rng: &mut ChaCha8Rng,
    mut order: NewOrder,
    prices: Range<u64>,
    related_ids: &[u64],
) -> Action {
    if rng.random_bool(0.65) {
        return Action::Place(order);
    }
    let mut choose_id = |probability| {
        related_ids.choose(rng).filter(|_| rng.random_bool(probability)).copied().map(ClientOrderId)
    };
    let mut options =
        OrderOptions { oco_with: choose_id(0.5), replaces: choose_id(0.3), ..Default::default() };
    let direction = *TriggerDirection::ALL.choose(rng).unwrap();
    if rng.random_bool(0.65) {
        options.trigger = Some(Trigger { direction, price_ticks: rng.random_range(prices) });
    } else if order.time_in_force == TimeInForce::Ioc || rng.random_bool(0.05) {
        options.max_quote_atoms = Some(Amount(rng.random_range(0..600)));
        options.oco_with.take_if(|_| rng.random_bool(0.9));
        order.quantity_lots = *[order.quantity_lots, u64::MAX].choose(rng).unwrap();
    }
    Action::PlaceWithOptions { order, options }
}

/// Returns the IDs of the account's open orders that `order` can replace, and its own.
pub fn list_related_ids(exchange: &Exchange, account: AccountId, order: &NewOrder) -> Vec<u64> {
    let views = exchange.engine.get_trading_account(account).unwrap().open_orders;
    let orders = views
        .iter()
        .map(|view| &view.order)
        .filter(|it| (it.market, it.side) == (order.market, order.side));
    orders.chain([order]).map(|it| it.client_order_id.0).collect()
}

/// A third of the proposals remove a setting, and another third turn auctions off.
pub fn create_auction_rules(rng: &mut ChaCha8Rng, market: MarketId) -> GovernanceOperation {
    let breaker = Breaker {
        move_ppm: rng.random_range(1..50_000),
        window_us: rng.random_range(1..9) * SECOND_US,
    };
    let breaker = rng.random_bool(0.7).then_some(breaker);
    let rules = AuctionRules { duration_us: rng.random_range(1..4_000_000), breaker };
    let choices = [None, Some(AuctionRules { duration_us: 0, breaker: None }), Some(rules)];
    let market = rng.random_bool(0.5).then_some(market);
    GovernanceOperation::SetAuctionRules { market, rules: *choices.choose(rng).unwrap() }
}

pub struct RandomTraffic {
    pub exchange: Exchange,
    /// Whether a block has thousands of requests in several batches, with copies among them.
    pub has_large_blocks: bool,
    rng: ChaCha8Rng,
    has_families: bool,
}

impl RandomTraffic {
    pub fn new(seed: u64) -> Self {
        let has_families = seed >= FIRST_FAMILY_SEED;
        let exchange = Exchange::with_config(|config| {
            config.account_count = if has_families { ACCOUNT_COUNT - 2 } else { ACCOUNT_COUNT };
            config.market_count = MARKET_COUNT;
            config.market.base_atoms_per_lot = 50;
            config.locked = Amount(4_000);
            config.lock_deadline = LedgerTime(3 * RECEIPT_TTL_US);
            config.parameters.max_open_orders_per_account = 8;
            config.parameters.result_retention_us = SECOND_US;
        });
        Self {
            exchange,
            has_large_blocks: false,
            has_families,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    pub fn execute_block(&mut self) {
        if self.has_families && self.exchange.history.is_empty() {
            return self.create_family();
        }
        let (elapsed_us, payloads) = self.create_block();
        self.exchange.execute_block(elapsed_us, payloads);
    }

    /// Returns the time until the next block, and its single-action requests, often after a settlement block.
    pub fn create_block(&mut self) -> (u64, Vec<LogPayload>) {
        let mut payloads = Vec::new();
        let mut elapsed_us = self.rng.random_range(0..4) * BLOCK_INTERVAL_US / 2;
        if self.rng.random_bool(0.4) {
            let is_outage = self.rng.random_bool(0.02);
            let mut step_us = if is_outage { RECEIPT_TTL_US + 1 } else { SECOND_US };
            if self.has_families && self.rng.random_bool(0.02) {
                step_us = RECEIPT_TTL_US / 2 * self.rng.random_range(285..290);
            }
            let transactions: Vec<_> =
                (0..2).filter_map(|_| self.create_transaction()).take(1).collect();
            let max_batch_count = self.rng.random_range(0..6);
            let block = self.exchange.commit_settlement(step_us, &transactions, max_batch_count);
            elapsed_us =
                block.block.get_header().timestamp.get_us_since(self.exchange.get_log_time());
            payloads.push(LogPayload::Settlement(block));
        }
        let log_time = self.exchange.get_log_time().add_us(elapsed_us);
        let max_request_count = if self.has_large_blocks { 4_000 } else { 16 };
        let requests = (0..self.rng.random_range(0..max_request_count)).map(|_| {
            let (account, action) = match self.choose_account() {
                account if self.rng.random_bool(0.01) => (account, self.create_suspension(account)),
                account => (account, self.create_action(log_time)),
            };
            let action = action.get_new_order().map_or(action, |order| {
                let related_ids = list_related_ids(&self.exchange, account, order);
                add_random_options(&mut self.rng, *order, 47..54, &related_ids)
            });
            let has_trigger = matches!(action, Action::PlaceWithOptions { options, .. } if options.trigger.is_some());
            let expires_at = log_time.add_us(self.rng.random_range(0..5) * SECOND_US);
            let header = self.rng.random_bool(0.6).then(|| self.create_header(expires_at));
            let actions = [action].into_iter().chain(header.map(Action::Session)).collect();
            let mut request =
                Request { expires_at, ..self.exchange.create_request(account, actions) };
            // The reference has no limits on the orders of a trading key, so those keys place only stops.
            if (action.is_cancel() || has_trigger || matches!(action, Action::Unlock { .. } | Action::MoveLocked { .. }))
                && self.rng.random_bool(0.25)
            {
                request.public_key = self.choose_trading_key();
            }
            request
        });
        let mut requests: Vec<_> = requests.collect();
        for index in 0..if self.has_large_blocks { requests.len() } else { 0 } {
            if self.rng.random_bool(0.005) {
                let distance = self.choose_value(&[1, 100, 1_000]);
                requests[index] = requests[index.saturating_sub(distance)].clone();
            }
        }
        while requests.len() > 16 {
            let request_count = self.rng.random_range(0..requests.len().min(400));
            payloads.push(create_payload(requests.drain(..request_count).collect()));
        }
        for (index, account) in [(requests.len(), ALICE), (0, BOB)] {
            let probe = self.exchange.create_request(account, vec![BACKLOG_PROBE]);
            requests.insert(index, Request { expires_at: log_time, ..probe });
        }
        payloads.push(create_payload(requests));
        (elapsed_us, payloads)
    }

    fn create_family(&mut self) {
        let transactions = [0, 1].map(|nonce| {
            let operation = OwnerOperation::CreateSubaccount { name: nonce.to_string() };
            self.exchange.chain.genesis.sign_command(OwnerCommand::new(ALICE, nonce, operation))
        });
        self.exchange.advance_settlement(0, &transactions, 0);
    }

    /// The sequences vary by more than a block's duration, so many requests are late.
    fn create_header(&mut self, expires_at: Timestamp) -> SessionHeader {
        let sequence = expires_at.0 - self.choose_value(&[0, 4, 4, 4, 5, 60]) * SECOND_US;
        SessionHeader {
            session_id: SessionId(self.rng.random_range(1..4)),
            sequence,
            floor: self.choose_value(&[
                0,
                SessionHeader::RESUMING_FLOOR,
                sequence - 3 * SECOND_US,
                sequence,
            ]),
            requires_switch: self.rng.random_bool(0.1),
        }
    }

    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.rng).unwrap()
    }

    fn choose_account(&mut self) -> AccountId {
        AccountId(self.rng.random_range(0..ACCOUNT_COUNT))
    }

    /// Every account uses the same two.
    fn choose_trading_key(&mut self) -> Ed25519PublicKey {
        let unused_account = AccountId(ACCOUNT_COUNT + self.rng.random_range(0..2));
        self.exchange.chain.genesis.create_owner(unused_account).get_public_key()
    }

    /// Its `next_nonce` may be behind or ahead of the ledger's.
    fn create_suspension(&mut self, account: AccountId) -> Action {
        let (view, trading_key) =
            (self.exchange.chain.get_account(account), self.choose_trading_key());
        Action::SuspendKey {
            public_key: if self.rng.random_bool(0.1) { view.owner_key } else { trading_key },
            next_nonce: view.next_nonce.saturating_add_signed(self.rng.random_range(-2..3)),
        }
    }

    /// Occasionally returns 0 or `u64::MAX`.
    fn choose_integer(&mut self, range: Range<u64>) -> u64 {
        match self.rng.random_range(0..100) {
            0 => 0,
            1 => u64::MAX,
            _ => self.rng.random_range(range),
        }
    }

    fn create_action(&mut self, log_time: Timestamp) -> Action {
        let id = self.choose_integer(1..12);
        let client_order_id = ClientOrderId(id);
        let market = match self.rng.random_range(0..50) {
            0 => MarketId::UNLOCK,
            1..5 => MarketId(1),
            _ => MarketId((id % 4 / 3) as u16),
        };
        let (price_ticks, quantity_lots) =
            (self.choose_integer(48..53), self.choose_integer(1..15));
        let time = log_time.add_us(self.rng.random_range(0..8) * SECOND_US);
        if self.has_families && self.rng.random_bool(0.1) {
            let asset = AssetId(self.rng.random_range(0..MARKET_COUNT + 2));
            let amount = Amount(self.choose_integer(1..2_000));
            return Action::MoveLocked { recipient: self.choose_account(), asset, amount };
        }
        match self.rng.random_range(0..104) {
            0..62 => {
                use {SelfTradeMode::*, TimeInForce::*};
                let good_till_time = GoodTillTime { expires_at: time };
                Action::Place(NewOrder {
                    client_order_id,
                    market,
                    side: self.choose_value(&[Side::Buy, Side::Sell]),
                    time_in_force: self.choose_value(&[
                        Gtc,
                        Gtc,
                        good_till_time,
                        Ioc,
                        Fok,
                        PostOnly,
                    ]),
                    self_trade_mode: self.choose_value(&[CancelMaker, CancelTaker, CancelBoth]),
                    price_ticks,
                    quantity_lots,
                })
            }
            62..70 => {
                let total_quantity_lots = quantity_lots;
                let price_ticks = self.choose_value(&[price_ticks, Action::KEEP_PRICE_TICKS]);
                Action::AmendTotal { client_order_id, market, price_ticks, total_quantity_lots }
            }
            70..86 => Action::Amend { client_order_id, market, price_ticks, quantity_lots },
            86..93 => Action::Cancel { client_order_id, market },
            93..95 => Action::CancelUnfilled { client_order_id, market },
            95 => Action::CancelAll { market: self.choose_value(&[None, Some(market)]) },
            96 => Action::ScheduleCancelAll { trigger_at: self.choose_value(&[None, Some(time)]) },
            100 => Action::FenceAccount,
            101.. => Action::ScheduleSessionCancel {
                trigger_at: self.choose_value(&[None, Some(time), Some(time)]),
            },
            _ => {
                let asset = AssetId(self.rng.random_range(0..MARKET_COUNT + 2));
                Action::Unlock { asset, amount: Amount(self.choose_integer(1..1_000)) }
            }
        }
    }

    fn create_transaction(&mut self) -> Option<Transaction> {
        let (account, market) =
            (self.choose_account(), MarketId(self.rng.random_range(0..MARKET_COUNT)));
        let asset = AssetId(self.rng.random_range(0..=MARKET_COUNT));
        let duration_us = self.choose_value(&[0, 103, 200, 400, 400, 400]) * SECOND_US;
        let status = self.choose_value(&[MarketStatus::Halted, MarketStatus::CancelOnly]);
        let fee_rates =
            FeeRates { maker_ppm: self.rng.random_range(-5_000..10_000), taker_ppm: 5_000 };
        let public_key = self.choose_trading_key();
        let chain = &self.exchange.chain;
        let lock_deadline = chain.ledger.get_clock().add_us(duration_us);
        let lock = OwnerOperation::Lock { asset, amount: Amount(2_000), lock_deadline };
        let set_status = |status| GovernanceOperation::SetMarketStatus { market, status };
        if self.has_families && self.rng.random_bool(0.3) {
            let operation = match self.rng.random_bool(0.5) {
                true => OwnerOperation::EnableAutomaticLock,
                false => {
                    OwnerOperation::Transfer { recipient: account, asset, amount: Amount(2_000) }
                }
            };
            let is_transfer = matches!(operation, OwnerOperation::Transfer { .. });
            return Some(chain.create_command(if is_transfer { BOB } else { account }, operation));
        }
        Some(match self.rng.random_range(0..40) {
            0..14 => chain.create_command(account, lock),
            14..16 => {
                chain.create_command(account, OwnerOperation::SetLockDeadline { lock_deadline })
            }
            16 => chain.create_deposit(account, asset, Amount(1)),
            17 => chain.create_proposal(set_status(status)),
            18..26 => chain.create_proposal(set_status(MarketStatus::Open)),
            26 => chain.create_proposal(GovernanceOperation::SetFeeRates { market, fee_rates }),
            27 => {
                let price_ticks = self.rng.random_range(45..56);
                chain
                    .create_proposal(GovernanceOperation::SetReferencePrice { market, price_ticks })
            }
            28 => {
                let trading_key_band_ppm = Some(self.rng.random_range(1..50_000));
                let limits = MarketLimits { trading_key_band_ppm, ..MarketLimits::DEFAULT };
                chain.create_proposal(GovernanceOperation::SetMarketLimits { market, limits })
            }
            29..34 => {
                let key = TradingKey::new(public_key, None);
                chain.create_command(account, OwnerOperation::AddTradingKey(key))
            }
            34 => chain.create_command(account, OwnerOperation::RevokeTradingKey { public_key }),
            35 | 36 => {
                let head = chain.ledger.create_finalized_head();
                match head.get_market_controls(client_protocol::IdRange::NONE).guardian {
                    Some(_) => chain
                        .create_pause(Some(vec![market]), self.rng.random_range(1..4) * SECOND_US),
                    None => chain
                        .create_proposal(chain.genesis.create_guardian_operation(60 * SECOND_US)),
                }
            }
            38.. => chain.create_proposal(create_auction_rules(&mut self.rng, market)),
            _ => return None,
        })
    }
}
