//! Whom a node asks for echoes, and how often. This bears only on speed: a request waits for the same quorum whoever is
//! asked, and every heartbeat carries an echo too.
//!
//! A node with a large jury holds a *race* now and then, in which it asks all. The first quorum to answer is its *panel*,
//! which alone is asked until the next race. A panel that answers late causes a race at once, and so loses its slow member.
//! `journal/echoes-from-a-quorum.md` has the measurements.

use super::echoes::Serial;
use super::jury::Juror;
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_model::{Moment, NodeId, rare};

/// Each member of a panel lengthens the pause between two asks by this, so a node sends at most 4,000 asks a second.
const PAUSE_A_MEMBER: Duration = Duration::from_micros(250);
/// Serials count milliseconds. So asking this many nodes for each serial is within that rate, and takes no panel.
const ALL_ASKED_MAX: usize = 4;
/// A member that has become only a little slower than another node is replaced this soon.
const RACE_EVERY: Duration = Duration::from_millis(250);
/// A panel is late once it has taken this much more than one and a half times what the race took.
const SLACK: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Panel {
    state: State,
    /// This is zero for a jury that is always asked as a whole.
    pause: Duration,
    paused_until: Moment,
}

#[derive(Default)]
enum State {
    /// The next ask begins a race.
    #[default]
    Vacant,
    /// All are asked, until a quorum has echoed this header.
    Racing { serial: Serial, since: Moment },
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
    pub fn seat(&mut self, jurors: &[Juror], me: NodeId) {
        let witnesses = jurors.iter().map(|juror| juror.nodes.len()).sum::<usize>() - 1;
        let members = bare_quorum(jurors, me, |_| true).filter(|_| witnesses > ALL_ASKED_MAX);
        self.pause = PAUSE_A_MEMBER * members.map_or(0, |members| members.len() as u32);
        if let State::Chosen { until, .. } = &mut self.state {
            *until = Moment::default();
        }
    }

    /// The earliest time for the next ask.
    pub fn paused_until(&self) -> Moment {
        self.paused_until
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
        quorum_of: impl FnOnce(Serial) -> Option<Vec<NodeId>>,
    ) -> bool {
        match &mut self.state {
            State::Racing { serial, since } if is_echoed(*serial) => {
                let (until, patience) = (now + RACE_EVERY, (now - *since) * 3 / 2 + SLACK);
                let chosen = |members| State::Chosen { members, until, patience, awaited: VecDeque::new() };
                self.state = quorum_of(*serial).map_or(State::Vacant, chosen);
            }
            State::Chosen { awaited, .. } => {
                while awaited.pop_front_if(|(serial, _)| is_echoed(*serial)).is_some() {}
            }
            _ => {}
        }
        let is_late = self.late_at().is_some_and(|late_at| late_at <= now);
        if is_late {
            rare!("node: its panel of jurors was late with an echo");
            (self.state, self.paused_until) = (State::Vacant, now);
        }
        is_late
    }

    /// Notes that the echo of this header is asked for now. Returns whom to ask, or `None` for the whole jury.
    pub fn ask(&mut self, now: Moment, serial: Serial) -> Option<&[NodeId]> {
        self.paused_until = now + self.pause;
        match self.state {
            _ if self.pause.is_zero() => self.state = State::Vacant,
            State::Chosen { until, .. } if now < until => {}
            State::Racing { .. } => {}
            _ => self.state = State::Racing { serial, since: now },
        }
        let State::Chosen { members, patience, awaited, .. } = &mut self.state else { return None };
        awaited.push_back((serial, now + *patience));
        Some(members)
    }
}

/// The fewest eligible nodes that, with `me`, are most nodes of most machines. Those that follow `me` in the ring of ids
/// are preferred, so that all nodes are asked alike.
pub fn bare_quorum(
    jurors: &[Juror],
    me: NodeId,
    is_eligible: impl Fn(NodeId) -> bool,
) -> Option<Vec<NodeId>> {
    let along_ring = |node: &NodeId| node.0.wrapping_sub(me.0);
    let most_of = |juror: &Juror| {
        let mut nodes =
            Vec::from_iter(juror.nodes.iter().copied().filter(|it| *it == me || is_eligible(*it)));
        nodes.sort_unstable_by_key(along_ring);
        nodes.get(..=juror.nodes.len() / 2).map(<[_]>::to_vec)
    };
    let mut machines = Vec::from_iter(jurors.iter().filter_map(most_of));
    machines.sort_unstable_by_key(|nodes| along_ring(&nodes[0]));
    Some(machines.get(..=jurors.len() / 2)?.iter().flatten().copied().filter(|node| *node != me).collect())
}
