//! Whom a node asks for echoes, and how often. This bears only on speed: a request waits for the same quorum whoever is
//! asked, and every heartbeat carries an echo too.
//!
//! A node with a large jury holds a *race* now and then, in which it asks all. The first quorum to answer is its *panel*,
//! which alone is asked until the next race. A panel that answers late causes a race at once, and so loses its slow member.
//! A node asks once a round, unless many requests gather sooner. If its rounds are long it adds *spares* from the other machines, so it waits for no straggler.
//! An *early* ask, within a round, only spreads the running of calls. No proposal waits for it, so it gets no spares.
//! `journal/echoes-from-a-quorum.md` has the measurements.

use super::echoes::Serial;
use super::jury::Juror;
use crate::rounds::Beat;
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_format::replication::ClockSource;
use zonedb_model::{Moment, NodeId, rare};

/// Each member of a panel lengthens the pause between two asks by this, so a node sends at most 4,000 asks a second.
const PAUSE_A_MEMBER: Duration = Duration::from_micros(250);
/// A spare is asked only if the pause is this long for each node, so spares bring the asks to 2,000 a second at most.
const PAUSE_WITH_SPARES: Duration = Duration::from_micros(500);
/// So many requests for each node of the quorum are worth an ask within a round, since that costs little beside them.
const REQUESTS_A_MEMBER: usize = 32;
/// Serials count milliseconds. So asking this many nodes for each serial is within that rate, and takes no panel.
const ALL_ASKED_MAX: usize = 4;
/// A member that has become only a little slower than another node is replaced this soon, or after so many long rounds.
const RACE_EVERY: Duration = Duration::from_millis(250);
const ROUNDS_A_RACE: u32 = 32;
/// A panel is late once it has taken this much more than one and a half times what the race took.
const SLACK: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Panel {
    state: State,
    pub beat: Beat,
    /// How many nodes a quorum takes. This is zero for a jury that is always asked as a whole.
    quorum: usize,
    witnesses: usize,
    asked_at: Moment,
    /// When it may next ask for a round's echo, and the headers of all such asks that are unanswered.
    round_ends: Moment,
    round_serials: VecDeque<Serial>,
    /// The requests that have come since the last ask.
    pub gathered: usize,
}

#[derive(Default)]
enum State {
    /// The next ask begins a race.
    #[default]
    Vacant,
    /// The same, because the panel was late.
    Late,
    /// All are asked, until a quorum has echoed this header.
    Racing { serial: Serial, since: Moment, was_late: bool },
    Chosen {
        members: Vec<NodeId>,
        until: Moment,
        patience: Duration,
        /// The headers that have yet to be echoed, and when each is late.
        awaited: VecDeque<(Serial, Moment)>,
    },
}

impl Panel {
    /// Takes a new jury, which races at the next ask.
    pub fn seat(&mut self, witnesses: usize, likely: Option<Witnesses>) {
        self.witnesses = witnesses;
        self.quorum = likely.filter(|_| witnesses > ALL_ASKED_MAX).map_or(0, |it| it.quorum.max(1));
        match &mut self.state {
            State::Chosen { until, .. } => *until = Moment::default(),
            state => *state = State::Vacant,
        }
    }

    /// The earliest time for the next ask.
    pub fn paused_until(&self, now: Moment) -> Moment {
        // In a large jury an ask is too dear to be made just before the round's own.
        let is_worth_early_ask = self.gathered >= REQUESTS_A_MEMBER * self.quorum.max(1)
            && (self.quorum == 0 || self.round_ends - now > self.beat.length / 4);
        let is_urgent = matches!(self.state, State::Late) || is_worth_early_ask;
        (self.asked_at + self.pause()).max(if is_urgent { self.asked_at } else { self.round_ends })
    }

    /// Whether it has asked for a round's echo that has yet to come, or will ask for one.
    pub fn awaits_round_echo(&self) -> bool {
        self.gathered > 0 || !self.round_serials.is_empty()
    }

    /// Returns whether a round's echo has come since this was last called.
    pub fn take_round_echo(&mut self, is_echoed: impl Fn(Serial) -> bool) -> bool {
        let awaited = self.round_serials.len();
        while self.round_serials.pop_front_if(|serial| is_echoed(*serial)).is_some() {}
        self.round_serials.len() < awaited
    }

    fn pause(&self) -> Duration {
        let asked = match self.state {
            _ if self.quorum == 0 => return Duration::ZERO,
            // On a noisy network one such race follows another.
            State::Racing { was_late: true, .. } => self.witnesses,
            _ => self.quorum,
        };
        PAUSE_A_MEMBER * asked as u32
    }

    /// When the panel is late, unless it has answered by then.
    pub fn late_at(&self) -> Option<Moment> {
        let State::Chosen { awaited, .. } = &self.state else { return None };
        awaited.front().map(|(_, late_at)| *late_at)
    }

    /// Takes in the echoes so far. `quorum_of` gives a bare quorum that has echoed a header, if there is one. Returns
    /// whether the panel is late, in which case a new header must be asked for.
    pub fn review(
        &mut self,
        now: Moment,
        is_echoed: impl Fn(Serial) -> bool,
        quorum_of: impl FnOnce(Serial) -> Option<Witnesses>,
    ) -> bool {
        match &mut self.state {
            State::Racing { serial, since, .. } if is_echoed(*serial) => {
                let (until, patience) =
                    (now + RACE_EVERY.max(self.beat.length * ROUNDS_A_RACE), (now - *since) * 3 / 2 + SLACK);
                self.state = quorum_of(*serial).map_or(State::Vacant, |Witnesses { nodes, quorum }| {
                    self.quorum = quorum.max(1);
                    State::Chosen { members: nodes, until, patience, awaited: VecDeque::new() }
                });
            }
            State::Chosen { awaited, .. } => {
                while awaited.pop_front_if(|(serial, _)| is_echoed(*serial)).is_some() {}
            }
            _ => {}
        }
        let is_late = self.late_at().is_some_and(|late_at| late_at <= now);
        if is_late {
            rare!("node: its panel of jurors was late with an echo");
            (self.state, self.asked_at) = (State::Late, Moment::default());
        }
        is_late
    }

    /// Notes that the echo of this header is asked for now. Returns whom to ask, or `None` for the whole jury.
    pub fn ask(&mut self, now: Moment, serial: Serial) -> Option<&[NodeId]> {
        let is_early = now < self.round_ends;
        if !is_early {
            self.round_ends = self.beat.after(now);
            self.round_serials.push_back(serial);
        }
        if self.quorum == 0 {
            self.state = State::Vacant;
            return None;
        }
        self.asked_at = now;
        let affordable = self.pause().max(self.beat.length).div_duration_f32(PAUSE_WITH_SPARES) as usize;
        match self.state {
            State::Chosen { until, .. } if now < until => {}
            State::Racing { .. } => {}
            _ => {
                self.state = State::Racing { serial, since: now, was_late: matches!(self.state, State::Late) }
            }
        }
        let State::Chosen { members, patience, awaited, .. } = &mut self.state else { return None };
        let count = affordable.max(self.quorum).min(members.len());
        // Spares cover for a member that has failed, and a race would seldom be quicker on a network that is only noisy.
        let grace = if count > self.quorum { self.beat.length } else { Duration::ZERO };
        // The round's ask covers for an early one. If no request comes to cause that, this one is late in its place.
        let (count, since) =
            if is_early && count > self.quorum { (self.quorum, self.round_ends) } else { (count, now) };
        awaited.push_back((serial, since + *patience + grace));
        Some(&members[..count])
    }
}

/// Nodes to ask for an echo. They are the fewest that make a quorum with the node itself, and then the spares.
pub struct Witnesses {
    nodes: Vec<NodeId>,
    /// How many of the nodes make the quorum.
    quorum: usize,
}

impl Witnesses {
    /// Takes the quorum from the eligible nodes, and spares from the other machines. Those that follow `me` in the ring of
    /// ids are preferred, so that all nodes are asked alike.
    pub fn choose(
        jurors: &[Juror],
        me: NodeId,
        source_of: impl Fn(NodeId) -> Option<ClockSource>,
        is_eligible: impl Fn(NodeId) -> bool,
        may_be_spare: impl Fn(NodeId) -> bool,
    ) -> Option<Self> {
        let along_ring = |node: &NodeId| node.0.wrapping_sub(me.0);
        let most_of = |juror: &Juror, may_sit: &dyn Fn(NodeId) -> bool| {
            let mut candidates =
                Vec::from_iter(juror.nodes.iter().copied().filter(|it| *it == me || may_sit(*it)));
            // Each node of a machine begins at another node of the next.
            candidates
                .sort_unstable_by_key(|it| (*it != me, along_ring(it) as usize % juror.nodes.len(), *it));
            let (mut chosen, mut unread) = (Vec::new(), juror.nodes.clone());
            while 2 * unread.len() >= juror.nodes.len() {
                let node = *candidates.iter().find(|it| unread.contains(it))?;
                unread.retain(|it| {
                    *it != node && source_of(node).is_none_or(|own| source_of(*it) != Some(own))
                });
                chosen.push(node);
            }
            Some(chosen)
        };
        let mut machines =
            Vec::from_iter(jurors.iter().filter_map(|juror| match most_of(juror, &is_eligible) {
                Some(nodes) => Some((false, nodes)),
                None => Some((true, most_of(juror, &may_be_spare)?)),
            }));
        machines.sort_unstable_by_key(|(is_spare, nodes)| (*is_spare, along_ring(&nodes[0])));
        let others = |machines: &[(bool, Vec<NodeId>)]| {
            Vec::from_iter(machines.iter().flat_map(|(_, nodes)| nodes).copied().filter(|node| *node != me))
        };
        let quorum =
            machines.get(..=jurors.len() / 2).filter(|it| it.iter().all(|(is_spare, _)| !is_spare))?;
        Some(Self { nodes: others(&machines), quorum: others(quorum).len() })
    }
}
