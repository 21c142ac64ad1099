//! All that is going to happen, in order. Events of the same moment happen in the order that they were added.

use crate::faults::Fault;
use crate::sockets::{Downward, Upward};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt;
use zonedb_format::replication::{Header, Item};
use zonedb_format::{Message, Peer};
use zonedb_model::{Moment, codec};

/// A place on the servers' network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Host {
    Node(usize),
    Gateway(usize),
    Edge(usize),
    Operator,
}

#[derive(Debug)]
pub enum Event {
    Deliver {
        to: Host,
        from: Peer,
        message: Box<Message>,
        /// A gateway is answered on its own connection, which its next start does not have.
        addressee: Peer,
    },
    /// An edge or a gateway notices that its link to the process with this id has broken.
    LinkBroken {
        to: Host,
        process: u64,
    },
    Wake(Host),
    Start(Host),
    Resume(Host),
    /// `life` counts the node's starts, so that the next is not told of this one's writes.
    Sync {
        node: usize,
        life: u64,
    },
    Checkpoint {
        node: usize,
        life: u64,
    },
    Up(usize, Box<Upward>),
    Down(usize, Downward),
    WakeClient(usize),
    WakeTwin,
    WakeAgent,
    Act(usize),
    DrawFault,
    DrawEdgeFault,
    Strike(Box<Fault>),
    /// The operator, the auditor and the run itself look around.
    Round,
}

/// For the trace. Nodes are named by their index, which is one below their `NodeId`.
impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self::Deliver { to, from, message, .. } = self else { return write!(f, "{self:?}") };
        match from {
            Peer::Node(id) => write!(f, "Node({}) to {to:?}: ", id.0 - 1)?,
            other => write!(f, "{other:?} to {to:?}: ")?,
        }
        let Message::Replication(packet) = &**message else { return write!(f, "{message:?}") };
        let Ok((header, items)) = Header::read(packet) else { return write!(f, "{message:?}") };
        write!(f, "{:?} at map {}", header.health, header.map_version)?;
        codec::each::<Item>(items).flatten().try_for_each(|item| write!(f, "\n{:20}{item:?}", ""))
    }
}

#[derive(Default)]
pub struct Agenda {
    /// By moment and then serial number, with the event's slot.
    order: BinaryHeap<Reverse<(Moment, u64, usize)>>,
    slots: Vec<Option<Event>>,
    free: Vec<usize>,
    added: u64,
}

impl Agenda {
    pub fn add(&mut self, at: Moment, event: Event) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.added += 1;
        self.order.push(Reverse((at, self.added, slot)));
    }

    pub fn pop(&mut self) -> (Moment, Event) {
        let Reverse((at, _, slot)) = self.order.pop().expect("each round adds the next");
        self.free.push(slot);
        (at, self.slots[slot].take().expect("a slot is freed only here"))
    }
}
