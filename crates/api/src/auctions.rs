//! Auctions and circuit breakers.

use bexley_types::{AuctionStatusView, AuctionView, client_protocol::LogPosition};

use super::{Uint64, json_types};

json_types! {
    /// An auction in progress, and what it would trade if it ended now.
    #[derive(Copy)]
    pub struct Auction {
        /// In log time.
        pub ends_at_us: Uint64,
        /// Null if no orders cross.
        pub price_ticks: Option<Uint64>,
        pub volume_lots: Uint64,
    }

    pub struct AuctionStatus {
        pub market: u16,
        /// The order log height.
        pub sequence: Uint64,
        pub time_us: Uint64,
        /// Null outside an auction.
        pub auction: Option<Auction>,
        /// Null if the market has no auctions.
        pub duration_us: Option<Uint64>,
        /// Null if it has no breaker, like `breaker_window_us`.
        pub breaker_move_ppm: Option<u32>,
        pub breaker_window_us: Option<Uint64>,
        /// The lowest and the highest price of a fill that does not trip the breaker now.
        pub breaker_price_ticks: Option<[Uint64; 2]>,
    }
}

impl From<AuctionView> for Auction {
    fn from(AuctionView { ends_at, price_ticks, volume_lots }: AuctionView) -> Self {
        Self {
            ends_at_us: Uint64(ends_at.0),
            price_ticks: price_ticks.map(Uint64),
            volume_lots: Uint64(volume_lots),
        }
    }
}

impl AuctionStatus {
    pub fn new(market: u16, position: LogPosition, view: AuctionStatusView) -> Self {
        let breaker = view.rules.and_then(|rules| rules.breaker);
        Self {
            market,
            sequence: Uint64(position.log_height.0),
            time_us: Uint64(position.log_time.0),
            auction: view.auction.map(Auction::from),
            duration_us: view.rules.map(|rules| Uint64(rules.duration_us)),
            breaker_move_ppm: breaker.map(|breaker| breaker.move_ppm),
            breaker_window_us: breaker.map(|breaker| Uint64(breaker.window_us)),
            breaker_price_ticks: view
                .breaker_prices
                .map(|it| [it.min_ticks, it.max_ticks].map(Uint64)),
        }
    }
}
