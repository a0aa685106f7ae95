//! The engine's threads. No result depends on their timing.

use std::{
    panic::resume_unwind,
    sync::{Mutex, MutexGuard, mpsc},
    thread,
};

/// Runs `second` on a new thread.
pub fn run_both<A, B: Send>(
    first: impl FnOnce() -> A,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    #[expect(clippy::disallowed_methods, reason = "the two share no mutable state")]
    thread::scope(|scope| {
        let thread = scope.spawn(second);
        (first(), thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })
}

pub fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread of the engine has panicked")
}

type Job = Box<dyn FnOnce() + Send>;

/// Runs jobs in order. The thread starts with the first job, and ends with this value.
pub struct WorkerThread {
    name: &'static str,
    sender: Option<mpsc::Sender<Job>>,
}

impl WorkerThread {
    pub fn new(name: &'static str) -> Self {
        Self { name, sender: None }
    }

    pub fn submit_job(&mut self, job: impl FnOnce() + Send + 'static) {
        let sender = self.sender.get_or_insert_with(|| {
            let (sender, jobs) = mpsc::channel::<Job>();
            let builder = thread::Builder::new().name(self.name.to_owned());
            builder
                .spawn(|| jobs.into_iter().for_each(|job| job()))
                .expect("a worker thread starts");
            sender
        });
        sender.send(Box::new(job)).expect("no job has panicked");
    }
}

/// A clone has a thread of its own.
impl Clone for WorkerThread {
    fn clone(&self) -> Self {
        Self::new(self.name)
    }
}
