use std::sync::{
    Arc, Barrier,
    atomic::{AtomicUsize, Ordering},
    mpsc,
};

use bexley_replica::Input;
use rustix::process::getpriority_process;

use super::{Inbox, thread_pool::ThreadPool};

fn create_input() -> Input {
    Input::VoteLogSynced { record_count: 0 }
}

#[test]
fn inbox_wakes_a_sleeping_thread_once() {
    let wake_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&wake_count);
    let inbox = Inbox::new(move || _ = counter.fetch_add(1, Ordering::Relaxed));
    assert!(inbox.prepare_sleep());
    inbox.hold_completion(create_input());
    assert_eq!(wake_count.load(Ordering::Relaxed), 0);
    (0..3).for_each(|_| inbox.push_completion(create_input()));
    assert!(!inbox.prepare_sleep());
    inbox.push_completion(create_input());
    assert_eq!(wake_count.load(Ordering::Relaxed), 1);
}

#[test]
fn completions_pass_a_backlog_of_queries() {
    let inbox = Inbox::new(|| ());
    inbox.push_queries((0..10_000).map(|_| (create_input(), 2)).collect());
    inbox.push_completion(create_input());
    let mut inputs = Vec::new();
    inbox.take_completions(&mut inputs);
    assert_eq!(inputs.len(), 1);
    inbox.take_queries(&mut inputs);
    assert_eq!(inputs.len(), 1 + 128);
    assert!(!inbox.prepare_sleep());
}

#[test]
fn pool_starts_a_thread_for_each_concurrent_task() {
    let pool = ThreadPool::new("test", 3, 0);
    let barrier = Arc::new(Barrier::new(3));
    let (sender, receiver) = mpsc::channel();
    for _ in 0..6 {
        let (barrier, sender) = (Arc::clone(&barrier), sender.clone());
        pool.submit_task(move || sender.send(barrier.wait().is_leader()).unwrap()).unwrap();
    }
    assert_eq!(receiver.iter().take(6).filter(|is_leader| *is_leader).count(), 2);
}

#[test]
fn single_thread_pool_is_fifo_and_lowers_only_its_own_priority() {
    let get_nice = || getpriority_process(None).unwrap();
    let caller_nice = get_nice();
    let pool = ThreadPool::new("test", 1, 10);
    let (sender, receiver) = mpsc::channel();
    for index in 0..100 {
        let sender = sender.clone();
        pool.submit_task(move || sender.send((index, get_nice())).unwrap()).unwrap();
    }
    assert!(
        receiver.iter().take(100).eq((0..100).map(|index| (index, (caller_nice + 10).min(19))))
    );
    assert_eq!(get_nice(), caller_nice);
}
