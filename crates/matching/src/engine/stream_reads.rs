//! The reads with which a gateway's streams start.

use bexley_types::{
    AccountId, MarketId, MarketStatus, Side,
    client_protocol::{
        AccountSelector, BalancesView, BookLevelOrders, BookOrdersView, CallError,
        MAX_BOOK_ORDER_COUNT, OpenOrderView, OpenOrdersPage, OrderPlacementView, Query, Response,
    },
};

use super::MatchingEngine;
use crate::book::Placement;

/// A page of open orders ends with the account that reaches one of these counts.
const PAGE_ORDER_COUNT: usize = 8_192;
const PAGE_ACCOUNT_COUNT: u32 = 65_536;

impl MatchingEngine {
    /// Answers `GetBookOrders`, `GetBalances`, `GetMarketStatuses` and `GetOpenOrders`, if the engine
    /// records events. A matcher's does not, so no client can make it copy a whole book.
    pub fn answer_stream_query(&self, query: &Query) -> Response {
        let position = self.get_position();
        match *query {
            _ if self.post_trade.feed.is_none() => Response::Error(CallError::Unsupported),
            Query::GetBookOrders { market, .. } => {
                Response::BookOrders { position, book: self.get_book_orders(market).map(Box::new) }
            }
            Query::GetBalances { account, .. } => {
                Response::Balances { position, balances: self.get_balances(account).map(Box::new) }
            }
            Query::GetMarketStatuses { includes_auction_prices } => {
                let auctions = self.list_auctions(includes_auction_prices);
                Response::MarketStatuses {
                    position,
                    statuses: self.list_market_statuses(),
                    auctions,
                }
            }
            Query::GetOpenOrders { first_account } => {
                Response::OpenOrders(self.list_open_orders(first_account))
            }
            _ => Response::Error(CallError::Unsupported),
        }
    }

    /// Returns `None` beyond `MAX_BOOK_ORDER_COUNT`. A market that is not listed yet has no orders.
    pub fn get_book_orders(&self, market: MarketId) -> Option<BookOrdersView> {
        let (mut book, mut order_count) = (BookOrdersView::default(), 0);
        for (side, levels) in [(Side::Buy, &mut book.bids), (Side::Sell, &mut book.asks)] {
            let orders = self.books.iter_slots(market, side).map(|it| self.books.get_order(it));
            for order in orders.filter(|order| self.find_close_reason(order).is_none()) {
                order_count += 1;
                if order_count > MAX_BOOK_ORDER_COUNT {
                    return None;
                }
                let (price_ticks, queued) = (order.terms.price_ticks, order.to_queued());
                match levels.last_mut().filter(|level| level.price_ticks == price_ticks) {
                    Some(level) => level.orders.push(queued),
                    None => levels.push(BookLevelOrders { price_ticks, orders: vec![queued] }),
                }
            }
        }
        Some(book)
    }

    /// An account's orders of one market are oldest first.
    fn list_open_orders(&self, first_account: AccountId) -> OpenOrdersPage {
        let mut accounts = (first_account.0..self.risk.ledger.get_account_count()).map(AccountId);
        let (mut orders, mut visit_count) = (Vec::new(), 0);
        for account in accounts.by_ref().take(PAGE_ACCOUNT_COUNT as usize) {
            let order_count = self.books.count_account_orders(account) as usize;
            if order_count == 0 {
                continue;
            }
            self.books.visit_account_orders(account, |slot, order| {
                let (client_order_id, market) = (order.terms.client_order_id, order.terms.market);
                orders.extend(self.find_close_reason(order).is_none().then(|| OpenOrderView {
                    account,
                    order: order.to_view(self.books.get_open_status(slot)),
                    placement: order.get_placement().map(|Placement { log_height, index }| {
                        OrderPlacementView { client_order_id, log_height, index }
                    }),
                    session: order.get_session(),
                    next_fill_sequence: self.post_trade.batcher.get_next_fill_sequence(market),
                }));
            });
            visit_count += order_count;
            if visit_count >= PAGE_ORDER_COUNT {
                break;
            }
        }
        orders.reverse();
        OpenOrdersPage { position: self.get_position(), orders, next_account: accounts.next() }
    }

    fn get_balances(&self, account: AccountId) -> Option<BalancesView> {
        let view = self.risk.ledger.get_account_view(AccountSelector::Id(account))?;
        let trading = self.get_trading_account(account)?;
        Some(BalancesView {
            balances: view.balances,
            funds: trading.funds,
            lock_deadline: view.lock_deadline,
            open_order_count: trading.open_orders.len() as u32,
        })
    }

    fn list_market_statuses(&self) -> Vec<MarketStatus> {
        self.risk.ledger.get_markets().iter().map(|market| market.status).collect()
    }
}
