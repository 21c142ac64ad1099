//! Why a client's requests do not fit the game that its edge knows, while the gateway has yet to bear that game out.

use crate::{Error, ErrorCode, SubscriptionId};
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use zonedb_model::codec;
use zonedb_model::schema::Schema;

/// No more of an unknown name is kept. A longer one is not looked for in a later game.
const NAME_BYTES_MAX: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Request {
    Call(u64),
    Subscription(SubscriptionId),
}

impl Request {
    /// A hash of the parameters that this game has under `name`, or `None` if it lacks that name.
    fn signature(self, schema: &Schema, name: &str) -> Option<u64> {
        let params = match self {
            Self::Call(_) => &schema.call_named(name)?.params,
            Self::Subscription(_) => &schema.query_named(name)?.params,
        };
        let mut hasher = DefaultHasher::new();
        hasher.write(&codec::encode(params));
        Some(hasher.finish())
    }
}

struct Objection {
    /// The name that the request gave.
    name: String,
    /// That of the game which has judged the request.
    signature: Option<u64>,
    error: Error,
}

/// The edge's limits on unanswered requests bound their number.
#[derive(Default)]
pub(super) struct Objections(BTreeMap<Request, Objection>);

impl Objections {
    pub fn add(&mut self, request: Request, name: &str, schema: &Schema, error: Error) {
        let signature = request.signature(schema, name);
        let name = name[..name.floor_char_boundary(NAME_BYTES_MAX)].into();
        self.0.insert(request, Objection { name, signature, error });
    }

    pub fn take(&mut self, request: Request) -> Option<Error> {
        self.0.remove(&request).map(|objection| objection.error)
    }

    /// Withdraws the objections that this game might not make. Their arguments are gone, so the client must send them again.
    pub fn review(&mut self, schema: &Schema) {
        for (request, Objection { name, signature, error }) in &mut self.0 {
            if request.signature(schema, name).is_some_and(|now| Some(now) != *signature) {
                *error = Error::new(ErrorCode::Unavailable, "the game was published meanwhile: try again");
            }
        }
    }
}
