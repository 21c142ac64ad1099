//! The seam to raft-rs.
//!
//! We use its state machine alone, with no `RawNode`, ticks or snapshots. After every step, [`Consensus::absorb`]
//! moves new entries to our log and to the disk, and turns its messages into ours.

use crate::consensus::Consensus;
use crate::host::{Change, Host, View};
use crate::log::Log;
use bytes::Bytes;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, Entry, Message, MessageType};
use raft::{Changer, Progress, Raft, StateRole};
use zonedb_format::members::{GroupMember, Swap};
use zonedb_format::record::{self, Payload};
use zonedb_format::replica::EntryId;
use zonedb_format::replication::ReplicaMessage;
use zonedb_model::{ReplicaId, rare};

/// Together these bound what a follower has been sent and has not acknowledged.
const APPENDS_IN_FLIGHT_MAX: usize = 64;
pub const APPEND_BYTES: u64 = 128 << 10;
/// Raft's buffer of new entries keeps room for this many, which is enough for a follower that is not catching up.
const UNSTABLE_ENTRIES_KEPT: usize = 16;

pub fn new_raft(id: ReplicaId, log: Log, term: u64, vote: u64) -> Raft<Log> {
    let config = raft::Config {
        id: id.0,
        pre_vote: true,
        skip_bcast_commit: true,
        max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
        max_size_per_msg: APPEND_BYTES,
        // One tick wide, so that its unseeded generator decides nothing.
        min_election_tick: 20,
        max_election_tick: 21,
        ..raft::Config::default()
    };
    let silent = slog::Logger::root(slog::Discard, slog::o!());
    let mut raft = Raft::new(&config, log, &silent).expect("the configuration is valid");
    (raft.term, raft.vote) = (term, vote);
    install_members(&mut raft);
    raft
}

/// Puts the log's newest membership in force, whatever was before.
///
/// raft-rs changes by one legal step at a time, so this walks there. Raft acts on none of the steps between, whose
/// majorities mean nothing, and keeps what it knew of each member.
pub fn install_members(raft: &mut Raft<Log>) {
    use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
    let (members, end) =
        (raft.store().electorate(raft.store().members()).into_owned(), raft.raft_log.last_index());
    let tracker = raft.mut_prs();
    let known: Vec<(u64, Progress)> = tracker.iter().map(|(id, progress)| (*id, progress.clone())).collect();
    let step = |change_type, node_id| ConfChangeSingle { change_type, node_id, ..Default::default() };

    if let Ok((configuration, changes)) = Changer::new(tracker).leave_joint() {
        tracker.apply_conf(configuration, changes, end);
    }
    // Voters are added first, since Raft never accepts having none.
    let before = members.swap.map_or(members.clone(), |swap| members.without(swap.new));
    let voters = before.counted().map(|it| step(AddNode, it.replica.0));
    // To raft-rs a demoted voter is a learner. The rest are even in number, so their majority is as large as that of all.
    let learners = before.learners.iter().chain(&before.demoted).map(|it| step(AddLearnerNode, it.replica.0));
    let gone = known
        .iter()
        .filter(|(id, _)| before.group_members().all(|group_member| group_member.replica.0 != *id));
    for step in voters.chain(learners).chain(gone.map(|(id, _)| step(RemoveNode, *id))) {
        let (configuration, changes) = Changer::new(tracker).simple(&[step]).expect("there is a voter");
        tracker.apply_conf(configuration, changes, end);
    }
    if let Some(Swap { old, new }) = members.swap {
        let mut steps = vec![step(AddNode, new.replica.0)];
        steps.extend((members.demoted != Some(old)).then(|| step(RemoveNode, old.replica.0)));
        let (configuration, changes) =
            Changer::new(tracker).enter_joint(false, &steps).expect("there is a voter");
        tracker.apply_conf(configuration, changes, end);
    }
    for (id, known) in known {
        if let Some(progress) = tracker.get_mut(id) {
            *progress = known;
        }
    }
    raft.post_conf_change();
}

impl Consensus {
    pub(crate) fn message(&self, msg_type: MessageType, from: GroupMember, term: u64) -> Message {
        Message { msg_type, from: from.replica.0, to: self.id.0, term, ..Message::default() }
    }

    pub(crate) fn step(&mut self, host: &mut impl Host, message: Message) {
        // Raft takes term 0 to mean a message from itself.
        if message.term != 0 {
            self.raft.step(message).expect("only proposals are refused");
            self.absorb(host);
        }
    }

    /// Appends an entry. Only the leader may.
    pub fn propose(&mut self, host: &mut impl Host, payload: &Payload) {
        assert_eq!(self.raft.state, StateRole::Leader);
        let data = record::encode(self.raft.term, payload);
        assert!(self.raft.append_entry(&mut [Entry { data, ..Entry::default() }]));
        self.take_entries(host);
        self.raft.bcast_append();
        self.absorb(host);
    }

    /// Becomes a follower of nobody, in the same term.
    pub fn stand_down(&mut self, host: &mut impl Host) {
        let term = self.raft.term;
        self.raft.become_follower(term, raft::INVALID_ID);
        self.absorb(host);
    }

    pub(crate) fn absorb(&mut self, host: &mut impl Host) {
        self.save_vote(host);
        self.take_entries(host);
        self.review_doubt(host);
        let commit = self.committed();
        if self.raft.mut_store().commit(commit) {
            self.save(host);
        }
        // Our memberships are ordinary entries, so Raft need not look out for its own kind.
        self.raft.pending_conf_index = 0;
        self.note_role(host);
        let mut messages = std::mem::take(&mut self.raft.msgs);
        for message in messages.drain(..) {
            if let Some(to) = self.group_member_of(message.to)
                && let Some(replica_message) = self.translate(host, message)
            {
                self.vouch(host, to, replica_message);
            }
        }
        self.raft.msgs = messages;
        debug_assert!(
            self.raft.state != StateRole::Leader
                || self.raft.prs().iter().all(|(id, it)| *id == self.id.0 || it.next_idx > it.matched),
            "a leader would send a follower entries that it is known to have"
        );
    }

    fn take_entries(&mut self, host: &mut impl Host) {
        let Some((first, records)) = take_unstable(&mut self.raft) else { return };
        let log = self.raft.mut_store();
        let members_before = log.members().index;
        if first <= log.end().index {
            rare!("node: a log's tail was replaced");
            log.truncate(first);
        }
        for record in &records {
            log.push(record.clone(), host.now()).expect("an entry follows on from the one before it");
        }
        if members_before.max(log.members().index) >= first {
            install_members(&mut self.raft);
            self.watch_members(host);
        }
        self.store(host, Change::Append { first, records });
    }

    fn translate(&mut self, host: &impl View, message: Message) -> Option<ReplicaMessage> {
        let Message { term, index, commit, reject, .. } = message;
        let (id, life) = (EntryId { term: message.log_term, index }, self.standing.life);
        Some(match message.msg_type {
            MessageType::MsgAppend => {
                self.role.leading()?;
                if let Some(follower) = self.role.follower(message.to) {
                    follower.told = commit;
                }
                ReplicaMessage::Append {
                    term,
                    after: id,
                    commit,
                    records: message.entries.iter().map(record_of).collect(),
                }
            }
            MessageType::MsgAppendResponse if reject => {
                ReplicaMessage::Rejected { term, index, hint: EntryId { index: message.reject_hint, ..id } }
            }
            MessageType::MsgAppendResponse => {
                ReplicaMessage::Appended { term, index, watched: host.is_watched() }
            }
            MessageType::MsgSnapshot => ReplicaMessage::Offer { term, base: self.log().base().id },
            MessageType::MsgRequestPreVote => {
                ReplicaMessage::VoteRequest { term, trial: true, end: id, life }
            }
            MessageType::MsgRequestVote => ReplicaMessage::VoteRequest { term, trial: false, end: id, life },
            MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse => {
                ReplicaMessage::Ballot {
                    term,
                    trial: message.msg_type == MessageType::MsgRequestPreVoteResponse,
                    granted: !reject,
                    life: self.vote_requester,
                }
            }
            _ => return None,
        })
    }
}

/// Takes the entries that Raft has added since the last time, as records, with the index of the first.
fn take_unstable(raft: &mut Raft<Log>) -> Option<(u64, Vec<Bytes>)> {
    let entries = raft.raft_log.unstable_entries();
    let (first, last) = (entries.first()?.index, entries.last()?);
    let (end, records) =
        (EntryId { term: last.term, index: last.index }, entries.iter().map(record_of).collect());
    raft.raft_log.stable_entries(end.index, end.term);
    // raft-rs 0.7 lacks its fix #589, so each replica would keep room for its longest append for ever.
    raft.raft_log.unstable.entries.shrink_to(UNSTABLE_ENTRIES_KEPT);
    Some((first, records))
}

/// `None` if a record cannot be read.
pub fn entries_after(after: EntryId, records: Vec<Bytes>) -> Option<Vec<Entry>> {
    let entry = |(data, offset): (Bytes, u64)| {
        let (term, _) = record::decode(&data).ok()?;
        Some(Entry { term, index: after.index.checked_add(offset)?, data, ..Entry::default() })
    };
    records.into_iter().zip(1..).map(entry).collect()
}

/// Raft makes a leader's first entry itself, with no data.
fn record_of(entry: &Entry) -> Bytes {
    if entry.data.is_empty() { record::encode(entry.term, &Payload::Empty) } else { entry.data.clone() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_format::members::Members;
    use zonedb_model::NodeId;

    #[test]
    fn a_follower_keeps_no_room_for_its_longest_append() {
        let voters = [1, 2].map(|id| GroupMember { replica: ReplicaId(id.into()), node: NodeId(id) }).into();
        let log = Log::new(Default::default(), Members { voters, ..Members::default() }, Default::default());
        let mut raft = new_raft(ReplicaId(1), log, 1, 0);
        let entries =
            entries_after(EntryId::default(), vec![record::encode(1, &Payload::Empty); 4000]).unwrap().into();
        let msg_type = MessageType::MsgAppend;
        raft.step(Message { msg_type, from: 2, to: 1, term: 1, entries, ..Message::default() }).unwrap();

        let (first, records) = take_unstable(&mut raft).unwrap();
        assert_eq!((first, records.len()), (1, 4000));
        let kept_bytes = raft.raft_log.unstable.entries.capacity() * size_of::<Entry>();
        assert!(kept_bytes <= 2048, "it keeps {kept_bytes} bytes");
    }
}
