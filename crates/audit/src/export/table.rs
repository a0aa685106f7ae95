//! Writes a CSV file that appears only once it is complete.

use std::{
    borrow::Cow,
    env,
    fs::File,
    io::{self, Seek},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use bexley_terminal::output::{open_if_stdout, sync_output_file};
use bexley_types::Timestamp;
use serde::Serialize;
use tempfile::NamedTempFile;

pub struct TableWriter {
    path: PathBuf,
    /// False for stdout, a pipe, a device or a dangling link, which receives a copy of the complete file.
    is_replaceable: bool,
    writer: csv::Writer<NamedTempFile>,
    row_count: u64,
}

impl TableWriter {
    /// `header` holds the column names, separated by commas.
    pub fn create(path: &Path, header: &str) -> Result<Self> {
        let path = path.canonicalize().unwrap_or_else(|_| path.to_owned());
        let is_replaceable = open_if_stdout(&path).is_none()
            && path.symlink_metadata().map_or(true, |metadata| metadata.is_file());
        let directory =
            path.parent().filter(|_| is_replaceable).map_or_else(env::temp_dir, Path::to_owned);
        let file = NamedTempFile::new_in(directory)
            .with_context(|| format!("cannot write {}", path.display()))?;
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(file);
        writer.write_record(header.split(','))?;
        Ok(Self { path, is_replaceable, writer, row_count: 0 })
    }

    pub fn write_row(&mut self, row: impl Serialize) -> Result<()> {
        self.row_count += 1;
        self.writer.serialize(row).with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Returns the row count.
    pub fn finish(self) -> Result<u64> {
        let describe_failure = || format!("cannot write {}", self.path.display());
        let mut file = self.writer.into_inner().with_context(describe_failure)?;
        if self.is_replaceable {
            file.as_file().sync_all().with_context(describe_failure)?;
            let output = file.persist(&self.path).with_context(describe_failure)?;
            sync_output_file(&output, &self.path).with_context(describe_failure)?;
        } else {
            file.rewind()?;
            let mut options = File::options();
            options.write(true).create(true).truncate(true).mode(0o600);
            open_if_stdout(&self.path)
                .map_or_else(|| options.open(&self.path), Ok)
                .and_then(|mut output| {
                    io::copy(&mut file, &mut output)?;
                    sync_output_file(&output, &self.path)
                })
                .with_context(describe_failure)?;
        }
        Ok(self.row_count)
    }
}

/// Returns RFC 3339 text in UTC.
pub fn format_time(time: Timestamp) -> Result<String> {
    Ok(jiff::Timestamp::from_microsecond(time.0.try_into()?)?.to_string())
}

/// Prefixes an apostrophe to `text` if a spreadsheet would run it as a formula, or if it starts with
/// one. Removing one leading apostrophe therefore always restores the text.
pub fn escape_formula(text: &str) -> Cow<'_, str> {
    match text.trim_start().starts_with(['=', '+', '-', '@', '\'']) {
        true => format!("'{text}").into(),
        false => text.into(),
    }
}

#[cfg(test)]
mod tests {
    use std::{
        fs, io,
        os::{fd::AsRawFd, unix::fs::symlink},
    };

    use super::TableWriter;

    #[test]
    fn writes_through_a_link() {
        let directory = tempfile::tempdir().unwrap();
        let [link, target] = ["link", "target"].map(|name| directory.path().join(name));
        symlink(&target, &link).unwrap();
        for header in ["created", "replaced"] {
            TableWriter::create(&link, header).unwrap().finish().unwrap();
            drop(TableWriter::create(&link, "unfinished").unwrap());
            assert_eq!(fs::read_to_string(&target).unwrap(), format!("{header}\n"));
        }
    }

    #[test]
    fn writes_to_a_pipe() {
        let (reader, writer) = io::pipe().unwrap();
        let path = format!("/proc/self/fd/{}", writer.as_raw_fd());
        TableWriter::create(path.as_ref(), "header").unwrap().finish().unwrap();
        drop(writer);
        assert_eq!(io::read_to_string(reader).unwrap(), "header\n");
    }
}
