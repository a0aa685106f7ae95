//! Finds out whether the network's rules have sessions.
//!
//! No header proves the rules version. A node that understates it would take a client's protection
//! away, and one that overstates it would get every request rejected. So f + 1 matchers decide.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use bexley_types::{BlockHeight, Tier};
use tokio::time::{Instant, sleep, timeout};

use crate::{directory::Directory, ledger_pages::PageRead};

/// The longest delay of `Client::connect` while the matchers are down.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// The matchers are asked this often even if the cached ledger shows no activation.
const RECHECK_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct SessionSupport {
    is_active: AtomicBool,
    /// Whether the matchers answered the first read. Until they do, the cached ledger decides.
    is_initially_confirmed: bool,
}

fn is_claimed(directory: &Directory) -> bool {
    directory.get_cached_ledger().rules_version.get_config().has_sessions
}

async fn ask_matchers(directory: &Directory) -> Option<bool> {
    let parse = |response| {
        Ok(PageRead::SUMMARY.parse_view(response)?.rules_version.get_config().has_sessions)
    };
    let query = PageRead::SUMMARY.create_query(BlockHeight(0));
    let answers = directory.read_confirmed(Tier::OrderLog, query, parse, |a, b| a == b).await;
    // Most clients never query the other matchers again.
    directory.release_connections(&directory.get_matcher_set().members);
    Some(answers.ok()?[0])
}

impl SessionSupport {
    pub async fn read(directory: &Directory) -> Self {
        let answer = timeout(READ_TIMEOUT, ask_matchers(directory)).await.ok().flatten();
        let is_active = answer.unwrap_or_else(|| is_claimed(directory)).into();
        Self { is_active, is_initially_confirmed: answer.is_some() }
    }

    pub fn is_active(&self) -> bool {
        self.is_active.load(Relaxed)
    }

    /// Returns once f + 1 matchers have reported rules with sessions.
    pub async fn follow_activation(&self, directory: &Directory) {
        let mut checked_at = self.is_initially_confirmed.then(Instant::now);
        while !(self.is_active() && checked_at.is_some()) {
            sleep(directory.options.status_interval).await;
            let is_due = checked_at.is_none_or(|time| time.elapsed() >= RECHECK_INTERVAL);
            if (is_due || is_claimed(directory))
                && let Some(is_active) = ask_matchers(directory).await
            {
                self.is_active.store(is_active, Relaxed);
                checked_at = Some(Instant::now());
            }
        }
    }
}
