//! One archive's objects in the store, which are under the prefix `CHAIN_ID/NODE_KEY`.

use std::{
    fs,
    future::ready,
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use bexley_storage::write_paced_file;
use futures_util::{Stream, StreamExt, TryStreamExt};
use object_store::{
    ClientOptions, GetOptions, GetResult, GetResultPayload, ObjectStore, ObjectStoreExt,
    RetryConfig, aws::AmazonS3Builder, local::LocalFileSystem, prefix::PrefixStore,
};
use rangemap::RangeSet;
use serde::Deserialize;

use crate::{
    HistoryError, HistorySettings, S3Settings,
    error::Result,
    name::ObjectName,
    object::{FrameLocation, MAX_INDEX_BYTES, decode_index, describe_damage},
};

/// An upload of 96 MiB may be as slow as 0.8 MiB/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Credentials {
    access_key_id: String,
    secret_access_key: String,
}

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

pub(crate) struct Bucket {
    store: Box<dyn ObjectStore>,
    /// The prefix's directory, if the store is local.
    directory: Option<PathBuf>,
}

fn open_s3_store(settings: &S3Settings) -> Result<impl ObjectStore> {
    let path = &settings.credentials_file;
    let text = fs::read_to_string(path).map_err(HistoryError::for_file("read", path))?;
    let is_printable =
        |text: &str| !text.is_empty() && text.chars().all(|it| it.is_ascii_graphic());
    // The parser's message would quote the secret.
    let credentials = (toml::from_str::<Credentials>(&text).ok())
        .filter(|it| is_printable(&it.access_key_id) && is_printable(&it.secret_access_key))
        .ok_or_else(|| HistoryError::InvalidCredentials { path: path.clone() })?;
    // It fails only if the process already has a provider.
    #[allow(deprecated, reason = "the ring provider has no post-quantum key exchange")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    Ok(AmazonS3Builder::new()
        .with_client_options(
            ClientOptions::new().with_timeout(REQUEST_TIMEOUT).with_allow_http(true),
        )
        .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() })
        .with_endpoint(&settings.endpoint)
        .with_region(&settings.region)
        .with_bucket_name(&settings.bucket)
        .with_access_key_id(credentials.access_key_id)
        .with_secret_access_key(credentials.secret_access_key)
        .build()?)
}

impl Bucket {
    /// It makes no request, and creates no directory.
    pub fn open(settings: &HistorySettings, data_directory: &Path, prefix: &str) -> Result<Self> {
        if let Some(s3) = &settings.s3 {
            let store = Box::new(PrefixStore::new(open_s3_store(s3)?, prefix));
            return Ok(Self { store, directory: None });
        }
        let root = settings.directory.clone().unwrap_or_else(|| data_directory.join("history"));
        let directory = (std::path::absolute(root.join(prefix)))
            .map_err(HistoryError::for_file("resolve", &root))?;
        let directory = resolve_parent_components(&directory);
        let prefix = object_store::path::Path::from_absolute_path(&directory);
        let store =
            PrefixStore::new(LocalFileSystem::new(), prefix.map_err(object_store::Error::from)?);
        Ok(Self { store: Box::new(store), directory: Some(directory) })
    }

    /// The object is durable when this returns.
    pub async fn write_object(&self, name: &ObjectName, bytes: Vec<u8>) -> Result<()> {
        match &self.directory {
            // The library would sync a whole object at once, and a vote's sync would wait behind it.
            Some(directory) => write_paced_file(&directory.join(name.to_string()), &bytes)?,
            None => drop(self.store.put(&name.to_string().into(), bytes.into()).await?),
        }
        Ok(())
    }

    /// Yields the objects in `directory` that have well-formed names, in any order.
    pub fn list_objects(
        &self,
        directory: &str,
    ) -> impl Stream<Item = Result<ListedObject>> + Unpin {
        (self.store.list(Some(&directory.into())).map_err(HistoryError::from))
            .try_filter_map(async |object| {
                let name = ObjectName::parse(object.location.as_ref());
                Ok(name.map(|name| ListedObject {
                    name,
                    is_empty: object.size <= name.index_bytes.into(),
                }))
            })
            .boxed()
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
        match self.store.get_opts(&path, options).await {
            Ok(response) => read_body(response, byte_count).await,
            // A range that starts after the end of a truncated object has no error type.
            Err(_) if self.store.head(&path).await?.size < offsets.end => {
                Err(describe_damage(name))
            }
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

    /// Like `verify_object`, but fails only if the store does not work.
    pub async fn check_object(&self, name: &ObjectName) -> Result<ObjectCheck> {
        let mut check = ObjectCheck::default();
        let frames = match self.read_index(name).await {
            Ok(frames) => frames,
            Err(error) => {
                self.confirm_damage(error).await?;
                check.damaged_keys.insert(name.get_keys());
                return Ok(check);
            }
        };
        for frame in frames {
            check.byte_count = frame.offsets.end;
            if let Err(error) = self.read_frame(name, &frame).await {
                self.confirm_damage(error).await?;
                check.damaged_keys.insert(frame.keys);
            }
        }
        Ok(check)
    }

    /// Returns `error` unless the store answers another request. A server reports the damage that it
    /// finds itself as an internal error.
    async fn confirm_damage(&self, error: HistoryError) -> Result<()> {
        let answer = self.store.head(&"absent".into()).await;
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
        assert_eq!(bucket.directory, Some(path.join("prefix")));
    }
}
