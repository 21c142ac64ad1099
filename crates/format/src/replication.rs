//! What nodes say to each other inside `Message::Replication`: a header, and items for any number of groups.
//!
//! Raft's own messages never cross the network, so protobuf never reads from it. Any packet may be lost,
//! repeated or late.

use crate::doubt::Doubt;
use crate::fencing::{CrashVector, Incarnation};
use crate::members::Members;
use crate::replica::{Base, EntryId, GroupId};
use crate::shard::borders::{BorderUpdate, SnapshotPart};
use crate::shard::mail::{Ack, Envelope};
use crate::shared::Version;
use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use zonedb_model::codec::{self, Malformed};
use zonedb_model::schema::Game;
use zonedb_model::{HistoryId, Moment, NodeId, ReplicaId, ShardId, Stamp, TimelineId, Timestamp};

/// How fit a node is to be a writer, best first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Well,
    /// It has just started, or is catching up.
    #[default]
    Busy,
    /// Its disk is slow or has failed, or it is shutting down, or the map lacks its address, or it is still loading the
    /// published game. It hands its writers over.
    Unwell,
    /// It takes no more part.
    Gone,
}

/// Every packet is a heartbeat.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Header {
    pub history: HistoryId,
    /// The sender's.
    pub incarnation: Incarnation,
    pub versions: Versions,
    pub map_version: u64,
    pub time: ClockSignal,
    /// The last `ClockSignal::sent` that the sender had from the receiver. So `time` is no older than that.
    pub echo: u32,
    /// Requests wait for the echo of this header.
    pub wants_echo: bool,
    /// How long the sender has not heard from the receiver. It is how a one-way cut is seen from both ends.
    pub silence: Duration,
    pub health: Health,
    /// The sender shares a group with the receiver, or keeps time with it, and expects heartbeats.
    pub shares: bool,
    /// The sender's disk is full or has hung, so it will acknowledge no new entry.
    pub is_blocked: bool,
    /// How long the sender's disk now takes to sync.
    pub sync_time: Duration,
    /// The sender waits far longer for the receiver than for its other peers.
    pub finds_slow: bool,
    /// The latest timeline that the sender has heard of, if any. The stamp is zero unless its clock runs.
    pub clock: Option<Reading>,
}

impl Header {
    /// It has a fixed size, so that it can be filled in after the items.
    pub const BYTES: usize = 78 + Versions::BYTES;

    pub fn write(&self, mut out: &mut [u8]) {
        out.put_u64_le(self.history.0);
        out.put_u32_le(self.incarnation.moves);
        out.put_u64_le(self.incarnation.start);
        out.put_u32_le(self.incarnation.address);
        out.put_u32_le(self.incarnation.nonce);
        self.versions.write(&mut out);
        out.put_u64_le(self.map_version);
        out.put_u64_le(self.clock.map_or(0, |it| it.timeline.0));
        out.put_u64_le(self.clock.map_or(0, |it| it.stamp.0));
        out.put_u64_le(self.time.wall.0);
        out.put_u32_le(self.time.sent);
        out.put_u32_le(self.time.source.map_or(0, |it| it.0.get()));
        out.put_u32_le(self.echo);
        out.put_u16_le(self.silence.as_millis().try_into().unwrap_or(u16::MAX));
        out.put_u16_le(self.sync_time.as_millis().try_into().unwrap_or(u16::MAX));
        out.put_u8(self.health as u8);
        let standing = match self.time.standing {
            Standing::Steady if self.time.verdict == Verdict::Undated => 32,
            Standing::Steady => 0,
            Standing::Stepped => 4,
            Standing::Suspect => 4 | 128,
            Standing::Plausible => 4 | 32,
            Standing::Blank => 4 | 32 | 128,
        };
        let of_clock = standing | u8::from(self.time.verdict == Verdict::Confirmed) << 3;
        out.put_u8(
            u8::from(self.shares)
                | u8::from(self.is_blocked) << 1
                | of_clock
                | u8::from(self.finds_slow) << 4
                | u8::from(self.wants_echo) << 6,
        );
    }

    /// Returns the items too.
    pub fn read(packet: &[u8]) -> Result<(Self, &[u8]), Malformed> {
        let (mut head, items) = packet.split_at_checked(Self::BYTES).ok_or(Malformed)?;
        let flags = head[Self::BYTES - 1];
        let healths = [Health::Well, Health::Busy, Health::Unwell, Health::Gone];
        let header = Self {
            history: HistoryId(head.get_u64_le()),
            incarnation: Incarnation {
                moves: head.get_u32_le(),
                start: head.get_u64_le(),
                address: head.get_u32_le(),
                nonce: head.get_u32_le(),
            },
            versions: Versions::read(&mut head),
            map_version: head.get_u64_le(),
            clock: Some(Reading { timeline: TimelineId(head.get_u64_le()), stamp: Stamp(head.get_u64_le()) })
                .filter(|it| it.timeline != TimelineId::NONE),
            time: ClockSignal {
                wall: Timestamp(head.get_u64_le()),
                sent: head.get_u32_le(),
                source: ClockSource::new(head.get_u32_le()),
                standing: match (flags & 4 != 0, flags & 32 != 0, flags & 128 != 0) {
                    (false, ..) => Standing::Steady,
                    (true, false, false) => Standing::Stepped,
                    (true, false, true) => Standing::Suspect,
                    (true, true, false) => Standing::Plausible,
                    (true, true, true) => Standing::Blank,
                },
                verdict: match (flags & 8 != 0, flags & (4 | 32) == 32) {
                    (true, _) => Verdict::Confirmed,
                    (false, true) => Verdict::Undated,
                    (false, false) => Verdict::Barred,
                },
            },
            echo: head.get_u32_le(),
            silence: Duration::from_millis(head.get_u16_le().into()),
            sync_time: Duration::from_millis(head.get_u16_le().into()),
            health: *healths.get(usize::from(head.get_u8())).ok_or(Malformed)?,
            shares: flags & 1 != 0,
            is_blocked: flags & 2 != 0,
            finds_slow: flags & 16 != 0,
            wants_echo: flags & 64 != 0,
        };
        Ok((header, items))
    }
}

/// How far a disk has come: the incarnation that last wrote it, and a count that rises once a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DiskVersion {
    pub moves: u32,
    pub start: u64,
    pub count: u32,
}

impl DiskVersion {
    /// Where the counts of a stand-in and of a whole disk begin, 34 years apart. Those of release 0.3 begin at 0.
    const STAND_IN: u32 = 1 << 30;
    const WHOLE: u32 = 1 << 31;

    pub fn first_of(process: Incarnation) -> Self {
        Self { moves: process.moves, start: process.start, count: 0 }
    }

    /// Whether its disk stood in for one that may still have the last copy of a call.
    pub fn is_of_stand_in(self) -> bool {
        (Self::STAND_IN..Self::WHOLE).contains(&self.count)
    }

    /// Whether its disk is known to have had all that earlier ones had. Release 0.3 says neither this nor the opposite.
    pub fn is_of_whole_disk(self) -> bool {
        self.count >= Self::WHOLE
    }

    /// The next version of the same process. One that has been whole never stands in again.
    pub fn next(self, stands_in: bool) -> Self {
        let least = if stands_in { Self::STAND_IN } else { Self::WHOLE };
        Self { count: self.count.max(least) + 1, ..self }
    }
}

/// What two nodes tell each other of their disks, so that each can notice that its own has gone back.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Versions {
    /// A version that the sender has synced, or the default one.
    pub own: DiskVersion,
    /// The greatest that the sender has heard of the receiver's disk. `None` until it has had a header from the receiver.
    pub heard: Option<DiskVersion>,
}

impl Versions {
    const BYTES: usize = 33;

    fn write(self, out: &mut impl BufMut) {
        for DiskVersion { moves, start, count } in [self.own, self.heard.unwrap_or_default()] {
            out.put_u32_le(moves);
            out.put_u64_le(start);
            out.put_u32_le(count);
        }
        out.put_u8(self.heard.is_some().into());
    }

    fn read(head: &mut impl Buf) -> Self {
        let mut version =
            || DiskVersion { moves: head.get_u32_le(), start: head.get_u64_le(), count: head.get_u32_le() };
        let (own, heard) = (version(), version());
        Self { own, heard: (head.get_u8() != 0).then_some(heard) }
    }
}

/// What a node knows of its wall clock's past.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Standing {
    /// It has been confirmed in this process, and has not stepped since. Only such a clock vouches for others.
    #[default]
    Steady,
    /// It has stepped since it was confirmed, and most other clocks may have done the same.
    Stepped,
    /// It has started far from its stored time, has stepped before it was confirmed, or had stepped alone before it started.
    /// That speaks against no other clock.
    Suspect,
    /// It has started soon after its stored time, and has neither stepped nor been confirmed since.
    Plausible,
    /// It has no stored time, and has not been confirmed.
    Blank,
}

impl Standing {
    /// Whether the clock is out of line with its own past.
    pub fn has_stepped(self) -> bool {
        matches!(self, Self::Stepped | Self::Suspect)
    }
}

/// What a node may write by its wall clock, least first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// It begins no transaction.
    #[default]
    Barred,
    /// Its clock is steady but disputed, so it runs no timer or tick, and nothing that reads the time or sets a timer.
    Undated,
    Confirmed,
}

/// What a node says of its clock in every header.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ClockSignal {
    pub wall: Timestamp,
    pub standing: Standing,
    pub verdict: Verdict,
    /// When the header was sent, in milliseconds by a steady clock that only the sender can interpret.
    pub sent: u32,
    pub source: Option<ClockSource>,
}

/// Names a kernel's wall clock. The nodes of one machine that have the same source read one clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockSource(std::num::NonZeroU32);

impl ClockSource {
    /// Zero names no clock.
    pub fn new(id: u32) -> Option<Self> {
        id.try_into().ok().map(Self)
    }
}

/// What a running clock reads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// Whoever started the clock drew this.
    pub timeline: TimelineId,
    pub stamp: Stamp,
}

/// The same packet with only the items that `keep` accepts, for a test that loses some and not others.
pub fn sift(packet: &[u8], mut keep: impl FnMut(&Item) -> bool) -> Result<Bytes, Malformed> {
    let (_, items) = Header::read(packet)?;
    let mut sifted = packet[..Header::BYTES].to_vec();
    for item in codec::each(items) {
        let item = item?;
        if keep(&item) {
            codec::append(&item, &mut sifted);
        }
    }
    Ok(sifted.into())
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    ReplicaMessage {
        group: GroupId,
        from: ReplicaId,
        to: ReplicaId,
        replica_message: ReplicaMessage,
        /// Empty, unless the note must not be acted on without it: see `needs_crash_vector` in `zonedb-consensus`.
        vector: CrashVector,
    },
    /// Consecutive envelopes of one queue, for the writer of `to`.
    Envelopes {
        from: ShardId,
        to: ShardId,
        /// None of their rows, row messages or timers was made by a later game.
        game_version: u64,
        /// None of them was made by a transaction that had seen a later version of the shared tables.
        shared_version: Version,
        /// The logical timestamp of the envelope before them, unless that has been acknowledged.
        previous: Option<Stamp>,
        envelopes: Vec<Envelope>,
    },
    Ack(Ack),
    /// Answers `Envelopes` or `WriterWanted` that came to a node that does not write `to`.
    Redirect {
        from: ShardId,
        to: ShardId,
        writer: Option<NodeId>,
    },
    /// Rows near a border, for the writer of the zone on its other side.
    Border(BorderUpdate),
    /// The writer of `from` asks the writer of `to` for a snapshot of those rows.
    BorderWanted {
        from: ShardId,
        to: ShardId,
        /// It has only heard nothing lately, so it needs none if updates are on their way.
        is_for_silence: bool,
    },
    /// Those that the sender's shards have.
    QuotaViolations(Vec<crate::shard::payers::QuotaViolation>),
    /// The writer of `from` has envelopes to send again, and asks whether this node writes `to`.
    WriterWanted {
        from: ShardId,
        to: ShardId,
    },
    /// It does.
    WriterFound {
        from: ShardId,
        to: ShardId,
    },
    /// This game is slow to load and is about to be published, so the receiver should load it now.
    Preload(Arc<Game>),
    /// The sender is still doing that.
    Preloading,
    Clock(ClockMessage),
    /// Goes before the answer to an inquiry if the header has only a stand-in's version of the receiver's disk. It is the last
    /// other version that the sender has heard.
    WholeDiskHeard(DiskVersion),
    /// The sender runs on a stand-in with this version, which has caught up in these groups.
    CaughtUp(DiskVersion, Vec<GroupId>),
    /// Says that back, before the answer to an inquiry in this group.
    CaughtUpHeard(DiskVersion, GroupId),
    /// Goes before the answer to an inquiry. An operator has named these nodes as away, whose latest processes were these.
    Named(CrashVector),
    /// The sender is about to stop in order. A voter that is down should be demoted first, or its restart would wait for that one.
    Stopping,
    /// A part of a snapshot that is too large for one `Border`. It takes cluster version 4.
    BorderPart(BorderUpdate, SnapshotPart),
}

/// A question about the logical clock, or an answer that repeats its `nonce`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClockMessage {
    /// The sender lacks the clock. A receiver that lacks it too answers only a roll call.
    Wanted {
        nonce: u64,
        is_roll_call: bool,
    },
    Running {
        nonce: u64,
        reading: Reading,
    },
    /// The sender lacks the clock too, and has stored the latest timeline that it has heard of.
    Lacking {
        nonce: u64,
        /// No stamp in its logs is above this.
        logged: Stamp,
        replicas: Vec<RollEntry>,
        /// An operator has named these nodes as away, and the sender has heard of no new timeline since.
        named: Vec<NodeId>,
        /// It shows which nodes have run since they were named.
        vector: CrashVector,
    },
}

/// What a node says of one of its replicas in a roll call.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RollEntry {
    pub group: GroupId,
    /// That of the last transaction in its log.
    pub stamp: Stamp,
    pub is_doubted: bool,
    pub settled: Members,
    pub proposed: Vec<Members>,
}

/// From one replica of a group to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReplicaMessage {
    Append {
        term: u64,
        after: EntryId,
        commit: u64,
        records: Vec<Bytes>,
    },
    /// A follower that is `watched` has feeds, so it is told of commits at once.
    Appended {
        term: u64,
        index: u64,
        watched: bool,
    },
    Rejected {
        term: u64,
        index: u64,
        hint: EntryId,
    },
    /// It needs no answer.
    Commit {
        term: u64,
        commit: EntryId,
    },
    /// From a follower that has waited too long for a commit, has taken a snapshot, or has been canvassed.
    Nudge {
        term: u64,
        end: u64,
    },
    /// Answers a nudge in `term`.
    NotLeading {
        term: u64,
    },

    /// A `trial` is Raft's pre-vote. `life` differs with each start of the candidate, which may stand twice in a term
    /// if its disk has gone back.
    VoteRequest {
        term: u64,
        trial: bool,
        end: EntryId,
        life: u64,
    },
    /// `life` is the canvass's.
    Ballot {
        term: u64,
        trial: bool,
        granted: bool,
        life: u64,
    },
    /// The writer has stopped, and the receiver has its whole log.
    TakeOver {
        term: u64,
    },

    /// The sender's `doubt` is only for operators, who may be unable to reach it. `life` differs with each of its starts.
    Inquiry {
        nonce: u64,
        life: u64,
        doubt: Option<Doubt>,
    },
    RecoveryResponse {
        nonce: u64,
        recovery_response: Box<RecoveryResponse>,
    },

    /// The entries that the receiver needs were trimmed: the writer's log begins after `base`.
    Offer {
        term: u64,
        base: EntryId,
    },
    /// The default `snapshot` stands for any that is no older than what the asker has `applied`.
    Fetch {
        snapshot: SnapshotId,
        offset: u64,
        applied: u64,
        /// How many pieces to send.
        count: u8,
    },
    Piece(Box<Piece>),

    /// Asks a replica that has stopped for the entries after this one, which the sender has.
    TailWanted {
        after: EntryId,
    },
    /// `after` is that entry, or else the last that the two logs may share. The sender's log goes on to `end`.
    Tail {
        after: EntryId,
        records: Vec<Bytes>,
        end: EntryId,
    },

    /// Pieces of the snapshot `index` have not come. The answer queues behind them, so it shows whether they were lost.
    PiecesLate {
        index: u64,
        /// Names the `Fetch`.
        asked: Moment,
    },
    PiecesSent {
        asked: Moment,
    },
}

/// What a replica tells one that has restarted. The default is "nothing".
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoveryResponse {
    pub term: u64,
    /// Unsynced entries included.
    pub end: EntryId,
    pub settled: Members,
    pub proposed: Vec<Members>,
    /// It is not doubted and has reached its floor, so it has every commit that its node ever acknowledged in this group.
    pub is_sound: bool,
    pub disk: DiskState,
}

/// Whether a replica has cause to doubt its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskState {
    #[default]
    DoubtedUnlessSound,
    Undoubted,
}

impl RecoveryResponse {
    pub fn is_doubted(&self) -> bool {
        !self.is_sound && self.disk == DiskState::DoubtedUnlessSound
    }
}

/// Names a snapshot's bytes. The index alone does not, since the same state can be encoded with its rows in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotId {
    pub index: u64,
    pub checksum: u32,
}

impl SnapshotId {
    pub fn of(index: u64, whole: &[u8]) -> Self {
        Self { index, checksum: crc32fast::hash(whole) }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    pub snapshot: SnapshotId,
    /// Where the receiver's log is to begin. It is older than the snapshot, so that it has a past to serve.
    pub base: Base,
    pub total: u64,
    pub offset: u64,
    pub bytes: Bytes,
}
