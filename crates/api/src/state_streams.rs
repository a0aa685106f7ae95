//! The messages of the topics `book_orders`, `balances` and `markets`.

use bexley_types::{
    AccountId, MarketId,
    client_protocol::{
        BalancesView, BookLevelOrders, BookOrdersView, LogPosition, compute_book_checksum,
    },
};

use super::{Auction, Balance, MarketStatus, Side, Uint64, json_types};

json_types! {
    /// Every resting order of a market.
    pub struct BookOrders {
        pub market: u16,
        /// The order log height.
        pub sequence: Uint64,
        pub time_us: Uint64,
        /// Best price first, like `asks`.
        pub bids: Vec<PriceQueue>,
        pub asks: Vec<PriceQueue>,
        /// The sum of `(2 * priority + 1) * (2 * price_ticks + 1) * (2 * lots + 1)` over the orders,
        /// modulo 2^64.
        pub checksum: Uint64,
    }

    pub struct PriceQueue {
        pub price_ticks: Uint64,
        /// In match order, which ascends by `priority`.
        pub orders: Vec<QueuedOrder>,
    }

    pub struct QueuedOrder {
        /// Identifies the order until it leaves its queue. An amend that loses priority gives a new one.
        pub priority: Uint64,
        pub account: u32,
        pub client_order_id: Uint64,
        pub lots: Uint64,
    }

    /// The changes of one order log block, in order.
    pub struct BookOrdersUpdate {
        pub market: u16,
        pub sequence: Uint64,
        pub time_us: Uint64,
        pub changes: Vec<QueueChange>,
        /// Of the book after the last change.
        pub checksum: Uint64,
    }

    #[serde(tag = "type")]
    pub enum QueueChange {
        /// Appends the order to the queue of its price.
        Add {
            side: Side,
            price_ticks: Uint64,
            priority: Uint64,
            account: u32,
            client_order_id: Uint64,
            lots: Uint64,
        },
        /// After a fill or an amend, the order keeps its position with `lots` left.
        Reduce { priority: Uint64, lots: Uint64 },
        Remove { priority: Uint64 },
    }

    /// All of an account's balances, as the matchers have them after one block.
    pub struct AccountBalances {
        pub account: u32,
        /// The order log height.
        pub sequence: Uint64,
        pub time_us: Uint64,
        /// The last settlement block that the balances reflect.
        pub settlement_height: Uint64,
        /// An absent asset has 0 in every field.
        pub balances: Vec<Balance>,
    }

    pub struct MarketStatuses {
        /// The order log height.
        pub sequence: Uint64,
        pub time_us: Uint64,
        pub markets: Vec<MarketStatusEntry>,
    }

    pub struct MarketStatusEntry {
        pub market: u16,
        pub status: MarketStatus,
        /// Present with the status `auction`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub auction: Option<Auction>,
    }
}

impl From<&BookLevelOrders> for PriceQueue {
    fn from(level: &BookLevelOrders) -> Self {
        let orders = level.orders.iter().map(|order| QueuedOrder {
            priority: Uint64(order.priority),
            account: order.account.0,
            client_order_id: Uint64(order.client_order_id.0),
            lots: Uint64(order.lots),
        });
        Self { price_ticks: Uint64(level.price_ticks), orders: orders.collect() }
    }
}

impl BookOrders {
    pub fn new(market: MarketId, position: LogPosition, book: &BookOrdersView) -> Self {
        Self {
            market: market.0,
            sequence: Uint64(position.log_height.0),
            time_us: Uint64(position.log_time.0),
            bids: book.bids.iter().map(Into::into).collect(),
            asks: book.asks.iter().map(Into::into).collect(),
            checksum: Uint64(compute_book_checksum(book.bids.iter().chain(&book.asks))),
        }
    }
}

impl AccountBalances {
    /// Without `view`, the matchers' ledger does not have the account yet.
    pub fn new(account: AccountId, position: LogPosition, view: Option<&BalancesView>) -> Self {
        let rows = view.into_iter().flat_map(|view| view.balances.iter().zip(&view.funds));
        let balances = rows.map(|(balance, funds)| Balance {
            asset: balance.asset.0,
            available: Uint64(balance.available.0),
            locked: Uint64(funds.locked.0),
            reserved: Uint64(funds.reserved.0),
            pending: Uint64(funds.pending.0),
        });
        Self {
            account: account.0,
            sequence: Uint64(position.log_height.0),
            time_us: Uint64(position.log_time.0),
            settlement_height: Uint64(position.settlement_height.0),
            balances: balances.collect(),
        }
    }
}
