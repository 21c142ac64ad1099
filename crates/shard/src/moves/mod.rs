//! The steps of a move that follow its departure, which `txn` makes.

pub mod arrivals;
pub mod large_owners;
pub mod row_transfers;
