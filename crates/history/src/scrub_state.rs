//! The file `history.scrub`, with which a scrub continues after a restart. Its loss only restarts it.

use std::{collections::BTreeSet, fs, path::PathBuf};

use serde::{Deserialize, Serialize};

use crate::{HistoryError, error::Result};

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ScrubState {
    /// The height to check next, by `Tier`.
    pub next_heights: [u64; 2],
    /// The names of the objects that are damaged or suspected.
    pub damaged_objects: BTreeSet<String>,
}

pub(crate) struct ScrubFile {
    path: PathBuf,
    state: ScrubState,
}

impl ScrubFile {
    pub fn load(path: PathBuf) -> Self {
        let state = fs::read_to_string(&path).ok().and_then(|text| toml::from_str(&text).ok());
        Self { path, state: state.unwrap_or_default() }
    }

    pub fn get_state(&self) -> &ScrubState {
        &self.state
    }

    pub fn store_state(&mut self, state: ScrubState) -> Result<()> {
        if self.state == state {
            return Ok(());
        }
        self.state = state;
        let text = toml::to_string(&self.state).expect("a height is below 2^63");
        fs::write(&self.path, text).map_err(HistoryError::for_file("write", &self.path))
    }
}
