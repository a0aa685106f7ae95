//! Lists a store that is a directory. The library's listing fails on a foreign file whose name is no
//! object path, and on a loop of symbolic links.

use std::{
    fs::{self, ReadDir},
    io::{self, ErrorKind},
    path::Path,
};

use futures_util::{Stream, TryStreamExt, stream};
use tokio::task::spawn_blocking;

use crate::{HistoryError, error::Result, name::ObjectName};

const PAGE_ENTRY_COUNT: usize = 1_024;

/// Yields the name and the size of each object in `root/directory`, which need not exist.
pub(crate) fn list_directory(
    root: &Path,
    directory: &str,
) -> impl Stream<Item = Result<(ObjectName, u64)>> + use<> {
    let (path, directory) = (root.join(directory), directory.to_owned());
    let read_next_page = move |entries: Option<ReadDir>| {
        let (path, directory) = (path.clone(), directory.clone());
        let task = spawn_blocking(move || {
            read_page(&path, &directory, entries).map_err(HistoryError::for_file("list", &path))
        });
        async { task.await.map_err(|error| HistoryError::Thread(error.into()))? }
    };
    stream::try_unfold(None, read_next_page)
        .map_ok(|objects| stream::iter(objects.into_iter().map(Ok)))
        .try_flatten()
}

type Page = (Vec<(ObjectName, u64)>, Option<ReadDir>);

/// `entries` is `None` for the first page. Returns `None` after the last.
fn read_page(path: &Path, directory: &str, entries: Option<ReadDir>) -> io::Result<Option<Page>> {
    let Some(mut entries) = allow_absence(entries.map_or_else(|| fs::read_dir(path), Ok))? else {
        return Ok(None);
    };
    let page: Vec<_> = entries.by_ref().take(PAGE_ENTRY_COUNT).collect::<io::Result<_>>()?;
    let mut objects = Vec::new();
    for entry in &page {
        let key = format!("{directory}/{}", entry.file_name().to_string_lossy());
        if let Some(name) = ObjectName::parse(&key)
            && let Some(metadata) = allow_absence(fs::metadata(entry.path()))?
            && metadata.is_file()
        {
            objects.push((name, metadata.len()));
        }
    }
    Ok((!page.is_empty()).then_some((objects, Some(entries))))
}

fn allow_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
