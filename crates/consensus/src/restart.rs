//! Every start is suspect: a disk that was restored, or emptied, looks just like a current one.
//!
//! A starting replica takes no part until enough other voters have told it, afresh, their terms and the ends of their logs.
//! It adopts the highest term and does not vote in it. The latest end is its *floor*: it does not campaign from
//! below it, nor vote for a candidate below it.
//!
//! Enough is when every majority that may have committed has one sound witness, or two undoubted disks of which its own may be
//! one. Only one disk at a time goes back unnoticed. With three voters that takes all, unless one is demoted, and with five it takes four.
//!
//! Who the voters are is on the suspect disk too. So it goes by the newest committed membership that anyone names,
//! *and* every later one that anyone has proposed, since any of those may be the one in force. Their nominees
//! count as voters. A replica that has left its group does not answer, and the map names those who followed it.
//! Whenever it learns of a newer committed membership, from a witness or from the map, it asks everyone again.
//!
//! A replacement must not wait for the dead voter that it replaces, and cannot tell that it is new. It goes on when
//! a majority has answered from other machines, and none names it as a voter or a nominee, since then no vote of its
//! own can still count.
//!
//! A group is founded by the same rule: its founders find that none of them has anything. A shard is founded
//! only before the world has a game. After that, finding nothing means that its data is lost, and it waits.
//!
//! The process that a starting one replaces may only be frozen. Each answer therefore also promises to ignore every
//! earlier process with the asker's node id (`incarnations.rs`). A leader or a candidate that was not asked learns of the start
//! from a witness's acknowledgement or ballot, and drops those of the earlier process.
//!
//! A replica is *doubted* if it starts empty, or on a disk that may not be its node's latest (`trust.rs`). It stays so,
//! through restarts, until its log reaches its floor. Any replica is *sound* only once its log has reached its floor.
//! In a swap the witnesses are counted for the old voters and for the new, each alone, since either could have ended it.
//! An asker keeps an undoubted answer. So a starting replica answers as doubted while a voter could still speak against its disk.
//!
//! No disk vouches for itself, but an operator can vouch for it, by `zonedb adopt` or `zonedb stop-waiting`. The replica then needs
//! no witness, and does not wait for the voters that the operator has named as away. That word stays in the process's memory, so
//! no old disk can bring it back. No word stands in for a doubted replica's witnesses.
//!
//! Whether it has heard enough is decided in `hearing.rs`.

use crate::Log;
use crate::consensus::{Consensus, RETRY_AFTER};
use crate::founding::{FOUNDED_AT, Founding, founders, may_be_new};
use crate::hearing::{Hearing, Outlook, OwnDisk, acknowledges_with_vector};
use crate::host::{Host, Output, View};
use crate::role::{Election, Role};
use crate::stepping::install_members;
use raft::StateRole;
use raft::eraftpb::Entry;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_format::doubt::Doubt;
use zonedb_format::members::{GroupMember, Members};
use zonedb_format::operator::StallCause;
use zonedb_format::record::{self, Payload};
use zonedb_format::replica::EntryId;
use zonedb_format::replication::{DiskState, DiskVersion, RecoveryResponse, ReplicaMessage};
use zonedb_model::{Moment, NodeId, rare};

/// A vote for no replica, which uses up a term's.
const NOBODY: u64 = u64::MAX;
/// A replica that has been without a leader for this long, and has no other way to get one, inquires again.
pub const INQUIRE_AGAIN: Duration = Duration::from_secs(1);

pub struct Standing {
    /// Tells this start from every other.
    pub life: u64,
    /// `None` until the first inquiry has ended.
    floor: Option<EntryId>,
    inquiry: Option<Inquiry>,
    concluded: Moment,
    /// Who vouches for the disk that it started on, unless a doubt has gainsaid that.
    voucher: Option<Voucher>,
    /// See [`Hearing::rests_on_a_word`].
    rests_on_a_word: bool,
    /// The nodes that an operator has said will never start on their folders again.
    gone_for_good: Vec<NodeId>,
    pub founding: Founding,
    /// The doubt that each other replica named when it last inquired, and when that was.
    askers: BTreeMap<GroupMember, (Option<Doubt>, Moment)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Voucher {
    Operator,
    /// See [`Consensus::inherit`].
    Process,
}

struct Inquiry {
    nonce: u64,
    hearing: Hearing,
    /// The voters that the map named while these witnesses were heard.
    mapped: Vec<GroupMember>,
    ask_at: Moment,
    asked_all: Moment,
}

impl Standing {
    pub fn suspect(host: &mut impl Host) -> Self {
        let inquiry = Inquiry::new(host);
        Self {
            life: inquiry.nonce,
            floor: None,
            inquiry: Some(inquiry),
            concluded: host.now(),
            voucher: None,
            rests_on_a_word: false,
            gone_for_good: Vec::new(),
            founding: Founding::default(),
            askers: BTreeMap::new(),
        }
    }

    pub fn is_trusted(&self) -> bool {
        self.floor.is_some()
    }

    pub fn admits(&self, end: EntryId) -> bool {
        self.floor.is_some_and(|floor| end >= floor)
    }
}

impl Inquiry {
    fn new(host: &mut impl Host) -> Self {
        Self {
            nonce: host.nonce(),
            hearing: Hearing::default(),
            mapped: Vec::new(),
            ask_at: host.now(),
            asked_all: host.now(),
        }
    }

    /// Returns whether the others must be asked again. Just after a snapshot, a witness knows of a membership that
    /// its log does not reach. Only what the others say *after* that commit is sure to give a floor that covers it.
    fn hear(&mut self, witness: GroupMember, nonce: u64, recovery_response: RecoveryResponse) -> bool {
        if nonce != self.nonce {
            return false;
        }
        let known = self.hearing.sum().settled.index.max(FOUNDED_AT);
        self.hearing.add(witness, recovery_response);
        let is_news = self.hearing.sum().settled.index > known;
        if is_news {
            self.hearing.forget_all_but(witness);
            self.nonce = self.nonce.wrapping_add(1);
        }
        is_news
    }

    /// Other voters on the map are news of a commit too.
    fn follow_map(&mut self, me: GroupMember, mapped: Vec<GroupMember>) {
        if !self.mapped.is_empty() && self.mapped != mapped {
            self.hearing.forget_all_but(me);
            self.nonce = self.nonce.wrapping_add(1);
        }
        self.mapped = mapped;
    }
}

impl Consensus {
    fn recovery_response(&self) -> RecoveryResponse {
        let log = self.log();
        let (settled, proposed) = (log.settled_members().clone(), log.proposed_members().to_vec());
        let disk = match self.provenance.doubt {
            Some(_) => DiskState::DoubtedUnlessSound,
            None => DiskState::Undoubted,
        };
        RecoveryResponse {
            term: self.raft.term,
            end: log.end(),
            settled,
            proposed,
            is_sound: self.is_sound(),
            disk,
        }
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.provenance.doubt.is_none()
            && (self.standing.admits(self.log().end()) || self.standing.rests_on_a_word)
    }

    /// Its node's disk may lack what the node had by the version `lost`, or at any time if that is `None`. Returns whether the
    /// replica must therefore start afresh, which it need not if a doubt has ended since.
    pub fn doubt(&mut self, host: &mut impl Host, doubt: Doubt, lost: Option<DiskVersion>) -> bool {
        let is_refilled = lost.is_some_and(|lost| lost < self.provenance.refilled_as);
        let is_news = !is_refilled && self.provenance.doubt.is_none_or(|known| known == Doubt::Moved);
        if is_news {
            // Its floor was taken on the word of this disk, so reaching that must not end the doubt.
            (self.standing.voucher, self.standing.floor) = (None, None);
            self.provenance.doubt = Some(doubt);
            self.save(host);
        }
        is_news
    }

    /// An operator has said that its node's disk is the latest, though it may have been moved or copied.
    pub fn adopt(&mut self, host: &mut impl Host) {
        self.standing.voucher = Some(Voucher::Operator);
        if self.provenance.doubt.take_if(|doubt| *doubt == Doubt::Moved).is_some() {
            self.save(host);
        }
    }

    /// This replica replaces `earlier` within one process and incarnation, which has found on its disk all that it had synced.
    /// If that was enough to make `earlier` sound, the disk lacks no commit. So no voter that is away or doubted is awaited.
    pub fn inherit(&mut self, earlier: &Self) {
        let was_sound = earlier.is_sound() && earlier.standing.admits(self.log().end());
        if was_sound || earlier.standing.voucher == Some(Voucher::Process) {
            self.standing.voucher = Some(Voucher::Process);
        }
    }

    /// An operator has named these nodes as lost, and has said that no other disk has gone back. That word is taken only if
    /// one of them may be in this group. A node's own name vouches for none of its replicas.
    pub fn go_on_without(&mut self, host: &impl View, lost: &[NodeId]) {
        let heard = self.standing.inquiry.iter().flat_map(|it| it.hearing.voters());
        let known = heard.chain(self.log().members().group_members()).map(|it| it.node);
        let counts = |it: NodeId| lost.contains(&it) && (it != host.me() || self.provenance.doubt.is_some());
        if known.chain(host.placement().nodes()).any(counts) {
            self.standing.voucher = Some(Voucher::Operator);
        }
    }

    /// An operator has said that these nodes will never start on their folders again.
    pub fn give_up(&mut self, lost: &[NodeId]) {
        self.standing.gone_for_good = union(std::mem::take(&mut self.standing.gone_for_good), lost.into());
    }

    /// Counts the demoted voter again, for as long as the voters that are gone for good leave no majority without it.
    ///
    /// Any two majorities of all the voters meet, so that is safe while no disk goes back. But those voters' folders still take it
    /// for demoted. If one came back, it would let a disk that has gone back to this time start without the latest calls.
    pub(crate) fn review_reinstatement(&mut self, host: &mut impl Host) {
        self.standing.gone_for_good.retain(|it| host.is_waived(*it));
        let (members, gone) = (self.log().members(), &self.standing.gone_for_good);
        let reinstated = members.demoted.filter(|_| !members.has_majority(|it| !gone.contains(&it.node)));
        if self.raft.mut_store().reinstate(reinstated) {
            if reinstated.is_some() {
                rare!("node: an operator's word made a demoted voter count");
                // The others have restarted without telling the demoted voter, so it may hold votes that they have forgotten.
                self.stand_down(host);
            }
            install_members(&mut self.raft);
            self.absorb(host);
        }
    }

    /// Call it when the log or the floor has changed. The doubt then leaves the disk in the write that ends it.
    pub(crate) fn review_doubt(&mut self, host: &mut impl Host) {
        if self.provenance.doubt.is_some() && self.standing.admits(self.log().end()) {
            (self.provenance.doubt, self.provenance.refilled_as) = (None, host.first_version());
            self.save(host);
        }
    }

    /// A later process has taken over `other`, and may lack what the earlier one had. So no answer, acknowledgement or ballot
    /// of that one counts any longer.
    pub fn forget_word_of(&mut self, other: NodeId) {
        if let Some(inquiry) = &mut self.standing.inquiry {
            inquiry.hearing.forget(other);
        }
        let members =
            self.log().members().group_members().filter(|it| it.node == other && it.replica != self.id);
        for member in Vec::from_iter(members) {
            self.forget_progress(member, u64::MAX);
            if self.raft.state == StateRole::Candidate {
                // raft-rs cannot drop a single ballot.
                self.raft.mut_prs().reset_votes();
                self.raft.mut_prs().record_vote(self.id.0, true);
            }
        }
    }

    /// Takes no more part until it has inquired again, as if the process had restarted.
    pub fn start_afresh(&mut self, host: &mut impl Host) {
        self.stand_down(host);
        self.durability.discard_held();
        let voucher = self.standing.voucher.filter(|it| *it == Voucher::Operator);
        self.standing = Standing { voucher, ..Standing::suspect(host) };
    }

    pub(crate) fn on_inquiry(
        &mut self,
        host: &mut impl Host,
        from: GroupMember,
        nonce: u64,
        doubt: Option<Doubt>,
    ) {
        self.standing.askers.insert(from, (doubt, host.now()));
        let mut recovery_response = Box::new(self.recovery_response());
        if self.may_yet_be_doubted(host) {
            recovery_response.disk = DiskState::DoubtedUnlessSound;
        }
        self.tell(host, from, ReplicaMessage::RecoveryResponse { nonce, recovery_response });
        if self.raft.leader_id == from.replica.0 {
            self.stand_down(host);
            host.emit(Output::Rouse);
        }
        self.role.follower(from.replica.0).into_iter().for_each(|follower| follower.is_starting = true);
        self.probe_afresh(host, from, u64::MAX);
    }

    pub(crate) fn on_recovery_response(
        &mut self,
        host: &mut impl Host,
        from: GroupMember,
        nonce: u64,
        recovery_response: RecoveryResponse,
    ) {
        let Some(inquiry) = &mut self.standing.inquiry else { return };
        let must_ask_again = inquiry.hear(from, nonce, recovery_response);
        self.try_to_conclude(host);
        if must_ask_again {
            self.inquire(host);
        }
    }

    pub(crate) fn tend_inquiry(&mut self, host: &mut impl Host) {
        if self.leader().is_some() {
            self.standing.inquiry = None;
            self.standing.askers.clear();
        } else if self.leaderless_for(host.now()).min(host.now() - self.standing.concluded) >= INQUIRE_AGAIN {
            // Its floor may be an unsynced entry that its witness has since lost. Asking again is as safe as a restart.
            let floored = !self.standing.admits(self.log().end());
            if self.standing.inquiry.is_none() && (floored || !self.may_lead(host.is_fetching())) {
                rare!("node: a replica inquired again");
                self.standing.inquiry = Some(Inquiry::new(host));
            }
        }
        if self.standing.inquiry.as_ref().is_some_and(|inquiry| host.now() >= inquiry.ask_at) {
            self.try_to_conclude(host);
            self.inquire(host);
        }
    }

    fn inquire(&mut self, host: &mut impl Host) {
        let Some(inquiry) = &mut self.standing.inquiry else { return };
        inquiry.ask_at = host.now() + RETRY_AFTER;
        let placement = host.placement();
        let mut witnesses: Vec<GroupMember> =
            placement.replicas.iter().chain(&placement.leaving).map(GroupMember::from).collect();
        witnesses.extend(inquiry.hearing.voters());
        witnesses.sort_by_key(|group_member| group_member.replica);
        witnesses.dedup();
        // Those who have answered may know more later: that the group is founded, that whoever is silent has been
        // replaced, or that this replica is no longer the nominee.
        let asks_again =
            inquiry.hearing.sum().settled.index == 0 || host.now() - inquiry.asked_all >= INQUIRE_AGAIN;
        if asks_again {
            inquiry.asked_all = host.now();
        }
        let (nonce, doubt, hearing) = (inquiry.nonce, self.provenance.doubt, &inquiry.hearing);
        let is_done = |group_member: GroupMember| {
            if doubt.is_some() {
                hearing.is_sound(group_member)
            } else {
                hearing.has_heard(group_member) && !hearing.is_doubted(group_member)
            }
        };
        witnesses.retain(|group_member| {
            group_member.replica != self.id && (asks_again || !is_done(*group_member))
        });
        let life = self.standing.life;
        for witness in witnesses {
            host.watch(witness.node);
            if host.is_up(witness.node) || host.has_stopped(witness.node) {
                self.tell(host, witness, ReplicaMessage::Inquiry { nonce, life, doubt });
            }
        }
    }

    /// Whether it is starting, and a node that may know that its disk has gone back has yet to speak. A voter does so in
    /// answering its inquiry.
    fn may_yet_be_doubted(&self, host: &impl Host) -> bool {
        let Standing { floor: None, inquiry: Some(inquiry), voucher, .. } = &self.standing else {
            return false;
        };
        let have_voters_spoken = *voucher == Some(Voucher::Process)
            || self.judge(host, inquiry, |hearing, outlook| {
                hearing.has_heard(outlook.me) && hearing.has_heard_its_voters(outlook)
            });
        !(have_voters_spoken && host.is_disk_checked())
    }

    /// Puts a question to an inquiry's hearing, with all that the replica knows besides.
    fn judge<T>(
        &self,
        host: &impl View,
        inquiry: &Inquiry,
        question: impl FnOnce(&Hearing, &Outlook) -> T,
    ) -> T {
        let voucher = self.standing.voucher;
        let disk = match self.provenance.doubt {
            _ if may_be_new(host, self.group) && inquiry.hearing.sum().end.index <= FOUNDED_AT => {
                OwnDisk::New
            }
            Some(_) => OwnDisk::Doubted,
            None if voucher.is_some() => OwnDisk::VouchedFor,
            None => OwnDisk::Unproven,
        };
        let founders = founders(host, self.group, self.id);
        let outlook = Outlook {
            me: GroupMember { replica: self.id, node: host.me() },
            disk,
            are_others_vouched_for: voucher == Some(Voucher::Operator),
            founders: founders.as_ref(),
            mapped: &inquiry.mapped,
            is_retired: &|it| host.is_retired(it.replica),
            is_waived: &|it| {
                host.is_waived(it.node) || voucher == Some(Voucher::Process) && !host.is_up(it.node)
            },
            is_beside: &|it| host.is_beside(it.node),
        };
        question(&inquiry.hearing, &outlook)
    }

    fn try_to_conclude(&mut self, host: &mut impl Host) {
        let (me, own) = (GroupMember { replica: self.id, node: host.me() }, self.recovery_response());
        // A peer in another group may be the only one to know that this disk has gone back.
        let is_checked = self.provenance.doubt.is_some() || host.is_disk_checked();
        let Some(mut inquiry) = self.standing.inquiry.take() else { return };
        inquiry.follow_map(me, host.placement().committed_voters());
        inquiry.hear(me, inquiry.nonce, own);
        let (is_enough, has_a_doubt, rests_on_a_word) = self.judge(host, &inquiry, |hearing, outlook| {
            let has_a_doubt = outlook.disk == OwnDisk::Doubted || hearing.has_heard_a_doubted_voter();
            (is_checked && hearing.is_enough(outlook), has_a_doubt, hearing.rests_on_a_word(outlook))
        });
        if !is_enough {
            self.standing.inquiry = Some(inquiry);
        } else if has_a_doubt && inquiry.hearing.begin_second_round(me) {
            self.standing.inquiry = Some(Inquiry { nonce: inquiry.nonce.wrapping_add(1), ..inquiry });
            self.inquire(host);
        } else {
            self.standing.rests_on_a_word = rests_on_a_word;
            if rests_on_a_word {
                rare!("node: an operator's word ended a wait for a doubted voter");
            }
            if !inquiry.hearing.voters().all(|it| inquiry.hearing.has_heard(it)) {
                rare!("node: a replica started without hearing every voter");
            }
            let sum = inquiry.hearing.sum();
            let first = sum.proposed.iter().find(|members| members.index == FOUNDED_AT);
            // Once entry 1 has committed it is taken from a leader, since in a restored shard it stands for a state.
            let is_first = |it: &Members| sum.settled.index == 0 && first.is_none_or(|first| first == it);
            self.conclude(host, sum, founders(host, self.group, self.id).filter(is_first));
        }
    }

    fn conclude(&mut self, host: &mut impl Host, sum: &RecoveryResponse, founders: Option<Members>) {
        if sum.end > self.log().end() && sum.end.index > 1 {
            rare!("node: a starting replica was below its floor");
        }
        if sum.settled.voters.iter().any(|group_member| host.is_retired(group_member.replica)) {
            rare!("node: a start went by the map's word that a move had ended");
        }
        let term = sum.term.max(1);
        if term > self.raft.term {
            self.raft.become_follower(term, raft::INVALID_ID);
        }
        // Even the vote on its disk is not given again: a process that replaced this disk may have voted otherwise.
        self.raft.vote = NOBODY;
        let was_empty = self.log().end().index == 0;
        // Entry 1 is the same wherever it is made, so each founder makes its own.
        if let Some(founders) = founders.filter(|_| was_empty) {
            let data = record::encode(1, &Payload::Members(founders));
            self.raft.raft_log.append(&[Entry { term: 1, index: 1, data, ..Entry::default() }]);
        }
        self.absorb(host);
        (self.standing.floor, self.standing.concluded) = (Some(sum.end), host.now());
        self.review_doubt(host);
        if let Role::Electing(Election { early_trial: Some((came, _)), .. }) = &mut self.role {
            *came = host.now();
        }
        host.emit(Output::Rouse);
    }

    /// Why the group cannot start, if that is for want of sound replicas or of a demoted voter.
    pub fn obstacle_to_start(&self, host: &impl View) -> Option<StallCause> {
        let end = self.standing.inquiry.as_ref().map_or(self.log().end(), |it| it.hearing.sum().end);
        if self.leader().is_some() || may_be_new(host, self.group) && end.index <= FOUNDED_AT {
            return None;
        }
        let mut placed = host.placement().replicas.iter().map(GroupMember::from);
        if let Some(Inquiry { hearing, .. }) = &self.standing.inquiry
            && hearing.has_found_nothing()
            && placed.all(|group_member| hearing.has_heard(group_member))
        {
            return Some(StallCause::DataLost);
        }
        let heard = self.standing.inquiry.iter().flat_map(|it| it.hearing.memberships());
        let sides = heard.chain([self.log().members()]).flat_map(|members| match members.swap {
            Some(swap) => vec![members.without(swap.old).voters, members.without(swap.new).voters],
            None => vec![members.voters.clone()],
        });
        let may_be_last =
            |it: &Vec<GroupMember>| !it.iter().any(|group_member| host.is_retired(group_member.replica));
        let electorates =
            std::iter::once(host.placement().committed_voters()).chain(sides.filter(may_be_last));
        let doubted = electorates.filter_map(|voters| self.doubted_majority(host, &voters)).reduce(join);
        doubted.or_else(|| wait_beside_demoted_voter(self.log(), host))
    }

    fn distrusts(&self, host: &impl View, voter: GroupMember) -> bool {
        let inquiry = self.standing.inquiry.as_ref();
        inquiry.is_some_and(|it| self.judge(host, it, |hearing, outlook| hearing.distrusts(outlook, voter)))
    }

    fn doubted_majority(&self, host: &impl View, voters: &[GroupMember]) -> Option<StallCause> {
        let (mut doubted, mut absent, mut unproven) = (Vec::new(), Vec::new(), Vec::new());
        for voter in voters {
            let asked =
                self.standing.askers.get(voter).filter(|(_, at)| host.now() - *at < 3 * INQUIRE_AGAIN);
            let own = (voter.replica == self.id && !self.is_sound()).then_some(self.provenance.doubt);
            match asked.map(|(doubt, _)| *doubt).or(own) {
                Some(Some(doubt)) => doubted.push((voter.node, doubt)),
                _ if !host.is_up(voter.node) => absent.push(voter.node),
                None if self.standing.inquiry.as_ref().is_some_and(|it| it.hearing.is_doubted(*voter)) => {
                    doubted.push((voter.node, Doubt::Empty))
                }
                Some(None) => unproven.push((voter.node, Doubt::Unproven)),
                None if self.distrusts(host, *voter) => unproven.push((voter.node, Doubt::Unproven)),
                None => {}
            }
        }
        let is_majority = |doubted: &[_]| (doubted.len() + absent.len()) * 2 > voters.len();
        if !doubted.is_empty() && !is_majority(&doubted) {
            doubted.extend(unproven);
        }
        doubted.sort_unstable();
        (!doubted.is_empty() && is_majority(&doubted)).then_some(StallCause::Doubted { doubted, absent })
    }
}

/// A wait that no word can end comes first. Otherwise the operator must learn of every disk to write off.
fn join(first: StallCause, second: StallCause) -> StallCause {
    let [may_end_first, may_end_second] = [&first, &second].map(|it| it.nodes_to_write_off().is_some());
    match (first, second) {
        (first, _) if !may_end_first => first,
        (StallCause::Doubted { doubted, absent }, StallCause::Doubted { doubted: more, absent: away })
            if may_end_second =>
        {
            StallCause::Doubted { doubted: union(doubted, more), absent: union(absent, away) }
        }
        (_, second) => second,
    }
}

fn union<T: Ord>(one: Vec<T>, other: Vec<T>) -> Vec<T> {
    BTreeSet::from_iter(one.into_iter().chain(other)).into_iter().collect()
}

/// Whether the receiver must first learn which processes this node ignores. These notes pass that knowledge to
/// every replica that may come to count a superseded process's vote, though the later one never asked it.
pub(crate) fn needs_crash_vector(log: &Log, replica_message: &ReplicaMessage) -> bool {
    match replica_message {
        // The asker may have lost its disk.
        ReplicaMessage::RecoveryResponse { .. } => true,
        // The receiver may become a voter by this membership.
        ReplicaMessage::Piece(_) => true,
        ReplicaMessage::Append { records, .. } | ReplicaMessage::Tail { records, .. } => {
            records.iter().any(|record| record::is_membership(record))
        }
        // A later process need not have asked the leader or the candidate.
        ReplicaMessage::Appended { .. } => acknowledges_with_vector(log.members()),
        ReplicaMessage::Ballot { trial, granted, .. } => *granted && !trial,
        _ => false,
    }
}

/// The voters that are up would make a majority, if one of them were not demoted.
fn wait_beside_demoted_voter(log: &Log, host: &impl View) -> Option<StallCause> {
    let (members, is_up) = (log.members(), |it: GroupMember| host.is_up(it.node));
    let demoted = members.demoted?.node;
    let absent = members.counted().filter(|it| !is_up(*it)).map(|it| it.node).collect();
    (!log.has_majority(is_up) && members.with_demoted(None).has_majority(is_up))
        .then_some(StallCause::Demoted { demoted, absent })
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::ReplicaId;

    fn group_member(id: u64) -> GroupMember {
        GroupMember { replica: ReplicaId(id), node: NodeId(id as u32) }
    }

    fn knowing(index: u64, voters: [u64; 3], learners: &[u64], end: (u64, u64)) -> RecoveryResponse {
        let (voters, learners) =
            (voters.map(group_member).into(), learners.iter().copied().map(group_member).collect());
        let settled = Members { index, voters, learners, ..Members::default() };
        RecoveryResponse {
            term: end.0,
            end: EntryId { term: end.0, index: end.1 },
            settled,
            disk: DiskState::Undoubted,
            ..RecoveryResponse::default()
        }
    }

    fn inquiry() -> Inquiry {
        let (hearing, mapped) = Default::default();
        Inquiry { nonce: 8, hearing, mapped, ask_at: Moment(0), asked_all: Moment(0) }
    }

    #[test]
    fn the_maps_news_of_a_commit_makes_earlier_recovery_response_too_old() {
        let (mut inquiry, early) = (inquiry(), knowing(2, [1, 2, 3], &[4], (1, 2)));
        inquiry.follow_map(group_member(2), [1, 2, 3].map(group_member).into());
        inquiry.hear(group_member(3), 8, early.clone());
        let nonce = inquiry.nonce;
        inquiry.follow_map(group_member(2), [2, 3, 4].map(group_member).into());
        inquiry.hear(group_member(3), nonce, early);
        assert!(!inquiry.hearing.has_heard(group_member(3)));
    }

    /// Replica 2 helped to commit its own swap for 5, and went back to an old disk with a long tail. If it went on with
    /// that as its floor, it could lead under the old membership, with the vote of 1, which has only a snapshot.
    #[test]
    fn a_snapshots_news_of_a_commit_makes_earlier_recovery_response_too_old() {
        let (outlook, mut inquiry) = (Outlook::unmapped(group_member(2)), inquiry());
        inquiry.hearing.add(group_member(2), knowing(2, [1, 2, 3], &[5], (1, 20)));
        let early = knowing(2, [1, 2, 3], &[5], (1, 2));
        assert!(!inquiry.hear(group_member(5), 8, early.clone()));
        assert!(inquiry.hear(group_member(1), 8, knowing(7, [1, 3, 5], &[], (1, 2))));
        inquiry.hear(group_member(5), 8, early);
        assert!(
            !inquiry.hearing.is_enough(&outlook),
            "neither the early answer counts, nor a late copy of it"
        );

        inquiry.hear(group_member(5), inquiry.nonce, knowing(7, [1, 3, 5], &[], (2, 7)));
        assert!(inquiry.hearing.is_enough(&outlook));
        assert_eq!(inquiry.hearing.sum().end, EntryId { term: 2, index: 7 });
    }
}
