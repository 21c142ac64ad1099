//! Every order of events, within small bounds, in one shard while a roll call starts a new logical clock.
//! `journal/roll-call.md` says what is left out.
//!
//! The caller is outside the shard, and any node can get the old clock from a silent one at any time. The real code decides
//! whether the answers are enough, and whether a restarted replica has heard enough.
//!
//! `WIDE_BOUNDS=all` runs the wide bounds, and `WIDE_BOUNDS=2,5` just those places in their list, which begins at 1.

use stateright::{Checker, HasDiscoveries, Model, Property};
use std::collections::BTreeSet;
use std::sync::Arc;
use zonedb_consensus::hearing::{Hearing, Outlook, OwnDisk};
use zonedb_consensus::roll::outvotes_the_silent;
use zonedb_format::map::Placement;
use zonedb_format::members::{GroupMember, Members, Swap};
use zonedb_format::replica::{EntryId, GroupId};
use zonedb_format::replication::{DiskState, RecoveryResponse, RollEntry};
use zonedb_model::{NodeId, ReplicaId, Stamp};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES_MAX: usize = 5;
const ONE_CLOCK: &str = "once the new clock runs, every majority has heard of it";
const ABOVE_ALL: &str = "the new clock starts above every commit of the old";
const HEALS: &str = "a majority of the committed voters is enough beside a silent minority";
const STARTS: &str = "the new clock starts beside a silent node";

#[derive(Clone, Copy, Debug)]
struct Bounds {
    voters: usize,
    plan: Plan,
    restarts: u8,
    /// Disks that come back empty.
    wipes: u8,
    /// Disks that go back unnoticed.
    rollbacks: u8,
    flaw: Option<Flaw>,
}

/// What the shard's writers may commit, in order.
#[derive(Clone, Copy, Debug)]
enum Plan {
    Call,
    /// Node 0 is demoted, nominated and promoted.
    Demotion,
    /// One more node replaces node 0.
    Move,
    /// Two more replace nodes 0 and 1, which the map has wanted from the start.
    TwoMoves,
}

/// A weaker rule, to show that the model can tell.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// A node answers before it has stored the timeline.
    PromisesInMemory,
    /// Only the caller tells of the timeline.
    WitnessesSayNothing,
    /// One round of answers is enough.
    OneRound,
    /// The two rounds may be answered by different processes of a node.
    AnyProcess,
    /// They may name different memberships.
    AnyMembers,
    /// The real rule decides, but the answers name no membership, so it has only the map.
    GoesByTheMap,
    /// A majority of the replicas that the map wants is enough.
    GoesByTheWanted,
    CountsDoubted,
    /// It is enough that the silent nodes are no majority.
    HalfIsEnough,
    /// A majority of the wanted replicas must be undoubted too. This was the rule of release 0.5.
    CountsWantedAsVoters,
    /// Only the committed voters must answer, and no newcomer.
    IgnoresNewcomers,
    /// The newcomers must answer only as far as the end of all moves needs them.
    IgnoresStagesOfMoves,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// How many of the plan's entries it has.
    log: usize,
    knows_timeline: bool,
    has_stored_timeline: bool,
    is_doubted: bool,
    /// It is `None` once the replica has started.
    hearing: Option<Arc<Hearing>>,
    /// The membership that this process has named in the first round, by its index, and whether it was doubted.
    first_answer: Option<(u64, bool)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; NODES_MAX],
    is_second_round: bool,
    /// For each node whose answer counts, its log and whether it was doubted.
    answers: [Option<(usize, bool)>; NODES_MAX],
    committed: usize,
    /// The map knows that the moves have ended, and has dropped the replicas that have left.
    is_mapped: bool,
    /// The last entry that was committed by a majority which had not heard of the timeline.
    committed_by_old_clock: usize,
    /// Set when the new clock starts.
    start: Option<Start>,
    /// Restarts, wipes and rollbacks.
    spent: [u8; 3],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Start {
    is_beside_silence: bool,
    misses_a_commit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    HearCaller(usize),
    Sync(usize),
    Answer(usize),
    BeginSecondRound,
    StartClock,
    TellTheMap,
    /// The nodes in this bit set commit the plan's next entry.
    Commit {
        writer: usize,
        set: usize,
    },
    Restart(usize),
    Wipe(usize),
    RollBack {
        who: usize,
        log: usize,
    },
    HearWitness {
        who: usize,
        witness: usize,
    },
}

struct Shard {
    bounds: Bounds,
    /// The membership in force at each length of the log.
    memberships: Vec<Members>,
    placement: Placement,
}

fn member(who: usize) -> GroupMember {
    GroupMember { replica: ReplicaId(who as u64 + 1), node: NodeId(who as u32) }
}

impl Shard {
    fn new(bounds: Bounds) -> Self {
        let first =
            Members { index: 1, voters: (0..bounds.voters).map(member).collect(), ..Members::default() };
        let (old, new) = (member(0), member(bounds.voters));
        let second = Swap { old: member(1), new: member(bounds.voters + 1) };
        let changes: &[&dyn Fn(&Members) -> Members] = match bounds.plan {
            Plan::Call => &[&Members::clone],
            Plan::Demotion => &[&|it| it.with_demoted(Some(old)), &|it| it.with_nominee(Some(old)), &|it| {
                it.with_demoted(None)
            }],
            Plan::Move => &[
                &|it| it.with_learner(new).with_nominee(Some(new)),
                &|it| it.with_swap(Swap { old, new }),
                &|it| it.without(old),
            ],
            Plan::TwoMoves => &[
                &|it| it.with_learner(new).with_learner(second.new).with_nominee(Some(new)),
                &|it| it.with_swap(Swap { old, new }),
                &|it| it.without(old),
                &|it| it.with_nominee(Some(second.new)),
                &|it| it.with_swap(second),
                &|it| it.without(second.old),
            ],
        };
        let mut memberships = vec![Members::default(), first];
        for change in changes {
            let last = memberships.last().unwrap();
            let next = change(last);
            memberships.push(Members { index: last.index + u64::from(next != *last), ..next });
        }
        let pair = |it: &GroupMember| (it.replica, it.node);
        let wanted = &memberships.last().unwrap().voters;
        let placement = Placement {
            replicas: wanted.iter().map(pair).collect(),
            leaving: memberships[1].voters.iter().filter(|it| !wanted.contains(it)).map(pair).collect(),
            newest: second.new.replica,
            writer: NodeId(1),
        };
        Self { bounds, memberships, placement }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.bounds.flaw == Some(flaw)
    }

    fn everyone(&self) -> std::ops::Range<usize> {
        0..self.placement.nodes().count()
    }

    fn answer_of(&self, state: &State, who: usize) -> Option<RollEntry> {
        state.answers[who].map(|(log, is_doubted)| RollEntry {
            group: GroupId(0),
            stamp: Stamp(log as u64),
            is_doubted: is_doubted && !self.has(Flaw::CountsDoubted),
            settled: if self.has(Flaw::GoesByTheMap) {
                Members::default()
            } else {
                self.memberships[log].clone()
            },
            proposed: Vec::new(),
        })
    }

    fn answer(&self, state: &mut State, who: usize) {
        let node = &mut state.nodes[who];
        let answer = Some((self.memberships[node.log].index, node.is_doubted));
        if !state.is_second_round {
            node.first_answer = answer;
            return;
        }
        let counts = node.first_answer == answer
            || node.first_answer.is_some() && self.has(Flaw::AnyMembers)
            || self.has(Flaw::OneRound);
        state.answers[who] = counts.then_some((node.log, node.is_doubted));
    }

    fn placement(&self, state: &State) -> Placement {
        let leaving = if state.is_mapped { Vec::new() } else { self.placement.leaving.clone() };
        Placement { leaving, ..self.placement.clone() }
    }

    /// For each node on the map, its log and whether it was doubted, if it has answered.
    fn answers(&self, state: &State) -> Vec<Option<(usize, bool)>> {
        self.placement(state).nodes().map(|node| state.answers[node.0 as usize]).collect()
    }

    fn is_enough(&self, state: &State) -> bool {
        let placement = self.placement(state);
        let entries = Vec::from_iter(self.everyone().map(|who| self.answer_of(state, who)));
        let entry_of = |node: NodeId| entries[node.0 as usize].as_ref();
        let has_answered = |node| entry_of(node).is_some();
        let is_undoubted = |node| entry_of(node).is_some_and(|it| !it.is_doubted);
        let are_most_wanted = |counts: &dyn Fn(NodeId) -> bool| {
            2 * placement.replicas.iter().filter(|it| counts(it.1)).count() > placement.replicas.len()
        };
        let silent = placement.nodes().filter(|node| !has_answered(*node)).count();
        let by_committed_voters = || outvotes_the_silent(&placement, |_| true, entry_of);
        silent == 0
            || match self.bounds.flaw {
                Some(Flaw::HalfIsEnough) => 2 * silent <= placement.nodes().count(),
                Some(Flaw::IgnoresNewcomers) => by_committed_voters(),
                Some(Flaw::IgnoresStagesOfMoves) => by_committed_voters() && are_most_wanted(&has_answered),
                Some(Flaw::GoesByTheWanted) => are_most_wanted(&is_undoubted),
                Some(Flaw::CountsWantedAsVoters) => by_committed_voters() && are_most_wanted(&is_undoubted),
                _ => outvotes_the_silent(&placement, has_answered, entry_of),
            }
    }

    /// Whether no disk has been lost, a minority is silent, and the rest could commit under the last membership that they know,
    /// and under the one that the map knows.
    fn may_heal(&self, state: &State) -> bool {
        let answers = self.answers(state);
        let newest = answers.iter().flatten().map(|(log, _)| *log).max().unwrap_or(0);
        let is_undoubted = |it: GroupMember| matches!(state.answers[it.node.0 as usize], Some((_, false)));
        state.spent[1..] == [0, 0]
            && 2 * answers.iter().filter(|it| it.is_none()).count() < self.bounds.voters
            && self.memberships[newest].has_majority(is_undoubted)
            && (!state.is_mapped || self.memberships[state.committed].has_majority(is_undoubted))
    }

    fn start_clock(&self, state: &mut State) -> Option<()> {
        let (answers, is_enough) = (self.answers(state), self.is_enough(state));
        let silent = answers.iter().filter(|it| it.is_none()).count();
        let highest = answers.iter().flatten().map(|(log, _)| *log).max().unwrap_or(0);
        // No rule can know of a commit that only a silent node and an unnoticed old disk had, or only lost disks.
        let misses_a_commit = highest < state.committed_by_old_clock && silent > 0 && state.spent[2] == 0;
        state.start = Some(Start { is_beside_silence: silent > 0, misses_a_commit });
        state.answers = Default::default();
        state.nodes.iter_mut().for_each(|node| node.first_answer = None);
        is_enough.then_some(())
    }

    /// The writer hears of the timeline with any acknowledgement, and stores it before the commit. Its followers store what
    /// they know before they acknowledge.
    fn commit(&self, state: &mut State, writer: usize, set: usize) -> Option<()> {
        let next = state.committed + 1;
        let is_in = |who: usize| set >> who & 1 == 1;
        let quorum = || self.everyone().filter(|who| is_in(*who));
        let is_possible = self.memberships.get(next)?.has_majority(|it| is_in(it.node.0 as usize))
            && quorum().all(|who| state.nodes[who].hearing.is_none())
            && is_in(writer)
            && state.nodes[writer].log == state.committed;
        let knows_timeline = state.nodes[writer].knows_timeline;
        for who in quorum() {
            let node = &mut state.nodes[who];
            (node.log, node.is_doubted) = (next, false);
            node.knows_timeline |= knows_timeline;
            node.has_stored_timeline = node.knows_timeline;
        }
        let knows = quorum().any(|who| state.nodes[who].knows_timeline);
        (state.nodes[writer].knows_timeline, state.nodes[writer].has_stored_timeline) = (knows, knows);
        state.committed = next;
        state.committed_by_old_clock = if knows { state.committed_by_old_clock } else { next };
        is_possible.then_some(())
    }

    fn restart(&self, state: &mut State, who: usize, kind: usize, disk: Node) {
        state.spent[kind] += 1;
        let first_answer = state.nodes[who].first_answer.filter(|_| self.has(Flaw::AnyProcess));
        state.nodes[who] = Node {
            knows_timeline: disk.has_stored_timeline,
            hearing: Some(Arc::default()),
            first_answer,
            ..disk
        };
    }

    fn recovery_response(&self, node: &Node) -> RecoveryResponse {
        RecoveryResponse {
            term: 1,
            end: EntryId { term: node.log.min(1) as u64, index: node.log as u64 },
            settled: self.memberships[node.log].clone(),
            proposed: Vec::new(),
            is_sound: node.hearing.is_none() && !node.is_doubted,
            disk: if node.is_doubted { DiskState::DoubtedUnlessSound } else { DiskState::Undoubted },
        }
    }

    /// A replica that has heard enough catches up at once, and so syncs all that it knows.
    fn hear_witness(&self, state: &mut State, who: usize, witness: usize) -> Option<()> {
        let [me, other] = state.nodes.get_disjoint_mut([who, witness]).ok()?;
        me.knows_timeline |= other.knows_timeline && !self.has(Flaw::WitnessesSayNothing);
        let mut hearing = Arc::unwrap_or_clone(me.hearing.take()?);
        hearing.add(member(witness), self.recovery_response(other));
        hearing.add(member(who), RecoveryResponse { is_sound: false, ..self.recovery_response(me) });
        let (disk, no) = (if me.is_doubted { OwnDisk::Doubted } else { OwnDisk::Unproven }, &|_| false);
        let outlook = Outlook {
            me: member(who),
            disk,
            are_others_vouched_for: false,
            founders: None,
            mapped: &[],
            is_retired: no,
            is_waived: no,
            is_beside: no,
        };
        if hearing.is_enough(&outlook) {
            (me.log, me.is_doubted) = (hearing.sum().end.index as usize, false);
            me.has_stored_timeline |= me.knows_timeline;
        } else {
            me.hearing = Some(Arc::new(hearing));
        }
        Some(())
    }

    /// Whether replicas that have started, and know of no new timeline, could commit by themselves.
    fn can_commit_by_old_clock(&self, state: &State) -> bool {
        let is_deceived = |it: GroupMember| {
            let node = &state.nodes[it.node.0 as usize];
            node.hearing.is_none() && !node.knows_timeline
        };
        self.memberships[state.committed].has_majority(is_deceived)
    }
}

impl Model for Shard {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { committed: 1, committed_by_old_clock: 1, ..State::default() };
        state.nodes[..self.bounds.voters].iter_mut().for_each(|node| node.log = 1);
        state.nodes[self.bounds.voters..].iter_mut().for_each(|node| node.is_doubted = true);
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let Bounds { restarts, wipes, rollbacks, .. } = self.bounds;
        for (who, node) in self.everyone().zip(&state.nodes) {
            steps.extend((!node.knows_timeline && state.start.is_none()).then_some(Step::HearCaller(who)));
            steps.extend((node.knows_timeline && !node.has_stored_timeline).then_some(Step::Sync(who)));
            let may_answer =
                node.has_stored_timeline || node.knows_timeline && self.has(Flaw::PromisesInMemory);
            steps.extend((may_answer && state.start.is_none()).then_some(Step::Answer(who)));
            steps.extend((state.spent[0] < restarts).then_some(Step::Restart(who)));
            steps.extend((state.spent[1] < wipes).then_some(Step::Wipe(who)));
            steps.extend(
                (1..=node.log).filter(|_| state.spent[2] < rollbacks).map(|log| Step::RollBack { who, log }),
            );
            steps.extend((1..1 << self.everyone().len()).map(|set| Step::Commit { writer: who, set }));
            let witnesses = self.everyone().filter(|_| node.hearing.is_some());
            steps.extend(witnesses.map(|witness| Step::HearWitness { who, witness }));
        }
        let have_moves_ended =
            state.committed + 1 == self.memberships.len() && !self.placement.leaving.is_empty();
        steps.extend((have_moves_ended && !state.is_mapped).then_some(Step::TellTheMap));
        steps.extend((!state.is_second_round).then_some(Step::BeginSecondRound));
        steps.extend((state.is_second_round && state.start.is_none()).then_some(Step::StartClock));
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        match step {
            Step::HearCaller(who) => state.nodes[who].knows_timeline = true,
            Step::Sync(who) => state.nodes[who].has_stored_timeline = true,
            Step::Answer(who) => self.answer(&mut state, who),
            Step::BeginSecondRound => state.is_second_round = true,
            Step::TellTheMap => state.is_mapped = true,
            Step::StartClock => self.start_clock(&mut state)?,
            Step::Commit { writer, set } => self.commit(&mut state, writer, set)?,
            Step::Restart(who) => self.restart(&mut state, who, 0, last.nodes[who].clone()),
            Step::Wipe(who) => self.restart(&mut state, who, 1, Node { is_doubted: true, ..Node::default() }),
            Step::RollBack { who, log } => self.restart(&mut state, who, 2, Node { log, ..Node::default() }),
            Step::HearWitness { who, witness } => self.hear_witness(&mut state, who, witness)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_CLOCK, |shard: &Self, state: &State| {
                state.start.is_none() || !shard.can_commit_by_old_clock(state)
            }),
            Property::always(ABOVE_ALL, |_, state: &State| state.start.is_none_or(|it| !it.misses_a_commit)),
            Property::always(HEALS, |shard: &Self, state: &State| {
                !shard.may_heal(state) || shard.is_enough(state)
            }),
            Property::sometimes(STARTS, |_, state: &State| {
                state.start.is_some_and(|it| it.is_beside_silence)
            }),
        ]
    }
}

const CRASH: Bounds = Bounds { voters: 3, plan: Plan::Call, restarts: 2, wipes: 0, rollbacks: 0, flaw: None };
const WIPE: Bounds = Bounds { restarts: 0, wipes: 1, ..CRASH };
const ROLLBACK: Bounds = Bounds { restarts: 0, rollbacks: 1, ..CRASH };
const DEMOTION: Bounds = Bounds { plan: Plan::Demotion, ..ROLLBACK };
const MOVE: Bounds = Bounds { plan: Plan::Move, rollbacks: 0, ..ROLLBACK };
const FOUR: Bounds = Bounds { voters: 4, ..ROLLBACK };

const SHORT: &[Bounds] = &[CRASH, WIPE, ROLLBACK, DEMOTION, MOVE, FOUR];
const WIDE: &[Bounds] = &[
    Bounds { wipes: 1, ..ROLLBACK },
    Bounds { wipes: 2, ..WIPE },
    Bounds { restarts: 1, ..ROLLBACK },
    Bounds { restarts: 1, ..WIPE },
    Bounds { wipes: 1, ..DEMOTION },
    Bounds { restarts: 1, ..DEMOTION },
    Bounds { rollbacks: 1, ..MOVE },
    Bounds { wipes: 1, ..MOVE },
    Bounds { voters: 5, ..ROLLBACK },
    Bounds { plan: Plan::TwoMoves, ..MOVE },
];

fn check(bounds: Bounds, until: HasDiscoveries) -> impl Checker<Shard> {
    Shard::new(bounds).checker().finish_when(until).spawn_dfs().join()
}

#[test]
fn the_rule_holds() {
    let chosen = match std::env::var("WIDE_BOUNDS").as_deref() {
        Ok("all") => WIDE.to_vec(),
        Ok(places) => places.split(',').map(|place| WIDE[place.parse::<usize>().unwrap() - 1]).collect(),
        Err(_) => SHORT.to_vec(),
    };
    for bounds in chosen {
        let checker = check(bounds, HasDiscoveries::AnyFailures);
        println!("{} states: {bounds:?}", checker.unique_state_count());
        checker.assert_properties();
    }
}

/// Each of these bounds is among those within which the whole rule holds.
#[track_caller]
fn finds(flaw: Flaw, bounds: Bounds, broken: &'static str) {
    let until = HasDiscoveries::AnyOf(BTreeSet::from([broken]));
    let path = check(Bounds { flaw: Some(flaw), ..bounds }, until).assert_any_discovery(broken);
    println!("{flaw:?}: {:?}", path.into_actions());
}

#[test]
fn it_finds_a_node_that_forgets_the_timeline() {
    finds(Flaw::PromisesInMemory, CRASH, ONE_CLOCK);
    finds(Flaw::WitnessesSayNothing, WIPE, ONE_CLOCK);
    finds(Flaw::OneRound, ROLLBACK, ONE_CLOCK);
    finds(Flaw::AnyProcess, Bounds { rollbacks: 1, wipes: 1, ..WIPE }, ONE_CLOCK);
}

#[test]
fn it_finds_answers_that_could_not_commit() {
    finds(Flaw::GoesByTheMap, DEMOTION, ONE_CLOCK);
    finds(Flaw::GoesByTheWanted, MOVE, ONE_CLOCK);
    finds(Flaw::GoesByTheWanted, DEMOTION, ONE_CLOCK);
    finds(Flaw::CountsDoubted, WIPE, ABOVE_ALL);
    finds(Flaw::HalfIsEnough, FOUR, ONE_CLOCK);
}

/// Bugs quorum-5 and quorum-6.
#[test]
fn it_finds_a_wait_for_an_empty_newcomer() {
    finds(Flaw::CountsWantedAsVoters, MOVE, HEALS);
}

fn end_of(shard: &Shard, steps: &[Step]) -> Option<State> {
    steps.iter().try_fold(shard.init_states().remove(0), |state, step| shard.next_state(&state, *step))
}

/// Whether the new clock starts at the end of these steps, and the old one can commit all the same.
fn has_two_clocks(bounds: Bounds, steps: &[Step]) -> Option<bool> {
    let shard = Shard::new(bounds);
    end_of(&shard, steps).map(|state| shard.can_commit_by_old_clock(&state))
}

/// Node 3 replaces node 0, which knows nothing of that. The only other that answers for the old voters has gone back.
#[test]
fn it_finds_a_move_that_an_old_disk_hides() {
    use Step::*;
    let commits = [Commit { writer: 1, set: 0b1110 }; 3];
    let cases = [
        (Plan::Move, &[0, 2][..], Flaw::IgnoresNewcomers),
        (Plan::TwoMoves, &[0, 2, 4], Flaw::IgnoresStagesOfMoves),
    ];
    for (plan, answering, flaw) in cases {
        let mut steps = [&commits[..], &[RollBack { who: 2, log: 1 }]].concat();
        steps.extend(answering.iter().flat_map(|&who| [HearCaller(who), Sync(who), Answer(who)]));
        steps.push(BeginSecondRound);
        steps.extend(answering.iter().copied().map(Answer).chain([StartClock]));
        for flaw in [None, Some(flaw)] {
            assert_eq!(has_two_clocks(Bounds { plan, flaw, ..ROLLBACK }, &steps), flaw.map(|_| true));
        }
    }
}

/// The map's stages alone cover a move in which no disk is lost. Here only silent node 1 and emptied node 3 had its end.
#[test]
fn it_finds_a_move_whose_end_the_map_alone_misses() {
    use Step::*;
    let mut steps = Vec::from([0b1011, 0b1011, 0b1010].map(|set| Commit { writer: 1, set }));
    steps.push(Wipe(3));
    steps.extend([0, 2, 3].into_iter().flat_map(|who| [HearCaller(who), Sync(who), Answer(who)]));
    steps.extend([BeginSecondRound, Answer(0), Answer(2), Answer(3), StartClock]);
    for flaw in [None, Some(Flaw::GoesByTheMap)] {
        let end = end_of(&Shard::new(Bounds { wipes: 1, flaw, ..MOVE }), &steps);
        assert_eq!(end.and_then(|it| it.start).map(|it| it.misses_a_commit), flaw.map(|_| true));
    }
}

/// The search takes minutes to reach this history.
#[test]
fn it_finds_an_answer_that_counts_only_under_a_later_membership() {
    use Step::*;
    let answers = [2, 3].map(|who| [HearCaller(who), Sync(who), Answer(who)]).concat();
    let wipe = [Wipe(2), HearWitness { who: 2, witness: 1 }, HearWitness { who: 2, witness: 0 }];
    let commits = [(1, 0b0110), (1, 0b0111), (0, 0b1011)].map(|(writer, set)| Commit { writer, set });
    let steps =
        [&answers[..], &[BeginSecondRound, Answer(2)], &wipe, &commits, &[Answer(3), TellTheMap, StartClock]]
            .concat();
    for flaw in [None, Some(Flaw::AnyMembers)] {
        assert_eq!(has_two_clocks(Bounds { wipes: 1, flaw, ..MOVE }, &steps), flaw.map(|_| true));
    }
}
