//! `bexley export`: the stored chains as CSV. It verifies no signature; `bexley audit` does.

mod actions;
mod fills;
#[cfg(test)]
mod tests;

pub use actions::export_actions;
pub use fills::export_fills;
