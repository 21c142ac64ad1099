//! A frame that is being made, possibly over several turns. This is the only state that a stream keeps between them.
//!
//! A draft fixes its end, walks each live selection there, binds the new ones, resolves the shards of the next frontier,
//! and closes each section. If a selection reaches a shard that the end lacks, that shard joins and the draft begins again.
//! The stream does not move until the draft is finished, so discarding one costs the work done, and nothing else.

use super::cut::Cut;
use super::follow::Anchor;
use super::kept::FrontierHash;
use super::part::Part;
use super::reader::{Findings, Reader, Time};
use super::request::Stop;
use super::resolution::Resolution;
use super::scan::Cuts;
use super::steady::Steady;
use super::wants::{Reads, merge};
use super::{Closing, Query, Request, Sighting, Stream, Wait, Workbench, migrations};
use crate::work::Step;
use crate::{Mirrors, Want};
use smallvec::SmallVec;
use zonedb_format::FeedFilter;
use zonedb_format::feed::Since;
use zonedb_model::planted::Bug;
use zonedb_model::{Frontier, Position, RowId, ShardId, Stamp, rare};
use zonedb_protocol::SubscriptionId;

/// A frame takes no further snapshot once it has this many bytes of them. The driver copies a frame in one go.
const SNAPSHOT_BYTES_A_FRAME: usize = 4 << 20;
/// A reset drops every result, so its frame has room for this many snapshots of the largest size.
const SNAPSHOTS_A_RESET: usize = 4;
/// No frame ends within a transaction, so the changes of one may take this many times the size of a snapshot.
const SNAPSHOTS_A_TRANSACTION: usize = 4;

/// What a draft keeps when it begins again.
#[derive(Clone, Default)]
pub struct Terms {
    pub with_snapshots: bool,
    /// The draft only finds out what it lacks, and writes no snapshot.
    pub is_trial: bool,
    /// Why the snapshots are left out, if a draft with them has been tried.
    pub postponed: Vec<Wait>,
    /// The frame has no transaction stamped after this, unless a floor or the start of a mirror is later.
    pub cap: Option<Stamp>,
    /// The mirrors that the frame has been found to read, beyond what its start has.
    pub joining: Vec<Want>,
    /// The rows that it has been found to need searches for.
    pub sought: Vec<RowId>,
}

pub struct Draft {
    /// The stream's frontier, less the shared shard if that cannot be read.
    pub start: Frontier,
    /// Over every shard that the frame reads.
    pub end: Frontier,
    /// The shared shard, if its lag has kept the end short.
    pub held_by: Option<ShardId>,
    /// That of the end's `Cut`.
    pub stands_still: bool,
    /// One for each live query that the frame may concern, and then one for each snapshot.
    pub parts: Vec<Part>,
    /// It is set once every part has been walked.
    pub resolution: Option<Resolution>,
    /// The subscriptions whose results do not fit in a frame.
    pub too_large: Vec<SubscriptionId>,
    /// Whether it has lost a part, whose shards and anchors it may still have.
    pub has_lost_part: bool,
    /// Whether the frame is steady. Its parts then need not have all its queries, or walks.
    is_steady: bool,
    /// If it is: whether a centre takes a step, and the anchors at its end if any has changed.
    pub has_stepped: bool,
    anchors: Option<SmallVec<[Anchor; 1]>>,
    findings: Findings,
    /// Between turns: for each shard of the end, the oldest position that is still to be read, and the feed filter.
    reads: Vec<(ShardId, Position, FeedFilter)>,
}

/// Whether a frame passes any transaction of the shards that it starts with.
pub fn has_moved(start: &Frontier, end: &Frontier) -> bool {
    start.iter().any(|(shard, position)| end.get(shard) != Some(position))
}

impl Draft {
    /// Fixes the end of a frame from `start`, and puts its draft in `slot`.
    pub fn begin<'a>(
        stream: &Stream,
        start: Frontier,
        terms: &mut Terms,
        request: &Request<'a>,
        workbench: &mut Workbench,
        slot: &mut Option<Self>,
    ) -> Result<Cut<'a>, Stop> {
        let (mirrors, shared) = (request.mirrors, request.mirrors.grid().shared_shard());
        let is_held = start.len() < stream.frontier.len();
        let live = stream.live.iter().filter(|query| !(is_held && query.plan.is_shared()));
        let starting =
            stream.starting.due().filter(|it| terms.with_snapshots && stream.shared(mirrors).can_start(it));
        let (mut lowest, mut reads_shared) = (start.clone(), false);
        stream.check_mirrors(&start, mirrors)?;
        let selections =
            starting.clone().flat_map(|it| it.plan.selections.iter().map(|each| (it.subscription.id, each)));
        for (id, selection) in selections {
            let mut found = Vec::new();
            for row in selection.anchors() {
                let Sighting { shard, position, .. } = stream.starting.goal.sightings[row];
                if mirrors.is_late(shard) && stream.must_hold_back(id, shard, request) {
                    return Err(Stop::HoldBack(id, shard));
                }
                let (since, feed_filter) =
                    (Some(Since::Position(position)), selection.feed_filter() | FeedFilter::of_row(*row));
                lowest.raise(shard, position);
                found.push(Want { shard, since, feed_filter });
            }
            mirrors.work().add(Step::Change, 2 * found.len());
            terms.joining.append(&mut found);
        }
        if terms.with_snapshots {
            reads_shared = starting.clone().any(|query| query.plan.is_shared());
            terms.joining.extend(stream.wants_of_sources(mirrors.grid()));
            merge(&mut terms.joining);
        }
        // Those that have come are asked for too, or their mirrors would be dropped while the rest come.
        if !terms.joining.iter().all(|want| mirrors.has(want)) {
            return Err(Wait::Mirrors(terms.joining.clone()).into());
        }
        for want in terms.joining.iter().filter(|want| !start.contains(want.shard)) {
            lowest.raise(want.shard, stream.floors.get(want.shard).unwrap_or_default());
        }
        for (zone, head) in stream.starting.goal.heads.iter().filter(|_| terms.with_snapshots) {
            if lowest.contains(zone) {
                lowest.raise(zone, head);
            }
        }
        // Only a snapshot of a shared table can show a write to one.
        if terms.with_snapshots {
            let (shards, goal) = (lowest.clone(), &stream.starting.goal);
            for shard in shards.shards().filter(|shard| reads_shared || *shard != shared) {
                lowest.raise(shard, goal.answered.get(shard).max(stream.heard.of(shard)).unwrap_or_default());
            }
        }
        let is_awaited = |zone| {
            !Bug::FramesPassLateZones.is_planted()
                && (!Bug::FramesAwaitOnlyAnchors.is_planted() || stream.anchors().any(|(_, it)| it == zone))
        };
        let end = Cut::latest(mirrors, &start, &lowest, terms.cap, is_awaited)?;
        stream.check_held_version(&start, &end, shared)?;
        // A zone that joins may have been heard only up to the frame's start, where nothing reaches it yet.
        if !terms.with_snapshots
            && lowest.len() > start.len()
            && !has_moved(&start, &end.frontier)
            && let Some(closing) = Closing::of(mirrors, &lowest, terms.cap.unwrap_or(Time::END.stamp))
        {
            return Err(Wait::Closing(closing).into());
        }

        let has_references = live.clone().chain(starting.clone()).any(|query| query.plan.has_references);
        let anchor_count =
            if has_references { stream.subscriptions().map(|query| query.anchor_count()).sum() } else { 0 };
        let is_sifted = end.iter().any(|(it, _)| it.feed_filter != FeedFilter::ALL && it.shard != shared);
        let draft = slot.insert(Self {
            end: end.frontier.clone(),
            start,
            held_by: end.held_by,
            stands_still: end.stands_still,
            parts: std::mem::take(&mut workbench.spare_parts),
            resolution: None,
            too_large: Vec::new(),
            has_lost_part: false,
            is_steady: false,
            has_stepped: false,
            anchors: None,
            findings: Findings { anchor_count, is_sifted, ..Findings::default() },
            reads: Vec::new(),
        });
        if is_sifted {
            end.work.add(Step::Change, 2 * (stream.anchors.len() + draft.start.len()));
            draft.findings.mirrors =
                stream.wants(&draft.start, mirrors.grid()).filter(|it| !mirrors.has(it)).collect();
        }
        let keeps_shards =
            !terms.with_snapshots && !stream.may_shrink && draft.start.len() == draft.end.len();
        if keeps_shards && draft.findings.mirrors.is_empty() {
            draft.begin_steadily(stream, live.clone(), &end, request, workbench);
        }
        if !draft.is_steady {
            draft.parts.extend(live.map(|query| Part::new(query, false)));
            draft.parts.extend(starting.map(|query| Part::new(query, true)));
        }
        Ok(end)
    }

    /// If the frame is steady, writes the sections that need no walks, and leaves out the queries that it does not concern.
    #[inline]
    fn begin_steadily<'a, 'q>(
        &mut self,
        stream: &Stream,
        queries: impl Iterator<Item = &'q Query>,
        end: &Cut<'a>,
        request: &Request<'a>,
        workbench: &mut Workbench,
    ) {
        let (mut steady, mut room) = (Steady::new(end, request), request.limits.snapshot_bytes);
        if !steady.survey(stream, &self.start, self.findings.is_sifted) {
            return;
        }
        (self.is_steady, self.findings.anchors_rest) = (true, steady.anchors_rest());
        self.anchors = steady.anchors(stream);
        for query in queries {
            if !steady.concerns(query) {
                for band in &query.bands {
                    let mut kept = band.take();
                    kept.pass([&self.start, &self.end].map(|it| FrontierHash::of(it.iter())), |_| true);
                    band.set(kept);
                }
                continue;
            }
            self.has_stepped |= steady.has_steps(query);
            // A crowd shares the walks of a fixed plan.
            let out = &mut workbench.spare;
            if query.plan.is_fixed || steady.write(query, room, out).is_none() {
                out.clear();
                self.parts.push(Part::new(query, false));
            } else if !out.bytes.is_empty() {
                room -= out.bytes.len();
                self.parts.push(Part::written(query, out.changes, workbench.take_ops()));
            }
        }
    }

    /// Notes what the next turn will need of the mirrors.
    pub fn suspend(&mut self, end: &Cut) {
        rare!("gateway: a frame is continued in a later turn");
        let reads = end.iter().map(|(mirror, position)| {
            let oldest = match (self.start.get(mirror.shard), self.findings.first_join) {
                _ if self.resolution.is_some() => position,
                (Some(start), _) => start,
                (None, join) => {
                    join.unwrap_or(Time::END).position_in(mirror, mirror.history.oldest(), position)
                }
            };
            (mirror.shard, oldest, mirror.feed_filter)
        });
        self.reads = reads.collect();
    }

    /// The frame's end, unless some mirror has lost what the draft has read or has yet to read.
    pub fn resume<'a>(&self, mirrors: &'a dyn Mirrors) -> Option<Cut<'a>> {
        let end = Cut::exactly(mirrors, &self.end)?;
        let is_whole = end.iter().zip(&self.reads).all(|((it, _), (_, oldest, feed_filter))| {
            it.history.oldest() <= *oldest && it.feed_filter.includes(*feed_filter)
        });
        is_whole.then_some(end)
    }

    pub fn reads(&self) -> impl Iterator<Item = (ShardId, Position, FeedFilter)> {
        self.reads.iter().copied()
    }

    /// The memory that its sections hold.
    pub fn bytes(&self) -> usize {
        self.parts.iter().map(Part::bytes).sum()
    }

    /// Whether it has a part for a subscription that the stream lacks.
    pub fn has_ended_part(&self, stream: &Stream) -> bool {
        self.parts.iter().any(|part| part.query_in(stream).is_none())
    }

    /// Leaves out a subscription.
    pub fn remove(&mut self, id: SubscriptionId) {
        self.parts.retain(|part| part.id != id);
        self.too_large.retain(|other| *other != id);
        self.has_lost_part = true;
    }

    /// Leaves these snapshots for a later frame.
    fn put_off(&mut self, ids: &[SubscriptionId]) {
        self.parts.retain(|part| !(part.is_snapshot && ids.contains(&part.id)));
        self.has_lost_part |= !ids.is_empty();
    }

    /// Works until the draft is finished.
    pub fn proceed<'a>(
        &mut self,
        stream: &Stream,
        end: &Cut<'a>,
        &Terms { cap, is_trial, .. }: &Terms,
        request: &Request<'a>,
        workbench: &mut Workbench,
    ) -> Result<(), Stop> {
        let is_written = self.is_steady && self.parts.iter().all(Part::is_written);
        if self.resolution.is_none() {
            if !is_written {
                self.walk(stream, end, cap, request, workbench)?;
            }
            self.resolution = Some(match self.is_steady {
                true => {
                    Resolution { frontier: self.end.clone(), anchors: self.anchors.take(), may_shrink: false }
                }
                false => Resolution::new(stream, self, end, request.mirrors.grid())?,
            });
            migrations::check_live_queries(stream, end, self, request.mirrors.grid())
                .and_then(|()| self.findings.unknown_aim.take().map_or(Ok(()), Err))
                .map_err(|wait| with_closing(wait, end, request))?;
            if stream.anchor_count() > 1 {
                request.check_budget()?;
            }
        }
        if is_written || is_trial { Ok(()) } else { self.close(stream, end, request, workbench) }
    }

    fn walk<'a>(
        &mut self,
        stream: &Stream,
        end: &Cut<'a>,
        cap: Option<Stamp>,
        request: &Request<'a>,
        workbench: &mut Workbench,
    ) -> Result<(), Stop> {
        let grid = request.mirrors.grid();
        // Snapshots come first, since they wait most often, and find that out cheaply.
        let first_snapshot = self.parts.partition_point(|part| !part.is_snapshot);
        let mut room = self.room(false, stream, request);
        for index in (first_snapshot..self.parts.len()).chain(0..first_snapshot) {
            let part = &mut self.parts[index];
            if part.is_walked() {
                continue;
            }
            let reader =
                &mut Reader { stream, request, start: &self.start, end, cap, findings: &mut self.findings };
            room += part.bytes();
            let known = (reader.findings.mirrors.len(), reader.findings.rows.len());
            let result = part.walk(stream.query(part), reader, room, workbench);
            if part.is_snapshot {
                let lacking = reader.findings.mirrors[known.0..].iter().map(|want| want.shard);
                let stuck =
                    reader.findings.rows[known.1..].iter().filter_map(|row| stream.starting.stuck.get(row));
                let mut late = lacking.filter(|shard| request.mirrors.is_late(*shard)).chain(stuck.copied());
                if let Some(zone) = late.find(|shard| stream.must_hold_back(part.id, *shard, request)) {
                    return Err(Stop::HoldBack(part.id, zone));
                }
            }
            match result {
                Err(Stop::TooLarge) if stream.stride == 0 => {
                    let id = part.id;
                    self.remove(id);
                    self.too_large.push(id);
                    return self.walk(stream, end, cap, request, workbench);
                }
                // What the walk has found after its first lack may not be true of the frame that is made in the end.
                Err(Stop::Wait(_)) if reader.is_probing() => break,
                result => result?,
            }
            room = room.saturating_sub(part.bytes());
            if index >= first_snapshot && index + 1 == self.parts.len() && !reader.is_probing() {
                let waiting = stream.check_row_transfers(end, &self.parts);
                self.put_off(&waiting.map_err(|wait| with_closing(wait, end, request))?);
                let waiting = migrations::check_snapshots(stream, end, &self.parts, grid);
                self.put_off(&waiting.map_err(|wait| with_closing(wait, end, request))?);
            }
            request.check_budget()?;
        }
        let (rows, mut wants) =
            (std::mem::take(&mut self.findings.rows), std::mem::take(&mut self.findings.mirrors));
        if rows.is_empty() && wants.is_empty() {
            return self.check_anchor_count(stream, request);
        }
        // A mirror is asked for once, with all that the queries will read in it.
        let anchors = Resolution::anchors_of(&self.parts);
        let reads = Reads::new(self.parts.iter().flat_map(|part| part.bindings(stream)), &anchors, grid);
        merge(&mut wants);
        end.work.add(Step::Change, 2 * (anchors.len() + wants.len()));
        wants.iter_mut().for_each(|want| want.feed_filter = want.feed_filter | reads.filter(want.shard));
        Err(Stop::Lacks { mirrors: wants, rows })
    }

    /// Only at the frame's end do all queries stand at one time, so only there can their followed rows be added up.
    fn check_anchor_count(&self, stream: &Stream, request: &Request) -> Result<(), Stop> {
        if self.findings.anchor_count <= request.limits.anchors {
            return Ok(());
        }
        let count = |part: &Part| part.bindings(stream).flat_map(|(it, binding)| binding.anchors(it)).count();
        let grown = self.parts.iter().rfind(|part| count(part) > stream.query(part).anchor_count());
        grown.map_or(Ok(()), |part| Err(Wait::TooManyRows(part.id).into()))
    }

    /// Writes the rows that enter and leave each result, and the snapshots.
    #[inline(never)]
    fn close(
        &mut self,
        stream: &Stream,
        end: &Cut,
        request: &Request,
        workbench: &mut Workbench,
    ) -> Result<(), Stop> {
        let frontier = &self.resolution.as_ref().expect("the shards have been resolved").frontier;
        let is_reshaped = self.start.len() != self.end.len() || frontier.len() != self.end.len();
        let reshaped = is_reshaped.then(|| {
            let mut before = self.end.clone();
            before.retain(|shard| self.start.contains(shard));
            [end.back_to(&before), end.back_to(frontier)]
        });
        let (before, after) = reshaped.as_ref().map_or((end, end), |[before, after]| (before, after));
        let cuts = Cuts { before, after, is_reshaped, grid: request.mirrors.grid() };
        let (mut index, mut has_worked) = (0, false);
        while let Some(part) = self.parts.get(index) {
            let (id, is_snapshot, query) = (part.id, part.is_snapshot, stream.query(part));
            if self.parts[index].is_closed(query, cuts) {
                index += 1;
                continue;
            }
            // A large snapshot may need a whole frame's room. It is the first of a later frame, with all that follow it.
            let taken: usize = self.parts[..index].iter().filter(|it| it.is_snapshot).map(Part::bytes).sum();
            let may_wait = is_snapshot && taken > 0 && !stream.awaits_snapshots();
            if std::mem::replace(&mut has_worked, true) && request.is_spent() {
                return Err(Stop::Budget);
            }
            let room = self.room(is_snapshot, stream, request) + self.parts[index].bytes();
            let result = match may_wait && taken >= SNAPSHOT_BYTES_A_FRAME {
                true => Err(Stop::TooLarge),
                false => self.parts[index].close(
                    query,
                    cuts,
                    if is_snapshot { room.min(request.limits.snapshot_bytes) } else { room },
                    request,
                    workbench,
                ),
            };
            match result {
                Err(Stop::TooLarge) if may_wait => {
                    (_, self.has_lost_part) = (self.parts.truncate(index), true)
                }
                Err(Stop::TooLarge) if is_snapshot || stream.stride == 0 => {
                    self.remove(id);
                    self.too_large.push(id);
                    // A listener's part has gone too.
                    index = 0;
                }
                result => result?,
            }
        }
        Ok(())
    }

    /// How many more bytes of snapshots, or of changes, the frame may have. Each kind has its own allowance.
    fn room(&self, is_snapshot: bool, stream: &Stream, request: &Request) -> usize {
        let taken = self.parts.iter().filter(|part| part.is_snapshot == is_snapshot).map(Part::bytes).sum();
        let times = match is_snapshot {
            true if stream.awaits_snapshots() => SNAPSHOTS_A_RESET,
            false if stream.stride == 0 => SNAPSHOTS_A_TRANSACTION,
            _ => 1,
        };
        request.limits.snapshot_bytes.saturating_mul(times).saturating_sub(taken)
    }
}

/// What a draft waits for may have been heard already, and be later than some zone of its end.
fn with_closing(wait: Wait, end: &Cut, request: &Request) -> Stop {
    let closing = Closing::of(request.mirrors, &end.frontier, Time::END.stamp);
    Stop::Wait(closing.map(Wait::Closing).into_iter().chain([wait]).collect())
}
