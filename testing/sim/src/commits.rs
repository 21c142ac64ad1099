//! Checks Raft's own promises after every turn of every node, for entries of every kind and for the directory too.
//!
//! No two replicas commit different entries at one index, no running replica drops a committed entry, and every later
//! leader has them all. The auditor would see a breach only if it changed the transactions that a feed shows.

use crate::sim::Sim;
use zonedb_format::fencing::Incarnation;
use zonedb_format::replica::{EntryId, GroupId};
use zonedb_model::{FastMap, ReplicaId};
use zonedb_node::LogView;

/// Which of a node's cores it is, and its incarnation. The core that follows a failed disk keeps the second, but lacks the entries
/// that were never synced.
type Start = (u64, Incarnation);

#[derive(Default)]
pub struct Commits(FastMap<GroupId, History>);

#[derive(Default)]
struct History {
    /// The term of each committed entry, from index 1 on.
    terms: Vec<u64>,
    /// The highest term in which a replica was the first to know of a commit.
    term: u64,
    /// The index of the newest committed membership.
    settled: u64,
    /// How many committed entries each replica has been seen to hold, and in which start of its node.
    held: FastMap<ReplicaId, (Start, u64)>,
}

impl History {
    fn id_at(&self, index: u64) -> Option<EntryId> {
        let term = index.checked_sub(1).map_or(Some(&0), |place| self.terms.get(place as usize))?;
        Some(EntryId { term: *term, index })
    }

    /// Whether the log has the committed entries up to `index`. One entry vouches for all before it.
    fn is_in(&self, log: &LogView, index: u64) -> bool {
        let index = index.max(log.base().index);
        log.id_at(index) == self.id_at(index)
    }

    fn check(&mut self, log: &LogView, start: Start) -> Result<(), String> {
        let known = self.terms.len() as u64;
        if log.committed > known && log.base().index > known {
            // A restored shard begins with its first entry trimmed.
            self.terms.resize(log.base().index as usize, log.base().term);
        }
        let known = self.terms.len() as u64;
        if !self.is_in(log, log.committed.min(known)) {
            return Err(format!("has committed another entry at {}", log.committed.min(known)));
        }
        if log.committed > known {
            self.terms.extend((known + 1..=log.committed).filter_map(|it| log.id_at(it)).map(|id| id.term));
            self.term = self.term.max(log.term);
        }
        let known = self.terms.len() as u64;
        if log.is_leader && log.term >= self.term && !self.is_in(log, known) {
            return Err(format!("leads term {} without the committed entry {known}", log.term));
        }
        let held = self.held.get(&log.replica).filter(|(it, _)| *it == start).map_or(0, |(_, held)| *held);
        if !self.is_in(log, held) {
            return Err(format!("has replaced the committed entry {held}"));
        }
        let most = known.min(log.end().index);
        self.held.insert(log.replica, (start, if self.is_in(log, most) { most } else { held }));
        Ok(())
    }
}

impl Sim {
    /// Call it before a node's writes begin, so that an ambush can still hold up the news of a commit.
    pub fn watch_commits(&mut self, node: usize) {
        let Some(core) = &self.nodes[node].core else { return };
        let (mut breach, mut settled) = (None, Vec::new());
        for log in core.logs() {
            let (history, members) = (self.commits.0.entry(log.group).or_default(), log.settled_members());
            if let Err(why) = history.check(&log, (self.nodes[node].process.life, core.incarnation())) {
                breach = Some(format!("Node({node})'s replica of {} {why} (C3)", log.group));
            }
            if members.index > history.settled {
                history.settled = members.index;
                settled.push(members.clone());
            }
        }
        breach.into_iter().for_each(|why| self.fail(why));
        settled.iter().for_each(|members| self.ambush_commit(members));
    }
}
