//! The settlement state machine.
