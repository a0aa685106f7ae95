//! Checksummed frames, and files that are written once.
//!
//! A frame is its payload's length and CRC-32, in 4 bytes each, and then the payload.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use crate::index::IndexError;

pub const FRAME_HEADER_BYTES: usize = 8;
pub const TEMPORARY_EXTENSION: &str = "tmp";
/// One sync of many megabytes would delay the syncs of other processes on the disk.
const MAX_UNSYNCED_BYTES: usize = 1 << 20;

/// Covers the length, so that zeros are no frame.
fn compute_checksum(payload: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&(payload.len() as u32).to_le_bytes());
    hasher.update(payload);
    hasher.finalize()
}

pub fn append_frame(output: &mut Vec<u8>, payload: &[u8]) {
    output.extend((payload.len() as u32).to_le_bytes());
    output.extend(compute_checksum(payload).to_le_bytes());
    output.extend_from_slice(payload);
}

/// Returns the next payload, or `None` at the end of `input` or at an invalid frame.
pub fn read_next_frame(input: &mut impl Read) -> io::Result<Option<Vec<u8>>> {
    let mut header = [0; FRAME_HEADER_BYTES];
    match input.read_exact(&mut header) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
        result => result?,
    }
    let header = u64::from_le_bytes(header);
    let (length, checksum) = (header as u32, (header >> 32) as u32);
    let mut payload = Vec::with_capacity(MAX_UNSYNCED_BYTES.min(length as usize));
    input.take(length.into()).read_to_end(&mut payload)?;
    Ok((compute_checksum(&payload) == checksum).then_some(payload))
}

/// Returns the payload of the frame from the offset `start` to `end` of `file`, which is at `path`.
pub fn read_frame_at(
    file: &File,
    path: &Path,
    [start, end]: [u64; 2],
) -> Result<Vec<u8>, IndexError> {
    let mut bytes = vec![0; end.saturating_sub(start) as usize];
    file.read_exact_at(&mut bytes, start)?;
    read_next_frame(&mut &bytes[..])?.ok_or_else(|| describe_damage(path))
}

pub fn describe_damage(path: &Path) -> IndexError {
    IndexError::OrderHistory(format!("{} fails its checksum, or is truncated", path.display()))
}

pub fn create_path(directory: &Path, height: u64, extension: &str) -> PathBuf {
    directory.join(format!("{height:020}.{extension}"))
}

/// Ascending by name.
pub fn list_files(directory: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|other| other == extension));
    paths.sort();
    Ok(paths)
}

pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}

/// The file is at its path only once it is complete and durable.
pub struct FileBuilder {
    path: PathBuf,
    file: File,
    buffer: Vec<u8>,
    written_bytes: u64,
}

impl FileBuilder {
    pub fn new(path: PathBuf) -> io::Result<Self> {
        let file = File::create(path.with_extension(TEMPORARY_EXTENSION))?;
        Ok(Self { path, file, buffer: Vec::new(), written_bytes: 0 })
    }

    pub fn get_offset(&self) -> u64 {
        self.written_bytes + self.buffer.len() as u64
    }

    pub fn write_frame(&mut self, payload: &[u8]) -> io::Result<()> {
        append_frame(&mut self.buffer, payload);
        if self.buffer.len() >= MAX_UNSYNCED_BYTES { self.sync_buffer() } else { Ok(()) }
    }

    fn sync_buffer(&mut self) -> io::Result<()> {
        self.file.write_all(&self.buffer)?;
        self.written_bytes = self.get_offset();
        self.buffer.clear();
        self.file.sync_data()
    }

    /// Returns the file's length.
    pub fn finish_file(mut self) -> io::Result<u64> {
        self.sync_buffer()?;
        fs::rename(self.path.with_extension(TEMPORARY_EXTENSION), &self.path)?;
        sync_parent(&self.path)?;
        Ok(self.written_bytes)
    }
}
