//! Lets one connection have unanswered requests of only one key of an account at a time.
//!
//! If a request with an invalid key stays unanswered, the SDK refuses the keys of all requests that
//! it has sent for the same source and account. Anyone can replay an owner's signed request, so a
//! request waits here, unsent, until the connection's earlier ones of other keys have ended, or
//! the gateway has found the keys valid.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    sync::{Arc, OnceLock},
};

use bexley_types::{AccountId, Ed25519PublicKey, Timestamp};
use parking_lot::{Mutex, MutexGuard};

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
    waiting: VecDeque<WaitingRelay>,
    max_expires_at: Timestamp,
    /// Set while a thread runs relays without the lock. No other may then, so they keep their order.
    is_relaying: bool,
}

struct WaitingRelay {
    key: Ed25519PublicKey,
    /// Set unless the request could be relayed at once.
    overlap_keys: Option<OverlapKeys>,
    relay: Relay,
}

/// A request that waits behind a change of the key in its queue.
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
}

impl KeyQueues {
    /// Runs `relay` after the earlier ones of `id`, once no other key of `id` has a permit.
    pub fn enqueue_relay(
        &self,
        id: QueueId,
        key: Ed25519PublicKey,
        expires_at: Timestamp,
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
            queue.waiting.push_back(WaitingRelay { key, overlap_keys, relay });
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
        let is_match = |it: &WaitingRelay| {
            it.overlap_keys.as_ref().is_some_and(|keys| Arc::ptr_eq(keys, &change.overlap_keys))
        };
        let mut refused = None;
        self.update_queue(change.id, |queue| {
            refused =
                queue.waiting.iter().position(is_match).and_then(|it| queue.waiting.remove(it));
        });
        if let Some(WaitingRelay { relay, .. }) = refused {
            relay(None);
        }
    }

    fn update_queue(&self, id: QueueId, update: impl FnOnce(&mut Queue)) {
        let mut queues = self.0.lock();
        let queue = queues.entry(id).or_default();
        update(queue);
        if std::mem::replace(&mut queue.is_relaying, true) {
            return;
        }
        while let Some(relay) = queues.get_mut(&id).and_then(Queue::pop_ready) {
            MutexGuard::unlocked(&mut queues, || {
                relay(Some(KeyPermit { queues: self.clone(), id }))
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
    fn pop_ready(&mut self) -> Option<Relay> {
        let WaitingRelay { key, relay, .. } = self.waiting.pop_front_if(|next| {
            self.permit_count == 0
                || self.key == Some(next.key)
                || (next.overlap_keys.as_ref().and_then(|keys| keys.get()).zip(self.key))
                    .is_some_and(|(keys, key)| keys.contains(&key))
        })?;
        self.key = Some(key);
        self.permit_count += 1;
        Some(relay)
    }
}

impl Drop for KeyPermit {
    fn drop(&mut self) {
        self.queues.update_queue(self.id, |queue| queue.permit_count -= 1);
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
            changes.push(queues.enqueue_relay((0, AccountId(0)), key, Timestamp(0), relay));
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
            changes.push(queues.enqueue_relay((0, AccountId(0)), key, Timestamp(0), relay));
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
    fn a_request_waits_only_for_other_keys_of_its_source_and_account() {
        let (queues, (sender, receiver)) = (KeyQueues::default(), std::sync::mpsc::channel());
        let requests = [(0, 0, 1), (0, 0, 1), (0, 0, 2), (0, 0, 1), (1, 0, 2), (0, 1, 2)];
        for (index, (source_id, account, key)) in requests.into_iter().enumerate() {
            let (sender, key) = (sender.clone(), Ed25519PublicKey([key; 32]));
            let relay = Box::new(move |permit| sender.send((index, permit)).unwrap());
            queues.enqueue_relay((source_id, AccountId(account)), key, Timestamp(0), relay);
            // A relay that is refused drops its permit before it returns.
            queues.enqueue_relay(
                (source_id, AccountId(account)),
                key,
                Timestamp(0),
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
