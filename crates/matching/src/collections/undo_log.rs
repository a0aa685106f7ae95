//! The changes of a speculative block, kept so that they can be reverted.

/// It records only between `start_recording` and `finish_recording`.
#[derive(Clone)]
pub struct UndoLog<T> {
    entries: Vec<T>,
    is_recording: bool,
}

impl<T> Default for UndoLog<T> {
    fn default() -> Self {
        Self { entries: Vec::new(), is_recording: false }
    }
}

impl<T> UndoLog<T> {
    pub fn start_recording(&mut self) {
        self.is_recording = true;
    }

    #[inline]
    pub fn record_change(&mut self, create_entry: impl FnOnce() -> T) {
        if self.is_recording {
            self.entries.push(create_entry());
        }
    }

    /// Returns the entries to undo, newest first: all of them with `reverts`, and otherwise none.
    pub fn finish_recording(&mut self, reverts: bool) -> impl Iterator<Item = T> + use<T> {
        self.is_recording = false;
        let entries = if reverts { std::mem::take(&mut self.entries) } else { Vec::new() };
        self.entries.clear();
        entries.into_iter().rev()
    }
}
