//! Authenticated, encrypted transport.
