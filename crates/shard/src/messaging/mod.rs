//! Takes the messages that rows send to each other, which `txn` posts.

pub mod dead_letters;
pub mod deliveries;
pub mod exchanges;
mod handlers;
pub mod holding;
mod ordering;
pub mod parked;
