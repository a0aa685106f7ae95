//! Client frames, into a live cluster.
#![no_main]

use std::sync::LazyLock;

use bexley_fuzz::{exchange::create_order_request, scenario::*};
use bexley_replica::PeerMessage;
use bexley_types::{client_protocol::*, *};

static SCENARIO: LazyLock<Scenario> = LazyLock::new(|| Scenario::new(4));

fn is_selected(route: &Route) -> bool {
    route.sender == CLIENT
}

fn create_seeds() -> Vec<Vec<u8>> {
    let (account, height) = (AccountId(1), BlockHeight(0));
    let request = create_order_request(1, SCENARIO.genesis.header.timestamp);
    let queries = [
        Query::GetStatus,
        Query::GetLedger { min_height: height },
        Query::GetAccount { selector: AccountSelector::Id(account), min_height: height },
        Query::GetBalanceProof { account },
        Query::GetStoredHeights { tier: bexley_types::Tier::OrderLog },
        Query::GetLastLedger,
        Query::GetRegions { min_height: height },
        Query::GetLedgerSettings { assets: IdRange::ALL, min_height: height },
        Query::GetLedgerPage { assets: IdRange::ALL, markets: IdRange::NONE, min_height: height },
        Query::GetAccountSettings { account, min_height: height },
        Query::GetNextReceiptSequence { market: bexley_types::MarketId(0), min_height: height },
        Query::GetIdempotencyRecord {
            sender: Sender::Account(account),
            idempotency_key: IdempotencyKey::ZERO,
            min_height: height,
        },
        Query::GetTradingAccount { account, min_log_height: height },
        Query::GetSessions { account, min_log_height: height },
        Query::GetBookOrders { market: MarketId(0), min_log_height: height },
        Query::GetBalances { account, min_log_height: height },
        Query::GetMarketStatuses { includes_auction_prices: true },
        Query::GetRequestStatus { request: request.get_identity() },
        Query::GetOrder { account, client_order_id: ClientOrderId(1), min_log_height: height },
        Query::GetOrderBook { market: MarketId(0), max_level_count: 5, min_log_height: height },
    ];
    let batches = SCENARIO.get_history().iter().filter_map(|(route, frame)| {
        let PeerMessage::ReceiptBatch(delivery) = decode_value(frame).ok()? else { return None };
        Some((route.tick - 1, Query::SubmitBatch(delivery.certified)))
    });
    (queries.into_iter().map(|query| (8, query)).chain(batches.take(1)))
        .map(|(tick, query)| encode_frames([(Route::for_client(tick), encode_query(query))]))
        .chain(SCENARIO.create_seeds(is_selected))
        .collect()
}

bexley_fuzz::define_target!(|input| SCENARIO.inject_frames(input, is_selected), create_seeds);
