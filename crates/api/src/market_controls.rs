//! What can stop a market besides governance.

use bexley_types::client_protocol::MarketControlsView;

use crate::{LedgerTime, Uint64};

super::json_types! {
    pub struct MarketControls {
        pub height: Uint64,
        pub guardian: Option<Guardian>,
        pub next_guardian_nonce: Uint64,
        /// Ascending by market. Each of these markets has the status `cancel_only`.
        pub pauses: Vec<MarketPause>,
    }

    pub struct Guardian {
        pub public_key: String,
        /// The longest time during which any market is paused. That budget refills in a day.
        pub max_pause_us: Uint64,
    }

    pub struct MarketPause {
        pub market: u16,
        pub ends_at_ledger_us: LedgerTime,
    }
}

impl From<MarketControlsView> for MarketControls {
    fn from(view: MarketControlsView) -> Self {
        Self {
            height: Uint64(view.height.0),
            guardian: view.guardian.map(|it| Guardian {
                public_key: it.public_key.to_string(),
                max_pause_us: Uint64(it.max_pause_us),
            }),
            next_guardian_nonce: Uint64(view.next_guardian_nonce),
            pauses: (view.pauses.into_iter())
                .map(|(market, end)| MarketPause {
                    market: market.0,
                    ends_at_ledger_us: end.into(),
                })
                .collect(),
        }
    }
}
