//! Epoll with a timer descriptor, because mio rounds its timeout up to a millisecond.

use std::{
    io,
    os::fd::{AsRawFd, OwnedFd},
    sync::Arc,
    time::{Duration, Instant},
};

use mio::{Events, Interest, Poll, Registry, Token, Waker, unix::SourceFd};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

pub(super) const LISTENER_TOKEN: Token = Token(0);
const WAKER_TOKEN: Token = Token(1);
const TIMER_TOKEN: Token = Token(2);
pub(super) const FIRST_LINK_TOKEN: Token = Token(3);

const EVENT_CAPACITY: usize = 1_024;
/// A deadline at most this much earlier than the armed one does not rearm the timer.
const TIMER_TOLERANCE: Duration = Duration::from_micros(50);

/// Interrupts [`PeerTransport::poll`](super::PeerTransport::poll) from another thread.
#[derive(Clone, Debug)]
pub struct TransportWaker(Arc<Waker>);

impl TransportWaker {
    /// Makes the current or the next `poll` return.
    pub fn wake(&self) {
        self.0.wake().expect("writing to an open eventfd cannot fail");
    }
}

pub(super) struct Poller {
    poll: Poll,
    pub events: Events,
    pub waker: TransportWaker,
    timer: OwnedFd,
    timer_deadline: Option<Instant>,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = TransportWaker(Arc::new(Waker::new(poll.registry(), WAKER_TOKEN)?));
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let source = &mut SourceFd(&timer.as_raw_fd());
        poll.registry().register(source, TIMER_TOKEN, Interest::READABLE)?;
        let events = Events::with_capacity(EVENT_CAPACITY);
        Ok(Self { poll, events, waker, timer, timer_deadline: None })
    }

    pub fn get_registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Fills `events`. It returns early if the timer of an earlier call fires.
    pub fn wait_for_events(&mut self, now: Instant, deadline: Instant) -> io::Result<()> {
        let is_blocking = deadline > now;
        if is_blocking {
            self.arm_timer(now, deadline)?;
        }
        match self.poll.poll(&mut self.events, (!is_blocking).then_some(Duration::ZERO)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }

    fn arm_timer(&mut self, now: Instant, deadline: Instant) -> io::Result<()> {
        // A timer whose deadline is after `now` has not fired, so its event is still to come.
        let is_sufficient = |armed| now < armed && armed <= deadline + TIMER_TOLERANCE;
        if !self.timer_deadline.is_some_and(is_sufficient) {
            let it_value = Timespec::try_from(deadline - now).map_err(io::Error::other)?;
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
            self.timer_deadline = Some(deadline);
        }
        Ok(())
    }
}
