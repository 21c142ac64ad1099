//! What a replica keeps only while it has a role. `Consensus::note_role` keeps the role in step with raft-rs.

use zonedb_format::members::{GroupMember, Members};
use zonedb_format::replica::EntryId;
use zonedb_model::{Moment, ReplicaId};

pub enum Role {
    /// The replica knows of no leader. It may be a candidate, or may not have started yet.
    Electing(Election),
    Following {
        /// The last pre-vote that it turned away for having a leader. The candidate may only have been first to see a crash.
        early_trial: Option<(Moment, VoteRequest)>,
    },
    Leading(Leading),
}

#[derive(Default)]
pub struct Election {
    /// `None` until the replica has first taken a step.
    pub since: Option<Moment>,
    pub campaign_at: Option<Moment>,
    /// The terms that it has seen begin since it last had a leader.
    pub failures: u32,
    /// What it had kept as a follower, or has kept while it was starting.
    pub early_trial: Option<(Moment, VoteRequest)>,
}

#[derive(Clone, Copy)]
pub struct VoteRequest {
    pub from: GroupMember,
    pub term: u64,
    pub trial: bool,
    pub end: EntryId,
    pub life: u64,
}

pub struct Leading {
    pub followers: Vec<Follower>,
    pub handover: Option<Handover>,
    pub no_handover_until: Moment,
    /// No majority has disks that take new entries.
    pub lacks_disks: bool,
}

pub struct Follower {
    pub group_member: GroupMember,
    /// The highest commit that it was sent.
    pub told: u64,
    pub watched: bool,
    /// What it had acknowledged when it was last seen to make progress, or was prodded.
    pub matched: u64,
    pub since: Moment,
    /// When it last acknowledged more entries, or asked for a further piece of a snapshot.
    pub advanced: Option<Moment>,
    /// It has inquired, as a replica does that takes no part, and has acknowledged nothing since.
    pub is_starting: bool,
}

pub struct Handover {
    pub transferee: GroupMember,
    pub since: Moment,
    pub asked: Option<Moment>,
}

impl Role {
    /// A replica that is starting answers the last trial once it has started, so that the candidate need not try again.
    pub fn keep_trial(&mut self, now: Moment, request: VoteRequest) {
        if let Self::Electing(election) = self {
            election.early_trial = Some((now, request));
        }
    }

    #[inline]
    pub fn leading(&self) -> Option<&Leading> {
        if let Self::Leading(leading) = self { Some(leading) } else { None }
    }

    #[inline]
    pub fn leading_mut(&mut self) -> Option<&mut Leading> {
        if let Self::Leading(leading) = self { Some(leading) } else { None }
    }

    /// What a leader knows of one of its followers.
    #[inline]
    pub fn follower(&mut self, replica: u64) -> Option<&mut Follower> {
        self.leading_mut()?.followers.iter_mut().find(|follower| follower.group_member.replica.0 == replica)
    }
}

impl Leading {
    pub fn new(now: Moment) -> Self {
        Self { followers: Vec::new(), handover: None, no_handover_until: now, lacks_disks: false }
    }

    /// Starts afresh with all followers if the members have changed.
    #[inline]
    pub fn follow_members(&mut self, members: &Members, me: ReplicaId, since: Moment) {
        let others = members.group_members().filter(|group_member| group_member.replica != me);
        if !others.clone().eq(self.followers.iter().map(|follower| follower.group_member)) {
            let new = |group_member| Follower {
                group_member,
                told: 0,
                watched: true,
                matched: 0,
                since,
                advanced: None,
                is_starting: false,
            };
            self.followers = others.map(new).collect();
        }
    }
}
