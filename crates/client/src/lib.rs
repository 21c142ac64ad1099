//! The Rust client.
//!
//! [`Core`] is the whole protocol with no I/O, for those who bring their own sockets and clock.

mod core;
mod jwt;

pub use crate::core::{
    Config, Core, Disconnect, Effect, Event, Observer, Rows, Saved, TooManyCalls, Violation,
};
pub use jwt::sign_jwt;
