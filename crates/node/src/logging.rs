//! The process's log, on stderr.

use std::{
    io::{self, IsTerminal},
    sync::OnceLock,
};

use tracing::Level;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{filter::Targets, prelude::*};

use crate::{LogFormat, LogLevel, LogSettings};

/// The embedded database logs each file that it opens, so only its errors pass by default.
const DATABASE_TARGETS: [&str; 2] = ["fjall", "lsm_tree"];

/// Further lines are dropped while stderr blocks.
const BUFFERED_LINE_COUNT: usize = 8_192;

static DROPPED_LINES: OnceLock<ErrorCounter> = OnceLock::new();

pub(crate) fn count_dropped_lines() -> usize {
    DROPPED_LINES.get().map_or(0, ErrorCounter::dropped_lines)
}

/// Installs the global subscriber. It has no effect if the process already has one.
///
/// Another thread writes the lines, so a blocked stderr delays no caller. Dropping the result
/// flushes them for up to a second, and ends the log.
pub fn init_logging(settings: &LogSettings) -> WorkerGuard {
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(BUFFERED_LINE_COUNT)
        .thread_name("log")
        .finish(io::stderr());
    DROPPED_LINES.get_or_init(|| writer.error_counter());
    let level = match settings.level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
        LogLevel::Trace => Level::TRACE,
    };
    let database_level = if level > Level::INFO { level } else { Level::ERROR };
    let filter = Targets::new()
        .with_default(level)
        .with_targets(DATABASE_TARGETS.map(|target| (target, database_level)));
    // The subscriber reports a failed write with `eprintln!`, which panics if stderr has failed.
    let builder = tracing_subscriber::fmt()
        .log_internal_errors(false)
        .with_max_level(level)
        .with_writer(writer)
        .with_ansi(io::stderr().is_terminal());
    _ = match settings.format {
        LogFormat::Text => builder.finish().with(filter).try_init(),
        LogFormat::Json => builder.json().flatten_event(true).finish().with(filter).try_init(),
    };
    guard
}

#[cfg(test)]
mod tests {
    use std::{
        env,
        fs::File,
        io::{BufRead, BufReader},
        process::{Command, Stdio},
        sync::mpsc,
        thread,
        time::Duration,
    };

    use super::*;

    const CHILD_VARIABLE: &str = "BEXLEY_LOGGING_TEST_CHILD";

    #[test]
    fn a_blocked_stderr_drops_lines_instead_of_blocking_the_caller() {
        if env::var_os(CHILD_VARIABLE).is_some() {
            let _guard = init_logging(&LogSettings::default());
            (0..4 * BUFFERED_LINE_COUNT).for_each(|index| tracing::error!(index, "unread"));
            return println!("has_dropped_lines={}", count_dropped_lines() > 0);
        }
        let mut child = Command::new(env::current_exe().unwrap())
            .args(["a_blocked_stderr_drops_lines", "--nocapture"])
            .env(CHILD_VARIABLE, "1")
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let (stdout, (sender, receiver)) = (child.stdout.take().unwrap(), mpsc::channel());
        thread::spawn(move || {
            let mut lines = BufReader::new(stdout).lines().map_while(Result::ok);
            sender.send(lines.any(|line| line.contains("has_dropped_lines=true")))
        });
        let result = receiver.recv_timeout(Duration::from_secs(60));
        child.kill().and_then(|()| child.wait()).unwrap();
        assert_eq!(result, Ok(true));
    }

    #[test]
    fn a_failed_log_write_does_not_panic() {
        if env::var_os(CHILD_VARIABLE).is_some() {
            let _guard = init_logging(&LogSettings::default());
            return tracing::error!("stderr rejects this line");
        }
        let output = Command::new(env::current_exe().unwrap())
            .args(["a_failed_log_write_does_not_panic", "--nocapture"])
            .env(CHILD_VARIABLE, "1")
            .stderr(File::options().write(true).open("/dev/full").unwrap())
            .output()
            .unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
    }
}
