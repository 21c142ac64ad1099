//! Holds the token that a stream began with against the mirrors.
//!
//! A seal may be a second older than the frontier that the client claims with it. That frontier must be consistent, be
//! within the seal's horizon, and have the sealed state. The rest of the bindings is then read from the mirrors at that
//! frontier, so a resume needs no earlier history, and a client that lies sees only what its queries showed there.
//!
//! Nor does an authentic seal prove that the logs have what it says. A world that has been put back to an earlier
//! copy of its folders keeps its history's id and its secret, and then fills the same positions with other transactions.
//! Those are later than the seal's horizon or, if they only close time, may be earlier than the seal.
//! Until it has, only a shard's writer can tell a position that is ahead of its log from one that is ahead of a mirror.

use super::binding::Target;
use super::cut::Cut;
use super::follow::{Anchor, Whereabouts, find_all};
use super::live::LiveQueries;
use super::nearest::Nearest;
use super::request::Stop;
use super::site::site_of;
use super::token::SEAL_LASTS;
use super::{Query, Request, Stream, Wait};
use crate::Mirrors;
use crate::mirror::Mirror;
use crate::work::Step;
use zonedb_model::{Cells, Frontier, Grid, Position, ShardId, rare};
use zonedb_protocol::{Reset, SubscriptionId};

/// The search for the last row of one selection of a resumed subscription.
pub struct ReachSearch {
    subscription: SubscriptionId,
    selection: usize,
    search: Nearest,
}

fn reach_searches(query: &Query, grid: &Grid) -> impl Iterator<Item = ReachSearch> {
    let selections = query.aimed().enumerate();
    selections.filter(|(_, (it, _))| it.nearest().is_some()).map(|(selection, (it, binding))| {
        let search = Nearest::new(it, binding.target.region(), grid);
        ReachSearch { subscription: query.subscription.id, selection, search }
    })
}

/// Has the next frame complete the bindings of a query that joins at the frontier, as it would those of a true token.
pub(super) fn search_reaches_of(stream: &mut Stream, query: &Query, grid: &Grid) {
    stream.is_unverified = true;
    stream.reach_searches.get_or_insert_default().extend(reach_searches(query, grid));
}

/// A question to a shard's writer about where its log ends.
pub struct Doubt {
    /// The furthest that the client claimed to have seen when it was asked.
    seen: Position,
    /// The latest answer that the client has had from that shard since.
    answered: Position,
}

impl Doubt {
    pub fn note_answer(&mut self, position: Position) {
        self.answered = self.answered.max(position);
    }
}

impl LiveQueries {
    /// Reads the anchors' points, and the values of filters' columns.
    /// Returns whether each is where the seal says, and the columns name what it says.
    fn find_anchors(&mut self, anchors: &mut [Anchor], start: &Cut) -> bool {
        let place = |anchor: &Anchor| match anchor.whereabouts {
            Whereabouts::Gone(shard) => (anchor.row, Whereabouts::Held(shard)),
            at => (anchor.row, at),
        };
        let values = find_all(anchors.iter().map(place), start);
        anchors
            .iter_mut()
            .for_each(|it| *it = Anchor::new(it.row, it.whereabouts, values.get(&it.row).copied()));
        let is_as_sealed =
            |it: &Anchor| matches!(it.whereabouts, Whereabouts::Gone(_)) != values.contains_key(&it.row);
        let read = |row, _| -> Result<Option<&Cells>, ()> {
            let index = anchors.binary_search_by_key(&row, |anchor| anchor.row);
            index.map(|_| values.get(&row).copied()).map_err(drop)
        };
        let mut bindings = self.iter_mut().flat_map(|it| it.plan.selections.iter().zip(&mut it.bindings));
        anchors.iter().all(is_as_sealed)
            && bindings.all(|(selection, binding)| {
                let found =
                    selection.resolve(None, read).ok().filter(|it| it.as_ref() == binding.named.as_deref());
                found.map(|found| binding.named = found.map(Into::into)).is_some()
            })
    }
}

impl Stream {
    /// Whether to ask a shard's writer for its head, because the client has seen beyond the mirror's. Once is enough,
    /// since only what a client comes with can be false.
    pub fn begin_doubt(&mut self, shard: ShardId, mirrored: Position) -> bool {
        let seen = self.seen_of(shard).filter(|seen| *seen > mirrored);
        let Some(seen) = seen.filter(|_| !self.doubts.contains_key(&shard)) else { return false };
        self.doubts.insert(shard, Doubt { seen, answered: Position(0) });
        true
    }

    /// The question got no answer, and may be asked again.
    pub fn forget_doubt(&mut self, shard: ShardId) {
        self.doubts.remove(&shard);
    }

    /// Takes the writer's answer, and returns whether that changes anything. A token that is ahead of the log is
    /// disowned. Only then are the floors and answers that came with it given up too, since no other client may go back (S1).
    pub fn end_doubt(&mut self, shard: ShardId, head: Position) -> bool {
        let Some(&Doubt { seen, answered }) = self.doubts.get(&shard) else { return false };
        let is_false = |it: Position| it > head && it <= seen;
        if self.frontier.get(shard).is_some_and(is_false) {
            self.disown_token();
        }
        if !self.is_disowned {
            return false;
        }
        for claims in [&mut self.floors, &mut self.answered] {
            if claims.get(shard).is_some_and(is_false) {
                claims.set(shard, head.max(answered));
            }
        }
        self.discard_work();
        true
    }

    /// Completes the bindings that a token has brought. Fails with `Wait::FalseToken` if the logs disagree with it.
    #[inline]
    pub(super) fn verify_token(&mut self, start: &Frontier, request: &Request) -> Result<(), Stop> {
        if !self.unchecked.is_empty() {
            self.check_stamps(start, request.mirrors)?;
        }
        if self.is_unverified { self.bind_at(start, request) } else { Ok(()) }
    }

    /// Holds each of the token's positions against its horizon, before the first frame that reads that shard.
    fn check_stamps(&mut self, start: &Frontier, mirrors: &dyn Mirrors) -> Result<(), Wait> {
        let mut due = start.clone();
        due.retain(|shard| self.unchecked.binary_search(&shard).is_ok());
        for (mirror @ &Mirror { shard, .. }, position) in self.readable_cut(&due, mirrors)?.iter() {
            let horizon = self.last_seal.horizons.of(shard, mirrors.grid());
            let least_stamp = match self.lulled.get(shard) {
                Some(claimed) => mirror.lull_since(claimed).map(|lull| lull.stamp),
                None => Some(mirror.history.stamp_at(position)),
            };
            if least_stamp.is_none_or(|it| it > horizon) {
                return Err(Wait::FalseToken);
            }
        }
        self.unchecked.retain(|shard| !due.contains(*shard));
        Ok(())
    }

    fn bind_at(&mut self, start: &Frontier, request: &Request) -> Result<(), Stop> {
        let (mirrors, grid) = (request.mirrors, request.mirrors.grid());
        let cut = self.readable_cut(start, mirrors)?;
        if self.reach_searches.is_none() {
            if !(self.live.find_anchors(&mut self.anchors, &cut)
                && self.find_centres(mirrors)
                && self.could_be_at(&cut, grid))
            {
                return Err(Wait::FalseToken.into());
            }
            let searches = self.live.iter().flat_map(|query| reach_searches(query, grid));
            self.reach_searches = Some(searches.collect());
            // A view may have moved out of what was mirrored for it.
            self.readable_cut(start, mirrors)?;
        }
        let searches = self.reach_searches.get_or_insert_default();
        while let Some(ReachSearch { subscription, selection: index, search }) = searches.last_mut() {
            if let Some(query) = self.live.iter_mut().find(|it| it.subscription.id == *subscription) {
                let selection = &query.plan.selections[*index];
                let aimed = query.bindings[*index].aimed(selection);
                while !search.step(aimed, &cut, grid, Step::Lookup.within(request.longest_budget)) {
                    request.check_budget()?;
                }
                query.bindings[*index].set_reach(selection, search.rim().last().flatten(), grid);
            }
            searches.pop();
            request.check_budget()?;
        }
        (self.is_unverified, self.reach_searches) = (false, None);
        Ok(())
    }

    /// The cut at `start`, once the mirrors have all that the queries read there.
    fn readable_cut<'a>(&self, start: &Frontier, mirrors: &'a dyn Mirrors) -> Result<Cut<'a>, Wait> {
        self.check_mirrors(start, mirrors)?;
        let wants: Vec<_> = self.wants(start, mirrors.grid()).collect();
        mirrors.work().add(Step::Lookup, wants.len() + self.anchors.len());
        if !wants.iter().all(|want| mirrors.has(want)) {
            return Err(Wait::Mirrors(wants));
        }
        let is_late =
            |(shard, position): &(_, _)| mirrors.mirror(*shard).is_some_and(|it| it.head() < *position);
        if let Some((shard, _)) = start.iter().find(is_late) {
            return Err(Wait::Progress(shard));
        }
        Ok(Cut::exactly(mirrors, start).expect("every mirror can be read there"))
    }

    /// Moves each view that goes with a row to where that row is at the frontier. Returns whether all could be read.
    /// It needs no mirrors but those of these rows.
    pub(super) fn find_centres(&mut self, mirrors: &dyn Mirrors) -> bool {
        let grid = mirrors.grid();
        let site_of_row = |row| {
            let index = self.anchors.binary_search_by_key(&row, |anchor| anchor.row).ok()?;
            let whereabouts = self.anchors[index].whereabouts;
            if let Whereabouts::Gone(_) = whereabouts {
                return Some(None);
            }
            let shards = whereabouts.shards(row, grid).map(|it| Some((it, self.frontier.get(it)?)));
            let cut = Cut::exactly(mirrors, &shards.collect::<Option<_>>()?)?;
            whereabouts.find(row, &cut).map(|cells| site_of(Some(cells)))
        };
        let mut bindings =
            self.live.iter_mut().flat_map(|it| it.plan.selections.iter().zip(&mut it.bindings));
        bindings.all(|(selection, binding)| {
            let selection = binding.aimed(selection);
            let Some((row, _)) = selection.walks_with() else { return true };
            let target = site_of_row(row).map(|site| Target::new(selection, |_| site, None, &[], grid));
            target.map(|target| binding.target = target).is_some()
        })
    }

    /// Whether a frame could have ended at `start` without a new seal.
    fn could_be_at(&self, start: &Cut, grid: &Grid) -> bool {
        let reaches_seal = |(mirror, position): (&Mirror, _)| {
            mirror.history.stamp_at(position).0 + SEAL_LASTS >= self.last_seal.horizons.latest().0
        };
        let is_too_early = self.last_seal.is_dated
            && start.frontier.len() == self.frontier.len()
            && !start.iter().any(reaches_seal);
        !is_too_early
            && self
                .live
                .areas(grid)
                .flat_map(|(_, area)| area.zones(grid))
                .all(|zone| start.frontier.contains(zone))
            && start.iter().all(|(mirror, position)| {
                let is_met = |other| {
                    start.frontier.get(other).is_none_or(|has| mirror.dependency_at(position, other) <= has)
                };
                // Either list may have hundreds of shards.
                start.work.add(Step::Change, mirror.dependencies().len().min(start.frontier.len()));
                match mirror.dependencies().len() < start.frontier.len() {
                    true => mirror.dependencies().all(is_met),
                    false => start.frontier.shards().all(is_met),
                }
            })
    }

    /// After `Wait::FalseToken`. The token's positions mean nothing here, so the snapshot need not pass them.
    pub fn disown_token(&mut self) {
        rare!("gateway: a token is of transactions that the logs lack");
        (self.frontier, self.last_seal.horizons) = Default::default();
        self.is_disowned = true;
        self.reset(Reset::BadToken);
    }
}
