//! Prints a command's result on stdout.

use std::{
    fmt::Display,
    fs::File,
    io::{self, Write},
    os::{fd::AsFd, unix::fs::MetadataExt},
    path::Path,
};

use anyhow::{Context, Result};
use serde::Serialize;

use crate::exact_json::format_exact_json;

#[derive(Clone, Copy, Debug)]
pub struct Output {
    is_json: bool,
    uses_stderr: bool,
}

impl Output {
    pub fn new(is_json: bool) -> Self {
        Self { is_json, uses_stderr: false }
    }

    /// Prints results on stderr if `path`, to which the command writes its data, is stdout.
    pub fn redirect_if_stdout(self, path: &Path) -> Self {
        Self { uses_stderr: open_if_stdout(path).is_some(), ..self }
    }

    /// Prints `value` as one line of JSON with `--json`, and `text` otherwise.
    pub fn print_result(self, value: &impl Serialize, text: impl Display) -> Result<()> {
        let line = if self.is_json { format_exact_json(value)? } else { text.to_string() };
        if self.uses_stderr {
            return writeln!(io::stderr(), "{}", line.trim_end()).context("cannot write to stderr");
        }
        writeln!(io::stdout(), "{}", line.trim_end()).context("cannot write to stdout")
    }

    pub fn print_report(self, report: &(impl Serialize + Display)) -> Result<()> {
        self.print_result(report, report)
    }

    /// With `--json`, it also prints the text on stderr.
    pub fn print_and_log_report(self, report: &(impl Serialize + Display)) -> Result<()> {
        if self.is_json {
            eprint!("{report}");
        }
        self.print_report(report)
    }

    /// Reports a CSV file that the command wrote.
    pub fn print_row_count(self, row_count: u64, path: &Path) -> Result<()> {
        let value = serde_json::json!({ "row_count": row_count, "output": path.to_string_lossy() });
        self.print_result(&value, format_args!("Wrote {row_count} rows to {}", path.display()))
    }
}

/// Returns a duplicate of stdout if `path` is the same file. Opening `path` would lose the offset
/// and the append mode that the shell has set.
pub fn open_if_stdout(path: &Path) -> Option<File> {
    let stdout = File::from(io::stdout().as_fd().try_clone_to_owned().ok()?);
    let (actual, expected) = (stdout.metadata().ok()?, path.metadata().ok()?);
    ((actual.dev(), actual.ino()) == (expected.dev(), expected.ino())).then_some(stdout)
}

/// Like `File::create`, but does not truncate stdout.
pub fn create_output_file(path: &Path) -> io::Result<File> {
    open_if_stdout(path).map_or_else(|| File::create(path), Ok)
}

/// Makes `file` and its name `path` durable, unless it is a pipe or a device.
pub fn sync_output_file(file: &File, path: &Path) -> io::Result<()> {
    if !file.metadata()?.is_file() {
        return Ok(());
    }
    file.sync_all()?;
    // Stdout may be a deleted file, and a writable directory may be unreadable.
    let directory = path.canonicalize().and_then(|path| File::open(path.with_file_name(".")));
    directory.map_or(Ok(()), |directory| directory.sync_all())
}

/// Left-aligns each column under its heading.
pub fn format_table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = std::iter::once(headings.map(String::from)).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|index| rows.iter().map(|row| row[index].len()).max().unwrap_or(0));
    let format_row = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

/// Returns a row for `format_table` from values of any `Display` types.
#[macro_export]
macro_rules! list_cells {
    ($($cell:expr),* $(,)?) => { [$($cell.to_string()),*] };
}
pub use list_cells;
