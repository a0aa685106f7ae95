//! Simplex consensus, vote aggregation and recovery.
