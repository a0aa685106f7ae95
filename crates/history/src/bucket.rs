//! One archive's objects in the store, which are under the prefix `CHAIN_ID/NODE_KEY`.

use std::{
    future::ready,
    ops::Range,
    path::{Path, PathBuf},
};

use bexley_storage::write_paced_file;
use futures_util::{Stream, StreamExt, TryStreamExt};
use object_store::{
    GetOptions, GetResult, GetResultPayload, ObjectStore, ObjectStoreExt, PutPayload,
    local::LocalFileSystem, path::Path as ObjectPath, prefix::PrefixStore,
};
use rangemap::RangeSet;
use rustix::fs::{Access, access};

use crate::{
    HistoryError, HistorySettings,
    directory::list_directory,
    error::Result,
    name::ObjectName,
    object::{FrameLocation, MAX_INDEX_BYTES, decode_index, describe_damage},
    s3::S3Connector,
};

#[derive(Default)]
pub(crate) struct ObjectCheck {
    pub byte_count: u64,
    /// The entries that the store cannot supply.
    pub damaged_keys: RangeSet<u64>,
}

pub(crate) struct ListedObject {
    pub name: ObjectName,
    /// It ends before its first frame, as after an interrupted copy.
    pub is_empty: bool,
}

enum Backend {
    /// The prefix's directory.
    Directory(PathBuf),
    S3(S3Connector),
}

pub(crate) struct Bucket {
    backend: Backend,
    prefix: ObjectPath,
}

impl Bucket {
    /// It makes no request, reads no file, and creates no directory.
    pub fn open(settings: &HistorySettings, data_directory: &Path, prefix: &str) -> Result<Self> {
        if let Some(s3) = &settings.s3 {
            return Ok(Self { backend: Backend::S3(S3Connector::new(s3)), prefix: prefix.into() });
        }
        let root = settings.directory.clone().unwrap_or_else(|| data_directory.join("history"));
        let directory = (std::path::absolute(root.join(prefix)))
            .map_err(HistoryError::for_file("resolve", &root))?;
        let directory = resolve_parent_components(&directory);
        let prefix =
            ObjectPath::from_absolute_path(&directory).map_err(object_store::Error::from)?;
        Ok(Self { backend: Backend::Directory(directory), prefix })
    }

    fn get_store(&self) -> Result<Box<dyn ObjectStore>> {
        let prefix = self.prefix.clone();
        Ok(match &self.backend {
            Backend::Directory(_) => Box::new(PrefixStore::new(LocalFileSystem::new(), prefix)),
            Backend::S3(connector) => Box::new(PrefixStore::new(connector.get_client()?, prefix)),
        })
    }

    /// Fails if the store is a directory in which this process cannot create files.
    pub fn check_write_access(&self) -> Result<()> {
        let Backend::Directory(directory) = &self.backend else { return Ok(()) };
        let path = directory.ancestors().find(|path| path.exists()).unwrap_or(directory);
        access(path, Access::WRITE_OK)
            .map_err(|errno| HistoryError::for_file("write to", path)(errno.into()))
    }

    /// The object is durable when this returns.
    pub async fn write_object(&self, name: &ObjectName, parts: Vec<Vec<u8>>) -> Result<()> {
        match &self.backend {
            // The library would sync a whole object at once, and a vote's sync would wait behind it.
            Backend::Directory(directory) => {
                write_paced_file(&directory.join(name.to_string()), &parts)?
            }
            Backend::S3(_) => {
                let payload = parts.into_iter().flat_map(PutPayload::from).collect();
                self.get_store()?.put(&name.to_string().into(), payload).await?;
            }
        }
        Ok(())
    }

    /// Yields the objects in `directory` that have well-formed names, in any order.
    pub fn list_objects(
        &self,
        directory: &str,
    ) -> impl Stream<Item = Result<ListedObject>> + Unpin {
        let objects = match &self.backend {
            Backend::Directory(root) => list_directory(root, directory).boxed(),
            Backend::S3(connector) => {
                let prefix_length = self.prefix.as_ref().len() + 1;
                // Each name starts with a zero, unlike most foreign keys.
                let objects = connector.list_objects(format!("{}/{directory}/0", self.prefix));
                (objects.try_filter_map(move |object| {
                    let key = object.location.as_ref().get(prefix_length..);
                    ready(Ok(key.and_then(ObjectName::parse).map(|name| (name, object.size))))
                }))
                .boxed()
            }
        };
        objects
            .map_ok(|(name, size)| ListedObject { name, is_empty: size <= name.index_bytes.into() })
    }

    pub fn list_nonempty_objects(
        &self,
        directory: &str,
    ) -> impl Stream<Item = Result<ObjectName>> + Unpin {
        self.list_objects(directory).try_filter(|it| ready(!it.is_empty)).map_ok(|it| it.name)
    }

    async fn read_range(&self, name: &ObjectName, offsets: Range<u64>) -> Result<Vec<u8>> {
        let (path, byte_count) = (name.to_string().into(), (offsets.end - offsets.start) as usize);
        let options = GetOptions::new().with_range(Some(offsets.clone()));
        let store = self.get_store()?;
        match store.get_opts(&path, options).await {
            Ok(response) => read_body(response, byte_count).await,
            // A range that starts after the end of a truncated object has no error type.
            Err(_) if store.head(&path).await?.size < offsets.end => Err(describe_damage(name)),
            Err(error) => Err(error.into()),
        }
    }

    pub async fn read_index(&self, name: &ObjectName) -> Result<Vec<FrameLocation>> {
        let index_bytes = name.index_bytes.clamp(1, MAX_INDEX_BYTES);
        decode_index(name, &self.read_range(name, 0..index_bytes.into()).await?)
    }

    pub async fn read_frame(
        &self,
        name: &ObjectName,
        frame: &FrameLocation,
    ) -> Result<Vec<Vec<u8>>> {
        frame.decode_entries(name, &self.read_range(name, frame.offsets.clone()).await?)
    }

    /// Like `verify_object`, but returns the damage instead of failing on it. An error that does not
    /// prove a loss counts as damage only if `is_error_persistent`.
    pub async fn check_object(
        &self,
        name: &ObjectName,
        is_error_persistent: bool,
    ) -> Result<ObjectCheck> {
        let mut check = ObjectCheck::default();
        let frames = match self.read_index(name).await {
            Ok(frames) => frames,
            Err(error) => {
                self.confirm_damage(name, error, is_error_persistent).await?;
                check.damaged_keys.insert(name.get_keys());
                return Ok(check);
            }
        };
        for frame in frames {
            check.byte_count = frame.offsets.end;
            if let Err(error) = self.read_frame(name, &frame).await {
                self.confirm_damage(name, error, is_error_persistent).await?;
                check.damaged_keys.insert(frame.keys);
            }
        }
        Ok(check)
    }

    /// Returns `error` unless it shows damage. A server answers a read of an object that it finds
    /// corrupt with the same status as a throttled one, but it throttles a whole key prefix.
    async fn confirm_damage(
        &self,
        name: &ObjectName,
        error: HistoryError,
        is_error_persistent: bool,
    ) -> Result<()> {
        if !error.is_data_loss() && !is_error_persistent {
            return Err(error);
        }
        let answer = self.get_store()?.get(&format!("{name}.absent").into()).await;
        if !matches!(answer, Err(object_store::Error::NotFound { .. })) {
            return Err(error);
        }
        tracing::warn!(%error, "a history object is damaged");
        Ok(())
    }

    /// Reads and decodes the whole object. Returns its length.
    pub async fn verify_object(&self, name: &ObjectName) -> Result<u64> {
        let frames = self.read_index(name).await?;
        for frame in &frames {
            self.read_frame(name, frame).await?;
        }
        Ok(frames.last().map_or(0, |frame| frame.offsets.end))
    }
}

/// Stops once it has more than `byte_count` bytes.
async fn read_body(response: GetResult, byte_count: usize) -> Result<Vec<u8>> {
    // The stream of a file that is truncated during the read yields empty parts without end.
    let is_file = matches!(response.payload, GetResultPayload::File(..));
    let (mut parts, mut bytes) = (response.into_stream(), Vec::with_capacity(byte_count));
    while bytes.len() <= byte_count
        && let Some(part) = parts.try_next().await?
        && !(is_file && part.is_empty())
    {
        bytes.extend_from_slice(&part);
    }
    Ok(bytes)
}

/// An object path cannot have `..`, and `path` may not exist yet. Nothing after the last `..` is
/// accessed, because the store may be a mount that does not answer.
fn resolve_parent_components(path: &Path) -> PathBuf {
    let resolve_ancestor = |ancestor: &Path| {
        Some(ancestor.canonicalize().ok()?.join(path.strip_prefix(ancestor).ok()?))
    };
    let mut ancestors = path.ancestors().skip_while(|ancestor| !ancestor.ends_with(".."));
    ancestors.find_map(resolve_ancestor).unwrap_or_else(|| path.to_owned())
}

#[cfg(test)]
mod tests {
    use std::{fs, time::Duration};

    use super::*;

    #[tokio::test]
    async fn a_read_ends_if_the_file_is_truncated_meanwhile() {
        let directory = tempfile::tempdir().unwrap();
        let store = LocalFileSystem::new_with_prefix(&directory).unwrap();
        fs::write(directory.path().join("object"), [1; 100]).unwrap();
        let response = store.get(&"object".into()).await.unwrap();
        fs::write(directory.path().join("object"), [1; 10]).unwrap();
        let read = tokio::time::timeout(Duration::from_secs(60), read_body(response, 100));
        assert_eq!(read.await.unwrap().unwrap(), [1; 10]);
    }

    /// A resolved link would show that the store's path was accessed.
    #[test]
    fn opening_a_directory_does_not_access_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("mount");
        std::os::unix::fs::symlink(&directory, &path).unwrap();
        let settings = HistorySettings { directory: Some(path.clone()), s3: None };
        let bucket = Bucket::open(&settings, directory.path(), "prefix").unwrap();
        assert!(matches!(bucket.backend, Backend::Directory(it) if it == path.join("prefix")));
    }

    #[test]
    fn reports_a_read_only_directory_before_any_write() {
        let check_directory = |path: &Path| {
            let settings = HistorySettings { directory: Some(path.join("history")), s3: None };
            Bucket::open(&settings, path, "prefix").unwrap().check_write_access()
        };
        check_directory(tempfile::tempdir().unwrap().path()).unwrap();
        // Not even root can write there.
        let error = check_directory(Path::new("/proc/sys")).unwrap_err().to_string();
        assert!(error.starts_with("cannot write to /proc/sys"), "{error}");
    }
}
