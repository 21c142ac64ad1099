//! How the parts of a gateway refer to a connection.

/// The core's own name for a connection. Unlike the driver's, it is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId {
    pub slot: u32,
    pub serial: u32,
}
