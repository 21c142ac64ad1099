//! The Rust client. It reconnects, resumes and resends by itself, and every call takes effect at most once.
//!
//! ```no_run
//! # async fn play() -> Result<(), zonedb_client::Error> {
//! use zonedb_client::{Change, Client, json};
//!
//! let client = Client::builder(["ws://127.0.0.1:7420"]).connect().await?;
//! client.call("join", json!({})).await?;
//! let view = client
//!     .subscribe_with("view", json!({ "radius": 100 }), |change| match change {
//!         Change::Insert(row) => println!("{} {} is in sight", row.table(), row.key()),
//!         Change::Update { new, .. } => println!("{} is at {:?}", new.key(), new.get("at")),
//!         Change::Delete(row) => println!("{} is gone", row.key()),
//!         Change::Event(event) => println!("{event:?} happened"),
//!     })
//!     .await?;
//! client.call("move", json!({ "to": { "x": 20.5, "y": 31 } })).await?;
//! println!("{} rows in sight", view.rows().len());
//! # Ok(())
//! # }
//! ```
//!
//! `zonedb generate --lang rust` writes typed rows, calls and queries for a game, on top of [`typed`].
//!
//! [`Client`] runs on tokio. [`Core`] is the whole protocol with no I/O, for those who bring their own
//! sockets and clock.

mod client;
mod core;
mod jwt;
pub mod typed;

pub use crate::core::{
    Config, Core, Disconnect, Effect, Event, Observer, Rows, Saved, SocketId, TooManyCalls, Violation,
};
pub use client::{Builder, Change, Client, Committed, Error, Row, Snapshot, Subscription, Traffic};
pub use jwt::{sign_jwt, sign_jwt_with};
pub use serde_json::json;
