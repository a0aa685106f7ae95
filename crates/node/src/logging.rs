//! The process's log, on stderr.

use std::io::{self, IsTerminal};

use tracing::Level;
use tracing_subscriber::{filter::Targets, prelude::*};

use crate::{LogFormat, LogLevel, LogSettings};

/// The embedded database logs each file that it opens, so only its errors pass by default.
const DATABASE_TARGETS: [&str; 2] = ["fjall", "lsm_tree"];

/// Installs the global subscriber. It has no effect if the process already has one.
pub fn init_logging(settings: &LogSettings) {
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
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal());
    _ = match settings.format {
        LogFormat::Text => builder.finish().with(filter).try_init(),
        LogFormat::Json => builder.json().flatten_event(true).finish().with(filter).try_init(),
    };
}

#[cfg(test)]
mod tests {
    use std::{env, fs::File, process::Command};

    use super::*;

    const CHILD_VARIABLE: &str = "BEXLEY_LOGGING_TEST_CHILD";

    #[test]
    fn a_failed_log_write_does_not_panic() {
        if env::var_os(CHILD_VARIABLE).is_some() {
            init_logging(&LogSettings::default());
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
