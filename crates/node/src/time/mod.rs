//! Whether this node may write by its wall clock. All judgment of clocks is here.
//!
//! A node goes only by its own wall clock, so it can never take a wrong time from others. Their clocks decide only whether
//! it may begin transactions:
//!
//! 1. Its *jury* is a set of machines that the map fixes, so the few that it happens to hear are no majority.
//! 2. It keeps the last reading of each node's clock there, for as long as that node is silent.
//! 3. It has *stepped* while its wall clock is out of line with its monotonic clock. A suspension is such a step. A step is
//!    stored. A clock that has yet to be confirmed shares the step of a once confirmed clock that it agrees with.
//!    It also counts as stepped if a steady clock disagrees, since that has run while this one's node was off.
//! 4. It is *confirmed* while at least half of its jury agree with it, more agree than disagree, and one that agrees is
//!    *steady*. Each machine's vote is the same count of its nodes, this one included. Being confirmed makes it steady.
//!    With no steady clock, as after a power cut, it takes most of the jury, and their own pasts must bear the time out.
//! 5. Readings age by the monotonic clock, which stands still in a suspension or a pause of the machine. So a step discards
//!    them all. A pause leaves no sign on the machine, so any news that could mean one discards those that agree.
//! 6. A request waits for such news: until most of the jury, or all of it that answers, have been read since the request came.
//!    The nodes of a machine that share a kernel have one clock, so a reading of one is a reading of them all.
//!    While most of the jury are silent the node is *cut off*, and runs only what does not read the clock.
//! 7. So does a steady node that has long been unconfirmed, and it runs no timer or tick. It leaves that to a node
//!    with a better clock, if it has heard one disagree: a confirmed one, or a steady one that is ahead.
//!
//! If most of a jury's clocks are right, one that agrees with a confirmed clock is right. `journal/time.md` has the reasons.

mod echoes;
mod jury;
mod own_clock;
mod panel;
#[cfg(test)]
mod tests;
mod undated;

pub use jury::Home;
pub use own_clock::DOWNTIME_MAX;
pub use undated::Undated;

use crate::rounds::Beat;
use echoes::{Echoes, Serial};
use jury::{Juror, Quorum, sits};
use own_clock::{OwnClock, around};
use panel::{Panel, Witnesses};
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_format::Peer;
use zonedb_format::map::Map;
use zonedb_format::replication::{ClockSignal, ClockSource, Standing, Verdict};
use zonedb_format::trust::{CLOCK_STEPPED, CLOCK_SUSPECT};
use zonedb_model::clocks::{CLOCKS_AGREE_WITHIN, ClockDoubt, Offset};
use zonedb_model::planted::Bug;
use zonedb_model::{FastMap, Moment, NodeId, Timestamp, rare};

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
    /// That clock, against this node's monotonic clock. It may be further ahead by up to `round_trip`.
    offset: Offset,
    round_trip: Duration,
    standing: Standing,
    is_confirmed: bool,
    /// The `offset` when it last moved by more than clocks may differ. Noise at the edge of agreement is thus no news.
    settled: Offset,
    /// It is kept only so that the next reading can be told from news.
    is_discarded: bool,
}

impl Reading {
    fn agrees_with(&self, own: Offset) -> bool {
        self.offset - CLOCKS_AGREE_WITHIN <= own && own <= self.offset + self.round_trip + CLOCKS_AGREE_WITHIN
    }

    /// Whether it shows a steady clock to be wrong. Of two steady clocks that disagree, the earlier has been paused.
    fn refutes(&self, own: Offset) -> bool {
        !self.agrees_with(own)
            && (self.is_confirmed || self.standing == Standing::Steady && self.offset > own)
    }
}

pub struct Time {
    now: Moment,
    last_tick: Moment,
    home: Home,
    own: OwnClock,
    /// Its own clock at the start, or when a step last discarded the readings.
    own_at_discard: Offset,
    echoes: Echoes,
    /// The last header whose echo a request has waited for.
    wanted: Serial,
    panel: Panel,
    /// The jury's machines, and when the node first had a jury.
    jurors: Vec<Juror>,
    first_seated: Option<Moment>,
    /// The nodes that `zonedb stop-waiting` had taken out of the jury when it was seated.
    waived: BTreeSet<NodeId>,
    needs_seating: bool,
    readings: FastMap<NodeId, Reading>,
    /// The peers that are ahead, and when each last showed it.
    ahead: FastMap<Peer, Moment>,
    is_cut_off: bool,
    verdict: Verdict,
    unconfirmed_since: Option<Moment>,
    /// The verdict has changed, or a doubt has become lasting, since `take_changed`.
    changed: bool,
    is_doubt_lasting: bool,
}

impl Time {
    pub fn new(home: Home, now: Moment, wall: Timestamp) -> Self {
        let own = Offset::between(now, wall);
        Self {
            now,
            last_tick: now,
            home,
            own: OwnClock::new(own),
            own_at_discard: own,
            echoes: Echoes::new((wall.0.wrapping_sub(now.0) / 1000) as u32),
            wanted: Serial::default(),
            panel: Panel::default(),
            jurors: Vec::new(),
            first_seated: None,
            waived: BTreeSet::new(),
            needs_seating: true,
            readings: FastMap::default(),
            ahead: FastMap::default(),
            is_cut_off: false,
            verdict: Verdict::Barred,
            unconfirmed_since: Some(now),
            changed: false,
            is_doubt_lasting: false,
        }
    }

    /// Takes what the node's folder holds of [`Self::to_store`], before the node is first polled.
    pub fn recall(&mut self, stored: Option<Timestamp>) {
        stored.into_iter().for_each(|stored| self.own.recall(self.now, stored));
    }

    /// Takes over what an earlier node in this process knew of its own clock, which a failed disk could not store.
    pub fn inherit(&mut self, earlier: &Self) {
        let offset = std::mem::replace(&mut self.own, earlier.own).offset();
        self.own.read(offset);
    }

    /// What the node's next start must know.
    pub fn to_store(&self) -> Option<Timestamp> {
        let has_stayed = |it: &Reading| !it.standing.has_stepped() && !it.agrees_with(self.own.offset());
        self.own.to_store(|| self.is_most(|node| self.reading_of(node).is_some_and(has_stayed)))
    }

    #[inline]
    pub fn verdict(&self) -> Verdict {
        self.verdict
    }

    /// Whether the node may begin a transaction, if only one that does not need the time.
    #[inline]
    pub fn may_write(&self) -> bool {
        self.verdict != Verdict::Barred
    }

    /// The wall clock, if it is confirmed.
    #[inline]
    pub fn confirmed(&self) -> Option<Timestamp> {
        self.unconfirmed_since.is_none().then(|| self.wall())
    }

    /// The wall clock as last read, carried forward.
    #[inline]
    pub fn wall(&self) -> Timestamp {
        self.own.offset().at(self.now)
    }

    #[inline]
    pub fn signal(&self) -> ClockSignal {
        ClockSignal {
            wall: self.wall(),
            standing: self.own.standing(),
            verdict: self.verdict,
            sent: self.sent(),
            source: self.home.clock_source,
        }
    }

    #[inline]
    pub fn advance(&mut self, now: Moment) {
        self.now = now;
    }

    /// Takes a reading of the node's own wall clock.
    pub fn read(&mut self, wall: Timestamp) {
        let (own, before) = (Offset::between(self.now, wall), self.own.standing());
        self.own.read(own);
        let has_stepped = !before.has_stepped() && self.own.standing().has_stepped();
        if has_stepped || !around(self.own_at_discard).contains(&own) {
            rare!("node: its clock stepped");
            self.own_at_discard = own;
            self.readings.clear();
            self.void_round_trips();
            self.judge();
        }
    }

    /// How long ago this node sent the header that `echo` repeats.
    pub fn age_of(&self, echo: u32) -> Duration {
        self.echoes.age_of(self.now, echo)
    }

    /// When [`Self::ask_for_echoes`] has something to do.
    pub fn ask_at(&self) -> Option<Moment> {
        let ask_at = self.echoes.ask_at(self.wanted).filter(|_| self.panel.gathered > 0);
        let ask_at = ask_at.map(|at| at.max(self.panel.paused_until(self.now)));
        ask_at.into_iter().chain(self.panel.late_at()).min()
    }

    /// Names the nodes to ask for an echo now, if a request has come since the last ask, or those who were asked are late.
    pub fn ask_for_echoes(&mut self, ask: impl FnMut(NodeId)) {
        let mut panel = std::mem::take(&mut self.panel);
        let is_late = panel.review(self.now, |serial| self.is_echoed(serial), |serial| self.winners(serial));
        self.panel = panel;
        if is_late {
            self.want_echo();
        }
        // Other packets may have brought the echo, and a world with one clock needs none.
        if self.panel.gathered == 0 || self.is_echoed(self.wanted) {
            self.panel.gathered = 0;
            return;
        }
        if self.panel.paused_until(self.now) <= self.now && self.echoes.ask(self.now, self.wanted) {
            self.panel.gathered = 0;
            match self.panel.ask(self.now, self.wanted) {
                Some(members) => members.iter().copied().for_each(ask),
                None => self.witnesses().filter(|node| !self.echoes.is_silent(*node)).for_each(ask),
            }
        }
    }

    /// Whether requests wait for the echo of a round.
    pub fn awaits_round_echo(&self) -> bool {
        self.panel.awaits_round_echo()
    }

    /// Returns whether such an echo has come since this was last called.
    pub fn take_round_echo(&mut self) -> bool {
        let mut panel = std::mem::take(&mut self.panel);
        let has_come = panel.take_round_echo(|serial| self.is_echoed(serial));
        self.panel = panel;
        has_come
    }

    /// Says how long calls now gather before they are proposed.
    pub fn set_beat(&mut self, beat: Beat) {
        self.panel.beat = beat;
    }

    /// That node's process has ended, so no request waits for it.
    pub fn on_absent(&mut self, node: NodeId) {
        self.echoes.on_absent(node);
        self.review_reach();
    }

    /// Takes a header's word on its sender's clock. `echo` is the last `sent` of this node that the sender had by then.
    pub fn hear(&mut self, from: NodeId, signal: ClockSignal, echo: u32) {
        if Bug::OverlookPauses.is_planted() && signal.wall - self.wall() > CLOCKS_AGREE_WITHIN {
            return;
        }
        let is_confirmed = signal.verdict == Verdict::Confirmed;
        if is_confirmed {
            self.hear_confirmed(Peer::Node(from), signal.wall);
        }
        let round_trip = self.age_of(echo);
        if round_trip >= ROUND_TRIP_MAX {
            return;
        }
        self.echoes.hear(self.now, from, round_trip, signal.source);
        if self.is_cut_off {
            self.review_reach();
        }
        let (own, offset, standing) =
            (self.own.offset(), Offset::between(self.now, signal.wall), signal.standing);
        let has_stepped = standing.has_stepped();
        let last = self.readings.get(&from).copied();
        let unmoved = last
            .filter(|it| it.standing.has_stepped() == has_stepped && around(it.settled).contains(&offset));
        let settled = unmoved.map_or(offset, |it| it.settled);
        let reading = Reading { offset, round_trip, standing, is_confirmed, settled, is_discarded: false };
        self.readings.insert(from, reading);

        let agrees = reading.agrees_with(own);
        // A pause leaves this node behind. So a juror's step explains a clock that is behind, but one that is ahead may be
        // right, on a machine that was suspended during the pause.
        let may_be_right = !has_stepped || offset > own;
        if unmoved.is_none() && !agrees && may_be_right && sits(&self.jurors, from) {
            rare!("node: a juror's clock began to disagree");
            self.discard_agreeing();
        } else if unmoved.is_none_or(|it| {
            it.is_discarded
                || (it.standing, it.agrees_with(own), it.refutes(own))
                    != (standing, agrees, reading.refutes(own))
        }) {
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

    /// Whether too few machines answer or agree to rule out a pause. No run of the game may then read its clock.
    #[inline]
    pub fn may_be_behind(&self) -> bool {
        self.is_cut_off || self.verdict != Verdict::Confirmed
    }

    /// Whether this peer knows of a time that is far ahead. What it asks for must then not be dated by this node's clock.
    #[inline]
    pub fn is_behind(&self, peer: Peer) -> bool {
        !self.ahead.is_empty() && self.ahead.contains_key(&peer)
    }

    /// The map's nodes or placements have changed.
    pub fn on_map_reshaped(&mut self) {
        self.needs_seating = true;
    }

    /// An operator vouches for the clocks, and so stands in for a steady one. That does nothing for a node that
    /// its jury does not bear out. Returns whether it has cleared a step.
    pub fn accept(&mut self) -> bool {
        let is_accepted = self.awaits_acceptance();
        if is_accepted {
            tracing::info!("an operator has accepted this node's clock");
            self.own.make_steady();
            self.judge();
        }
        is_accepted
    }

    /// At every tick of a node that has a map.
    pub fn tick(&mut self, map: &Map, waived: &BTreeSet<NodeId>) {
        if std::mem::take(&mut self.needs_seating) || self.waived != *waived {
            self.waived.clone_from(waived);
            let former = std::mem::replace(&mut self.jurors, self.home.seat_jury(map, waived));
            // A new juror that disagrees must be heard again, so that this counts as news.
            self.readings
                .retain(|node, reading| reading.agrees_with(self.own.offset()) || sits(&former, *node));
            self.first_seated.get_or_insert(self.now);
            let quorum = Witnesses::choose(
                &self.jurors,
                self.home.node,
                |node| self.source_of(node),
                |_| true,
                |_| false,
            );
            self.panel.seat(self.witnesses().count(), quorum);
        }
        self.jurors.iter().flat_map(|juror| &juror.nodes).for_each(|node| self.echoes.tick(*node));
        self.review_reach();
        self.ahead.retain(|_, shown| self.now - *shown < AHEAD_FOR);
        self.judge();
        let elapsed = self.now - std::mem::replace(&mut self.last_tick, self.now);
        if self.unconfirmed_since.is_none() {
            self.own.follow(self.now, elapsed);
        }
        let is_lasting = self.unconfirmed_since.is_some_and(|since| self.now - since >= LASTING_AFTER);
        if is_lasting && !self.is_doubt_lasting {
            (self.is_doubt_lasting, self.changed) = (true, true);
            self.judge();
            // A node that merely waits for the others to start has nothing to warn of.
            match self.doubt() {
                Some(doubt @ ClockDoubt::Unheard { .. }) => tracing::info!("this node {doubt}"),
                Some(doubt) => tracing::warn!("this node {doubt}"),
                None => {}
            }
        }
    }

    /// The nodes to exchange heartbeats with.
    pub fn witnesses(&self) -> impl Iterator<Item = NodeId> {
        self.jurors.iter().flat_map(|juror| &juror.nodes).copied().filter(|node| *node != self.home.node)
    }

    pub fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.changed)
    }

    /// Whether it has been unconfirmed for so long that its writers should go elsewhere.
    pub fn is_doubt_lasting(&self) -> bool {
        self.is_doubt_lasting
    }

    /// Why it is not confirmed, if it is not.
    pub fn doubt(&self) -> Option<ClockDoubt> {
        self.unconfirmed_since?;
        let (mut disagreeing, mut unheard) = (Vec::new(), Vec::new());
        let (own, quorum) = (self.own.offset(), self.quorum());
        for juror in self.jurors.iter().filter(|it| it.verdict(quorum, |node| self.vote(node)) != Some(true))
        {
            match juror.nodes.iter().filter_map(|node| self.reading_of(*node)).find(|it| !it.agrees_with(own))
            {
                Some(reading) => disagreeing.push((juror.machine.clone(), reading.offset.seconds_after(own))),
                None => unheard.push(juror.machine.clone()),
            }
        }
        Some(if self.awaits_acceptance() {
            ClockDoubt::Stepped { time: self.wall() }
        } else if disagreeing.is_empty() {
            ClockDoubt::Unheard { machines: unheard }
        } else {
            ClockDoubt::Disputed { disagreeing, unheard }
        })
    }

    #[inline]
    fn sent(&self) -> u32 {
        self.echoes.sent(self.now)
    }

    /// Returns a header that has yet to be sent, and has the jury asked to echo it.
    #[inline]
    fn want_echo(&mut self) -> Serial {
        self.wanted = self.echoes.next_serial(self.now);
        self.panel.gathered += 1;
        self.wanted
    }

    /// Whether a pause before that header would have shown by now, as far as any node that answers can show it.
    fn is_echoed(&self, serial: Serial) -> bool {
        let has_echoed = |node| node == self.home.node || self.echoes.has_echoed(node, serial);
        let is_read = |juror: &Juror, node| {
            has_echoed(node)
                || self.source_of(node).is_some_and(|source| {
                    juror.nodes.iter().any(|it| self.source_of(*it) == Some(source) && has_echoed(*it))
                })
        };
        let count = |juror: &Juror| juror.nodes.iter().filter(|node| is_read(juror, **node)).count();
        let has_answered = |juror: &Juror| {
            juror.nodes.iter().all(|node| is_read(juror, *node) || self.echoes.is_silent(*node))
        };
        2 * self.jurors.iter().filter(|juror| 2 * count(juror) > juror.nodes.len()).count()
            > self.jurors.len()
            || self.jurors.iter().all(has_answered)
    }

    fn source_of(&self, node: NodeId) -> Option<ClockSource> {
        if node == self.home.node { self.home.clock_source } else { self.echoes.source(node) }
    }

    /// A quorum that has echoed this header, if there is one.
    fn winners(&self, serial: Serial) -> Option<Witnesses> {
        let (has_echoed, answers) =
            (|node| self.echoes.has_echoed(node, serial), |node| !self.echoes.is_silent(node));
        Witnesses::choose(&self.jurors, self.home.node, |node| self.source_of(node), has_echoed, answers)
    }

    /// Whether most of the jury's machines are silent. The rest may then all have been paused with this one.
    fn finds_itself_cut_off(&self) -> bool {
        let is_silent = |juror: &&Juror| juror.nodes.iter().all(|node| self.echoes.is_silent(*node));
        2 * self.jurors.iter().skip(1).filter(is_silent).count() > self.jurors.len()
    }

    fn review_reach(&mut self) {
        let is_cut_off = self.finds_itself_cut_off();
        if !std::mem::replace(&mut self.is_cut_off, is_cut_off) && is_cut_off {
            tracing::warn!(
                "this node runs nothing that reads the time or sets a timer, because most of the machines that could \
                 tell it of a pause are silent. Start them, mend its links, or run `zonedb stop-waiting` for the machines that are gone, \
                 if no disk has been put back to an earlier state"
            );
        }
    }

    /// Whether this holds for most nodes of most of the jury's machines.
    fn is_most(&self, holds: impl Fn(NodeId) -> bool) -> bool {
        jury::agrees(&self.jurors, Quorum::Most, |node| holds(node).then_some(true))
    }

    fn reading_of(&self, node: NodeId) -> Option<&Reading> {
        self.readings.get(&node).filter(|reading| !reading.is_discarded)
    }

    /// Whether that node's clock agrees with this one's, if that is known.
    fn vote(&self, node: NodeId) -> Option<bool> {
        if node == self.home.node {
            Some(true)
        } else {
            Some(self.reading_of(node)?.agrees_with(self.own.offset()))
        }
    }

    /// Whether another node on this machine has a clock of that standing, which agrees with this one's.
    fn agrees_with_one(&self, juror: &Juror, standing: Standing) -> bool {
        let mut readings = juror.nodes.iter().filter_map(|node| self.reading_of(*node));
        readings.any(|it| it.standing == standing && it.agrees_with(self.own.offset()))
    }

    fn disagrees_with_steady(&self) -> bool {
        let mut readings = self.witnesses().filter_map(|node| self.reading_of(node));
        readings.any(|it| it.standing == Standing::Steady && !it.agrees_with(self.own.offset()))
    }

    /// The monotonic clock may have stood still, so no packet that is on its way has a reading that is known to be recent.
    fn void_round_trips(&mut self) {
        self.echoes.age_by(ROUND_TRIP_MAX);
    }

    fn discard_agreeing(&mut self) {
        self.readings.values_mut().for_each(|it| it.is_discarded |= it.agrees_with(self.own.offset()));
        self.void_round_trips();
        self.judge();
    }

    /// Exactly half is enough only once the rest have had time to answer. One of two machines that starts with a wrong clock
    /// would otherwise write until it heard the other.
    fn quorum(&self) -> Quorum {
        if self.has_waited() { Quorum::Half } else { Quorum::Most }
    }

    fn has_waited(&self) -> bool {
        self.first_seated.is_some_and(|seated| self.now - seated >= ANSWER_WITHIN)
    }

    fn has_majority(&self, quorum: Quorum) -> bool {
        jury::agrees(&self.jurors, quorum, |node| self.vote(node))
    }

    fn has_steady_witness(&self) -> bool {
        let vouches = |juror: &Juror| {
            self.agrees_with_one(juror, Standing::Steady)
                && juror.verdict(self.quorum(), |node| self.vote(node)) == Some(true)
        };
        self.own.standing() == Standing::Steady
            || self.jurors.iter().any(vouches)
            || Bug::ConfirmWithoutWitness.is_planted()
    }

    fn agrees_with_any(&self, standing: Standing) -> bool {
        self.jurors.iter().any(|juror| self.agrees_with_one(juror, standing))
    }

    /// Whether enough clocks agree, and only a step is in the way.
    fn awaits_acceptance(&self) -> bool {
        let is_beside_step =
            self.own.standing() == Standing::Plausible && self.agrees_with_any(Standing::Suspect);
        (self.own.standing().has_stepped() || is_beside_step) && self.has_majority(self.quorum())
    }

    /// Whether a clock may do without a steady witness, as all must after a power cut. Any node may know of a step, so each
    /// is given time to answer, and half of them are not enough. A suspect clock must be outvoted by plausible ones.
    fn may_start_afresh(&self) -> bool {
        let is_plausible = |node| {
            let standing = self.reading_of(node).map_or(self.own.standing(), |it| it.standing);
            self.vote(node) == Some(true) && standing == Standing::Plausible
        };
        !self.own.standing().has_stepped()
            && (self.has_waited() || self.witnesses().all(|node| self.reading_of(node).is_some()))
            && self.has_majority(Quorum::Most)
            && (!self.agrees_with_any(Standing::Suspect) || self.is_most(is_plausible))
    }

    /// A clock that has yet to be confirmed may have made unseen the step of one that it agrees with, or a step that a steady one shows.
    fn share_step(&mut self) {
        match self.own.standing() {
            Standing::Steady | Standing::Stepped => {}
            _ if self.agrees_with_any(Standing::Stepped) => self.own.recall(self.now, CLOCK_STEPPED),
            Standing::Blank if self.agrees_with_any(Standing::Suspect) => {
                self.own.recall(self.now, CLOCK_SUSPECT)
            }
            Standing::Blank | Standing::Plausible if self.disagrees_with_steady() => {
                self.own.recall(self.now, CLOCK_SUSPECT)
            }
            _ => {}
        }
    }

    /// A short doubt is only a wait for new readings, one of which may refute this clock.
    fn may_go_on_undated(&self) -> bool {
        self.is_doubt_lasting
            && self.own.standing() == Standing::Steady
            && !self.readings.values().any(|it| it.refutes(self.own.offset()))
    }

    fn judge(&mut self) {
        let has_witness = self.has_steady_witness();
        if !has_witness {
            self.share_step();
        }
        let is_confirmed = self.has_majority(self.quorum()) && (has_witness || self.may_start_afresh());
        let verdict = match is_confirmed {
            true => Verdict::Confirmed,
            false if self.may_go_on_undated() => {
                rare!("node: its clock is disputed, and it writes undated");
                Verdict::Undated
            }
            false => Verdict::Barred,
        };
        self.changed |= std::mem::replace(&mut self.verdict, verdict) != verdict;
        if !is_confirmed {
            self.unconfirmed_since.get_or_insert(self.now);
            return;
        }
        self.own.make_steady();
        if std::mem::take(&mut self.is_doubt_lasting) {
            tracing::info!("this node's clock is confirmed, so it may write");
        }
        self.unconfirmed_since = None;
    }
}
