//! Which nodes hold each group, and which of them writes.
//!
//! A round builds a [`Layout`] from the map and the news, improves it a little, and proposes what differs.
//! - No two of a group's replicas are ever put on one machine.
//! - A group is changed only while it has a writer, who alone can carry the change out.
//! - A node shares groups with few others, since it exchanges heartbeats with each.

mod heat;
mod replicas;
mod rescue;
mod weights;
mod writers;

use crate::Settings;
use crate::news::{Health, Load, News};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use weights::{Standing, Weights};
use zonedb_format::map::{Edit, Group, Map, Member, Placement};
use zonedb_model::{FastMap, Moment, NodeId, ReplicaId};

/// A writer that was moved to spread the load stays for this long, whatever the load does,
const WRITER_RESTS_FOR: Duration = Duration::from_secs(30);
/// or for this long if its node lags.
const SHORT_REST: Duration = Duration::from_secs(5);
/// A shard that was copied for its heat is not copied again for this long merely to even out the counts of replicas.
const COPY_RESTS_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Placer {
    /// When each of the writers that are resting was moved.
    moved_at: FastMap<Group, Moment>,
    /// The same for the shards that were copied for their heat.
    copied_at: FastMap<Group, Moment>,
    weights: Weights,
}

impl Placer {
    /// From 0 to 1, once the node has reported.
    pub fn weight(&self, node: NodeId) -> Option<f64> {
        Some(self.weights.of(node)?.weight)
    }

    pub fn plan(&mut self, now: Moment, map: &Map, news: &News, settings: &Settings) -> Vec<Edit> {
        self.moved_at.retain(|_, moved| now - *moved < WRITER_RESTS_FOR);
        self.copied_at.retain(|_, copied| now - *copied < COPY_RESTS_FOR);
        let health = |node| news.health(now, node, settings.repair_after);
        let mut layout = Layout::new(map, health, |group, placement| {
            let news = news.group(now, group)?;
            let arrived = |(replica, _): &(ReplicaId, NodeId)| news.voters.contains(replica);
            // If a change was taken back, a writer that had not heard so may have gone on with it after its report.
            let was_taken_back = placement.replicas.iter().all(|(replica, _)| *replica != placement.newest);
            Some(Activity {
                writer: news.writer,
                load: news.load,
                lasting_load: news.lasting_load,
                settled: news.voters.len() == placement.replicas.len()
                    && placement.replicas.iter().all(arrived)
                    && (!was_taken_back || news.map_version >= map.version),
                rested_for: self.moved_at.get(&group).map(|moved| now - *moved),
                was_copied: self.copied_at.contains_key(&group),
            })
        });
        self.weights.update(now, news, &layout.loads());
        for (node, site) in &mut layout.sites {
            site.standing = self.weights.of(*node).unwrap_or_default();
            site.writes_badly = news.writes_badly(*node) || site.standing.weight == 0.0;
            site.has_slow_disk = news.has_slow_disk(now, *node);
        }
        layout.repair();
        layout.spread_replicas(settings.hot_load);
        self.copied_at.extend(layout.spread_heat(settings.hot_load).into_iter().map(|group| (group, now)));
        layout.evacuate_writers();
        let reservations = layout.rescue_heavy_writers(settings.hot_load);
        for group in layout.spread_writers(&reservations) {
            self.moved_at.insert(group, now);
        }
        let changed =
            layout.slots.into_iter().filter(|slot| map.placement_of(slot.group) != Some(&slot.placement));
        changed.map(|slot| Edit::Placement(slot.group, slot.placement)).collect()
    }
}

/// Evens out a map that nobody has acted on yet, so that a new cluster has nothing to move.
pub fn settle(map: &mut Map) {
    loop {
        let idle = |_, placement: &Placement| {
            Some(Activity {
                writer: placement.writer,
                load: Load::default(),
                lasting_load: Load::default(),
                settled: true,
                rested_for: None,
                was_copied: false,
            })
        };
        let mut layout = Layout::new(map, |_| Health::Well, idle);
        if layout.spread_replicas(f64::INFINITY) == 0 && layout.spread_writers(&[]).is_empty() {
            return;
        }
        for Slot { group, mut placement, .. } in layout.slots {
            placement.leaving.clear();
            placement.newest = ReplicaId(placement.replicas.len() as u64);
            placement.replicas.iter_mut().zip(1..).for_each(|((replica, _), id)| *replica = ReplicaId(id));
            map.edit(Edit::Placement(group, placement));
        }
    }
}

struct Layout<'a> {
    sites: BTreeMap<NodeId, Site<'a>>,
    slots: Vec<Slot>,
}

/// A node, and what it has been given. The directory's replicas are too light to count.
struct Site<'a> {
    member: &'a Member,
    health: Health,
    /// It takes replicas, but writers only as a last resort. It is slow, or its clock is wrong, so that ticks would wait
    /// out the periods that they had run there.
    writes_badly: bool,
    has_slow_disk: bool,
    standing: Standing,
    replicas: usize,
    /// The replicas that it is being sent, or is sending as their writer.
    copying: usize,
    /// How many shards it shares with each other node.
    peers: FastMap<NodeId, usize>,
}

struct Slot {
    group: Group,
    placement: Placement,
    /// `None` without a writer.
    activity: Option<Activity>,
}

#[derive(Clone, Copy)]
struct Activity {
    writer: NodeId,
    load: Load,
    lasting_load: Load,
    /// Its voters are those of its placement.
    settled: bool,
    /// The time since its writer was moved to spread the load, while that writer rests.
    rested_for: Option<Duration>,
    /// It has lately been copied for its heat.
    was_copied: bool,
}

impl Site<'_> {
    fn takes(&self, group: Group) -> bool {
        self.health == Health::Well && self.admits(group)
    }

    fn admits(&self, group: Group) -> bool {
        !self.member.draining && self.member.holds.admits(group)
    }
}

impl<'a> Layout<'a> {
    fn new(
        map: &'a Map,
        health: impl Fn(NodeId) -> Health,
        activity: impl Fn(Group, &Placement) -> Option<Activity>,
    ) -> Self {
        let site = |(id, member): (&NodeId, &'a Member)| {
            (
                *id,
                Site {
                    member,
                    health: health(*id),
                    writes_badly: false,
                    has_slow_disk: false,
                    standing: Standing::default(),
                    replicas: 0,
                    copying: 0,
                    peers: FastMap::default(),
                },
            )
        };
        let mut layout = Self { sites: map.nodes.iter().map(site).collect(), slots: Vec::new() };
        for (group, placement) in map.groups() {
            let mut slot = Slot { group, placement: placement.clone(), activity: activity(group, placement) };
            if slot.activity.is_some_and(|activity| activity.settled) {
                slot.placement.leaving.clear();
            }
            layout.slots.push(slot);
            layout.count(layout.slots.len() - 1, 1);
        }
        layout
    }

    /// Adds a slot to its nodes' counts, or with -1 takes it off them.
    fn count(&mut self, index: usize, sign: isize) {
        let Slot { group, placement, activity } = &self.slots[index];
        let add = |count: &mut usize| *count = count.wrapping_add_signed(sign);
        // A copy to a node that has gone silent costs nothing, and must not hold up the others.
        if let Some(activity) = activity
            && !placement.leaving.is_empty()
            && let Some((_, newcomer)) = placement.replicas.last()
            && self.sites[newcomer].health == Health::Well
        {
            for node in BTreeSet::from([*newcomer, activity.writer]) {
                self.sites.entry(node).and_modify(|site| add(&mut site.copying));
            }
        }
        for (_, node) in placement.replicas.iter().filter(|_| *group != Group::Directory) {
            let site = self.sites.get_mut(node).expect("a placement names only members");
            add(&mut site.replicas);
            for (_, peer) in placement.replicas.iter().filter(|(_, peer)| peer != node) {
                add(site.peers.entry(*peer).or_default());
                if site.peers[peer] == 0 {
                    site.peers.remove(peer);
                }
            }
        }
    }
}
