//! Makes a call take effect once, however often it is sent. `records::calls` has what a row remembers for that.

pub mod outcomes;
pub mod screening;
pub mod searches;
