//! Lets one connection have unanswered requests of only one key of an account at a time.
//!
//! If a request with an invalid key stays unanswered, the SDK refuses the keys of all requests that
//! it has sent for the same source and account. Anyone can replay an owner's signed request, so a
//! request waits here, unsent, until the connection's earlier ones of other keys have ended, or
//! the gateway has found the keys valid.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bexley_types::{AccountId, Ed25519PublicKey, Timestamp};
use parking_lot::{Mutex, MutexGuard};

/// A `source_id` and an account.
type QueueId = (u64, AccountId);
type Relay = Box<dyn FnOnce(KeyPermit) + Send>;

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
    /// Set for the first request after a change of the key.
    may_overlap: Option<Arc<AtomicBool>>,
    relay: Relay,
}

/// A request whose key differs from that of the previous one in its queue.
pub struct KeyChange {
    /// The previous key and the request's.
    pub keys: [Ed25519PublicKey; 2],
    /// Of the request and the earlier ones.
    pub max_expires_at: Timestamp,
    id: QueueId,
    may_overlap: Arc<AtomicBool>,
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
            let previous_key = queue.waiting.back().map(|previous| previous.key).or(queue.key);
            change = previous_key.filter(|previous_key| *previous_key != key).map(|previous_key| {
                KeyChange {
                    keys: [previous_key, key],
                    max_expires_at: queue.max_expires_at,
                    id,
                    may_overlap: Arc::default(),
                }
            });
            let may_overlap = change.as_ref().map(|change| change.may_overlap.clone());
            queue.waiting.push_back(WaitingRelay { key, may_overlap, relay });
        });
        change
    }

    /// Runs the relay of `change` directly after the previous one, even if that still has its permit.
    pub fn allow_overlap(&self, change: KeyChange) {
        self.update_queue(change.id, |_| change.may_overlap.store(true, Relaxed));
    }

    fn update_queue(&self, id: QueueId, update: impl FnOnce(&mut Queue)) {
        let mut queues = self.0.lock();
        let queue = queues.entry(id).or_default();
        update(queue);
        if std::mem::replace(&mut queue.is_relaying, true) {
            return;
        }
        while let Some(relay) = queues.get_mut(&id).and_then(Queue::pop_ready) {
            MutexGuard::unlocked(&mut queues, || relay(KeyPermit { queues: self.clone(), id }));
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
                || next.may_overlap.as_ref().is_some_and(|flag| flag.load(Relaxed))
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
        let mut permits = Vec::new();
        for (index, expected) in [(3, &[0][..]), (1, &[1, 2, 3])] {
            queues.allow_overlap(changes[index].take().unwrap());
            let (indexes, new_permits): (Vec<_>, Vec<_>) = receiver.try_iter().unzip();
            assert_eq!(indexes, expected);
            permits.extend(new_permits);
        }
        drop(permits);
        assert_eq!(receiver.try_recv().unwrap().0, 4);
        queues.allow_overlap(changes[4].take().unwrap());
        assert!(queues.0.lock().is_empty());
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
