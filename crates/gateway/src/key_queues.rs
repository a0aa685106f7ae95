//! Lets one connection have unanswered requests of only one key of an account at a time.
//!
//! If a request with an invalid key stays unanswered, the SDK refuses the keys of all requests that
//! it has sent for the same source and account. Anyone can replay an owner's signed request, so a
//! request waits here, unsent, until the connection's earlier ones of other keys have ended, or
//! the gateway has found the keys valid. The SDK would retry refused orders until they expire, so a
//! cancel that keeps waiting aborts them.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    sync::{Arc, OnceLock},
};

use bexley_types::{AccountId, Ed25519PublicKey, Timestamp};
use parking_lot::{Mutex, MutexGuard};
use tokio_util::sync::CancellationToken;

/// A `source_id` and an account.
type QueueId = (u64, AccountId);
/// It refuses its request if it gets no permit.
type Relay = Box<dyn FnOnce(Option<KeyPermit>) + Send>;
/// The keys whose permits a request need not wait for.
type OverlapKeys = Arc<OnceLock<Vec<Ed25519PublicKey>>>;

#[derive(Clone, Default)]
pub struct KeyQueues(Arc<Mutex<HashMap<QueueId, Queue>>>);

#[derive(Default)]
struct Queue {
    /// The key of the newest permit.
    key: Option<Ed25519PublicKey>,
    permit_count: usize,
    next_permit_number: u64,
    /// By permit number, those of the relayed requests that this queue has not aborted.
    cancellation_tokens: HashMap<u64, CancellationToken>,
    waiting: VecDeque<WaitingRelay>,
    max_expires_at: Timestamp,
    /// Set while a thread runs relays without the lock. No other may then, so they keep their order.
    is_relaying: bool,
}

struct WaitingRelay {
    key: Ed25519PublicKey,
    /// Set unless the request could be relayed at once.
    overlap_keys: Option<OverlapKeys>,
    /// `None` once this queue has cancelled it.
    cancellation_token: Option<CancellationToken>,
    relay: Relay,
}

impl WaitingRelay {
    fn is_for_change(&self, change: &KeyChange) -> bool {
        self.overlap_keys.as_ref().is_some_and(|keys| Arc::ptr_eq(keys, &change.overlap_keys))
    }
}

/// A request that waits behind a change of the key in its queue.
#[derive(Clone)]
pub struct KeyChange {
    /// Of the request and the earlier ones.
    pub max_expires_at: Timestamp,
    id: QueueId,
    overlap_keys: OverlapKeys,
}

/// Delays the requests of other keys until it is dropped.
pub struct KeyPermit {
    queues: KeyQueues,
    id: QueueId,
    number: u64,
}

impl KeyQueues {
    /// Runs `relay` after the earlier ones of `id`, once no other key of `id` has a permit.
    pub fn enqueue_relay(
        &self,
        id: QueueId,
        key: Ed25519PublicKey,
        expires_at: Timestamp,
        cancellation_token: CancellationToken,
        relay: Relay,
    ) -> Option<KeyChange> {
        let mut change = None;
        self.update_queue(id, |queue| {
            queue.max_expires_at = queue.max_expires_at.max(expires_at);
            let is_waiting = !queue.waiting.is_empty() || queue.key.is_some_and(|it| it != key);
            change = is_waiting.then(|| KeyChange {
                max_expires_at: queue.max_expires_at,
                id,
                overlap_keys: Arc::default(),
            });
            let overlap_keys = change.as_ref().map(|change| change.overlap_keys.clone());
            queue.waiting.push_back(WaitingRelay {
                key,
                overlap_keys,
                cancellation_token: Some(cancellation_token),
                relay,
            });
        });
        change
    }

    /// Runs the relay of `change` directly after the previous one, even if that still has its permit,
    /// provided that the previous one has one of `keys`.
    pub fn allow_overlap(&self, change: KeyChange, keys: Vec<Ed25519PublicKey>) {
        self.update_queue(change.id, |_| _ = change.overlap_keys.set(keys));
    }

    /// Refuses the request of `change`, if it still waits.
    pub fn refuse_request(&self, change: KeyChange) {
        let is_match = |it: &WaitingRelay| it.is_for_change(&change);
        let mut refused = None;
        self.update_queue(change.id, |queue| {
            refused =
                queue.waiting.iter().position(is_match).and_then(|it| queue.waiting.remove(it));
        });
        if let Some(WaitingRelay { relay, .. }) = refused {
            relay(None);
        }
    }

    /// Aborts the requests before that of `change`, if it still waits.
    pub fn abort_predecessors(&self, change: &KeyChange) {
        self.update_queue(change.id, |queue| {
            if let Some(index) = queue.waiting.iter().position(|it| it.is_for_change(change)) {
                let waiting =
                    queue.waiting.range_mut(..index).filter_map(|it| it.cancellation_token.take());
                let relayed = std::mem::take(&mut queue.cancellation_tokens).into_values();
                waiting.chain(relayed).for_each(|cancellation_token| cancellation_token.cancel());
            }
        });
    }

    fn update_queue(&self, id: QueueId, update: impl FnOnce(&mut Queue)) {
        let mut queues = self.0.lock();
        let queue = queues.entry(id).or_default();
        update(queue);
        if std::mem::replace(&mut queue.is_relaying, true) {
            return;
        }
        while let Some((relay, number)) = queues.get_mut(&id).and_then(Queue::pop_ready) {
            MutexGuard::unlocked(&mut queues, || {
                relay(Some(KeyPermit { queues: self.clone(), id, number }))
            });
        }
        if let Entry::Occupied(mut queue) = queues.entry(id) {
            queue.get_mut().is_relaying = false;
            if queue.get().permit_count == 0 {
                queue.remove();
            }
        }
    }
}

impl Queue {
    /// Returns the next relay that may run, and the number of its permit.
    fn pop_ready(&mut self) -> Option<(Relay, u64)> {
        let WaitingRelay { key, cancellation_token, relay, .. } =
            self.waiting.pop_front_if(|next| {
                self.permit_count == 0
                    || self.key == Some(next.key)
                    || (next.overlap_keys.as_ref().and_then(|keys| keys.get()).zip(self.key))
                        .is_some_and(|(keys, key)| keys.contains(&key))
            })?;
        self.key = Some(key);
        self.permit_count += 1;
        let number = self.next_permit_number;
        self.next_permit_number += 1;
        self.cancellation_tokens
            .extend(cancellation_token.map(|cancellation_token| (number, cancellation_token)));
        Some((relay, number))
    }
}

impl Drop for KeyPermit {
    fn drop(&mut self) {
        self.queues.update_queue(self.id, |queue| {
            queue.permit_count -= 1;
            queue.cancellation_tokens.remove(&self.number);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overlap_keeps_the_order_and_covers_one_key_change() {
        let (queues, (sender, receiver)) = (KeyQueues::default(), std::sync::mpsc::channel());
        let mut changes = Vec::new();
        for (index, key) in [1, 2, 2, 1, 3].into_iter().enumerate() {
            let (sender, key) = (sender.clone(), Ed25519PublicKey([key; 32]));
            let relay = Box::new(move |permit| sender.send((index, permit)).unwrap());
            changes.push(queues.enqueue_relay(
                (0, AccountId(0)),
                key,
                Timestamp(0),
                CancellationToken::new(),
                relay,
            ));
        }
        let (mut permits, keys) =
            (Vec::new(), vec![Ed25519PublicKey([1; 32]), Ed25519PublicKey([2; 32])]);
        for (index, expected) in [(3, &[0][..]), (1, &[1, 2, 3])] {
            queues.allow_overlap(changes[index].take().unwrap(), keys.clone());
            let (indexes, new_permits): (Vec<_>, Vec<_>) = receiver.try_iter().unzip();
            assert_eq!(indexes, expected);
            permits.extend(new_permits);
        }
        drop(permits);
        assert_eq!(receiver.try_recv().unwrap().0, 4);
        queues.allow_overlap(changes[4].take().unwrap(), keys);
        assert!(queues.0.lock().is_empty());
    }

    #[test]
    fn a_refusal_ends_only_its_waiting_request() {
        let (queues, (sender, receiver)) = (KeyQueues::default(), std::sync::mpsc::channel());
        let mut changes = Vec::new();
        for (index, key) in [1, 2, 2, 3, 4].into_iter().enumerate() {
            let (sender, key) = (sender.clone(), Ed25519PublicKey([key; 32]));
            let relay = Box::new(move |permit| sender.send((index, permit)).unwrap());
            changes.push(queues.enqueue_relay(
                (0, AccountId(0)),
                key,
                Timestamp(0),
                CancellationToken::new(),
                relay,
            ));
        }
        // The last may overlap with key 1, but not with key 3, which then precedes it.
        for index in [3, 4] {
            queues.allow_overlap(changes[index].take().unwrap(), vec![Ed25519PublicKey([1; 32])]);
        }
        for index in [2, 1] {
            queues.refuse_request(changes[index].take().unwrap());
        }
        let mut relays = Vec::from_iter(receiver.try_iter());
        relays.sort_by_key(|(index, _)| *index);
        let results = Vec::from_iter(relays.iter().map(|(index, it)| (*index, it.is_some())));
        assert_eq!(results, [(0, true), (1, false), (2, false), (3, true)]);
    }

    #[test]
    fn a_waiting_request_aborts_only_its_predecessors() {
        let (queues, (sender, receiver)) = (KeyQueues::default(), std::sync::mpsc::channel());
        let requests = [1, 2, 3, 3].map(|key| {
            let (sender, key) = (sender.clone(), Ed25519PublicKey([key; 32]));
            let (id, cancellation_token) = ((0, AccountId(0)), CancellationToken::new());
            let relay = Box::new(move |permit| sender.send(permit).unwrap());
            (
                queues.enqueue_relay(id, key, Timestamp(0), cancellation_token.clone(), relay),
                cancellation_token,
            )
        });
        let abort_before = |index: usize| {
            queues.abort_predecessors(requests[index].0.as_ref().unwrap());
            requests.each_ref().map(|(_, cancellation_token)| cancellation_token.is_cancelled())
        };
        assert_eq!(abort_before(2), [true, true, false, false]);
        (0..2).for_each(|_| drop(receiver.try_recv().unwrap()));
        // The last two have their permits now.
        assert_eq!(abort_before(3), [true, true, false, false]);
    }

    #[test]
    fn a_request_waits_only_for_other_keys_of_its_source_and_account() {
        let (queues, (sender, receiver)) = (KeyQueues::default(), std::sync::mpsc::channel());
        let requests = [(0, 0, 1), (0, 0, 1), (0, 0, 2), (0, 0, 1), (1, 0, 2), (0, 1, 2)];
        for (index, (source_id, account, key)) in requests.into_iter().enumerate() {
            let (sender, key) = (sender.clone(), Ed25519PublicKey([key; 32]));
            let relay = Box::new(move |permit| sender.send((index, permit)).unwrap());
            queues.enqueue_relay(
                (source_id, AccountId(account)),
                key,
                Timestamp(0),
                CancellationToken::new(),
                relay,
            );
            // A relay that is refused drops its permit before it returns.
            queues.enqueue_relay(
                (source_id, AccountId(account)),
                key,
                Timestamp(0),
                CancellationToken::new(),
                Box::new(drop),
            );
        }
        for expected in [&[0, 1, 4, 5][..], &[2], &[3]] {
            let (indexes, _permits): (Vec<_>, Vec<_>) = receiver.try_iter().unzip();
            assert_eq!(indexes, expected);
        }
        assert!(queues.0.lock().is_empty());
    }
}
