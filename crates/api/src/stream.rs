//! The WebSocket's messages.

use std::{fmt, str::FromStr};

use bexley_types::{AccountId, MarketId};
use serde::Deserialize;
use serde_with::{DeserializeFromStr, SerializeDisplay};
use utoipa::ToSchema;

use crate::{
    AccountBalances, AggregatedTrades, ApiError, BlockSummary, BookOrders, BookOrdersUpdate,
    BookSnapshot, BookUpdate, Fill, MarketStatuses, OrderList, RequestAck, Uint64, json_types,
};

/// The depths of `book:MARKET:DEPTH`.
pub const BOOK_DEPTHS: [u8; 3] = [5, 20, 100];

/// `book:MARKET`, `book:MARKET:DEPTH` with a `DEPTH` of 5, 20 or 100, `book_orders:MARKET`,
/// `trades:MARKET`, `aggregated_trades:MARKET`, `orders:ACCOUNT`, `fills:ACCOUNT`, `balances:ACCOUNT`,
/// `markets` or `blocks`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, SerializeDisplay, DeserializeFromStr, ToSchema,
)]
#[schema(value_type = String)]
pub struct TopicName(pub Topic);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Topic {
    Book(MarketId),
    /// The best levels of each side, up to one of `BOOK_DEPTHS`.
    BookTop(MarketId, u8),
    BookOrders(MarketId),
    Trades(MarketId),
    AggregatedTrades(MarketId),
    Orders(AccountId),
    Fills(AccountId),
    Balances(AccountId),
    Markets,
    Blocks,
}

impl Topic {
    /// The other topics follow the settlement chain.
    pub fn is_of_order_log(self) -> bool {
        !matches!(self, Self::Trades(_) | Self::AggregatedTrades(_) | Self::Fills(_) | Self::Blocks)
    }

    /// Returns the number of the market or the account, or else 0.
    pub fn get_subject(self) -> u32 {
        match self {
            Self::Book(market)
            | Self::BookTop(market, _)
            | Self::BookOrders(market)
            | Self::Trades(market)
            | Self::AggregatedTrades(market) => market.0.into(),
            Self::Orders(account) | Self::Fills(account) | Self::Balances(account) => account.0,
            Self::Markets | Self::Blocks => 0,
        }
    }

    /// Returns whether a subscription without a cursor starts with a snapshot.
    pub fn has_snapshots(self) -> bool {
        self.is_of_order_log()
    }
}

impl fmt::Display for TopicName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Topic::Book(market) => write!(formatter, "book:{market}"),
            Topic::BookTop(market, depth) => write!(formatter, "book:{market}:{depth}"),
            Topic::AggregatedTrades(market) => write!(formatter, "aggregated_trades:{market}"),
            Topic::Trades(market) => write!(formatter, "trades:{market}"),
            Topic::Orders(account) => write!(formatter, "orders:{account}"),
            Topic::Fills(account) => write!(formatter, "fills:{account}"),
            Topic::BookOrders(market) => write!(formatter, "book_orders:{market}"),
            Topic::Balances(account) => write!(formatter, "balances:{account}"),
            Topic::Markets => formatter.write_str("markets"),
            Topic::Blocks => formatter.write_str("blocks"),
        }
    }
}

impl FromStr for TopicName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let topic = match text.split_once(':') {
            Some(("book", rest)) => match rest.split_once(':') {
                None => rest.parse().ok().map(Topic::Book),
                Some((market, depth)) => {
                    let depth = depth.parse().ok().filter(|depth| BOOK_DEPTHS.contains(depth));
                    market.parse().ok().zip(depth).map(|(id, depth)| Topic::BookTop(id, depth))
                }
            },
            Some(("aggregated_trades", market)) => market.parse().ok().map(Topic::AggregatedTrades),
            Some(("trades", market)) => market.parse().ok().map(Topic::Trades),
            Some(("orders", account)) => account.parse().ok().map(Topic::Orders),
            Some(("fills", account)) => account.parse().ok().map(Topic::Fills),
            Some(("book_orders", market)) => market.parse().ok().map(Topic::BookOrders),
            Some(("balances", account)) => account.parse().ok().map(Topic::Balances),
            None if text == "markets" => Some(Topic::Markets),
            _ => (text == "blocks").then_some(Topic::Blocks),
        };
        topic.map(Self).ok_or_else(|| {
            format!(
                "topic {text:?} is not book:MARKET, book:MARKET:DEPTH with a DEPTH in \
                 {BOOK_DEPTHS:?}, book_orders:MARKET, trades:MARKET, aggregated_trades:MARKET, \
                 orders:ACCOUNT, fills:ACCOUNT, balances:ACCOUNT, markets or blocks"
            )
        })
    }
}

#[derive(Debug, Deserialize, ToSchema)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum ClientMessage {
    /// Replaces any subscription to `topic`. `after` is the last `cursor` that the client saw.
    Subscribe {
        topic: TopicName,
        after: Option<String>,
    },
    Unsubscribe {
        topic: TopicName,
    },
    /// Relays a `SignedRequest`, like `POST /v1/requests`. One connection's requests are relayed in
    /// order. Each gets one `ack` or `error` with its `id`.
    Submit {
        id: u32,
        /// The Borsh encoding in hexadecimal.
        borsh: String,
    },
}

json_types! {
    pub struct ServerMessage {
        /// Null for an error that concerns no subscription.
        pub topic: Option<TopicName>,
        /// If not null, a subscription with this `after` continues with the next message.
        pub cursor: Option<String>,
        /// Present in the answer to a `submit`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub id: Option<u32>,
        #[serde(flatten)]
        pub body: MessageBody,
    }

    /// What a subscription would send first.
    pub struct StreamPage {
        pub messages: Vec<ServerMessage>,
        /// The next page, or a subscription, continues with this `after`.
        pub cursor: String,
        /// Null unless this page is the last. The topic then has no further message with a cursor
        /// up to this height of its chain.
        pub complete_height: Option<Uint64>,
    }

    #[serde(tag = "type", content = "data")]
    pub enum MessageBody {
        Subscribed,
        Unsubscribed,
        /// It ends the subscription to `topic`, or answers the request `id`.
        Error(ApiError),
        /// Replaces the client's book.
        BookSnapshot(BookSnapshot),
        BookUpdate(BookUpdate),
        /// Replaces the client's book of orders.
        BookOrdersSnapshot(BookOrders),
        BookOrdersUpdate(BookOrdersUpdate),
        /// Replaces the client's balances.
        BalancesSnapshot(AccountBalances),
        /// Every market.
        MarketsSnapshot(MarketStatuses),
        /// The markets that are new, or whose status has changed.
        MarketsUpdate(MarketStatuses),
        /// Replaces the client's open orders.
        OrdersSnapshot(OrderList),
        /// Each change in one order log block, in order.
        OrdersUpdate(OrderList),
        Fill(Fill),
        AggregatedTrades(AggregatedTrades),
        /// Each certified fill of an earlier generation that has not come as final is void.
        GenerationStarted { book_generation: u32 },
        Block(BlockSummary),
        Ack(RequestAck),
    }
}
