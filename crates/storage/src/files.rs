//! File operations whose errors name the path.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Read, Seek},
    ops::Range,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
};

use crate::error::{IoContext, Result};

/// The alignment of `O_DIRECT` writes, and the most that a power loss can tear around a write.
pub(crate) const PAGE_BYTES: usize = 4 << 10;

/// Clears `buffer`, and returns the index of a page-aligned address with capacity for `byte_count`.
pub(crate) fn align_buffer(buffer: &mut Vec<u8>, byte_count: usize) -> usize {
    buffer.clear();
    buffer.reserve(byte_count + PAGE_BYTES);
    buffer.resize(buffer.as_ptr().addr().wrapping_neg() % PAGE_BYTES, 0);
    buffer.len()
}

pub(crate) struct DiskFile {
    file: File,
    pub path: PathBuf,
}

impl DiskFile {
    fn open_with(options: &OpenOptions, path: &Path) -> Result<Self> {
        Ok(Self { file: options.open(path).add_context("open", path)?, path: path.to_owned() })
    }

    fn create_write_options() -> OpenOptions {
        File::options().read(true).write(true).create(true).truncate(false).clone()
    }

    pub fn open_for_reading(path: &Path) -> Result<Self> {
        Self::open_with(File::options().read(true), path)
    }

    /// Creates the file if it is absent, and keeps its content otherwise.
    pub fn open_for_writing(path: &Path) -> Result<Self> {
        Self::open_with(&Self::create_write_options(), path)
    }

    /// Like `open_for_writing`, with `O_DIRECT` where the file system has it. Writes must be aligned.
    pub fn open_for_direct_writing(path: &Path) -> Result<Self> {
        Self::open_with(Self::create_write_options().custom_flags(libc::O_DIRECT), path)
            .or_else(|_| Self::open_for_writing(path))
    }

    pub fn create_empty(path: &Path) -> Result<Self> {
        Self::open_with(Self::create_write_options().truncate(true), path)
    }

    pub fn get_length(&self) -> Result<u64> {
        Ok(self.file.metadata().add_context("stat", &self.path)?.len())
    }

    /// Returns whether the file has one name, and no other descriptor in any process. The kernel grants
    /// a write lease only then.
    #[allow(unsafe_code, reason = "no safe wrapper exists for file leases")]
    pub fn is_only_reference(&self) -> bool {
        /// `libc` omits it.
        const F_SETSIG: libc::c_int = 10;
        let descriptor = self.file.as_raw_fd();
        // An `open` during the lease would send `SIGIO`, which is fatal. `SIGURG` is ignored.
        // SAFETY: the calls take no pointer, and `self.file` keeps the descriptor open.
        let has_no_reader = unsafe {
            libc::fcntl(descriptor, F_SETSIG, libc::SIGURG) == 0
                && libc::fcntl(descriptor, libc::F_SETLEASE, libc::F_WRLCK) == 0
                && libc::fcntl(descriptor, libc::F_SETLEASE, libc::F_UNLCK) == 0
        };
        has_no_reader && self.file.metadata().is_ok_and(|metadata| metadata.nlink() == 1)
    }

    pub fn set_length(&self, length: u64) -> Result<()> {
        self.file.set_len(length).add_context("truncate", &self.path)
    }

    pub fn read_bytes(&self, offset: u64, byte_count: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; byte_count];
        self.file.read_exact_at(&mut bytes, offset).add_context("read", &self.path)?;
        Ok(bytes)
    }

    /// Reads the whole file. Another process may be appending to it or truncating it.
    pub fn read_content(&self) -> Result<Vec<u8>> {
        let mut content = Vec::new();
        let mut file = &self.file;
        let result = file.rewind().and_then(|()| file.read_to_end(&mut content));
        result.add_context("read", &self.path).map(|_| content)
    }

    /// Like `read_content`, with zeros for each page that the device fails to read. Also returns
    /// whether there is such a page.
    pub fn read_available_content(&self) -> Result<(Vec<u8>, bool)> {
        match self.read_content() {
            Err(error) if error.is_device_error() => tracing::warn!(%error, "reading each page"),
            result => return result.map(|content| (content, false)),
        }
        let mut content = vec![0; self.get_length()?.max(1) as usize];
        let mut has_read_error = false;
        for (page, offset) in content.chunks_mut(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES)) {
            match self.read_bytes(offset, page.len()) {
                Err(error) if error.is_device_error() => has_read_error = true,
                result => page.copy_from_slice(&result?),
            }
        }
        Ok((content, has_read_error))
    }

    /// Evicts the clean pages below `end_offset`, or all of them if it is 0.
    pub fn evict_cached_pages(&self, end_offset: u64) -> Result<()> {
        let length = std::num::NonZero::new(end_offset);
        rustix::fs::fadvise(&self.file, 0, length, rustix::fs::Advice::DontNeed)
            .map_err(io::Error::from)
            .add_context("evict cached pages of", &self.path)
    }

    pub fn write_bytes(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file.write_all_at(bytes, offset).add_context("write", &self.path)
    }

    pub fn sync_data(&self) -> Result<()> {
        self.file.sync_data().add_context("sync", &self.path)
    }

    /// Starts writeback of `range`, after waiting for the writeback of everything before it. That
    /// bounds the I/O that a vote log sync can queue behind. It makes nothing durable.
    pub fn write_back_range(&self, range: Range<u64>) -> Result<()> {
        if range.start > 0 {
            self.sync_range(0..range.start, libc::SYNC_FILE_RANGE_WAIT_BEFORE)?;
            // History is rarely read again. Left in the page cache, it would fill the memory, and
            // then the state machines' page faults would wait for reclaim.
            self.evict_cached_pages(range.start)?;
        }
        self.sync_range(range, libc::SYNC_FILE_RANGE_WRITE)
    }

    #[allow(unsafe_code, reason = "no safe wrapper exists for sync_file_range")]
    fn sync_range(&self, range: Range<u64>, flags: libc::c_uint) -> Result<()> {
        let (offset, length) = (range.start as i64, (range.end - range.start) as i64);
        // SAFETY: the call takes no pointer, and `self.file` keeps the descriptor open.
        let status = unsafe { libc::sync_file_range(self.file.as_raw_fd(), offset, length, flags) };
        match (status != 0).then(io::Error::last_os_error) {
            // The kernel reports a writeback error once, so the next sync would not repeat it.
            Some(error) if error.kind() != io::ErrorKind::Unsupported => {
                Err(error).add_context("write back", &self.path)
            }
            _ => Ok(()),
        }
    }
}

/// An exclusive `flock`, which the kernel also releases when the process dies.
pub(crate) struct FileLock(File);

impl FileLock {
    pub fn wait_for_lock(path: &Path) -> Result<Self> {
        let file = DiskFile::open_for_writing(path)?.file;
        file.lock().add_context("lock", path).map(|()| Self(file))
    }

    pub fn try_lock(path: &Path) -> Result<Option<Self>> {
        let file = DiskFile::open_for_writing(path)?.file;
        match file.try_lock() {
            Ok(()) => Ok(Some(Self(file))),
            Err(fs::TryLockError::WouldBlock) => Ok(None),
            Err(fs::TryLockError::Error(error)) => Err(error).add_context("lock", path),
        }
    }
}

impl Drop for FileLock {
    /// Closing would not release the lock while a forked child shares the descriptor.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

pub(crate) fn sync_directory(path: &Path) -> Result<()> {
    File::open(path).and_then(|directory| directory.sync_all()).add_context("sync", path)
}

pub(crate) fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Creates `path` and its missing ancestors, durably.
pub(crate) fn create_directory(path: &Path) -> Result<()> {
    let parent = get_parent_directory(path);
    if !parent.exists() {
        create_directory(parent)?;
    }
    fs::create_dir_all(path).add_context("create", path)?;
    sync_directory(parent)
}

/// Renames within one directory, durably.
pub(crate) fn rename_path(source: &Path, destination: &Path) -> Result<()> {
    fs::rename(source, destination).add_context("rename", source)?;
    sync_directory(get_parent_directory(destination))
}

/// Removes a file or a directory tree, if it exists. The removal is not yet durable.
pub(crate) fn remove_path(path: &Path) -> Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.add_context("remove", path),
    }
}

/// Returns the names in ascending order.
pub(crate) fn list_file_names(directory: &Path) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(directory).add_context("list", directory)? {
        names.extend(entry.add_context("list", directory)?.file_name().into_string());
    }
    names.sort_unstable();
    Ok(names)
}
