//! Prints each check as it is made.

use std::{cell::Cell, fmt::Display, time::Instant};

pub struct Report {
    start_time: Instant,
    /// Without it, a check that depends on the machine's speed is printed and not enforced.
    enforces_timing: bool,
    failure_count: Cell<u32>,
}

impl Report {
    pub fn new(enforces_timing: bool) -> Self {
        Self { start_time: Instant::now(), enforces_timing, failure_count: Cell::new(0) }
    }

    fn print_line(&self, label: &str, text: impl Display) {
        println!("{:6.1}s {label:4} {text}", self.start_time.elapsed().as_secs_f64());
    }

    pub fn print_note(&self, text: impl Display) {
        self.print_line("", text);
    }

    /// Asks the operator to act.
    pub fn print_step(&self, text: impl Display) {
        self.print_line("STEP", text);
    }

    pub fn check_claim(&self, is_true: bool, claim: impl Display) {
        self.failure_count.set(self.failure_count.get() + u32::from(!is_true));
        self.print_line(if is_true { "ok" } else { "FAIL" }, claim);
    }

    pub fn check_timing(&self, is_true: bool, claim: impl Display) {
        match self.enforces_timing {
            true => self.check_claim(is_true, claim),
            false => self.print_note(format_args!("not enforced at this size: {claim}")),
        }
    }

    pub fn get_failure_count(&self) -> u32 {
        self.failure_count.get()
    }
}
