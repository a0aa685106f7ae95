//! Assigns the sequences and floors that a client signs; see `docs/protocol.md`.

use std::collections::BTreeSet;

use bexley_types::{
    AccountId, MAX_REQUEST_LIFETIME_US, Request, SessionHeader, SessionId, Timestamp,
};

/// How a session's requests reach the matchers, which decides their floors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// Only a fault reorders them, as through a `ClientSession` or one WebSocket. An order then
    /// supersedes every earlier one that has not executed.
    Ordered,
    /// They may overtake each other, as concurrent HTTP calls do. An order then supersedes only
    /// those whose outcome had been reported when it was signed.
    Concurrent,
    /// Like `Ordered`, for requests that are signed ahead of time. `finish_request` is not needed.
    Presigned,
    /// Other running clients use the same session, so only a cancel supersedes an order.
    Shared,
}

/// It can serve many accounts. Send each account's requests in the order of `add_header`.
#[derive(Debug)]
pub struct Session {
    session_id: SessionId,
    delivery: Delivery,
    /// Whether an earlier process may have used `session_id`.
    is_resumed: bool,
    first_sequence: Option<u64>,
    last_sequence: u64,
    /// The account and sequence of each request with a place, amend or unlock, and no outcome.
    pending_orders: BTreeSet<(AccountId, u64)>,
}

impl Session {
    /// `session_id` is new, and not 0.
    pub fn new(session_id: SessionId, delivery: Delivery) -> Self {
        let (is_resumed, first_sequence, last_sequence, pending_orders) = Default::default();
        Self { session_id, delivery, is_resumed, first_sequence, last_sequence, pending_orders }
    }

    /// Continues the session of an earlier process, whose sequences can be up to 60 s ahead. Until
    /// it has passed those, its cancels have `SessionHeader::RESUMING_FLOOR`.
    pub fn resume(session_id: SessionId, delivery: Delivery) -> Self {
        Self { is_resumed: true, ..Self::new(session_id, delivery) }
    }

    /// Adds the next header to `request`, whose `expires_at` counts from `now`, and returns it.
    pub fn add_header(
        &mut self,
        request: &mut Request,
        requires_switch: bool,
        now: Timestamp,
    ) -> SessionHeader {
        // The clock was set back. No matcher has recorded a request that is this far ahead.
        let is_stepped = self.last_sequence >= now.add_us(MAX_REQUEST_LIFETIME_US).0;
        let sequence = if is_stepped { now.0 } else { now.0.max(self.last_sequence + 1) };
        self.last_sequence = sequence;
        request.expires_at = request.expires_at.max(Timestamp(sequence));
        let (account, has_order) = (request.account, !request.is_cancel_only());
        let first_sequence = *self.first_sequence.get_or_insert(sequence);
        let is_resuming = self.is_resumed && sequence <= first_sequence + MAX_REQUEST_LIFETIME_US;
        let floor = match self.delivery {
            _ if is_resuming && !has_order => SessionHeader::RESUMING_FLOOR,
            Delivery::Ordered | Delivery::Presigned if has_order => sequence,
            Delivery::Presigned | Delivery::Shared => 0,
            Delivery::Ordered | Delivery::Concurrent => {
                let oldest = self.pending_orders.range((account, 0)..(account, sequence)).next();
                oldest.map_or(sequence, |(_, oldest_sequence)| *oldest_sequence)
            }
        };
        if has_order && matches!(self.delivery, Delivery::Ordered | Delivery::Concurrent) {
            self.pending_orders.insert((account, sequence));
        }
        let header =
            SessionHeader { session_id: self.session_id, sequence, floor, requires_switch };
        request.set_session(header);
        header
    }

    /// Call it at every outcome, also an unknown one. Later requests then supersede this one.
    pub fn finish_request(&mut self, account: AccountId, sequence: u64) {
        self.pending_orders.remove(&(account, sequence));
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::{Action, Amount, AssetId, BookGeneration, Ed25519PublicKey, SECOND_US};

    use super::*;

    const ORDER: Action = Action::Unlock { asset: AssetId(0), amount: Amount(1) };
    const CANCEL: Action = Action::CancelAll { market: None };

    /// Returns the sequence and the floor.
    fn add_header(session: &mut Session, account: u32, action: Action, now_us: u64) -> (u64, u64) {
        let mut request = Request {
            book_generation: BookGeneration(0),
            account: AccountId(account),
            public_key: Ed25519PublicKey::ZERO,
            request_id: 0,
            expires_at: Timestamp(now_us + SECOND_US),
            actions: vec![action],
        };
        let header = session.add_header(&mut request, false, Timestamp(now_us));
        assert!(request.has_valid_session(), "{request:?}");
        (header.sequence, header.floor)
    }

    #[test]
    fn only_an_ordered_order_supersedes_pending_orders() {
        for (delivery, expected) in [
            (Delivery::Ordered, [(10, 10), (11, 11), (12, 10), (13, 13)]),
            (Delivery::Concurrent, [(10, 10), (11, 10), (12, 10), (13, 13)]),
            (Delivery::Presigned, [(10, 10), (11, 11), (12, 0), (13, 0)]),
            (Delivery::Shared, [(10, 0), (11, 0), (12, 0), (13, 0)]),
        ] {
            let mut session = Session::new(SessionId(1), delivery);
            let headers = [(0, ORDER), (0, ORDER), (0, CANCEL), (1, CANCEL)]
                .map(|(account, action)| add_header(&mut session, account, action, 10));
            assert_eq!(headers, expected, "{delivery:?}");
        }
    }

    #[test]
    fn a_resumed_sessions_cancels_spare_nothing_for_one_request_lifetime() {
        let mut session = Session::resume(SessionId(1), Delivery::Ordered);
        let floors = [(CANCEL, 10), (ORDER, 20), (CANCEL, 70), (CANCEL, 71)]
            .map(|(action, now_s)| add_header(&mut session, 0, action, now_s * SECOND_US).1);
        let resuming = SessionHeader::RESUMING_FLOOR;
        assert_eq!(floors, [resuming, 20 * SECOND_US, resuming, 20 * SECOND_US]);
    }

    #[test]
    fn a_floor_passes_finished_orders() {
        let mut session = Session::new(SessionId(1), Delivery::Ordered);
        let sequences = [10, 20].map(|now_us| add_header(&mut session, 0, ORDER, now_us).0);
        for (sequence, expected) in sequences.into_iter().zip([(30, 20), (31, 31)]) {
            session.finish_request(AccountId(0), sequence);
            assert_eq!(add_header(&mut session, 0, CANCEL, 30), expected);
        }
    }

    #[test]
    fn requests_stay_valid_after_the_clock_is_set_back() {
        let mut session = Session::new(SessionId(1), Delivery::Ordered);
        let sequences =
            [100, 70, 10].map(|now_s| add_header(&mut session, 0, ORDER, now_s * SECOND_US).0);
        assert_eq!(sequences, [100 * SECOND_US, 100 * SECOND_US + 1, 10 * SECOND_US]);
    }
}
