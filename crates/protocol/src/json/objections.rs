//! Why a client's requests do not fit the game that its edge knows, while the gateway has yet to bear that game out.

use crate::{Error, ErrorCode, SubscriptionId};
use std::collections::BTreeMap;
use zonedb_model::schema::Schema;

/// No more of an unknown name is kept. A longer one is not looked for in a later game.
const NAME_BYTES_MAX: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Request {
    Call(u64),
    Subscription(SubscriptionId),
}

/// Each with the name that its request gave. The edge's limits on unanswered requests bound their number.
#[derive(Default)]
pub(super) struct Objections(BTreeMap<Request, (String, Error)>);

impl Objections {
    pub fn add(&mut self, request: Request, name: &str, error: Error) {
        self.0.insert(request, (name[..name.floor_char_boundary(NAME_BYTES_MAX)].into(), error));
    }

    pub fn take(&mut self, request: Request) -> Option<Error> {
        self.0.remove(&request).map(|(_, error)| error)
    }

    /// Withdraws the objections that this game might not make. Their arguments are gone, so the client must send them again.
    /// A `Welcome`'s game is most likely the one that has judged them, and so is not `is_new`.
    pub fn review(&mut self, schema: &Schema, is_new: bool) {
        for (request, (name, error)) in &mut self.0 {
            let has_name = match request {
                Request::Call(_) => schema.call_named(name).is_some(),
                Request::Subscription(_) => schema.query_named(name).is_some(),
            };
            if has_name && (is_new || error.code == ErrorCode::UnknownName) {
                *error = Error::new(ErrorCode::Unavailable, "the game was published meanwhile: try again");
            }
        }
    }
}
