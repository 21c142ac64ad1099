//! Whether this node may write by its wall clock. All judgment of clocks is here.
//!
//! A node goes only by its own wall clock, so it can never take a wrong time from others. Their clocks decide only whether
//! it may begin transactions:
//!
//! 1. Its *jury* is a set of machines that the map fixes, so the few that it happens to hear are no majority.
//! 2. It keeps the last reading of each juror's clock, for as long as that juror is silent.
//! 3. It has *stepped* while its wall clock is out of line with its monotonic clock. A suspension is such a step.
//! 4. It is *confirmed* while at least half of its jury agree with it, more agree than disagree, and one that agrees has
//!    not stepped. It counts itself. Being confirmed clears its step.
//! 5. Readings age by the monotonic clock, which stands still in a suspension or a pause of the machine. So a step discards
//!    them all. A pause leaves no sign on the machine, so any news that could mean one discards those that agree.
//!
//! If most of a jury's clocks are right, one that agrees with a confirmed clock is right. `journal/time.md` has the reasons.

mod jury;
#[cfg(test)]
mod tests;

use jury::{Juror, sits};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;
use zonedb_format::Peer;
use zonedb_format::map::Map;
use zonedb_format::replication::ClockSignal;
use zonedb_model::clocks::{CLOCKS_AGREE_WITHIN, ClockDoubt, Offset};
use zonedb_model::planted::Bug;
use zonedb_model::{FastMap, Moment, NodeId, Timestamp, rare};

/// A node starts as stepped if its clock is further than this beyond its last confirmed time.
const DOWNTIME_MAX: Duration = Duration::from_secs(86_400);
/// A reading is dropped unless it is known to be younger than this. One that was held up makes its clock seem slow.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(2);
/// A node that is told of a confirmed time which is further ahead than this may have been paused.
const AHEAD_MAX: Duration = CLOCKS_AGREE_WITHIN.saturating_mul(2);
/// A peer that has told of such a time counts as ahead until it tells of another, or has been silent for this long.
const AHEAD_FOR: Duration = Duration::from_secs(3);
/// The time that a juror is given to answer.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// Discarded readings are replaced within a few heartbeats. Only a longer doubt moves writers or is reported.
const LASTING_AFTER: Duration = Duration::from_millis(500);

/// The last that is known of another node's clock.
#[derive(Clone, Copy)]
struct Reading {
    heard: Moment,
    /// That clock, against this node's monotonic clock. It may be further ahead by up to `round_trip`.
    offset: Offset,
    round_trip: Duration,
    has_stepped: bool,
    /// The `offset` when it last moved by more than clocks may differ. Noise at the edge of agreement is thus no news.
    settled: Offset,
    /// It is kept only so that the next reading can be told from news.
    is_discarded: bool,
}

impl Reading {
    fn agrees_with(&self, own: Offset) -> bool {
        self.offset - CLOCKS_AGREE_WITHIN <= own && own <= self.offset + self.round_trip + CLOCKS_AGREE_WITHIN
    }
}

/// How a jury's clocks stand to this node's, which is counted among those that agree.
struct Tally {
    jurors: usize,
    agreeing: usize,
    disagreeing: usize,
    /// Some clock that agrees has not stepped.
    has_steady_witness: bool,
}

pub struct Time {
    now: Moment,
    /// The wall clock against the monotonic clock, as last read.
    own: Offset,
    /// The node has stepped while `own` is outside this.
    expected: RangeInclusive<Offset>,
    /// `own` at the start, or when a step last discarded the readings.
    own_at_discard: Offset,
    /// What `ClockSignal::sent` counts from. It differs from one start to the next, so that no old echo passes for a new one.
    origin: u32,
    /// The jury's other machines, and when the node first had a jury.
    jurors: Vec<Juror>,
    first_seated: Option<Moment>,
    /// The nodes that `zonedb stop-waiting` had taken out of the jury when it was seated.
    waived: BTreeSet<NodeId>,
    needs_member_entry: bool,
    readings: FastMap<NodeId, Reading>,
    /// The peers that are ahead, and when each last showed it.
    ahead: FastMap<Peer, Moment>,
    unconfirmed_since: Option<Moment>,
    /// The verdict has changed, or a doubt has become lasting, since `take_changed`.
    changed: bool,
    is_doubt_lasting: bool,
}

fn around(offset: Offset) -> RangeInclusive<Offset> {
    offset - CLOCKS_AGREE_WITHIN..=offset + CLOCKS_AGREE_WITHIN
}

impl Time {
    pub fn new(now: Moment, wall: Timestamp) -> Self {
        let own = Offset::between(now, wall);
        Self {
            now,
            own,
            expected: around(own),
            own_at_discard: own,
            origin: (wall.0.wrapping_sub(now.0) / 1000) as u32,
            jurors: Vec::new(),
            first_seated: None,
            waived: BTreeSet::new(),
            needs_member_entry: true,
            readings: FastMap::default(),
            ahead: FastMap::default(),
            unconfirmed_since: Some(now),
            changed: false,
            is_doubt_lasting: false,
        }
    }

    /// Takes the last confirmed time that the node's folder holds, before the node is first polled.
    pub fn recall(&mut self, stored: Option<Timestamp>) {
        let Some(stored) = stored.map(|time| Offset::between(self.now, time)) else { return };
        let plausible = stored - CLOCKS_AGREE_WITHIN..=stored + DOWNTIME_MAX;
        if !plausible.contains(&self.own) {
            self.expected = plausible;
        }
    }

    /// The wall clock, if the node may write by it.
    #[inline]
    pub fn confirmed(&self) -> Option<Timestamp> {
        self.unconfirmed_since.is_none().then(|| self.wall())
    }

    /// The wall clock as last read, carried forward.
    #[inline]
    pub fn wall(&self) -> Timestamp {
        self.own.at(self.now)
    }

    #[inline]
    pub fn signal(&self) -> ClockSignal {
        let (has_stepped, is_confirmed) = (self.has_stepped(), self.unconfirmed_since.is_none());
        ClockSignal { wall: self.wall(), has_stepped, is_confirmed, sent: self.sent() }
    }

    #[inline]
    pub fn advance(&mut self, now: Moment) {
        self.now = now;
    }

    /// Takes a reading of the node's own wall clock.
    pub fn read(&mut self, wall: Timestamp) {
        self.own = Offset::between(self.now, wall);
        if !around(self.own_at_discard).contains(&self.own) {
            rare!("node: its clock stepped");
            self.own_at_discard = self.own;
            self.readings.clear();
            self.void_round_trips();
            self.judge();
        }
    }

    /// How long ago this node sent the header that `echo` repeats.
    pub fn age_of(&self, echo: u32) -> Duration {
        Duration::from_millis(self.sent().wrapping_sub(echo).into())
    }

    /// Takes a header's word on its sender's clock. `echo` is the last `sent` of this node that the sender had by then.
    pub fn hear(&mut self, from: NodeId, signal: ClockSignal, echo: u32) {
        if Bug::OverlookPauses.is_planted() && signal.wall - self.wall() > CLOCKS_AGREE_WITHIN {
            return;
        }
        if signal.is_confirmed {
            self.hear_confirmed(Peer::Node(from), signal.wall);
        }
        let round_trip = self.age_of(echo);
        if round_trip >= ROUND_TRIP_MAX {
            return;
        }
        let (offset, has_stepped) = (Offset::between(self.now, signal.wall), signal.has_stepped);
        let last = self.readings.get(&from).copied();
        let unmoved = last.filter(|it| it.has_stepped == has_stepped && around(it.settled).contains(&offset));
        let settled = unmoved.map_or(offset, |it| it.settled);
        let reading =
            Reading { heard: self.now, offset, round_trip, has_stepped, settled, is_discarded: false };
        self.readings.insert(from, reading);

        let agrees = reading.agrees_with(self.own);
        // A pause leaves this node behind. So a juror's step explains a clock that is behind, but one that is ahead may be
        // right, on a machine that was suspended during the pause.
        let may_be_right = !has_stepped || offset > self.own;
        if unmoved.is_none() && !agrees && may_be_right && sits(&self.jurors, from) {
            rare!("node: a juror's clock began to disagree");
            self.discard_agreeing();
        } else if unmoved.is_none_or(|it| it.is_discarded || it.agrees_with(self.own) != agrees) {
            self.judge();
        }
    }

    /// A gateway, or a node that need not be a juror, says that a confirmed clock has shown `time`. Delay only makes that
    /// older, so it needs no round trip.
    pub fn hear_confirmed(&mut self, from: Peer, time: Timestamp) {
        if time - self.wall() <= AHEAD_MAX || Bug::OverlookPauses.is_planted() {
            self.ahead.remove(&from);
        } else if self.ahead.insert(from, self.now).is_none() {
            rare!("node: a peer's confirmed time is far ahead");
            self.discard_agreeing();
        }
    }

    /// Whether this peer knows of a time that is far ahead. What it asks for must not be dated by this node's clock.
    #[inline]
    pub fn is_behind(&self, peer: Peer) -> bool {
        !self.ahead.is_empty() && self.ahead.contains_key(&peer)
    }

    /// The map's nodes or placements have changed.
    pub fn on_map_reshaped(&mut self) {
        self.needs_member_entry = true;
    }

    /// An operator vouches for the clocks, and so stands in for one that has not stepped. That does nothing for a node that
    /// its jury does not bear out. Returns whether it has cleared a step.
    pub fn accept(&mut self) -> bool {
        let is_accepted = self.has_stepped() && self.has_majority(&self.tally());
        if is_accepted {
            tracing::info!("an operator has accepted this node's clock");
            self.expected = around(self.own);
            self.judge();
        }
        is_accepted
    }

    /// At every tick of a node that has a map.
    pub fn tick(&mut self, map: &Map, me: NodeId, machine: &str, waived: &BTreeSet<NodeId>) {
        if std::mem::take(&mut self.needs_member_entry) || self.waived != *waived {
            self.waived.clone_from(waived);
            let former = std::mem::replace(&mut self.jurors, jury::group_member(map, me, machine, waived));
            // A new juror that disagrees must be heard again, so that this counts as news.
            self.readings.retain(|node, reading| reading.agrees_with(self.own) || sits(&former, *node));
            self.first_seated.get_or_insert(self.now);
        }
        self.ahead.retain(|_, shown| self.now - *shown < AHEAD_FOR);
        self.judge();
        let is_lasting = self.unconfirmed_since.is_some_and(|since| self.now - since >= LASTING_AFTER);
        if is_lasting && !self.is_doubt_lasting {
            (self.is_doubt_lasting, self.changed) = (true, true);
            // A node that merely waits for the others to start has nothing to warn of.
            match self.doubt() {
                Some(doubt @ ClockDoubt::Unheard { .. }) => tracing::info!("this node {doubt}"),
                Some(doubt) => tracing::warn!("this node {doubt}"),
                None => {}
            }
        }
    }

    /// The nodes to exchange heartbeats with: one that answers on each juror's machine, or else all that are there.
    pub fn witnesses(&self) -> impl Iterator<Item = NodeId> {
        let answers = |node| self.readings.get(node).is_some_and(|it| self.now - it.heard < ANSWER_WITHIN);
        self.jurors.iter().flat_map(move |juror| {
            let chosen = juror.nodes.iter().find(|node| answers(*node));
            juror.nodes.iter().filter(move |node| chosen.is_none_or(|it| it == *node)).copied()
        })
    }

    pub fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.changed)
    }

    /// Whether it has been unconfirmed for so long that its writers should go elsewhere.
    pub fn is_doubt_lasting(&self) -> bool {
        self.is_doubt_lasting
    }

    /// Why it may not write, if it may not.
    pub fn doubt(&self) -> Option<ClockDoubt> {
        self.unconfirmed_since?;
        let (mut disagreeing, mut unheard) = (Vec::new(), Vec::new());
        for juror in &self.jurors {
            match self.reading_of(juror) {
                Some(reading) if reading.agrees_with(self.own) => {}
                Some(reading) => {
                    disagreeing.push((juror.machine.clone(), reading.offset.seconds_after(self.own)))
                }
                None => unheard.push(juror.machine.clone()),
            }
        }
        Some(if self.has_majority(&self.tally()) {
            ClockDoubt::Stepped { time: self.wall() }
        } else if disagreeing.is_empty() {
            ClockDoubt::Unheard { machines: unheard }
        } else {
            ClockDoubt::Disputed { disagreeing, unheard }
        })
    }

    #[inline]
    fn has_stepped(&self) -> bool {
        !self.expected.contains(&self.own)
    }

    #[inline]
    fn sent(&self) -> u32 {
        self.origin.wrapping_add((self.now.0 / 1000) as u32)
    }

    /// A machine's nodes share its clock, so the one that was heard last speaks for it.
    fn reading_of(&self, juror: &Juror) -> Option<&Reading> {
        let readings = juror.nodes.iter().filter_map(|node| self.readings.get(node));
        readings.max_by_key(|reading| reading.heard).filter(|reading| !reading.is_discarded)
    }

    /// The monotonic clock may have stood still, so no packet that is on its way has a reading that is known to be recent.
    fn void_round_trips(&mut self) {
        self.origin = self.origin.wrapping_add(ROUND_TRIP_MAX.as_millis() as u32);
    }

    fn discard_agreeing(&mut self) {
        self.readings.values_mut().for_each(|it| it.is_discarded |= it.agrees_with(self.own));
        self.void_round_trips();
        self.judge();
    }

    fn tally(&self) -> Tally {
        let (jurors, has_steady_witness) = (self.jurors.len() + 1, !self.has_stepped());
        let mut tally = Tally { jurors, agreeing: 1, disagreeing: 0, has_steady_witness };
        for reading in self.jurors.iter().filter_map(|juror| self.reading_of(juror)) {
            if reading.agrees_with(self.own) {
                tally.agreeing += 1;
                tally.has_steady_witness |= !reading.has_stepped;
            } else {
                tally.disagreeing += 1;
            }
        }
        tally
    }

    /// Exactly half is enough only once the rest have had time to answer. One of two machines that starts with a wrong clock
    /// would otherwise write until it heard the other.
    fn has_majority(&self, &Tally { jurors, agreeing, disagreeing, .. }: &Tally) -> bool {
        let Some(seated) = self.first_seated else { return false };
        let is_enough = 2 * agreeing > jurors || 2 * agreeing == jurors && self.now - seated >= ANSWER_WITHIN;
        is_enough && agreeing > disagreeing
    }

    fn judge(&mut self) {
        let tally = self.tally();
        let is_confirmed = self.has_majority(&tally)
            && (tally.has_steady_witness || Bug::ConfirmWithoutWitness.is_planted());
        self.changed |= is_confirmed != self.unconfirmed_since.is_none();
        if !is_confirmed {
            self.unconfirmed_since.get_or_insert(self.now);
            return;
        }
        // The range is wider after a start far from the stored time, so that a correction of that clock is no step.
        let is_wide = *self.expected.end() > *self.expected.start() + 2 * CLOCKS_AGREE_WITHIN;
        if self.has_stepped() || is_wide {
            self.expected = around(self.own);
        }
        if std::mem::take(&mut self.is_doubt_lasting) {
            tracing::info!("this node's clock is confirmed, so it may write");
        }
        self.unconfirmed_since = None;
    }
}
