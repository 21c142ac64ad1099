//! Chooses the gateways that take over each zone's clients when their own fails.
//!
//! A process fails with all its threads, and its neighbours alone could not carry their clients. So its tiles are dealt out
//! over the whole cluster. A crowded zone has several standbys, which share its clients. A standby does nothing until then,
//! but each change of one is sent to every gateway and told to the zone's clients' edges, so a standby stays while it will do.

use super::mirrors::Mirrors;
use super::territory::parts;
use super::{Regions, SLACK_CLIENTS};
use crate::curve;
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::map::{Map, Share, tile_of};
use zonedb_model::{GatewayId, SessionId, ShardId};

/// A standby takes over up to about this part of a gateway's mean load in one piece.
const PIECE: f64 = 0.125;
/// A standby stays while it would take over no more than its equal part and so many pieces.
const SPARE_PIECES: f64 = 0.8;
/// One that has more of the mirrors is preferred while it would take over no more than its equal part and so many pieces.
const PREFERRED_PIECES: f64 = 0.5;

/// Some zones that share their standbys: those of one tile and one process, or a single crowded one.
struct Lot {
    zones: Vec<ShardId>,
    /// The load that fails with each process.
    risks: BTreeMap<GatewayId, f64>,
}

impl Lot {
    /// The first of the processes that serve it.
    fn process(&self) -> Option<GatewayId> {
        self.risks.keys().next().copied()
    }

    fn risk(&self) -> f64 {
        self.risks.values().copied().fold(0.0, f64::max)
    }
}

struct Dealer<'a> {
    capacities: &'a BTreeMap<GatewayId, f64>,
    piece: f64,
    /// For each process: the load that every standby of full capacity would take over, if all took equal parts.
    equal_parts: BTreeMap<GatewayId, f64>,
    /// What each standby would take over from each process, over its capacity.
    burdens: BTreeMap<(GatewayId, GatewayId), f64>,
}

/// The standbys of each zone, given its `owners` and the capacity of each gateway that is to serve.
pub fn choose(
    map: &Map,
    owners: &Regions,
    loads: &[f64],
    capacities: &BTreeMap<GatewayId, f64>,
) -> BTreeMap<ShardId, Vec<GatewayId>> {
    let piece = PIECE * loads.iter().sum::<f64>() / capacities.values().sum::<f64>() + SLACK_CLIENTS;
    let processes = BTreeSet::from_iter(capacities.keys().map(|id| id.process()));
    let lots = lots(map, owners, loads, piece, &processes);
    let mut equal_parts = BTreeMap::<_, f64>::new();
    lots.iter()
        .flat_map(|lot| &lot.risks)
        .for_each(|(id, risk)| *equal_parts.entry(*id).or_default() += risk);
    for (process, part) in &mut equal_parts {
        *part /= capacities.iter().filter(|(id, _)| id.process() != *process).map(|(_, it)| it).sum::<f64>();
    }
    let mut dealer = Dealer { capacities, piece, equal_parts, burdens: BTreeMap::new() };
    let (mut chosen, mut open) = (BTreeMap::new(), Vec::new());
    for lot in &lots {
        let mut present =
            lot.zones.iter().map(|zone| Vec::from_iter(map.standbys(*zone).map(|it| it.gateway)));
        // The standbys of a process that has failed have its clients.
        let is_in_use = lot.risks.keys().any(|process| !processes.contains(process));
        let is_able = |ids: &Vec<_>| !ids.is_empty() && ids.iter().all(|id| dealer.may_stand_by(lot, *id));
        match present.find(is_able).filter(|ids| is_in_use || dealer.will_do(lot, ids)) {
            Some(ids) => dealer.give(lot, &ids, &mut chosen),
            None => open.push(lot),
        }
    }
    // A process's lots are dealt out together, with the mirrors that each gateway would have after its failure.
    open.sort_by_key(|lot| lot.process());
    let mut present = Mirrors::new(map.world.grid);
    for (zone, shares) in owners.iter().filter(|_| !open.is_empty()) {
        shares.iter().for_each(|share| present.add(share.gateway, *zone));
    }
    for open in open.chunk_by(|a, b| a.process() == b.process()) {
        let mut mirrors = present.clone();
        let failing =
            lots.iter().filter(|lot| open[0].process().is_some_and(|it| lot.risks.contains_key(&it)));
        for zone in failing.flat_map(|lot| &lot.zones) {
            chosen.get(zone).into_iter().flatten().for_each(|id| mirrors.add(*id, *zone));
        }
        for lot in open {
            let standbys = dealer.pick(lot, &mirrors);
            standbys.iter().for_each(|id| lot.zones.iter().for_each(|zone| mirrors.add(*id, *zone)));
            dealer.give(lot, &standbys, &mut chosen);
        }
    }
    chosen
}

/// The lots, along the curve. `processes` are those that are to serve.
fn lots(map: &Map, owners: &Regions, loads: &[f64], piece: f64, processes: &BTreeSet<GatewayId>) -> Vec<Lot> {
    let (grid, load) = (map.world.grid, |zone: ShardId| loads[usize::from(zone.0)]);
    let mut tile_loads = vec![0.0; loads.len()];
    grid.shards().for_each(|zone| tile_loads[usize::from(tile_of(grid, zone).0)] += load(zone));
    let (mut lots, mut places) = (Vec::<Lot>::new(), BTreeMap::new());
    for (zone, owners) in curve::zones(&grid).into_iter().filter_map(|it| Some((it, owners.get(&it)?))) {
        let tile = tile_of(grid, zone);
        // A loss makes the pieces larger. Zones whose standbys have their clients must not be put together for that.
        let is_taken_over = owners.iter().any(|it| !processes.contains(&it.gateway.process()));
        let is_alone = is_taken_over || owners.len() > 1 || tile_loads[usize::from(tile.0)] > piece;
        let name =
            if is_alone { (zone, None) } else { (tile, owners.first().map(|it| it.gateway.process())) };
        let place = *places.entry(name).or_insert_with(|| {
            lots.push(Lot { zones: Vec::new(), risks: BTreeMap::new() });
            lots.len() - 1
        });
        lots[place].zones.push(zone);
        for (owner, part) in parts(owners) {
            *lots[place].risks.entry(owner.process()).or_default() += part * load(zone);
        }
    }
    lots
}

impl Dealer<'_> {
    fn may_stand_by(&self, lot: &Lot, gateway: GatewayId) -> bool {
        self.capacities.contains_key(&gateway) && !lot.risks.contains_key(&gateway.process())
    }

    /// How many standbys a lot should have.
    fn count(&self, lot: &Lot) -> usize {
        let able = self.capacities.keys().filter(|id| self.may_stand_by(lot, **id));
        able.take(((lot.risk() / self.piece).ceil() as usize).max(1)).count()
    }

    /// How far a gateway would be beyond its equal part, as one of so many standbys of a lot.
    fn excess(&self, lot: &Lot, gateway: GatewayId, standbys: usize) -> f64 {
        let excess = |(process, risk): (&GatewayId, &f64)| {
            let burden = self.burdens.get(&(*process, gateway)).copied().unwrap_or(0.0);
            // In a large cluster one piece is more than an equal part, and somebody must take it.
            let piece = risk / standbys as f64;
            burden + piece / self.capacities[&gateway] - self.equal_parts[process].max(piece)
        };
        lot.risks.iter().map(excess).fold(f64::MIN, f64::max)
    }

    fn will_do(&self, lot: &Lot, standbys: &[GatewayId]) -> bool {
        let count = self.count(lot);
        (count - count / 3..=2 * count).contains(&standbys.len())
            && standbys.iter().all(|id| self.excess(lot, *id, standbys.len()) <= SPARE_PIECES * self.piece)
    }

    fn pick(&self, lot: &Lot, mirrors: &Mirrors) -> Vec<GatewayId> {
        let count = self.count(lot);
        // Among equals each lot draws its own, or the first gateways would stand by for every process.
        let draw = |id| Share::standby(id).bid(SessionId(lot.zones[0].0.into()));
        let able = self.capacities.keys().copied().filter(|id| self.may_stand_by(lot, *id));
        let rank = |id| {
            let excess = self.excess(lot, id, count);
            let lacking = lot.zones.iter().map(|zone| mirrors.gained_by(id, *zone)).sum();
            (if excess <= PREFERRED_PIECES * self.piece { lacking } else { usize::MAX }, excess, draw(id), id)
        };
        let mut ranked: Vec<_> = able.map(rank).collect();
        ranked.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)).then(a.2.total_cmp(&b.2)));
        let mut picked: Vec<_> = ranked.into_iter().take(count).map(|(.., id)| id).collect();
        picked.sort_unstable();
        picked
    }

    fn give(&mut self, lot: &Lot, standbys: &[GatewayId], chosen: &mut BTreeMap<ShardId, Vec<GatewayId>>) {
        for (id, (process, risk)) in standbys.iter().flat_map(|id| lot.risks.iter().map(move |it| (id, it))) {
            *self.burdens.entry((*process, *id)).or_default() +=
                risk / standbys.len() as f64 / self.capacities[id];
        }
        chosen.extend(lot.zones.iter().map(|zone| (*zone, standbys.to_vec())));
    }
}
