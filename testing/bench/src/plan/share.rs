//! Which bots, and which shards' logs, belong to one part of a run.
//!
//! Parts are compact regions of the world with equal numbers of bots. So a part needs only the logs
//! around its region to check its bots.

use super::{Plan, Purpose, Ranks, draw_keys};
use crate::workload::{Action, Area, BotChange, EventKind, Group, Query, Schedule, Watch};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use zonedb_checker::Detail;
use zonedb_model::{Key, Point, Rect, ShardId};

/// `view_ms` is measured at this many bots of each group.
const OBSERVERS: usize = 1000;
const OBSERVER_SECONDS_A_MARK: f64 = 2000.0;
/// Bots that call some times as often as this are marked that much more rarely, or marks would take a tenth of a gateway.
const USUAL_CALLS_A_SECOND: f64 = 2.0;
/// This many bots are checked in full, shared among the groups by size.
const IN_FULL: u32 = 200;
const IN_FULL_OF_A_GROUP: usize = 5;
/// A part records all of an area that its bots may watch, or jump to, if it has no more zones than this.
const SMALL_AREA_ZONES: usize = 25;

/// Written `2/5`, for the second of five.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub index: usize,
    pub count: usize,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, count: 1 };
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('/').map(|(number, count)| (number.parse::<usize>(), count.parse())) {
            Some((Ok(number), Ok(count))) if (1..=count).contains(&number) => {
                Ok(Self { index: number - 1, count })
            }
            _ => Err("a part is written I/N, with I from 1 to N"),
        }
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index + 1, self.count)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub key: Key,
    pub group: usize,
    pub place: Point,
    pub detail: Detail,
}

pub struct Share {
    pub part: Part,
    pub members: Vec<Member>,
    /// Every shard is audited by exactly one part.
    pub audited: Vec<ShardId>,
    /// Those, and the shards that this part's bots are likely to touch.
    pub recorded: Vec<ShardId>,
}

/// How the bots and the shards are divided among all the parts, for checking.
pub struct Division {
    /// By key, each with its part.
    members: Vec<(Member, usize)>,
    /// The part that audits each shard.
    auditors: Vec<usize>,
    /// For each part: the zones that it audits, and those in which its bots start.
    own_zones: Vec<BTreeSet<ShardId>>,
}

impl Division {
    /// The part that checks a bot. `None` for a key that is no bot's.
    pub fn home_of(&self, key: Key) -> Option<usize> {
        self.members.get((key.0 as usize).checked_sub(1)?).map(|(_, part)| *part)
    }

    /// The part that times what an observer from the part `home` sees while it stands in `zone`.
    pub fn timer_of(&self, home: usize, zone: ShardId) -> usize {
        if self.own_zones[home].contains(&zone) { home } else { self.auditors[usize::from(zone.0)] }
    }
}

impl Plan {
    pub fn divide(&self, count: usize) -> Division {
        let mut members = self.members();
        // Bands as high as a part is wide, walked column by column, there and back.
        let band = ((self.grid.zone_count() as f64 / count as f64).sqrt().round() as u16).max(1);
        let rank = |shard: ShardId| {
            let (x, y) = self.grid.zone(shard);
            (y / band, if (y / band).is_multiple_of(2) { x } else { self.grid.columns - x }, y)
        };
        let zone_of = |member: &Member| self.grid.shard_at(member.place).expect("bots are in the world");
        let rank_of = |member: &Member| rank(zone_of(member));
        // A crowded zone is split between parts with its groups mixed.
        members
            .sort_by_cached_key(|member| (rank_of(member), member.key.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
        let part_at = |index: usize| (index * count / members.len().max(1)).min(count - 1);
        let auditor =
            |shard: ShardId| part_at(members.partition_point(|member| rank_of(member) < rank(shard)));
        let auditors: Vec<_> = self.grid.shards().map(auditor).collect();
        let mut members: Vec<_> =
            members.iter().enumerate().map(|(index, it)| (*it, part_at(index))).collect();
        members.sort_by_key(|(member, _)| member.key);
        let mut own_zones = vec![BTreeSet::new(); count];
        let starts = members.iter().map(|(member, part)| (zone_of(member), part));
        starts
            .chain(self.grid.shards().zip(&auditors))
            .for_each(|(zone, part)| _ = own_zones[*part].insert(zone));
        Division { members, auditors, own_zones }
    }

    /// The share of a part that plays the same bots that it checks.
    pub fn share(&self, part: Part) -> Share {
        self.share_in(&self.divide(part.count), part)
    }

    /// The share of a part that records its region's logs, but plays bots from the whole world. `margin` is as for `narrow`.
    pub fn dealt_share(&self, division: &Division, part: Part, margin: Option<u16>) -> Share {
        let mut share = self.share_in(division, part);
        margin.into_iter().for_each(|zones| self.narrow(&mut share, zones));
        // A visitor may stand anywhere in the part's own zones, and look over their borders.
        let is_near = |one: ShardId, other: &ShardId| {
            let ((x, y), (other_x, other_y)) = (self.grid.zone(one), self.grid.zone(*other));
            x.abs_diff(other_x) <= 1 && y.abs_diff(other_y) <= 1
        };
        let own = &division.own_zones[part.index];
        let is_wanted =
            |shard: &ShardId| share.recorded.contains(shard) || own.iter().any(|it| is_near(*it, shard));
        let recorded = self.grid.shards().filter(is_wanted).collect();
        // Where a bot starts is drawn for each key alone, so every n-th key is a fair sample of the world.
        let dealt = division.members.iter().skip(part.index).step_by(part.count);
        Share { members: dealt.map(|(member, _)| *member).collect(), recorded, ..share }
    }

    fn share_in(&self, division: &Division, part: Part) -> Share {
        let is_audited = |shard: &ShardId| division.auditors[usize::from(shard.0)] == part.index;
        let audited: Vec<_> = self.grid.shards().filter(is_audited).collect();
        let mine = division.members.iter().filter(|(_, home)| *home == part.index);
        let members: Vec<Member> = mine.map(|(member, _)| *member).collect();
        let mut recorded: BTreeSet<_> = audited.iter().copied().collect();
        if part.count > 1 {
            let haunts: Vec<_> = (0..self.workload.groups.len()).map(|group| self.haunts(group)).collect();
            recorded
                .extend(members.iter().flat_map(|member| haunts[member.group].shards(self, member.place)));
        }
        Share { part, members, audited, recorded: recorded.into_iter().collect() }
    }

    /// Leaves out of a share the logs that are more than `zones` from all of its own and its bots' first places.
    /// A small area that its bots watch from afar stays, or none of their frames could be checked.
    pub fn narrow(&self, share: &mut Share, zones: u16) {
        let places = share.members.iter().filter_map(|member| self.grid.shard_at(member.place));
        let own: BTreeSet<_> =
            places.chain(share.audited.iter().copied()).map(|shard| self.grid.zone(shard)).collect();
        let groups: BTreeSet<_> = share.members.iter().map(|member| member.group).collect();
        let cities =
            groups.into_iter().flat_map(|group| self.haunts(group).cities).map(|area| self.rect(area));
        let watched: BTreeSet<_> =
            cities.filter(|rect| self.is_small(rect)).flat_map(|rect| self.grid.shards_in(rect)).collect();
        share.recorded.retain(|shard| {
            let (x, y) = self.grid.zone(*shard);
            watched.contains(shard) || own.iter().any(|own| own.0.abs_diff(x).max(own.1.abs_diff(y)) <= zones)
        });
    }

    fn is_small(&self, rect: &Rect) -> bool {
        self.grid.shards_in(*rect).nth(SMALL_AREA_ZONES).is_none()
    }

    /// About how many calls each zone gets in all, if the bots stay where they begin.
    pub fn calls_by_zone(&self) -> Vec<f64> {
        let mut calls = vec![0.0; self.grid.zone_count()];
        for member in self.members() {
            let rate: f64 = self.workload.groups[member.group].calls.iter().map(|calls| calls.rate).sum();
            let shard = self.grid.shard_at(member.place).expect("bots are in the world");
            calls[usize::from(shard.0)] += rate * self.workload.duration;
        }
        calls
    }

    /// How many of a group's bots are observers, in all parts together.
    pub fn observers(&self, group: usize) -> usize {
        OBSERVERS.max(self.in_full(group)).min(self.workload.groups[group].count as usize)
    }

    pub fn observer_keys(&self, group: usize) -> Vec<Key> {
        draw_keys(self.keys(group), self.observers(group), &mut self.random(Purpose::Sample, group as u64))
    }

    /// Servers mark the transactions whose positions are multiples of this. That keeps a run to a few million marks.
    pub fn marks_every(&self) -> u64 {
        let observers: usize = (0..self.workload.groups.len()).map(|group| self.observers(group)).sum();
        let calls =
            |group: &Group| f64::from(group.count) * group.calls.iter().map(|it| it.rate).sum::<f64>();
        let rate = self.workload.groups.iter().map(calls).sum::<f64>() / self.bot_count().max(1) as f64;
        let seconds = self.workload.duration.max(100.0) * (rate / USUAL_CALLS_A_SECOND).floor().max(1.0);
        (observers as f64 * seconds / OBSERVER_SECONDS_A_MARK).ceil().max(1.0) as u64
    }

    fn in_full(&self, group: usize) -> usize {
        let wanted = u64::from(IN_FULL.max(self.source.options.in_full.unwrap_or(0)));
        let share = (wanted * u64::from(self.workload.groups[group].count)).div_ceil(self.bot_count().max(1));
        IN_FULL_OF_A_GROUP.max(share as usize)
    }

    fn members(&self) -> Vec<Member> {
        let (mut members, mut ranks) = (Vec::new(), Ranks::default());
        for group in 0..self.workload.groups.len() {
            members.extend(self.keys(group).map(Key).map(|key| Member {
                key,
                group,
                place: self.placement(group, key, &mut ranks).0,
                detail: Detail::Calls,
            }));
            for (rank, key) in self.observer_keys(group).into_iter().enumerate() {
                let detail = if rank < self.in_full(group) { Detail::Everything } else { Detail::Frontiers };
                members[key.0 as usize - 1].detail = detail;
            }
        }
        members
    }

    fn haunts(&self, index: usize) -> Haunts {
        let group = &self.workload.groups[index];
        let mut haunts = Haunts { roam: group.roam, speed: group.speed, ..Haunts::default() };
        haunts.add(group.toward, &group.calls, &group.queries);
        for event in &self.workload.events {
            let EventKind::Bots(cast) = &event.kind else { continue };
            match &cast.change {
                _ if cast.group != group.name => {}
                BotChange::Set { with } => {
                    haunts.roam = haunts.roam.max(with.roam.unwrap_or(0.0));
                    haunts.speed = haunts.speed.max(with.speed.unwrap_or(0.0));
                    haunts.add(
                        with.toward,
                        with.calls.as_deref().unwrap_or(&[]),
                        with.queries.as_deref().unwrap_or(&[]),
                    );
                }
                BotChange::Call { with } => haunts.add_call(&with.action),
                BotChange::Connect {} | BotChange::Disconnect { .. } => {}
            }
        }
        haunts
    }
}

/// Where a group's bots go and look, in metres and zones. Far teleports and followed players are left out.
#[derive(Default)]
struct Haunts {
    roam: f64,
    speed: f64,
    radius: f64,
    toward: Vec<Area>,
    jumps: Vec<Area>,
    cities: Vec<Area>,
}

impl Haunts {
    fn add(&mut self, toward: Option<Area>, calls: &[Schedule], queries: &[Watch]) {
        self.toward.extend(toward);
        calls.iter().for_each(|schedule| self.add_call(&schedule.action));
        for watch in queries {
            match watch.query {
                Query::View { radius, .. } => self.radius = self.radius.max(radius),
                Query::City { area, .. } => self.cities.push(area),
                Query::Inventory {} | Query::Follow { .. } => {}
            }
        }
    }

    fn add_call(&mut self, action: &Action) {
        if let Action::Teleport { area, .. } = action {
            self.jumps.push(*area);
        }
    }

    fn shards(&self, plan: &Plan, place: Point) -> impl Iterator<Item = ShardId> {
        let grow = |rect: Rect, metres: f64| {
            let by = Point::millimetres(metres).unwrap_or(Point::LIMIT_MM);
            Rect { min: Rect::around(rect.min, by).min, max: Rect::around(rect.max, by).max }
        };
        let reach = self.roam.min(self.speed * plan.workload.duration) + self.radius;
        let small = |rect: &Rect| plan.is_small(rect);
        let way = move |to: Rect| Rect {
            min: Point { x: to.min.x.min(place.x), y: to.min.y.min(place.y) },
            max: Point { x: to.max.x.max(place.x), y: to.max.y.max(place.y) },
        };
        let ways = self.toward.iter().map(move |area| grow(way(plan.rect(*area)), self.radius));
        let jumps =
            self.jumps.iter().map(|area| plan.rect(*area)).filter(small).map(move |rect| grow(rect, reach));
        let cities = self.cities.iter().map(|area| plan.rect(*area)).filter(small);
        let near = grow(Rect { min: place, max: place }, reach);
        ways.chain(jumps).chain(cities).chain([near]).flat_map(|rect| plan.grid.shards_in(rect))
    }
}
