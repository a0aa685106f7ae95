//! Lets one connection have unanswered requests of only one key of an account at a time.
//!
//! If a request with an invalid key stays unanswered, the SDK refuses the keys of all requests that
//! it has sent for the same source and account. Anyone can replay an owner's signed request, so a
//! request waits here, unsent, until the connection's earlier ones of other keys have ended.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    sync::Arc,
};

use bexley_types::{AccountId, Ed25519PublicKey};
use parking_lot::{Mutex, MutexGuard};

/// A `source_id` and an account.
type QueueId = (u64, AccountId);
type Relay = Box<dyn FnOnce(KeyPermit) + Send>;

#[derive(Clone, Default)]
pub struct KeyQueues(Arc<Mutex<HashMap<QueueId, Queue>>>);

#[derive(Default)]
struct Queue {
    /// The key of the existing permits.
    key: Option<Ed25519PublicKey>,
    permit_count: usize,
    waiting: VecDeque<(Ed25519PublicKey, Relay)>,
    /// Set while a thread runs relays without the lock. No other may then, so they keep their order.
    is_relaying: bool,
}

/// Delays the requests of other keys until it is dropped.
pub struct KeyPermit {
    queues: KeyQueues,
    id: QueueId,
}

impl KeyQueues {
    /// Runs `relay` after the earlier ones of `id`, once no other key of `id` has a permit.
    pub fn enqueue_relay(&self, id: QueueId, key: Ed25519PublicKey, relay: Relay) {
        self.update_queue(id, |queue| queue.waiting.push_back((key, relay)));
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
        let (key, relay) = (self.waiting)
            .pop_front_if(|(key, _)| self.permit_count == 0 || self.key == Some(*key))?;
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
    fn a_request_waits_only_for_other_keys_of_its_source_and_account() {
        let (queues, (sender, receiver)) = (KeyQueues::default(), std::sync::mpsc::channel());
        let requests = [(0, 0, 1), (0, 0, 1), (0, 0, 2), (0, 0, 1), (1, 0, 2), (0, 1, 2)];
        for (index, (source_id, account, key)) in requests.into_iter().enumerate() {
            let (sender, key) = (sender.clone(), Ed25519PublicKey([key; 32]));
            let relay = Box::new(move |permit| sender.send((index, permit)).unwrap());
            queues.enqueue_relay((source_id, AccountId(account)), key, relay);
            // A relay that is refused drops its permit before it returns.
            queues.enqueue_relay((source_id, AccountId(account)), key, Box::new(drop));
        }
        for expected in [&[0, 1, 4, 5][..], &[2], &[3]] {
            let (indexes, _permits): (Vec<_>, Vec<_>) = receiver.try_iter().unzip();
            assert_eq!(indexes, expected);
        }
        assert!(queues.0.lock().is_empty());
    }
}
