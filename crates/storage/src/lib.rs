//! Checksummed segment logs and snapshots.
