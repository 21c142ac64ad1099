//! The same protocol in JSON, for a script with a stock WebSocket library.
//!
//! The gateway does the bookkeeping that a binary client does for itself: it keeps a [`Translator`] for
//! each such connection, and puts a whole token in each frame as one string.

mod bookmark;
mod fields;
mod incoming;
mod long_frame;
mod objections;
mod outgoing;
mod shared;
mod show;
mod typed;
mod unambiguous;
mod whole;

pub use fields::{arguments, new_row, schema_to_json};
pub use incoming::{answer_to_inquiry, call_arguments, inquiry};
pub use long_frame::LongFrame;
pub use outgoing::{answer_to_json, frontier_to_json};
pub use shared::{SharedRows, shared_contents};
pub use show::{ShownOp, row_to_json, table_name, value_to_json};
pub use typed::field_value_to_json;
pub use unambiguous::{Unambiguous, read_unambiguous};
pub use whole::whole;

use crate::{Frame, Known, Subscription, SubscriptionId, Token};
use bookmark::{Bookmark, BookmarkText};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use zonedb_model::schema::Schema;
use zonedb_model::{Frontier, SessionId, Timestamp};

/// The WebSocket subprotocol of this encoding.
pub const SUBPROTOCOL: &str = "zonedb.v2.json";

pub struct Translator {
    /// For a client that names none.
    session: SessionId,
    known: Option<Known>,
    /// The schema that the client was last told. Its gateway may be behind or ahead of the others that its edge knows.
    schema: Option<Arc<Schema>>,
    /// Asked for and not yet failed or ended, so bounded by the gateway's limit.
    subscriptions: BTreeMap<SubscriptionId, (Subscription, Begun)>,
    /// Those of them that the client has ended. A frame that lists any other drops only its result.
    unwanted: BTreeSet<SubscriptionId>,
    /// The last position of every shard that any frame has named.
    seen: Frontier,
    seal: Vec<u8>,
    /// The latest time at which a call has come.
    latest_time: Timestamp,
    /// The numbers of the calls that have been passed on, and not yet answered.
    unanswered: BTreeSet<u64>,
    /// The client has named its session, and has not said that this is its first connection.
    may_resend: bool,
    objections: objections::Objections,
}

type Begun = bool;

impl Translator {
    pub fn new(session: SessionId) -> Self {
        Self {
            session,
            known: None,
            schema: None,
            subscriptions: BTreeMap::new(),
            unwanted: BTreeSet::new(),
            seen: Frontier::default(),
            seal: Vec::new(),
            latest_time: Timestamp(0),
            unanswered: BTreeSet::new(),
            may_resend: false,
            objections: Default::default(),
        }
    }

    /// Takes note of a frame, and returns the token that goes on from it.
    fn token_after(&mut self, frame: &Frame) -> BookmarkText {
        if frame.reset.is_some() {
            self.subscriptions.values_mut().for_each(|(_, begun)| *begun = false);
        }
        for section in &frame.sections {
            self.subscriptions.entry(section.subscription).and_modify(|(_, begun)| *begun = true);
        }
        for id in &frame.ended {
            self.subscriptions.entry(*id).and_modify(|(_, begun)| *begun = frame.keeps_events_of(*id));
            if self.unwanted.remove(id) {
                self.subscriptions.remove(id);
                self.objections.take(objections::Request::Subscription(*id));
            }
        }
        // A position goes back only if the token's was ahead of the log, and no gateway could reach that as a floor.
        for (shard, position) in frame.frontier.iter().chain(frame.left.iter()) {
            self.seen.set(shard, position);
        }
        frame.update_seal(&mut self.seal);
        let begun = self.subscriptions.values().filter(|(_, begun)| *begun);
        let subscriptions: Vec<_> = begun.map(|(subscription, _)| subscription.clone()).collect();
        let token = (!subscriptions.is_empty()).then(|| Token {
            subscriptions,
            frontier: frame.frontier.clone(),
            seal: self.seal.clone().into(),
        });
        let mut floors = self.seen.clone();
        floors.retain(|shard| token.is_none() || !frame.frontier.contains(shard));
        BookmarkText::new(Bookmark { known: self.known, floors, token })
    }
}

#[test]
fn a_position_that_was_ahead_of_the_log_does_not_become_a_floor() {
    use zonedb_model::{Position, ShardId};
    let at = |position| Frontier::from_iter([(ShardId(0), Position(position))]);
    let mut translator = Translator { seen: at(900), ..Translator::new(SessionId(1)) };
    translator.token_after(&Frame {
        reset: Some(crate::Reset::BadToken),
        frontier: at(5),
        ..Frame::default()
    });
    translator.token_after(&Frame { left: at(6), ..Frame::default() });
    assert_eq!(translator.seen, at(6));
}
