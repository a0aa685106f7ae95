//! Remembers the validators' changes between runs, for a program that passes no anchor of its own.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bexley_types::ChainId;
use parking_lot::Mutex;
use tempfile::NamedTempFile;

use crate::{anchor::Anchor, options::ClientOptions};

pub(crate) struct AnchorStore {
    path: PathBuf,
    max_age: Duration,
    /// The last anchor that this process read or wrote.
    stored: Mutex<Option<Anchor>>,
}

fn read_anchor(path: &Path) -> Option<Anchor> {
    let result = fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
    if let Err(error) = &result
        && error.kind() != ErrorKind::NotFound
    {
        tracing::warn!(path = %path.display(), %error, "cannot read the anchor; starting from genesis");
    }
    result.ok()
}

impl AnchorStore {
    /// Sets `options.anchor` to the stored one, and stores each that `anchor_observer` gets.
    /// Returns `None` if `options` has an anchor, or no `anchor_directory`.
    pub fn attach(options: &mut ClientOptions, chain_id: &ChainId) -> Option<Arc<Self>> {
        let directory = options.anchor_directory.as_ref().filter(|_| options.anchor.is_none())?;
        let path = directory.join(format!("{chain_id}.json"));
        options.anchor = read_anchor(&path);
        let stored = Mutex::new(options.anchor.clone());
        let store = Arc::new(Self { path, max_age: options.max_anchor_age, stored });
        let (observed_store, observer) = (store.clone(), options.anchor_observer.take());
        options.anchor_observer = Some(Arc::new(move |anchor| {
            observer.iter().for_each(|observe| observe(anchor.clone()));
            let store = observed_store.clone();
            tokio::task::spawn_blocking(move || store.store_anchor(anchor));
        }));
        Some(store)
    }

    /// Blocks. It stores nothing before the first handover, so that a network with the validators of
    /// genesis has no anchor that could expire. A failure only logs a warning.
    pub fn store_anchor(&self, anchor: Anchor) {
        let mut stored = self.stored.lock();
        if anchor.handovers.is_empty()
            || anchor.check_age(self.max_age).is_err()
            || !anchor.should_replace(stored.as_ref())
        {
            return;
        }
        // Another process may have stored a later one.
        if anchor.should_replace(read_anchor(&self.path).as_ref())
            && let Err(error) = self.write_anchor(&anchor)
        {
            tracing::warn!(path = %self.path.display(), %error, "cannot store the anchor");
        }
        *stored = Some(anchor);
    }

    fn write_anchor(&self, anchor: &Anchor) -> io::Result<()> {
        let directory = self.path.parent().expect("the path is in anchor_directory");
        fs::create_dir_all(directory)?;
        let mut file = NamedTempFile::new_in(directory)?;
        file.write_all(&serde_json::to_vec(anchor)?)?;
        file.as_file().sync_all()?;
        Ok(file.persist(&self.path).map(drop)?)
    }
}
