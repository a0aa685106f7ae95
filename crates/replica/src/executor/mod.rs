//! Owns a chain's state, and runs the commands that change it in order, off the replica's thread.
//!
//! The replica's thread never touches the state. It queues commands, and reads the immutable view
//! that each command publishes. Every queued item has one job, which runs whichever item is next, so
//! the executor needs no round trip between two items and no ordering from the driver.
//!
//! Invariants:
//! - Commands run in the order of their submission, and their events arrive in that order.
//! - A request runs after every earlier command. Later commands overtake it, so a block waits for
//!   at most one request.
//! - A request never sees a speculative command's effects. It waits for the next command, and if that
//!   is late, the machine reverts them.
//! - After a command fails, no command runs until a state is installed.

#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard},
};

use bexley_types::{
    BlockHeader, BlockHeight, MILLISECOND_US, MonotonicTime,
    client_protocol::{CallError, Response},
};

use crate::{Caller, JobPriority, completion::Completion, context::Context};

/// How long requests wait for the command that follows a speculative one: a few views.
const MAX_REQUEST_HOLD_US: u64 = 25 * MILLISECOND_US;

pub(crate) struct CapturedState {
    pub chunks: Box<dyn Iterator<Item = Vec<u8>> + Send>,
    /// About the total length of `chunks`. It only paces the scan.
    pub estimated_bytes: u64,
}

pub(crate) trait StateMachine: Send + 'static {
    /// The state that a snapshot holds.
    type State: Send + 'static;
    type Command: Send;
    type Outcome: Send;
    /// What the replica's thread may read at any time. It is cheap to create.
    type View: Send;

    /// An error means that the state contradicts a final block.
    fn run_command(&mut self, command: Self::Command) -> Result<Self::Outcome, String>;

    /// Reverts the last command if it came from `Executor::submit_speculation`.
    fn revert_speculation(&mut self) {}

    /// Replaces the state with the one after `header`.
    fn install_state(&mut self, header: BlockHeader, state: Self::State) -> Self::Outcome;

    /// Captures the finalized state without copying it.
    fn capture_snapshot(&self) -> CapturedState;

    fn create_view(&self) -> Self::View;

    /// Returns the height of the last final block that `view` includes.
    fn get_finalized_height(view: &Self::View) -> BlockHeight;
}

pub(crate) enum Command<M: StateMachine> {
    Run(M::Command),
    /// The finalized state is the one after this header.
    Capture(Box<BlockHeader>),
    Install(Box<(BlockHeader, M::State)>),
    /// See `Executor::submit_ordered_task`.
    Task(Task<M>),
}

pub(crate) enum ExecutorEvent<M: StateMachine> {
    Finished(M::Outcome),
    /// A command failed for this reason.
    Halted(String),
    Captured(Box<BlockHeader>, CapturedState),
    Answered(Caller, Response),
}

type Read<M> = Box<dyn FnOnce(&M) -> Response + Send>;
type Task<M> = Box<dyn FnOnce(&mut M) -> <M as StateMachine>::Outcome + Send>;

/// Work that changes no replicated state.
enum Request<M: StateMachine> {
    Read(Caller, Read<M>),
    Task(Task<M>),
    BackgroundTask(Task<M>),
    DeferredCommand(M::Command),
}

/// An event, with the view that replaces the last one.
type Publication<M> = (ExecutorEvent<M>, Option<<M as StateMachine>::View>);

/// The chain bounds the commands, and the driver's limit on pending queries bounds the requests.
struct Queues<M: StateMachine> {
    commands: VecDeque<Command<M>>,
    requests: VecDeque<Request<M>>,
    publications: VecDeque<Publication<M>>,
    /// Present after a speculative command. Until this time, `requests` have no jobs.
    held_until: Option<MonotonicTime>,
    /// The number of changes of the priority. A job from before the last change runs no item.
    priority_generation: u64,
}

struct Worker<M> {
    machine: M,
    is_halted: bool,
}

impl<M: StateMachine> Worker<M> {
    fn run_command(&mut self, command: Command<M>) -> Option<Publication<M>> {
        let result = match command {
            Command::Install(installed) => Ok(self.machine.install_state(installed.0, installed.1)),
            Command::Task(task) => {
                self.machine.revert_speculation();
                let outcome = task(&mut self.machine);
                return Some(self.publish_outcome(outcome));
            }
            _ if self.is_halted => return None,
            Command::Run(command) => self.machine.run_command(command),
            Command::Capture(header) => {
                self.machine.revert_speculation();
                return Some((
                    ExecutorEvent::Captured(header, self.machine.capture_snapshot()),
                    None,
                ));
            }
        };
        self.is_halted = result.is_err();
        Some(match result {
            Ok(outcome) => self.publish_outcome(outcome),
            Err(reason) => (ExecutorEvent::Halted(reason), None),
        })
    }

    fn run_request(&mut self, request: Request<M>) -> Option<Publication<M>> {
        self.machine.revert_speculation();
        Some(match request {
            Request::Read(caller, _) if self.is_halted => {
                (ExecutorEvent::Answered(caller, Response::Error(CallError::Syncing)), None)
            }
            Request::Read(caller, read) => {
                (ExecutorEvent::Answered(caller, read(&self.machine)), None)
            }
            Request::Task(task) | Request::BackgroundTask(task) => {
                let outcome = task(&mut self.machine);
                self.publish_outcome(outcome)
            }
            Request::DeferredCommand(command) => return self.run_command(Command::Run(command)),
        })
    }

    fn publish_outcome(&self, outcome: M::Outcome) -> Publication<M> {
        (ExecutorEvent::Finished(outcome), Some(self.machine.create_view()))
    }
}

/// `worker` is locked while an item runs, and `queues` only to push or pop.
struct Shared<M: StateMachine> {
    worker: Mutex<Worker<M>>,
    queues: Mutex<Queues<M>>,
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a job that panics stops the node")
}

impl<M: StateMachine> Shared<M> {
    /// Returns whether the replica's thread waits for the item's event.
    fn run_next_item(&self, priority_generation: u64) -> bool {
        if lock_mutex(&self.queues).priority_generation != priority_generation {
            return false;
        }
        let mut is_background = false;
        let mut worker = lock_mutex(&self.worker);
        let mut queues = lock_mutex(&self.queues);
        let publication = if let Some(command) = queues.commands.pop_front() {
            drop(queues);
            worker.run_command(command)
        } else {
            let request = queues.requests.pop_front();
            drop(queues);
            is_background = matches!(request, Some(Request::BackgroundTask(_)));
            request.and_then(|request| worker.run_request(request))
        };
        lock_mutex(&self.queues).publications.extend(publication);
        !is_background
    }

    fn run_all_commands(&self) {
        let mut worker = lock_mutex(&self.worker);
        let commands = std::mem::take(&mut lock_mutex(&self.queues).commands);
        for command in commands {
            let publication = worker.run_command(command);
            lock_mutex(&self.queues).publications.extend(publication);
        }
    }
}

pub(crate) struct Executor<M: StateMachine> {
    shared: Arc<Shared<M>>,
    view: M::View,
    priority: JobPriority,
    priority_generation: u64,
    /// Creates the completion after which the owner calls `take_event`, from whether it is awaited.
    create_completion: fn(bool) -> Completion,
}

impl<M: StateMachine> Executor<M> {
    /// The driver runs the jobs of `priority` on one thread.
    pub fn new(
        machine: M,
        priority: JobPriority,
        create_completion: fn(bool) -> Completion,
    ) -> Self {
        let view = machine.create_view();
        let (commands, requests, publications, held_until) = Default::default();
        let shared = Arc::new(Shared {
            worker: Mutex::new(Worker { machine, is_halted: false }),
            queues: Mutex::new(Queues {
                commands,
                requests,
                publications,
                held_until,
                priority_generation: 0,
            }),
        });
        Self { shared, view, priority, priority_generation: 0, create_completion }
    }

    /// Replaces the queued items' jobs. The previous thread would otherwise hold the worker's lock, at
    /// its own priority, for its whole backlog.
    pub fn set_priority(&mut self, context: &mut Context<'_>, priority: JobPriority) {
        if std::mem::replace(&mut self.priority, priority) == priority {
            return;
        }
        self.priority_generation += 1;
        let mut queues = lock_mutex(&self.shared.queues);
        queues.priority_generation = self.priority_generation;
        let request_count = if queues.held_until.is_some() { 0 } else { queues.requests.len() };
        (0..queues.commands.len() + request_count).for_each(|_| self.start_job(context));
    }

    /// Returns the view as of the last event that `take_event` returned.
    pub fn get_view(&self) -> &M::View {
        &self.view
    }

    pub fn get_finalized_height(&self) -> BlockHeight {
        M::get_finalized_height(&self.view)
    }

    /// No request runs between two of `commands`.
    pub fn submit_commands(
        &self,
        context: &mut Context<'_>,
        commands: impl IntoIterator<Item = Command<M>>,
    ) {
        let mut queues = lock_mutex(&self.shared.queues);
        for command in commands {
            queues.commands.push_back(command);
            self.start_job(context);
        }
        self.release_requests(context, &mut queues);
    }

    /// Queues a command that the next one confirms or reverts. Returns `false`, and queues nothing,
    /// while a request waits: that request would revert it.
    pub fn submit_speculation(&self, context: &mut Context<'_>, command: M::Command) -> bool {
        let mut queues = lock_mutex(&self.shared.queues);
        if !queues.requests.is_empty() {
            return false;
        }
        queues.commands.push_back(Command::Run(command));
        queues.held_until = Some(context.now.add_us(MAX_REQUEST_HOLD_US));
        self.start_job(context);
        true
    }

    /// Starts the requests that have waited too long behind a speculative command.
    pub fn release_overdue_requests(&self, context: &mut Context<'_>) {
        let mut queues = lock_mutex(&self.shared.queues);
        if !queues.requests.is_empty() && queues.held_until.is_some_and(|at| context.is_due(at)) {
            self.release_requests(context, &mut queues);
        }
    }

    fn release_requests(&self, context: &mut Context<'_>, queues: &mut Queues<M>) {
        if queues.held_until.take().is_some() {
            queues.requests.iter().for_each(|_| self.start_job(context));
        }
    }

    /// Runs the queued commands and then `commands` on the caller's thread. It blocks, so it only
    /// serves a replay or an installation, during which the node neither votes nor answers.
    pub fn run_commands_now(&self, commands: impl IntoIterator<Item = Command<M>>) {
        lock_mutex(&self.shared.queues).commands.extend(commands);
        self.shared.run_all_commands();
    }

    /// Answers `caller` from the state.
    pub fn submit_read(
        &self,
        context: &mut Context<'_>,
        caller: Caller,
        read: impl FnOnce(&M) -> Response + Send + 'static,
    ) {
        self.submit_request(context, Request::Read(caller, Box::new(read)));
    }

    /// `task` changes no replicated state. It also runs after a command has failed.
    pub fn submit_task(
        &self,
        context: &mut Context<'_>,
        task: impl FnOnce(&mut M) -> M::Outcome + Send + 'static,
    ) {
        self.submit_request(context, Request::Task(Box::new(task)));
    }

    /// Like `submit_task`, but no later command overtakes it, so a backlog of blocks cannot starve it.
    /// The caller bounds the count of such tasks, because blocks wait for them.
    pub fn submit_ordered_task(
        &self,
        context: &mut Context<'_>,
        task: impl FnOnce(&mut M) -> M::Outcome + Send + 'static,
    ) {
        self.submit_commands(context, [Command::Task(Box::new(task))]);
    }

    /// Like `submit_task`, but the event waits for the replica's next input. That saves a wake-up.
    pub fn submit_background_task(
        &self,
        context: &mut Context<'_>,
        task: impl FnOnce(&mut M) -> M::Outcome + Send + 'static,
    ) {
        self.submit_request(context, Request::BackgroundTask(Box::new(task)));
    }

    /// Queues `command`, which changes no replicated state, as a request until `promote_deferred_commands`.
    pub fn submit_deferred_command(&self, context: &mut Context<'_>, command: M::Command) {
        self.submit_request(context, Request::DeferredCommand(command));
    }

    /// Makes the deferred commands run before every later command.
    pub fn promote_deferred_commands(&self, context: &mut Context<'_>) {
        let mut queues = lock_mutex(&self.shared.queues);
        self.release_requests(context, &mut queues);
        for request in std::mem::take(&mut queues.requests) {
            match request {
                Request::DeferredCommand(it) => queues.commands.push_back(Command::Run(it)),
                request => queues.requests.push_back(request),
            }
        }
    }

    fn submit_request(&self, context: &mut Context<'_>, request: Request<M>) {
        let mut queues = lock_mutex(&self.shared.queues);
        queues.requests.push_back(request);
        match queues.held_until {
            Some(held_until) => context.schedule_poll(held_until),
            None => self.start_job(context),
        }
    }

    fn start_job(&self, context: &mut Context<'_>) {
        let (shared, create_completion) = (self.shared.clone(), self.create_completion);
        let generation = self.priority_generation;
        context
            .run_job(self.priority, move |_| create_completion(shared.run_next_item(generation)));
    }

    /// Returns the oldest event, and advances the view to it.
    pub fn take_event(&mut self) -> Option<ExecutorEvent<M>> {
        let (event, view) = lock_mutex(&self.shared.queues).publications.pop_front()?;
        if let Some(view) = view {
            self.view = view;
        }
        Some(event)
    }
}
