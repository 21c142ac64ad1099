//! Takes the map towards the planned regions a few zones at a time.
//!
//! A hand-over costs as much as seconds of play, and its gateway must fetch new mirrors. So a step moves only a small part
//! of the clients. It picks those whose moves even the loads most, which keeps a chain of shifts from piling up on one gateway.
//! It also prefers those that take few new mirrors, so that regions stay compact on the way.

use super::Regions;
use super::mirrors::Mirrors;
use super::territory::parts;
use crate::curve;
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::map::{Map, Share};
use zonedb_model::{GatewayId, ShardId, rare};

/// One step moves about this part of all clients, and gives one gateway about this part of the mean load.
const STEP_PART: f64 = 0.05;
const GAIN_PART: f64 = 0.2;
/// Neither limit is below this many clients.
const LEAST_LIMIT: f64 = 1000.0;
/// On the way, a gateway is taken beyond its planned load by about this part of the mean at most.
const EXCESS_PART: f64 = 0.2;
/// Newcomers would make a busy gateway late. So what it may gain goes by its spare time, below this share of that,
const FREE: f64 = 0.8;
/// and down to this part of the limit.
const SLOWEST: f64 = 0.15;
/// A gateway with this many mean loads too much is relieved at once, so that a surge's newcomers go elsewhere.
/// It hands over the clients that it has at its own bounded rate.
const SWAMPED: f64 = 1.25;
/// One more mirror is as bad as moving clients to a gateway that has this part of the mean load more than their own.
const MIRROR_PART: f64 = 0.04;

/// A zone whose owners are not yet the planned ones.
struct Move {
    zone: ShardId,
    load: f64,
    /// Each gateway that has or is to have a part of the zone.
    parties: Vec<Party>,
}

#[derive(Clone, Copy)]
struct Party {
    gateway: GatewayId,
    /// Its place among the `Tally`s.
    number: usize,
    /// The part of the zone that it has, and what the plan adds to that.
    part: f64,
    change: f64,
}

impl Party {
    fn is_leaving(&self) -> bool {
        self.part + self.change == 0.0
    }
}

/// How far a gateway is above the load that it is to have, how much this step has given it, and how much it may.
#[derive(Clone, Copy, Default)]
struct Tally {
    excess: f64,
    gained: f64,
    gain_max: f64,
}

impl Move {
    fn moved(&self) -> f64 {
        self.load * self.parties.iter().map(|party| party.change.max(0.0)).sum::<f64>()
    }

    fn shares_a_party_with(&self, other: &Self) -> bool {
        self.parties.iter().any(|own| other.parties.iter().any(|party| party.number == own.number))
    }

    fn relieves(&self, tallies: &[Tally], excess: f64) -> bool {
        self.parties.iter().any(|party| party.change < 0.0 && tallies[party.number].excess > excess)
    }

    /// How much of it one step may make, from 0 to 1. Only a zone that is too large for any step is moved in parts.
    fn allowed(&self, tallies: &[Tally], excess_max: f64) -> f64 {
        // Gateways that have too much may each wait to gain from the next. Some move among them then evens them out.
        let evens_out =
            self.parties.iter().map(|it| it.change * tallies[it.number].excess).sum::<f64>() < 0.0;
        let fraction = |party: &Party| {
            let Tally { excess, gained, gain_max } = tallies[party.number];
            let has_room = gained < gain_max && (excess < excess_max / 2.0 || evens_out);
            let gain = gain_max.min(excess_max - excess.min(excess_max / 2.0));
            if has_room { gain / (party.change * self.load) } else { 0.0 }
        };
        self.parties.iter().filter(|party| party.change > 0.0).map(fraction).fold(1.0, f64::min)
    }

    /// What that much of it adds to the sum of the squared excesses, for each client that it moves.
    fn unevenness(&self, tallies: &[Tally], fraction: f64) -> f64 {
        let added = |party: &Party| {
            let change = fraction * party.change * self.load;
            change * (2.0 * tallies[party.number].excess + change)
        };
        self.parties.iter().map(added).sum::<f64>() / (fraction * self.moved())
    }

    /// The mirrors that it adds, less those that it frees.
    fn mirrors_added(&self, mirrors: &Mirrors) -> f64 {
        let added = |party: &Party| match party.is_leaving() {
            true => -(mirrors.freed_by(party.gateway, self.zone) as f64),
            false => mirrors.gained_by(party.gateway, self.zone) as f64,
        };
        self.parties.iter().map(added).sum()
    }

    fn update(&self, mirrors: &mut Mirrors, fraction: f64) {
        for party in &self.parties {
            if party.part == 0.0 {
                mirrors.add(party.gateway, self.zone);
            } else if party.is_leaving() && fraction == 1.0 {
                mirrors.remove(party.gateway, self.zone);
            }
        }
    }

    /// Returns the zone's owners after that much of it.
    fn make(&self, tallies: &mut [Tally], fraction: f64, goal: &Regions) -> (ShardId, Vec<Share>) {
        for party in &self.parties {
            let (tally, change) = (&mut tallies[party.number], fraction * party.change * self.load);
            (tally.excess, tally.gained) = (tally.excess + change, tally.gained + change.max(0.0));
        }
        let share = |party: &Party| Share::of_part(party.gateway, party.part + fraction * party.change);
        let owners =
            if fraction < 1.0 { self.parties.iter().map(share).collect() } else { goal[&self.zone].clone() };
        (self.zone, owners)
    }
}

/// The zones whose owners change now, with their new ones. `serving` is in order.
pub fn next(
    map: &Map,
    goal: &Regions,
    loads: &[f64],
    serving: &[GatewayId],
    spare_time: impl Fn(GatewayId) -> f64,
) -> Regions {
    let (mut moves, mut tallies) = pending(map, goal, loads, serving);
    let total = loads.iter().sum::<f64>();
    let mean = total / serving.len() as f64;
    let (mut budget, gain_max) = (LEAST_LIMIT.max(STEP_PART * total), LEAST_LIMIT.max(GAIN_PART * mean));
    let pace = |gateway| (spare_time(gateway) / FREE).clamp(SLOWEST, 1.0);
    let parties = || moves.iter().flat_map(|it| &it.parties);
    parties().for_each(|party| tallies[party.number].gain_max = gain_max * pace(party.gateway));
    let slowest = parties().filter(|it| it.change > 0.0).map(|it| pace(it.gateway)).fold(1.0, f64::min);
    let is_small = moves.iter().map(Move::moved).sum::<f64>() <= LEAST_LIMIT * slowest;
    let (mut step, mut mirrors) = (Regions::new(), Mirrors::new(map.world.grid));
    for zone in map.regions.keys().filter(|_| !is_small) {
        BTreeSet::from_iter(served_by(map, *zone, serving).map(|it| it.0))
            .iter()
            .for_each(|id| mirrors.add(*id, *zone));
    }
    moves.retain(|it| {
        let is_due = is_small || it.moved() == 0.0 || it.relieves(&tallies, SWAMPED * mean);
        step.extend(is_due.then(|| it.make(&mut tallies, 1.0, goal)));
        if is_due && !is_small {
            it.update(&mut mirrors, 1.0);
        }
        !is_due
    });
    // How much of a move is allowed, and the harm of that.
    let rate = |it: &Move, tallies: &[Tally], mirrors: &Mirrors| {
        let fraction = Some(it.allowed(tallies, EXCESS_PART * mean)).filter(|fraction| *fraction > 0.0)?;
        Some((
            fraction,
            it.unevenness(tallies, fraction) + 2.0 * MIRROR_PART * mean * it.mirrors_added(mirrors),
        ))
    };
    let mut ratings = Vec::from_iter(moves.iter().map(|it| rate(it, &tallies, &mirrors)));
    while budget > 0.0 {
        let allowed = ratings.iter().enumerate().filter_map(|(place, rating)| Some((place, (*rating)?)));
        let Some((place, (fraction, _))) = allowed.min_by(|(_, a), (_, b)| a.1.total_cmp(&b.1)) else {
            break;
        };
        rare!("regions change in steps");
        let (best, _) = (moves.remove(place), ratings.remove(place));
        best.update(&mut mirrors, fraction);
        budget -= fraction * best.moved();
        step.extend([best.make(&mut tallies, fraction, goal)]);
        for (other, rating) in
            moves.iter().zip(&mut ratings).filter(|(other, _)| other.shares_a_party_with(&best))
        {
            *rating = rate(other, &tallies, &mirrors);
        }
    }
    step
}

/// The moves from the map to the goal, along the curve, and a tally for each of their parties.
fn pending(map: &Map, goal: &Regions, loads: &[f64], serving: &[GatewayId]) -> (Vec<Move>, Vec<Tally>) {
    let (mut moves, mut tallies, mut numbers) = (Vec::new(), Vec::new(), BTreeMap::new());
    for zone in curve::zones(&map.world.grid) {
        let Some(owners) = goal.get(&zone).filter(|it| map.owners(zone).ne(it.iter().copied())) else {
            continue;
        };
        let mut now_and_then = BTreeMap::<_, (f64, f64)>::new();
        served_by(map, zone, serving).for_each(|(id, part)| now_and_then.entry(id).or_default().0 += part);
        parts(owners).for_each(|(id, part)| now_and_then.entry(id).or_default().1 = part);
        let load = loads[usize::from(zone.0)];
        let party = |(gateway, (part, planned)): (GatewayId, (f64, f64))| {
            let number = *numbers.entry(gateway).or_insert(tallies.len());
            tallies.resize(numbers.len(), Tally::default());
            tallies[number].excess += (part - planned) * load;
            Party { gateway, number, part, change: planned - part }
        };
        moves.push(Move { zone, load, parties: now_and_then.into_iter().map(party).collect() });
    }
    (moves, tallies)
}

/// The parts of a zone's clients that gateways now have. Those of an owner that has gone are with the standbys.
pub fn served_by(map: &Map, zone: ShardId, serving: &[GatewayId]) -> impl Iterator<Item = (GatewayId, f64)> {
    let is_serving = |id: &GatewayId| serving.binary_search(id).is_ok();
    let owners: Vec<Share> = map.owners(zone).collect();
    let standbys: Vec<_> = map.standbys(zone).map(|it| it.gateway).filter(is_serving).collect();
    let served = |(owner, part): (GatewayId, f64)| match is_serving(&owner) || standbys.is_empty() {
        true => vec![(owner, part)],
        false => standbys.iter().map(|standby| (*standby, part / standbys.len() as f64)).collect(),
    };
    Vec::from_iter(parts(&owners).flat_map(served)).into_iter()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;
    use zonedb_format::map::{Holds, Member, World};
    use zonedb_model::{Grid, HistoryId, NodeId};

    #[test]
    fn gateways_that_have_too_much_and_are_to_gain_from_each_other_do_not_wait_for_each_other() {
        let grid = Grid { columns: 5, rows: 4, zone_mm: 512_000 };
        let world = World { history: HistoryId(1), grid, replicas: 1, retention: Duration::from_secs(60) };
        let node = (NodeId(1), Member::new("node:7400", "machine", Holds::Both));
        let mut map = crate::found(world, [node].into()).unwrap();
        let ([a, b, idle], mut goal, mut loads) = ([1, 2, 3].map(GatewayId), Regions::new(), [0.0; 20]);
        for (zone, owner, other) in [(0, a, b), (1, b, a)] {
            map.regions.insert(ShardId(zone), vec![Share::of_part(owner, 1.0)]);
            goal.insert(ShardId(zone), vec![Share::of_part(other, 0.33), Share::of_part(idle, 0.67)]);
            loads[usize::from(zone)] = 6000.0;
        }
        assert!(!next(&map, &goal, &loads, &[a, b, idle], |_| 1.0).is_empty());
    }
}
