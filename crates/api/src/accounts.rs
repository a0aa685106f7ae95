//! Accounts, orders, and the results of relayed requests and transactions.

use std::collections::BTreeMap;

use bexley_client::FinalTransaction;
use bexley_types::{
    self as types, AccountId, ActionEffect, BlockHeight, TransactionEffect,
    client_protocol::{AccountView, LogPosition, OrderView, TradingAccountView},
};

use super::{
    CloseReason, LedgerTime, OrderStatus, SelfTradeMode, Side, TimeInForce, TriggerDirection,
    Uint64, json_types,
};
use crate::error::{get_variant_name, list_variant_fields};

json_types! {
    pub struct Account {
        pub account: u32,
        /// The settlement height of the ledger's fields.
        pub height: Uint64,
        /// The order log height of the matchers' fields. It is 0 if the order log is halted and the
        /// gateway cannot read it: `locked` is then the ledger's, and `reserved` and `pending` are 0.
        pub log_height: Uint64,
        /// The time of that order log block.
        pub log_time_us: Uint64,
        /// The last settlement block that the matchers' fields reflect. It can be above `height`.
        pub log_settlement_height: Uint64,
        pub owner_key: String,
        pub next_nonce: Uint64,
        pub lock_deadline_ledger_us: LedgerTime,
        /// The same value as `lock_deadline_ledger_us`. It is not a Unix time.
        #[schema(deprecated)]
        pub lock_deadline_us: Uint64,
        pub trading_keys: Vec<TradingKey>,
        /// Ascending by asset.
        pub balances: Vec<Balance>,
        /// When the scheduled cancel-all runs, in log time.
        pub cancel_all_time_us: Option<Uint64>,
        pub fee_tier: Option<FeeTier>,
    }

    /// The account pays the lower of these rates and each market's.
    #[derive(Copy)]
    pub struct FeeTier {
        pub tier: u8,
        /// Negative for a rebate.
        pub maker_fee_ppm: i32,
        pub taker_fee_ppm: u32,
    }

    pub struct KeyLimit {
        pub market: u16,
        /// The largest quantity of one order.
        pub max_quantity_lots: Uint64,
    }

    pub struct TradingKey {
        pub public_key: String,
        pub expires_at_us: Option<Uint64>,
        /// The only markets in which the key places orders. An empty list permits every market.
        pub limits: Vec<KeyLimit>,
    }

    /// In atoms. `locked - reserved - pending` can back a new order.
    pub struct Balance {
        pub asset: u16,
        pub available: Uint64,
        pub locked: Uint64,
        /// The part of `locked` that open orders hold.
        pub reserved: Uint64,
        /// The part of `locked` that unsettled receipts will debit.
        pub pending: Uint64,
    }

    pub struct Order {
        pub client_order_id: Uint64,
        pub market: u16,
        pub side: Side,
        pub time_in_force: TimeInForce,
        /// Set for `good_till_time`.
        pub expires_at_us: Option<Uint64>,
        pub self_trade_mode: SelfTradeMode,
        pub price_ticks: Uint64,
        /// The filled plus the remaining quantity, as of the last place or amend.
        pub quantity_lots: Uint64,
        /// Matched, whether or not it has settled.
        pub filled_lots: Uint64,
        pub resting_lots: Uint64,
        pub status: OrderStatus,
        /// Set only in an `orders_update`, for an order that has closed.
        #[serde(default)]
        pub close_reason: Option<CloseReason>,
        /// Present while the order is `untriggered`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub trigger: Option<Trigger>,
        /// The other order of its one-cancels-other pair. Only an `untriggered` order shows it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub oco_with: Option<Uint64>,
    }

    #[derive(Copy)]
    pub struct Trigger {
        pub direction: TriggerDirection,
        pub price_ticks: Uint64,
    }

    /// Orders of one account, as of an order log block.
    pub struct OrderList {
        pub account: u32,
        /// The order log height.
        pub sequence: Uint64,
        pub time_us: Uint64,
        pub orders: Vec<Order>,
    }

    pub struct OrderLookup {
        /// The order log height.
        pub sequence: Uint64,
        pub time_us: Uint64,
        /// Null is definite for a request once `time_us` is past its `expires_at`, and until
        /// `result_retention_us` after that, if `sequence >> 40` is its `book_generation`.
        pub order: Option<Order>,
        /// The lookup has considered every order that closed after this time. Whether an earlier one
        /// had this ID is unknown.
        #[serde(default)]
        pub absent_after_us: Option<Uint64>,
    }

    /// One matcher's claim that the request is final in the order log.
    pub struct RequestAck {
        pub log_height: Uint64,
        /// One per action.
        pub results: Vec<ActionResult>,
    }

    #[serde(tag = "type")]
    pub enum ActionResult {
        /// A place or an amend. Its fills start at `first_fill_sequence` of its market.
        Order {
            filled_lots: Uint64,
            resting_lots: Uint64,
            first_fill_sequence: Uint64,
            fill_count: u32,
            /// The value of the fills in atoms of the quote asset, before fees. Present for an order
            /// with options.
            #[serde(default, skip_serializing_if = "Option::is_none")]
            filled_quote: Option<Uint64>,
            /// What the order in `replaces` had filled, or 0. Present for an order with options.
            #[serde(default, skip_serializing_if = "Option::is_none")]
            replaced_filled_lots: Option<Uint64>,
        },
        Cancelled {
            order_count: u32,
            /// Present if a late cancel-all or fence left orders of later requests of its session open.
            #[serde(default, skip_serializing_if = "Option::is_none")]
            spared_count: Option<u32>,
        },
        CancelScheduled,
        UnlockIssued { receipt_sequence: Uint64 },
        KeySuspended,
        MoveIssued { receipt_sequence: Uint64 },
        /// The action changed nothing. `reason` is stable, such as `insufficient_funds`.
        Error {
            reason: String,
            message: String,
            /// The error's fields, such as `required` and `spendable`.
            #[serde(default)]
            details: BTreeMap<String, String>,
        },
    }

    pub struct TransactionResult {
        /// The final block that holds the transaction.
        pub height: Uint64,
        /// Set for a deposit, and for the creation of a sub-account.
        pub account: Option<u32>,
        /// Set for a listing of an asset.
        pub asset: Option<u16>,
        /// Set for a listing of a market.
        pub market: Option<u16>,
        /// Set for a withdrawal, from rules version 2 on.
        pub payout_sequence: Option<Uint64>,
    }

    /// A transaction that a final block executed.
    pub struct TransactionLookup {
        pub digest: String,
        #[serde(flatten)]
        pub result: TransactionResult,
        /// The time of the block.
        pub time_us: Uint64,
        /// Null if it succeeded.
        pub failure_reason: Option<String>,
        /// In hexadecimal, the Borsh encoding of the block's `BlockHeader`, its
        /// `Vec<ExecutedTransaction>` and its `FinalityProof`.
        pub proof: String,
    }

    pub struct DemoKey {
        /// The Ed25519 seed of a funded account, in hexadecimal. It also issues the demo's assets.
        pub seed: String,
    }
}

impl Account {
    pub fn new(
        (height, view): (BlockHeight, &AccountView),
        (position, trading): (LogPosition, Option<&TradingAccountView>),
    ) -> Self {
        let funds = trading.map_or(&[][..], |trading| &trading.funds);
        // The two views are of different heights, so either can lack an asset of the other.
        let mut assets = BTreeMap::<_, (Option<_>, Option<_>)>::new();
        view.balances.iter().for_each(|it| assets.entry(it.asset).or_default().0 = Some(it));
        funds.iter().for_each(|it| assets.entry(it.asset).or_default().1 = Some(it));
        let balances = assets.into_iter().map(|(asset, (balance, claims))| {
            let locked = claims.map(|it| it.locked).or(balance.map(|it| it.locked));
            Balance {
                asset: asset.0,
                available: Uint64(balance.map_or(0, |balance| balance.available.0)),
                locked: Uint64(locked.map_or(0, |amount| amount.0)),
                reserved: Uint64(claims.map_or(0, |claims| claims.reserved.0)),
                pending: Uint64(claims.map_or(0, |claims| claims.pending.0)),
            }
        });
        let trading_keys = view.trading_keys.iter().map(|key| TradingKey {
            public_key: key.public_key.to_string(),
            expires_at_us: key.expires_at.map(|time| Uint64(time.0)),
            limits: (key.limits.iter())
                .map(|limit| KeyLimit {
                    market: limit.market.0,
                    max_quantity_lots: Uint64(limit.max_quantity_lots),
                })
                .collect(),
        });
        let trigger_at = trading.and_then(|trading| trading.cancel_all_trigger_at);
        Self {
            account: view.account.0,
            height: Uint64(height.0),
            log_height: Uint64(position.log_height.0),
            log_time_us: Uint64(position.log_time.0),
            log_settlement_height: Uint64(position.settlement_height.0),
            owner_key: view.owner_key.to_string(),
            next_nonce: Uint64(view.next_nonce),
            lock_deadline_ledger_us: view.lock_deadline.into(),
            lock_deadline_us: Uint64(view.lock_deadline.0),
            trading_keys: trading_keys.collect(),
            balances: balances.collect(),
            cancel_all_time_us: trigger_at.map(|time| Uint64(time.0)),
            fee_tier: trading.and_then(|trading| trading.fee_tier).map(|tier| FeeTier {
                tier: tier.tier,
                maker_fee_ppm: tier.fee_rates.maker_ppm,
                taker_fee_ppm: tier.fee_rates.taker_ppm,
            }),
        }
    }
}

impl From<OrderView> for Order {
    fn from(view: OrderView) -> Self {
        let order = view.order;
        Self {
            client_order_id: Uint64(order.client_order_id.0),
            market: order.market.0,
            side: order.side.into(),
            time_in_force: order.time_in_force.into(),
            expires_at_us: match order.time_in_force {
                types::TimeInForce::GoodTillTime { expires_at } => Some(Uint64(expires_at.0)),
                _ => None,
            },
            self_trade_mode: order.self_trade_mode.into(),
            price_ticks: Uint64(order.price_ticks),
            quantity_lots: Uint64(order.quantity_lots),
            filled_lots: Uint64(view.filled_lots),
            resting_lots: Uint64(view.resting_lots),
            status: view.status.into(),
            close_reason: None,
            trigger: view.status.get_trigger().map(Trigger::from),
            oco_with: match view.status {
                types::client_protocol::OrderStatus::Untriggered { oco_with, .. } => {
                    oco_with.map(|id| Uint64(id.0))
                }
                _ => None,
            },
        }
    }
}

impl From<types::Trigger> for Trigger {
    fn from(trigger: types::Trigger) -> Self {
        Self { direction: trigger.direction.into(), price_ticks: Uint64(trigger.price_ticks) }
    }
}

impl ActionResult {
    fn from_order(effect: types::OrderEffect, options: Option<types::OptionsEffect>) -> Self {
        Self::Order {
            filled_lots: Uint64(effect.filled_lots),
            resting_lots: Uint64(effect.resting_lots),
            first_fill_sequence: Uint64(effect.first_fill_sequence),
            fill_count: effect.fill_count,
            filled_quote: options.map(|it| Uint64(it.filled_quote.0)),
            replaced_filled_lots: options.map(|it| Uint64(it.replaced_filled_lots)),
        }
    }
}

impl OrderList {
    pub fn new(
        account: AccountId,
        position: &LogPosition,
        orders: impl IntoIterator<Item = OrderView>,
    ) -> Self {
        Self {
            account: account.0,
            sequence: Uint64(position.log_height.0),
            time_us: Uint64(position.log_time.0),
            orders: orders.into_iter().map(Order::from).collect(),
        }
    }
}

impl From<types::RequestAck> for RequestAck {
    fn from(ack: types::RequestAck) -> Self {
        let results = ack.results.into_iter().map(|result| match result {
            Ok(ActionEffect::Order(effect)) => ActionResult::from_order(effect, None),
            Ok(ActionEffect::OrderWithOptions(effect)) => {
                ActionResult::from_order(effect.order, Some(effect))
            }
            Ok(ActionEffect::Cancelled { order_count }) => {
                ActionResult::Cancelled { order_count, spared_count: None }
            }
            Ok(ActionEffect::CancelledOlder { order_count, spared_count }) => {
                ActionResult::Cancelled { order_count, spared_count: Some(spared_count) }
            }
            Ok(ActionEffect::CancelScheduled) => ActionResult::CancelScheduled,
            Ok(ActionEffect::UnlockIssued { receipt_sequence }) => {
                ActionResult::UnlockIssued { receipt_sequence: Uint64(receipt_sequence) }
            }
            Ok(ActionEffect::KeySuspended) => ActionResult::KeySuspended,
            Ok(ActionEffect::MoveIssued { receipt_sequence }) => {
                ActionResult::MoveIssued { receipt_sequence: Uint64(receipt_sequence) }
            }
            Err(error) => ActionResult::Error {
                reason: get_variant_name(&error),
                message: error.to_string(),
                details: list_variant_fields(&error),
            },
        });
        Self { log_height: Uint64(ack.log_height.0), results: results.collect() }
    }
}

impl From<FinalTransaction> for TransactionResult {
    fn from(FinalTransaction { height, effect }: FinalTransaction) -> Self {
        let result = Self {
            height: Uint64(height.0),
            account: None,
            asset: None,
            market: None,
            payout_sequence: None,
        };
        match effect {
            TransactionEffect::Applied | TransactionEffect::Paused { .. } => result,
            TransactionEffect::Deposited { account }
            | TransactionEffect::SubaccountCreated { account } => {
                Self { account: Some(account.0), ..result }
            }
            TransactionEffect::AssetListed { asset } => Self { asset: Some(asset.0), ..result },
            TransactionEffect::MarketListed { market } => Self { market: Some(market.0), ..result },
            TransactionEffect::Withdrawn { payout_sequence } => {
                Self { payout_sequence: Some(Uint64(payout_sequence)), ..result }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use types::{
        Amount, AssetId, Ed25519PublicKey,
        client_protocol::{BalanceView, TradingFundsView},
    };

    use super::*;

    #[test]
    fn an_account_with_every_asset_takes_less_than_quadratic_time() {
        let create_balance =
            |id| BalanceView { asset: AssetId(id), available: Amount(1), locked: Amount(2) };
        let create_funds = |id| TradingFundsView {
            asset: AssetId(id),
            locked: Amount(3),
            reserved: Amount(id.into()),
            pending: Amount(0),
        };
        let view = AccountView {
            account: AccountId(0),
            owner_key: Ed25519PublicKey::ZERO,
            next_nonce: 0,
            lock_deadline: Default::default(),
            lock_generation: 0,
            trading_keys: Vec::new(),
            balances: (1..u16::MAX).map(create_balance).collect(),
        };
        let trading = TradingAccountView {
            funds: (0..u16::MAX - 1).map(create_funds).collect(),
            open_orders: Vec::new(),
            cancel_all_trigger_at: None,
            fee_tier: None,
        };
        let start_time = Instant::now();
        for _ in 0..50 {
            let Account { balances, .. } =
                Account::new((BlockHeight(0), &view), (LogPosition::default(), Some(&trading)));
            let samples = [0, 7, 65_534].map(|index| &balances[index]);
            let amounts = samples.map(|it| [it.available.0, it.locked.0, it.reserved.0]);
            assert_eq!(amounts, [[0, 3, 0], [1, 3, 7], [1, 2, 0]]);
            // A search for each asset takes seconds for each account.
            assert!(start_time.elapsed() < Duration::from_secs(40));
        }
    }
}
