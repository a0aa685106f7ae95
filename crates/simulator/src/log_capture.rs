//! Captures what the replicas log, so that an error fails the run and a trace shows the rest.

use std::{
    fmt::{Debug, Write},
    sync::{Arc, Mutex},
};

use tracing::{Event, Level, Metadata, Subscriber, field::Field, span};

#[derive(Clone, Default)]
pub(crate) struct LogCapture {
    lines: Arc<Mutex<Vec<(Level, String)>>>,
    /// No check reads a line of that level, and formatting them is slow.
    skips_trace_level: bool,
    /// Each with the node that logged it.
    #[cfg(test)]
    pub warnings: Vec<(usize, String)>,
}

impl LogCapture {
    pub fn new(verbosity: u8) -> Self {
        Self { skips_trace_level: verbosity == 0, ..Self::default() }
    }

    pub fn take_lines(&self) -> Vec<(Level, String)> {
        std::mem::take(&mut self.lines.lock().expect("no thread panics with the lock"))
    }
}

impl Subscriber for LogCapture {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && !(self.skips_trace_level && *metadata.level() == Level::TRACE)
    }

    fn event(&self, event: &Event<'_>) {
        let mut line = String::new();
        event.record(&mut |field: &Field, value: &dyn Debug| {
            _ = match field.name() {
                "message" => write!(line, "{value:?}"),
                name => write!(line, " {name}={value:?}"),
            };
        });
        let mut lines = self.lines.lock().expect("no thread panics with the lock");
        lines.push((*event.metadata().level(), line));
    }

    fn new_span(&self, _span: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _span: &span::Id, _values: &span::Record<'_>) {}

    fn record_follows_from(&self, _span: &span::Id, _follows: &span::Id) {}

    fn enter(&self, _span: &span::Id) {}

    fn exit(&self, _span: &span::Id) {}
}
