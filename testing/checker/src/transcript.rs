//! What one session sent and received, in order, packed as it is recorded.
//!
//! Record each message where it leaves or enters the client's core. Nothing else need be said of
//! resumes, rewinds and resets: a `Hello` shows which token the client went on from.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::time::Duration;
use zonedb_model::{Key, Moment, Row, SessionId, Value, codec};
use zonedb_protocol::{
    Answer, ClientMessage, Expander, Frame, Ops, Section, ServerMessage, SubscriptionId, WireOp,
};

/// How much of a session is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Detail {
    /// Calls and answers.
    Calls,
    /// Also each frame's frontier and how many changes it had, in about 40 bytes. That is enough for
    /// [`crate::History::deliveries`], and to check order and that no change was missed.
    Frontiers,
    /// Also every row of every frame.
    Everything,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event<'a> {
    Sent(Cow<'a, ClientMessage>),
    Received(Cow<'a, ServerMessage>),
    /// A frame without its ops and seal, and the number of changes in each section.
    Skimmed(Frame, Vec<u32>),
    /// What the client finally told the game of a call.
    Reported {
        number: u64,
        answer: Answer,
    },
    /// The client went offline on purpose. Nothing is owed to it until its next `Hello`.
    Away,
    /// Whether its link is limited, or it has stopped reading, from now on.
    Slow(bool),
    /// What the client's own cache holds for a subscription, as of the last frame.
    Holds(SubscriptionId, Vec<Row>),
    /// Its link was too narrow to take more from the first of these moments to the second.
    LinkFull(Moment, Moment),
    /// The result that a call must have if it commits, because the game returns the arguments as it received them.
    Expects {
        number: u64,
        result: Value,
    },
    /// A subscription's arguments, under the names that the application gave them. They hold whatever is published later.
    NamedArguments(SubscriptionId, Vec<(String, Value)>),
    /// The roles that its credential has from now on.
    Roles(Vec<String>),
    /// If the call that it is now making commits, that kicks `player`, and the game keeps that player out for `ban`.
    Kicks {
        number: u64,
        player: Key,
        ban: Duration,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transcript {
    pub caller: Key,
    pub session: SessionId,
    pub detail: Detail,
    packed: Vec<u8>,
}

impl Transcript {
    pub fn new(caller: Key, session: SessionId, detail: Detail) -> Self {
        Self { caller, session, detail, packed: Vec::new() }
    }

    pub fn sent(&mut self, now: Moment, message: &ClientMessage) {
        let kept = match message {
            ClientMessage::Ping => false,
            ClientMessage::Call(_) => true,
            _ => self.detail > Detail::Calls,
        };
        if kept {
            self.push(now, &Event::Sent(Cow::Borrowed(message)));
        }
    }

    /// A message that came in pieces is recorded once it is whole.
    pub fn received(&mut self, now: Moment, message: &ServerMessage) {
        match (message, self.detail) {
            (ServerMessage::Heartbeat | ServerMessage::Piece { .. }, _) => {}
            (ServerMessage::Frame(frame), Detail::Frontiers) => self.push(now, &skim(frame)),
            (ServerMessage::Answer { .. } | ServerMessage::Queued { .. }, _)
            | (_, Detail::Frontiers | Detail::Everything) => {
                self.push(now, &Event::Received(Cow::Borrowed(message)));
            }
            (_, Detail::Calls) => {}
        }
    }

    pub fn push(&mut self, now: Moment, event: &Event) {
        codec::append(&(now, event), &mut self.packed);
    }

    /// Frames come with all their ops in full.
    pub fn events(&self) -> impl Iterator<Item = (Moment, Event<'static>)> + '_ {
        let mut expander = Expander::default();
        codec::each(&self.packed).map(move |event| {
            let (at, mut event) = event.expect("a transcript holds only what `push` wrote");
            if let Event::Received(Cow::Owned(ServerMessage::Frame(frame))) = &mut event {
                expander.expand(frame);
            }
            (at, event)
        })
    }
}

fn skim(frame: &Frame) -> Event<'static> {
    let changes =
        |section: &Section| section.ops.as_sent().flatten().filter(WireOp::has_transaction).count() as u32;
    let emptied = |section: &Section| Section { ops: Ops::default(), ..*section };
    let outline = Frame {
        reset: frame.reset,
        frontier: frame.frontier.clone(),
        left: frame.left.clone(),
        seal: Bytes::new(),
        sections: frame.sections.iter().map(emptied).collect(),
        ended: frame.ended.clone(),
    };
    Event::Skimmed(outline, frame.sections.iter().map(changes).collect())
}
