//! How a stream that has come with a token leaves a stopped zone that this gateway cannot read.
//!
//! A zone usually leaves the frontier in a frame that reads it. But one that no query touches any more must not hold the
//! stream up (L3), so it leaves at the position that the client has. That is wrong if the results hold a row that only
//! this zone knows of: one that is in transit from it, or is apart from its owner. So every seal says which zones are
//! *entangled* in that way, and a frame that changes which they are has a new seal.

use super::binding::Binding;
use super::{Request, Stream, Workbench};
use crate::Mirrors;
use crate::plan::Selection;
use smallvec::SmallVec;
use zonedb_format::log::Transit;
use zonedb_model::{Frontier, Grid, Place, Row, ShardId, rare};
use zonedb_protocol::Frame;

/// A zone with more rows in transit than this counts as entangled, so that sealing takes little time.
pub(super) const TRANSITS_MAX: usize = 16;

impl Binding {
    /// Whether a row in transit entangles the zone that it has left, for this binding of an aimed selection.
    pub(super) fn may_show(&self, selection: &Selection, Row { id, cells }: &Row, grid: &Grid) -> bool {
        match cells.place() {
            Place::With(owner) => self.target.owner() == Some(owner),
            _ => self.whole_region(selection, grid).is_some_and(|area| {
                selection.reads(*id) && area.holds(*id, cells) && selection.passes_filters(*id, cells)
            }),
        }
    }
}

impl Stream {
    /// Works out which shards are entangled at the frontier.
    pub(super) fn find_entangled(&mut self, mirrors: &dyn Mirrors) {
        let may_have_strays =
            self.may_shrink && self.live.bindings().any(|(_, it)| it.target.owner().is_some());
        let is_entangled = |shard, position| {
            let Some(mirror) = mirrors.mirror(shard).filter(|_| !may_have_strays) else { return true };
            if !mirror.may_have_transits(position) {
                return false;
            }
            let mut transits = mirror.transits_at(position, mirrors.work());
            transits.by_ref().take(TRANSITS_MAX).any(|transit| self.may_show(mirrors, shard, transit))
                || transits.next().is_some()
        };
        let shards =
            self.frontier.iter().filter(|(it, at)| self.frontier.len() > 1 && is_entangled(*it, *at));
        let entangled: SmallVec<_> = shards.map(|(shard, _)| shard).collect();
        if entangled[..] != self.last_seal.entangled[..] {
            self.last_seal.entangled = entangled;
            self.last_seal.outdate();
        }
    }

    /// Whether some result may have this row although it has not arrived.
    fn may_show(&self, mirrors: &dyn Mirrors, from: ShardId, Transit { row, to, seq }: &Transit) -> bool {
        let Some(position) = self.frontier.get(*to) else { return false };
        let is_seen = self.live.bindings().any(|(selection, it)| it.may_show(selection, row, mirrors.grid()));
        is_seen && !mirrors.mirror(*to).is_some_and(|it| it.has_received_at(position, from, *seq))
    }

    /// Returns a frame that changes no result and drops the stopped zones that nothing needs, if there are any.
    pub fn leave_stopped_zones(
        &mut self,
        stopped: &[ShardId],
        request: &Request,
        workbench: &mut Workbench,
    ) -> Option<Frame> {
        let grid = request.mirrors.grid();
        if !self.is_unverified {
            return None;
        }
        if self.reach_searches.is_none() {
            self.pass_lulls(request.mirrors);
            let has_centres = self.find_centres(request.mirrors);
            self.return_before_lulls();
            if !has_centres {
                return None;
            }
        }
        let is_needed = |shard| {
            shard == grid.shared_shard()
                || self.last_seal.entangled.binary_search(&shard).is_ok()
                || self.live.areas(grid).any(|(_, area)| area.overlaps(shard, grid))
                || self
                    .anchors
                    .iter()
                    .any(|it| it.whereabouts.shards(it.row, grid).any(|other| other == shard))
        };
        let mut left = self.frontier.clone();
        left.retain(|shard| stopped.contains(&shard) && !is_needed(shard));
        if left.is_empty() {
            return None;
        }
        self.make_way_for_endings(request.may_drop_results);
        if self.reset.is_some() {
            return None;
        }
        rare!("gateway: a stream leaves a stopped zone without reading it");
        self.discard_work();
        self.return_before_lulls();
        let left: Frontier = self.frontier.iter().filter(|(shard, _)| left.contains(*shard)).collect();
        self.last_seal.outdate();
        self.frontier.retain(|shard| !left.contains(shard));
        self.unchecked.retain(|shard| !left.contains(*shard));
        left.iter().for_each(|(shard, position)| self.floors.raise(shard, position));
        let mut sections = Vec::new();
        let (seal, ended) = (self.seal(request, workbench), self.take_ended(&mut sections));
        Some(Frame { frontier: self.frontier.clone(), left, seal, sections, ended, reset: None })
    }
}
