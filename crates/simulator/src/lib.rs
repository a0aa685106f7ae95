//! Drives the production replicas with seeded faults.
