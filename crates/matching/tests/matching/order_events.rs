//! The events suffice to follow every order and every price level.

use std::collections::{BTreeMap, BTreeSet};

use bexley_matching::{BookEvent, CloseReason, OrderEvent, OrderEventKind, OrderId};
use bexley_types::{client_protocol::*, *};

use crate::{
    golden::{ACCOUNT_COUNT, MARKET_COUNT, Profile, Traffic},
    harness::*,
    speculation::assert_reverts_change_nothing,
};

type OrderKey = (AccountId, ClientOrderId);

/// A consumer that reads only events.
#[derive(Default)]
struct Subscriber {
    orders: BTreeMap<OrderKey, OrderView>,
    levels: BTreeMap<(MarketId, Side, u64), u64>,
    queues: BTreeMap<(MarketId, Side, u64), Vec<QueuedOrder>>,
    checksums: BTreeMap<MarketId, u64>,
    /// The lots and quote atoms of the fills that no `OrderChanged` has reported yet.
    unreported_fills: BTreeMap<OrderKey, (u64, u128)>,
    /// Of the resting orders that store one.
    order_ids: BTreeMap<OrderKey, OrderId>,
    last_order_id: Option<OrderId>,
    close_reasons: BTreeSet<CloseReason>,
}

impl Subscriber {
    fn apply_event(&mut self, event: &BookEvent) {
        if let BookEvent::LevelChanged { market, side, price_ticks, queue: change, .. } = *event {
            let queue = self.queues.entry((market, side, price_ticks)).or_default();
            let index = queue.iter().position(|it| it.priority == change.order.priority);
            assert_eq!(index.map_or(0, |index| queue[index].lots), change.previous_lots);
            match index {
                None => queue.push(change.order),
                Some(index) if change.order.lots == 0 => _ = queue.remove(index),
                Some(index) => queue[index] = change.order,
            }
            self.checksums.insert(market, change.checksum);
        }
        match *event {
            BookEvent::LevelChanged { market, side, price_ticks, quantity_lots: 0, .. } => {
                self.levels.remove(&(market, side, price_ticks)).unwrap();
            }
            BookEvent::LevelChanged { market, side, price_ticks, quantity_lots, .. } => {
                self.levels.insert((market, side, price_ticks), quantity_lots);
            }
            BookEvent::Filled { fill, .. } => {
                let maker = (fill.maker_account, fill.maker_client_order_id);
                for key in [maker, (fill.taker_account, fill.taker_client_order_id)] {
                    let (lots, quote) = self.unreported_fills.entry(key).or_default();
                    *lots += fill.quantity_lots;
                    *quote += u128::from(fill.quantity_lots * fill.price_ticks);
                }
            }
            BookEvent::OrderChanged(event) => self.apply_order_event(event),
            BookEvent::ClaimChanged { .. } => {}
        }
    }

    fn apply_order_event(&mut self, event: OrderEvent) {
        let key = (event.account, event.order.order.client_order_id);
        self.close_reasons.extend(event.close_reason);
        if let OrderEventKind::Placed { order_id } | OrderEventKind::Rejected { order_id, .. } =
            event.kind
        {
            assert!(self.last_order_id.replace(order_id) < Some(order_id), "{event:?}");
            assert!(event.order_id.is_none_or(|stored| stored == order_id), "{event:?}");
        } else {
            assert_eq!(self.order_ids.remove(&key), event.order_id);
        }
        if event.close_reason == Some(CloseReason::Rejected) {
            return assert!(event.is_rejected_repeat() || !self.orders.contains_key(&key));
        }
        let previous = self.orders.remove(&key);
        let is_placed = matches!(event.kind, OrderEventKind::Placed { .. });
        assert_eq!(previous.is_none(), is_placed, "{event:?}");
        let fills = self.unreported_fills.remove(&key).unwrap_or_default();
        assert_eq!((event.filled_lots, event.filled_quote), fills);
        assert_eq!(previous.map_or(0, |it| it.filled_lots) + fills.0, event.order.filled_lots);
        if event.close_reason.is_none() {
            self.orders.insert(key, event.order);
            self.order_ids.extend(event.order_id.map(|order_id| (key, order_id)));
        }
    }

    fn assert_equals_queues(&self, exchange: &Exchange) {
        let mut queues = BTreeMap::new();
        for market in (0..MARKET_COUNT as u16).map(MarketId) {
            let book = exchange.engine.get_book_orders(market).unwrap();
            let checksum = compute_book_checksum(book.bids.iter().chain(&book.asks));
            assert_eq!(*self.checksums.get(&market).unwrap_or(&0), checksum);
            for (side, levels) in [(Side::Buy, book.bids), (Side::Sell, book.asks)] {
                queues.extend(
                    levels.into_iter().map(|it| ((market, side, it.price_ticks), it.orders)),
                );
            }
        }
        assert!(self.queues.iter().filter(|(_, orders)| !orders.is_empty()).eq(&queues));
    }

    fn assert_equals_queries(&self, exchange: &Exchange) {
        let (mut orders, mut levels) = (BTreeMap::new(), BTreeMap::new());
        let stores_ids = exchange.engine.get_ledger().get_protocol_config().stores_order_ids;
        assert_eq!(self.order_ids.len(), if stores_ids { self.orders.len() } else { 0 });
        let mut placement_count = 0;
        for account in (0..ACCOUNT_COUNT as u32).map(AccountId) {
            for view in exchange.engine.get_sessions(account).unwrap().placements {
                let order_id = self.order_ids[&(account, view.client_order_id)];
                assert_eq!((view.log_height, view.index), (order_id.log_height, order_id.index));
                placement_count += 1;
            }
            let views = exchange.engine.get_trading_account(account).unwrap().open_orders;
            orders.extend(views.iter().map(|view| ((account, view.order.client_order_id), *view)));
        }
        for market in (0..MARKET_COUNT as u16).map(MarketId) {
            let book = exchange.engine.get_order_book(market, usize::MAX).unwrap();
            for (side, views) in [(Side::Buy, book.bids), (Side::Sell, book.asks)] {
                levels.extend(
                    views.iter().map(|it| ((market, side, it.price_ticks), it.quantity_lots)),
                );
            }
        }
        self.assert_equals_queues(exchange);
        let mut order_totals = BTreeMap::new();
        for OrderView { order, resting_lots, .. } in
            orders.values().filter(|view| view.status == OrderStatus::Resting)
        {
            *order_totals.entry((order.market, order.side, order.price_ticks)).or_default() +=
                resting_lots;
        }
        assert_eq!(placement_count, self.order_ids.len());
        assert_eq!(levels, order_totals);
        assert_eq!(self.levels, levels);
        assert!(self.orders == orders && self.unreported_fills.is_empty());
    }
}

fn list_claims(exchange: &Exchange) -> Vec<(AccountId, Vec<TradingFundsView>)> {
    let get_funds = |id| (id, exchange.engine.get_trading_account(id).unwrap().funds);
    (0..ACCOUNT_COUNT as u32).map(AccountId).map(get_funds).collect()
}

fn follow_traffic(profile: Profile, seeds: std::ops::Range<u64>) -> BTreeSet<CloseReason> {
    let mut close_reasons = BTreeSet::new();
    for seed in seeds {
        let rules_version = RulesVersion(1 + seed as u16 % RulesVersion::NEWEST.0);
        let mut traffic = Traffic::new(rules_version, profile, seed);
        let (initial_engine, mut subscriber) =
            (traffic.exchange.engine.clone(), Subscriber::default());
        for _ in 0..100 {
            let previous_claims = list_claims(&traffic.exchange);
            let settlement_height = traffic.exchange.engine.get_position().settlement_height;
            traffic.execute_block();
            let events = &traffic.exchange.get_last_result().events;
            if traffic.exchange.engine.get_position().settlement_height == settlement_height {
                let claims = list_claims(&traffic.exchange).into_iter().zip(previous_claims);
                for ((id, _), _) in claims.filter(|(claims, previous)| claims != previous) {
                    assert!(events.iter().any(|event| match *event {
                        BookEvent::OrderChanged(event) => event.account == id,
                        _ => *event == BookEvent::ClaimChanged { account: id },
                    }));
                }
            }
            events.iter().for_each(|event| subscriber.apply_event(event));
            subscriber.assert_equals_queries(&traffic.exchange);
            if seed / 4 % 2 == 1 {
                traffic.exchange.restart_engine();
            }
        }
        // It also compares the events with those of an engine that never restarted.
        assert_reverts_change_nothing(initial_engine, &traffic.exchange, 2);
        close_reasons.extend(subscriber.close_reasons);
    }
    close_reasons
}

#[test]
fn events_equal_queries_after_restores_and_reverts() {
    let close_reasons = follow_traffic(Profile::Shallow, 0..40);
    // All but `SweepLimit`.
    assert_eq!(close_reasons.len(), 11, "{close_reasons:?}");
}

#[test]
fn events_equal_queries_while_removals_are_deferred() {
    let close_reasons = follow_traffic(Profile::Deep, 0..12);
    assert_eq!(close_reasons.len(), 11, "{close_reasons:?}");
}

/// Returns the reason and the time of each order that the last block closed.
pub fn list_closes(exchange: &Exchange) -> Vec<(CloseReason, Timestamp)> {
    let events = exchange.get_last_result().events.iter();
    let closes = events.filter_map(|event| match event {
        BookEvent::OrderChanged(event) => Some((event.close_reason?, event.log_time)),
        _ => None,
    });
    closes.collect()
}

#[test]
fn mass_close_reports_its_reason_and_leaves_the_depth_at_once() {
    use CloseReason::*;
    const ORDER_COUNT: u64 = 9_000;
    for rules_version in (1..=RulesVersion::NEWEST.0).map(RulesVersion) {
        for reason in [UserCancel, ScheduledCancel, Expired, LockExpired, Halted] {
            let mut exchange = Exchange::with_config(|config| config.rules_version = rules_version);
            let expires_at = exchange.get_log_time().add_us(SECOND_US);
            let time_in_force = match reason {
                Expired => TimeInForce::GoodTillTime { expires_at },
                _ => TimeInForce::Gtc,
            };
            let create_order =
                |id| set_time_in_force(time_in_force, create_bid(id, 10 + id % 3, 1));
            exchange.submit_actions(ALICE, (0..ORDER_COUNT).map(create_order));
            match reason {
                UserCancel => _ = exchange.submit_action(ALICE, Action::CancelAll { market: None }),
                ScheduledCancel => {
                    let trigger_at = Some(expires_at);
                    exchange
                        .submit_action(ALICE, Action::ScheduleCancelAll { trigger_at })
                        .unwrap();
                    exchange.execute_block(SECOND_US, Vec::new());
                }
                Expired => _ = exchange.execute_block(SECOND_US, Vec::new()),
                LockExpired => _ = exchange.advance_settlement(86_400 * SECOND_US, &[], 0),
                _ => exchange.commit_proposal(GovernanceOperation::SetMarketStatus {
                    market: MARKET,
                    status: MarketStatus::Halted,
                }),
            }
            let expected = vec![(reason, exchange.get_log_time()); ORDER_COUNT as usize];
            assert!(list_closes(&exchange) == expected, "{reason:?}, {rules_version:?}");
            exchange.restart_engine();
            while exchange.engine.get_next_due_time().is_some() {
                assert_eq!(exchange.list_levels(Side::Buy), []);
                assert_eq!(exchange.get_order_status(ALICE, 0), Some(reason.get_status()));
                let events = &exchange.execute_block(1, Vec::new()).events;
                assert!(events.iter().all(|it| *it == BookEvent::ClaimChanged { account: ALICE }));
            }
            assert_eq!(exchange.get_claims(ALICE, QUOTE), (0, 0));
        }
    }
}

#[test]
fn each_order_reports_why_it_closed() {
    use {CloseReason::*, SelfTradeMode::*};
    let ioc = set_time_in_force(TimeInForce::Ioc, create_bid(2, 100, 9));
    let create_self_trade = |self_trade_mode| NewOrder { self_trade_mode, ..create_bid(2, 100, 5) };
    for (account, action, expected) in [
        (BOB, create_bid(2, 100, 5).to_action(), vec![Filled, Filled]),
        (BOB, ioc.to_action(), vec![Filled, IocRemainder]),
        (BOB, create_bid(2, 0, 5).to_action(), vec![Rejected]),
        (ALICE, create_ask(1, 100, 5).to_action(), vec![Rejected]),
        (ALICE, create_cancel(1), vec![UserCancel]),
        (ALICE, create_amend(1, 101, 9), vec![]),
        (ALICE, create_self_trade(CancelMaker).to_action(), vec![SelfTrade]),
        (ALICE, create_self_trade(CancelBoth).to_action(), vec![SelfTrade, SelfTrade]),
    ] {
        let mut exchange = Exchange::new();
        exchange.enter_order(ALICE, create_ask(1, 100, 5));
        _ = exchange.submit_action(account, action);
        let reasons: Vec<_> = list_closes(&exchange).iter().map(|close| close.0).collect();
        assert_eq!(reasons, expected, "{action:?}");
    }
}
