//! The greatest incarnation that this node knows of each node id, its own included.
//!
//! A node ignores every packet from a lesser incarnation. It stores the table, and answers a starting replica only
//! once that process's incarnation is durable. So when a replica has started, some voter of every majority has
//! promised to ignore all earlier processes with its id, which can then never be part of a majority again.
//! `journal/fencing.md` has the whole argument.

use crate::disk::{DiskOp, WriteId};
use std::cmp::Ordering;
use zonedb_format::fencing::{CrashVector, Incarnation};
use zonedb_format::incarnation_table::IncarnationTable;
use zonedb_model::{FastMap, Moment, NodeId};

struct Known {
    incarnation: Incarnation,
    /// The write that makes it durable.
    write: WriteId,
    /// When a packet last came from it.
    heard: Option<Moment>,
}

#[derive(Default)]
pub struct Incarnations {
    known: FastMap<NodeId, Known>,
    /// The addresses that the map still lists, though the whole cluster has left them. If the cluster is in fact
    /// a copy, its original may be there.
    vacated: Vec<(NodeId, String)>,
    /// Those of them that other nodes of this cluster have moved to.
    reused: Vec<String>,
    is_unsaved: bool,
}

impl Incarnations {
    /// A table that is missing or unreadable is an empty one. Other nodes supply what it held.
    pub fn restore(bytes: Option<&[u8]>) -> Self {
        let IncarnationTable { vector, vacated, reused } =
            IncarnationTable::decode(bytes.unwrap_or_default()).unwrap_or_default();
        let known =
            |(node, incarnation)| (node, Known { incarnation, write: WriteId::default(), heard: None });
        Self { known: vector.into_iter().map(known).collect(), vacated, reused, is_unsaved: false }
    }

    /// All that `self` knows, for a node whose next write is `write`.
    pub fn handed_on(&self, write: WriteId) -> Self {
        let mut table =
            Self { vacated: self.vacated.clone(), reused: self.reused.clone(), ..Self::default() };
        self.vector().into_iter().for_each(|(node, incarnation)| _ = table.learn(node, incarnation, write));
        table
    }

    pub fn of(&self, node: NodeId) -> Option<Incarnation> {
        self.known.get(&node).map(|known| known.incarnation)
    }

    /// Whether some node has changed its address, or nothing is known yet of any but this one.
    pub fn may_have_moved(&self) -> bool {
        self.known.len() < 2 || self.known.values().any(|it| it.incarnation.moves > 0)
    }

    pub fn vector(&self) -> CrashVector {
        self.known.iter().map(|(node, known)| (*node, known.incarnation)).collect()
    }

    /// Keeps `incarnation` if it is the greatest yet, and returns how it compares with the greatest before.
    /// `write` is the next write to the disk.
    pub fn learn(&mut self, node: NodeId, incarnation: Incarnation, write: WriteId) -> Ordering {
        let order = Some(incarnation).cmp(&self.of(node));
        if order.is_gt() {
            self.known.insert(node, Known { incarnation, write, heard: None });
            self.is_unsaved = true;
        }
        order
    }

    pub fn set_heard(&mut self, node: NodeId, now: Moment) {
        self.known.entry(node).and_modify(|known| known.heard = Some(now));
    }

    pub fn last_heard(&self, node: NodeId) -> Option<Moment> {
        self.known.get(&node)?.heard
    }

    /// The write after which this node will never forget what it now knows of `node`.
    pub fn write_of(&self, node: NodeId) -> WriteId {
        self.known.get(&node).map(|known| known.write).unwrap_or_default()
    }

    pub fn vacated(&self) -> &[(NodeId, String)] {
        &self.vacated
    }

    pub fn set_vacated(&mut self, vacated: Vec<(NodeId, String)>) {
        self.is_unsaved |= vacated != self.vacated;
        self.vacated = vacated;
        self.reused.retain(|reused| self.vacated.iter().any(|(_, address)| address == reused));
    }

    pub fn reused(&self) -> &[String] {
        &self.reused
    }

    pub fn set_reused(&mut self, reused: Vec<String>) {
        self.is_unsaved |= reused != self.reused;
        self.reused = reused;
    }

    /// What stores the table, if it has changed since this was last asked.
    pub fn take_unsaved(&mut self) -> Option<DiskOp> {
        std::mem::take(&mut self.is_unsaved).then(|| self.transcribe())
    }

    pub fn transcribe(&self) -> DiskOp {
        let (vector, vacated, reused) = (self.vector(), self.vacated.clone(), self.reused.clone());
        DiskOp::Incarnations(IncarnationTable { vector, vacated, reused }.encode().into())
    }
}
