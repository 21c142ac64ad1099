//! Why a gateway hands a client back to its edge, which then tries another gateway.

use serde::{Deserialize, Serialize};
use std::net::IpAddr;
use std::time::Duration;
use zonedb_format::registry::Fingerprint;
use zonedb_model::Key;
use zonedb_protocol::{Error, ErrorCode};

/// The reason for a hand-over that names no gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Dismissal {
    /// The gateway cannot keep up with its clients' streams. It sheds some, and turns newcomers away meanwhile.
    Overloaded,
    /// The gateway could not claim the client's key in time. Any other would make it wait for the same zone.
    KeyUnconfirmed,
    /// A reason that makes no difference to the edge.
    Other(Error),
    /// The client has no opening, and may not skip the queue of logins.
    MustWait(Places),
    /// The same for a session that first had to wait this long ago. It takes cluster version 4.
    MustWaitAgain(Places, Duration),
}

/// Whose place a client takes in the queue of logins, and how many that payer may hold in one thread's queue.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Places {
    /// Whom the place is charged to.
    pub payer: Payer,
    /// As many as the gateway would let in together.
    pub most: u32,
}

/// Whom a gateway charges for a client that it lets in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Payer {
    /// The identity that the client's credential names.
    Identity(Key, Option<Fingerprint>),
    /// The [`household`](crate::household) of a new guest.
    Address(IpAddr),
}

impl Dismissal {
    /// What the client is told if no other gateway takes it.
    pub fn into_error(self) -> Error {
        match self {
            Self::Overloaded => {
                Error::new(ErrorCode::Overloaded, "this gateway cannot keep up with its clients' streams")
            }
            Self::KeyUnconfirmed => Error::new(
                ErrorCode::Unavailable,
                "this gateway cannot reach the zone that says whose this key is",
            ),
            Self::Other(error) => error,
            Self::MustWait(_) | Self::MustWaitAgain(..) => {
                Error::new(ErrorCode::Overloaded, "the world is full")
            }
        }
    }
}

impl From<Error> for Dismissal {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}
