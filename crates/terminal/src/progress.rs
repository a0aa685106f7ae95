//! Progress on stderr: a bar on a terminal, and one line per step elsewhere.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Returns a bar of `length` units, which is cleared when it is dropped.
pub fn create_progress_bar(message: impl Into<String>, length: u64) -> ProgressBar {
    let template = "{msg:32} [{bar:32}] {human_pos}/{human_len} {elapsed}";
    start_progress(ProgressBar::new(length), template, message.into())
}

/// Returns an indicator for work of unknown length, which is cleared when it is dropped.
pub fn create_spinner(message: impl Into<String>) -> ProgressBar {
    start_progress(ProgressBar::new_spinner(), "{spinner} {msg} {elapsed}", message.into())
}

fn start_progress(bar: ProgressBar, template: &str, message: String) -> ProgressBar {
    if bar.is_hidden() {
        eprintln!("{message}");
        return bar;
    }
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = bar.with_style(style.progress_chars("=> ")).with_message(message);
    bar.enable_steady_tick(Duration::from_millis(100));
    bar.with_finish(ProgressFinish::AndClear)
}
