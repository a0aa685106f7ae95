//! Runs the replica's jobs, with separate threads for each priority.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Instant,
};

use bexley_replica::{Input, Job, JobPriority};
use prometheus::Histogram;

use super::thread_pool::ThreadPool;
use crate::{NodeError, NodeRole, context::NodeContext};

const READ_THREAD_COUNT: usize = 2;
/// Each step of 3 halves a thread's share of a busy core. The replica thread stays at 0. A
/// certificate check precedes a finalize vote, so it goes ahead of the next block's execution.
const CRITICAL_NICE_INCREMENT: i32 = 3;
const EXECUTION_NICE_INCREMENT: i32 = 5;
const DEFERRED_NICE_INCREMENT: i32 = 10;
/// A tenth of the weight of an execution thread. At nice 19, a snapshot beside one busy process
/// would miss the default `checkpoint_delay_us` of 20 s.
const BACKGROUND_NICE_INCREMENT: i32 = 15;

pub(super) struct JobRunner {
    context: Arc<NodeContext>,
    critical: (ThreadPool, Histogram),
    execution: (ThreadPool, Histogram),
    following: (ThreadPool, Histogram),
    leading: (ThreadPool, Histogram),
    decoding: (ThreadPool, Histogram),
    deferred: (ThreadPool, Histogram),
    read: (ThreadPool, Histogram),
    background: (ThreadPool, Histogram),
}

impl JobRunner {
    pub fn new(context: Arc<NodeContext>) -> Self {
        let create_pool = |name, max_thread_count, nice_increment| {
            let durations = context.metrics.job_duration.with_label_values(&[name]);
            (ThreadPool::new(name, max_thread_count, nice_increment), durations)
        };
        // A matcher executes the order log on one thread, and every ack waits for it.
        let is_validator = context.config.role == NodeRole::Validator;
        let execution_nice_increment = if is_validator { EXECUTION_NICE_INCREMENT } else { 0 };
        Self {
            critical: create_pool(
                "critical",
                context.config.count_signature_threads(),
                CRITICAL_NICE_INCREMENT,
            ),
            execution: create_pool("execution", 1, execution_nice_increment),
            following: create_pool("following", 1, CRITICAL_NICE_INCREMENT),
            leading: create_pool("leading", 1, 0),
            decoding: create_pool("decoding", 1, 0),
            deferred: create_pool("deferred", 1, DEFERRED_NICE_INCREMENT),
            read: create_pool("read", READ_THREAD_COUNT, 0),
            background: create_pool("background", 1, BACKGROUND_NICE_INCREMENT),
            context,
        }
    }

    pub fn submit_job(&self, priority: JobPriority, job: Job) -> Result<(), NodeError> {
        let (pool, durations) = match priority {
            JobPriority::Critical => &self.critical,
            JobPriority::Execution => &self.execution,
            JobPriority::Following => &self.following,
            JobPriority::Leading => &self.leading,
            JobPriority::Decoding => &self.decoding,
            JobPriority::Deferred => &self.deferred,
            JobPriority::Read => &self.read,
            JobPriority::Background => &self.background,
        };
        let (context, durations) = (Arc::clone(&self.context), durations.clone());
        let submitted_at = Instant::now();
        let task = move || match catch_unwind(AssertUnwindSafe(|| job(&*context.store))) {
            Ok(result) => {
                durations.observe(submitted_at.elapsed().as_secs_f64());
                match result.is_awaited() {
                    true => context.inbox.push_completion(Input::JobCompleted(result)),
                    false => context.inbox.hold_completion(Input::JobCompleted(result)),
                }
            }
            Err(_) => context.inbox.request_stop(Err(NodeError::Panicked { thread_name: "job" })),
        };
        pool.submit_task(task).map_err(NodeError::for_system("start a job thread"))
    }
}
