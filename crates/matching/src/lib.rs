//! Order books, reservations and receipt batches.
