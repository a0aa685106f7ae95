//! The clients' automatic locks, sub-accounts and moves, and the guardian's pauses.

use bexley_types::{
    AccountId, Action, Amount, MarketId, OwnerOperation, PauseCommand, SECOND_US, Transaction,
    client_protocol::IdRange,
};

use crate::simulation::Simulation;

impl Simulation {
    fn has_families(&self) -> bool {
        self.scenario.has_families && self.checkers.ledger.get_protocol_config().has_subaccounts
    }

    pub(super) fn get_family_root(&self, account: AccountId) -> AccountId {
        self.checkers.ledger.get_families().get_root(account)
    }

    pub(super) fn draw_family_operation(&mut self) -> Option<OwnerOperation> {
        (self.has_families() && self.random.draw_bool(50)).then(|| {
            match self.random.draw_index(5) {
                0..2 => OwnerOperation::CreateSubaccount { name: "a".to_owned() },
                2..4 => OwnerOperation::EnableAutomaticLock,
                _ => {
                    let (recipient, (asset, amount)) = (self.draw_trader(), self.draw_funds());
                    OwnerOperation::Transfer { recipient, asset, amount }
                }
            }
        })
    }

    pub(super) fn draw_pause(&mut self) -> Option<Transaction> {
        (self.has_families() && self.random.draw_bool(10)).then(|| {
            let view =
                self.checkers.ledger.create_finalized_head().get_market_controls(IdRange::NONE);
            let markets = self.random.draw_bool(70).then(|| vec![MarketId(1)]);
            let (nonce, duration_us) = (view.next_guardian_nonce, SECOND_US);
            self.genesis.sign_pause(PauseCommand { nonce, expires_at: None, markets, duration_us })
        })
    }

    /// The recipient is the sender's parent or its sub-account, or else a stranger.
    pub(super) fn draw_move(&mut self, account: AccountId) -> Option<Action> {
        (self.has_families() && self.random.draw_bool(15)).then(|| {
            let (stranger, (asset, amount)) = (self.draw_trader(), self.draw_funds());
            let ledger = &self.checkers.ledger;
            let relative = (ledger.get_families().get_parent(account))
                .or_else(|| ledger.iter_subaccounts(account).next());
            let recipient = relative.unwrap_or(stranger);
            Action::MoveLocked { recipient, asset, amount: Amount(amount.0 / 2) }
        })
    }
}
