//! Binds a selection anew when its centre moves, its owner travels or one of its columns changes.

use super::super::Wait;
use super::super::area::Region;
use super::super::band::Band;
use super::super::binding::{Binding, Keys, Target};
use super::super::cut::{Cut, counted_marks};
use super::super::follow::{Anchor, Trace, Whereabouts, find_all};
use super::super::kept::check_rim;
use super::super::reader::{Reader, Time};
use super::super::request::Stop;
use super::state::Followed;
use super::{Context, Walk};
use crate::Broken;
use crate::mirror::{Clue, Event, Kind, Mirror};
use crate::plan::{Resolved, Selection};
use crate::ring::Ring;
use crate::work::Step;
use smallvec::SmallVec;
use std::cell::OnceCell;
use std::sync::Arc;
use zonedb_format::FeedFilter;
use zonedb_model::planted::Bug;
use zonedb_model::schema::{Field, MinRevision};
use zonedb_model::{Cells, Position, Rect, RowId, Value, rare};

/// A row that decides what a selection is about.
pub struct BindingRow {
    pub anchor: Anchor,
    /// Its next change that matters to the selection, with that change's position and the row after that.
    next: Option<(Time, Position, Trace, Anchor)>,
}

impl BindingRow {
    pub fn next_time(&self) -> Time {
        self.next.map_or(Time::END, |(time, ..)| time)
    }

    /// Looks for the row's next change that matters after `time`. Returns whether it has passed over any other.
    fn look_ahead(&mut self, time: Time, selection: &Selection, reader: &Reader) -> bool {
        let (row, mut has_changed) = (self.anchor.row, false);
        let shard = self.anchor.whereabouts.next_in(row, reader.request.mirrors.grid());
        let is_readable = reader.end.get(shard).is_some_and(|(mirror, _)| mirror.feed_filter.passes(row));
        self.next = None;
        if !is_readable || self.anchor.is_ignored() {
            return false;
        }
        let columns =
            || selection.references().flat_map(|it| &it.columns).filter(|(table, ..)| *table == row.table());
        let (Mirror { history, .. }, upto) = reader.end.at(shard);
        let mut hits = history.hits(reader.position(shard, time), upto);
        while let Some(mark) = hits.next(&Clue::Row(row), reader.end.work) {
            if mark.id != row {
                continue;
            }
            let event = hits.event();
            let next = Anchor::after(mark, event);
            let rebinds = next.site() != self.anchor.site() && selection.has_moving_centre()
                || next.whereabouts == self.anchor.whereabouts
                    && columns().any(|(_, column, min_revision)| alters(event, column, *min_revision));
            if next.whereabouts != self.anchor.whereabouts || rebinds && !Bug::FramesPassPivots.is_planted() {
                self.next = Some((Time::of(event), event.at.position, Trace::after(event), next));
                break;
            }
            (self.anchor, has_changed) = (next, true);
        }
        has_changed
    }
}

/// Whether an update gives a column another value. It decodes the column only if the update has written it.
fn alters(update: &Event, column: &Field, min_revision: Option<MinRevision>) -> bool {
    if let Some((min, (old, new))) =
        min_revision.and_then(|min| Some((min, update.old().zip(update.new.as_ref())?)))
        && !min.admits(old.view())
    {
        return min.admits(new.view());
    }
    update.changed.contains(column.id)
        && update.old().map(|it| column.read(it)) != update.new.as_ref().map(|it| column.read(it))
}

impl Walk {
    /// Begins the walk of a live selection from the frame's start, with the band that the last frame left it.
    #[inline]
    pub fn start(&mut self, selection: &Selection, band: Option<Box<Band>>, reader: &Reader) {
        if let Some(rim) = band.as_deref().and_then(Band::rim) {
            rim.prefetch();
            if cfg!(debug_assertions) {
                let cut = reader.end.back_to(reader.start).into_room(self.base.target.room());
                check_rim(rim, self.base.aimed(selection), &cut, reader.request.mirrors.grid());
            }
            (self.watched, self.ring) = (rim.bounds(reader.request.mirrors.grid()), rim.ring());
        }
        let (binding, rows) = (&self.base, &mut self.binding_row);
        let anchor = |row| reader.end.work.expect(reader.stream.anchor(row), Broken::NoSuchAnchor);
        if let Target::Keys(keys) = &binding.target {
            reader.end.work.add(Step::Change, 2 * keys.len());
            let anchors = keys.iter().filter_map(|row| anchor(*row));
            anchors.for_each(|anchor| self.keys.push(Followed { anchor, changed: Time::START }));
        }
        reader.end.work.add(Step::Change, 2);
        let read = binding.named.as_ref().map_or(&[][..], |named| &named.through);
        for &row in read
            .iter()
            .chain(&binding.aimed(selection).walks_with().map(|(row, _)| row).or(binding.target.owner()))
        {
            if rows.iter().all(|other| other.anchor.row != row) {
                rows.extend(anchor(row).map(|anchor| BindingRow { anchor, next: None }));
            }
        }
        for row in rows.iter_mut().filter(|_| !reader.findings.anchors_rest) {
            self.has_moved |= row.look_ahead(self.cursor, selection, reader);
        }
        self.band = band;
    }

    /// Binds the selection as of just after `time`, except for its last row. After `Stop::Budget` it may be called again.
    pub fn rebind(&mut self, time: Time, cx: &mut Context) -> Result<(), Stop> {
        let (selection, grid, cut) = (cx.selection, cx.reader.request.mirrors.grid(), OnceCell::new());
        self.has_moved = true;
        self.move_binding_rows(time, cx)?;
        if let Some(region) = self.step_within_zones(cx) {
            self.binding.target = Target::Area(region);
            return Ok(());
        }
        self.is_stirred = true;
        let mut in_use = SmallVec::<[RowId; 4]>::new();
        let named = self.resolve_columns(time, &cut, cx)?;
        in_use.extend(named.iter().flat_map(|it| it.through.iter().copied()));
        let aimed = named.as_ref().and_then(|it| it.aimed.as_deref()).unwrap_or(selection);
        let mut centre = None;
        if let Some((row, _)) = aimed.walks_with() {
            centre = self.bind_by(row, time, &cut, cx)?.and_then(|anchor| anchor.site());
            in_use.push(row);
        }
        let keys = named.as_ref().map_or(&[][..], |it| &it.keys);
        let target = Target::new(aimed, |_| centre, self.binding.target.region().reach(), keys, grid);
        let mut next = Binding { target, cutoff: self.binding.cutoff.clone(), named: named.map(Arc::new) };
        let count = |binding: &Binding| binding.anchors(selection).count();
        let others = cx.reader.findings.anchor_count.saturating_sub(count(&self.binding));
        // The earlier queries stand at the frame's end and the later ones at its start, and each time has the whole limit.
        let times = if time == Time::END { 1 } else { 3 };
        if next.named.is_some() && others + count(&next) > times * cx.reader.request.limits.anchors {
            return Err(Wait::TooManyRows(cx.subscription).into());
        }
        in_use.extend(next.target.owner());
        next.target = self.reach_target(&next, time, &cut, cx)?;
        cx.reader.findings.anchor_count = others + count(&next);
        self.binding_row.retain(|it| in_use.contains(&it.anchor.row));
        if next.named.is_some() && selection.is_filtered {
            self.once_named.extend(next.target.rows());
        }
        if next.target.room() != self.binding.target.room() {
            rare!("gateway: a view passes through a room's wall");
            // Points tell no two rooms apart, so this says what a long step would: the client may lack any row.
            (self.band, self.ring.inner) = (None, -1.0);
        }
        if next.filters_otherwise_than(&self.binding) {
            rare!("gateway: a filter's column changes");
            self.band = None;
        }
        self.binding = next;
        if let Target::Keys(_) = self.binding.target {
            for index in 0..self.keys.len() {
                let Anchor { row, whereabouts, .. } = self.keys[index].anchor;
                for shard in
                    whereabouts.shards(row, grid).filter(|shard| cx.reader.end.frontier.contains(*shard))
                {
                    self.reach(shard, time, cx.reader)?;
                }
            }
        }
        Ok(())
    }

    /// The region after a step of its centre, if that changes nothing of what the selection needs mirrored.
    #[inline]
    fn step_within_zones(&self, cx: &Context) -> Option<Region> {
        let centre = cx.selection.walks_with().filter(|_| cx.selection.viewer.is_none());
        let ((_, radius), grid) = (centre?, cx.reader.request.mirrors.grid());
        let region = self.binding.target.region();
        let (to, room) = self.binding_row.first()?.anchor.site().filter(|(_, room)| *room == region.room)?;
        let [old, new] = [region.circle?.0, to].map(|centre| Region::around(centre, radius, None, grid));
        (!cx.reader.findings.is_sifted && old.has_zones_of(&new, grid))
            .then(|| Region::around(to, radius, region.reach(), grid).in_room(room))
    }

    pub(super) fn watch(&mut self, area: Rect, ring: Ring) {
        let both = [self.watched, area].into_iter().filter(|area| area.size() > 0);
        self.watched = both.reduce(Rect::joined).unwrap_or_default();
        (self.ring, self.base_edge) = self.ring.moved(self.base.target.region().edge(), ring);
    }

    /// Takes the changes that the aiming rows have at `time`.
    fn move_binding_rows(&mut self, time: Time, cx: &mut Context) -> Result<(), Wait> {
        for binding_row in &mut self.binding_row {
            let Some((_, position, trace, anchor)) = binding_row.next.filter(|(at, ..)| *at == time) else {
                continue;
            };
            binding_row.anchor = anchor;
            cx.reader.findings.last_step = (time, position);
            cx.reader.follow(trace, time)?;
            binding_row.look_ahead(time, cx.selection, cx.reader);
        }
        Ok(())
    }

    /// What the selection's columns name. A row that cannot be followed yet names nothing.
    fn resolve_columns<'a>(
        &mut self,
        time: Time,
        cut: &OnceCell<Cut<'a>>,
        cx: &mut Context<'_, '_, 'a>,
    ) -> Result<Option<Resolved>, Stop> {
        let (selection, last) = (cx.selection, self.binding.named.clone());
        let named = selection.resolve(last.as_deref(), |row, min_revision| -> Result<_, Stop> {
            let Some(anchor) = self.bind_by(row, time, cut, cx)? else { return Ok(None) };
            let cells = anchor.whereabouts.find(row, whole_cut(cut, time, cx.reader));
            match cells.zip(min_revision) {
                Some((cells, min)) if time != Time::END && !min.admits(cells.view()) => {
                    let migrated = once_migrated(anchor, min, time, cx);
                    let findings = &mut *cx.reader.findings;
                    Ok(migrated.map_err(|wait| findings.unknown_aim = Some(wait)).ok())
                }
                _ => Ok(cells),
            }
        })?;
        let Some(named) = named else { return Ok(None) };
        let values = named.aimed.iter().flat_map(|aimed| aimed.values_read());
        let lists = values.map(|value| if let Value::List(items) = value { items.len() } else { 1 });
        let longest = lists.fold(named.keys.len(), usize::max);
        cx.reader.end.work.add(Step::Change, longest + self.keys.len());
        if longest > cx.reader.request.limits.keys_a_query {
            return Err(Wait::TooManyRows(cx.subscription).into());
        }
        Ok(Some(named))
    }

    /// Begins to read the shards and follow the rows of a new binding. Returns its target, less the rows that are unlocated.
    fn reach_target<'a>(
        &mut self,
        next: &Binding,
        time: Time,
        cut: &OnceCell<Cut<'a>>,
        cx: &mut Context<'_, '_, 'a>,
    ) -> Result<Target, Stop> {
        let (selection, grid) = (cx.selection, cx.reader.request.mirrors.grid());
        let mut shards = SmallVec::<[_; 4]>::new();
        let mut filter: FeedFilter = selection.feed_filter();
        match &next.target {
            Target::Nothing => {}
            Target::Shared => shards.push(grid.shared_shard()),
            Target::Area(region) => {
                let whole = region.reaching(selection, None, grid);
                shards.extend(whole.zones(grid));
                filter = whole.filter(selection, grid);
            }
            Target::Owner(owner) => {
                let Some(anchor) = self.bind_by(*owner, time, cut, cx)? else { return Ok(Target::Nothing) };
                match anchor.whereabouts {
                    Whereabouts::Gone(_) => shards.push(grid.home(owner.key())),
                    whereabouts => shards.extend(whereabouts.shards(*owner, grid)),
                }
                // Its rows may be in any zone of the frame's start, whose feeds need not carry them while no owner is named.
                if cx.reader.findings.is_sifted && self.binding.target.owner().is_none() {
                    shards.extend(cx.reader.start.shards().filter(|shard| *shard != grid.shared_shard()));
                }
            }
            Target::Keys(rows) => return self.follow_keys(rows, time, cut, cx).map(Target::Keys),
        }
        cx.reader.end.work.add(Step::Change, 1 + shards.len());
        for shard in shards {
            if cx.reader.require(shard, filter, time) {
                self.reach(shard, time, cx.reader)?;
            }
        }
        Ok(next.target.clone())
    }

    /// Returns those of the rows that can be followed by now.
    fn follow_keys<'a>(
        &mut self,
        rows: &[RowId],
        time: Time,
        cut: &OnceCell<Cut<'a>>,
        cx: &mut Context<'_, '_, 'a>,
    ) -> Result<Keys, Stop> {
        let mut followed = Vec::with_capacity(rows.len());
        for &row in rows {
            if let Err(index) = self.keys.binary_search_by_key(&row, |it| it.anchor.row) {
                let Some(anchor) = self.locate(row, time, cut, cx)? else { continue };
                // The transaction that names the row may also have made its present value.
                let is_here =
                    anchor.whereabouts.shards(row, cx.reader.request.mirrors.grid()).next() == time.shard();
                self.keys
                    .insert(index, Followed { anchor, changed: if is_here { time } else { Time::START } });
                cx.reader.request.check_budget()?;
            }
            followed.push(row);
        }
        if Bug::ChangesOutlastAccess.is_planted() && time != Time::END {
            followed = self.keys.iter().map(|it| it.anchor.row).collect();
        }
        Ok(followed.into())
    }

    /// Whether a planted bug may have kept an outdated binding, which the walk corrects only at the frame's end.
    pub(super) fn has_planted_binding(&self) -> bool {
        (Bug::ChangesOutlastAccess.is_planted() || Bug::FramesPassPivots.is_planted())
            && self.has_moved
            && self.cursor != Time::END
    }

    /// Follows a row as a centre, an owner or the holder of a column, unless it cannot be followed yet.
    fn bind_by<'a>(
        &mut self,
        row: RowId,
        time: Time,
        cut: &OnceCell<Cut<'a>>,
        cx: &mut Context<'_, '_, 'a>,
    ) -> Result<Option<Anchor>, Stop> {
        if let Some(binding_row) = self.binding_row.iter().find(|it| it.anchor.row == row) {
            return Ok(Some(binding_row.anchor));
        }
        let Some(anchor) = self.locate(row, time, cut, cx)? else { return Ok(None) };
        let mut binding_row = BindingRow { anchor, next: None };
        binding_row.look_ahead(time, cx.selection, cx.reader);
        self.binding_row.push(binding_row);
        Ok(Some(anchor))
    }

    /// Finds a row that the selection has come to name, unless the draft lacks something for that.
    fn locate<'a>(
        &mut self,
        row: RowId,
        time: Time,
        cut: &OnceCell<Cut<'a>>,
        cx: &mut Context<'_, '_, 'a>,
    ) -> Result<Option<Anchor>, Stop> {
        if self.unlocated.contains(&row) {
            return Ok(None);
        }
        // Each such row takes a search, so one frame passes no more of them than a stream may follow.
        let reader = &mut *cx.reader;
        reader.findings.newly_named += usize::from(time != Time::END);
        if reader.findings.newly_named > reader.request.limits.anchors
            && reader.cap.is_none_or(|cap| time.stamp < cap)
        {
            rare!("gateway: a frame ends early since its columns name many rows");
            return Err(Stop::EndAt(time.stamp));
        }
        let known = reader.findings.mirrors.len();
        if let Some(anchor) = reader.locate(row, time, whole_cut(cut, time, reader))? {
            return Ok(Some(anchor));
        }
        // A snapshot reads its tables wherever the row is by then, so a mirror of the row alone would be fetched twice.
        for want in reader.findings.mirrors.iter_mut().skip(known).filter(|_| time == Time::END) {
            want.feed_filter = want.feed_filter | cx.selection.feed_filter();
        }
        self.unlocated.insert(row);
        reader.request.check_budget().map(|()| None)
    }

    /// Stops following the keys that the step at `time` has dropped. The client keeps their rows until the frame's end.
    pub(super) fn drop_lost_keys(&mut self, before: &Binding, time: Time, cx: &mut Context) {
        let Target::Keys(named) = &self.binding.target else { return };
        let is_lost = |row: RowId| named.binary_search(&row).is_err();
        let lost: Vec<_> = self.keys().filter(|it| is_lost(it.row)).collect();
        self.keys.retain(|it| !is_lost(it.anchor.row));
        if lost.is_empty() || before.target == self.binding.target || cx.reader.is_probing() {
            return;
        }
        cx.reader.end.work.add(Step::Lookup, lost.len());
        cx.reader.end.work.add(Step::Change, self.exceptions.len());
        let cut = cx.reader.cut_at(time, cx.reader.end.frontier.shards());
        let (selection, mut section) = (cx.selection, cx.section(&mut self.exceptions));
        for (row, cells) in find_all(lost.iter().map(|it| (it.row, it.whereabouts)), &cut) {
            if self.base.shows(selection, row, cells) {
                section.leave(row);
            }
        }
        section.lose_sight_of(is_lost);
        self.base.target =
            Target::Keys(self.base.target.rows().iter().copied().filter(|row| !is_lost(*row)).collect());
    }
}

/// The value that its migration gives a row which is behind at `time`, or why that is not known.
fn once_migrated<'a>(
    anchor: Anchor,
    revision: MinRevision,
    mut time: Time,
    cx: &Context<'_, '_, 'a>,
) -> Result<&'a Cells, Wait> {
    let (reader, unreadable) = (&*cx.reader, Wait::Unreadable(cx.subscription));
    let mut shard = anchor.whereabouts.shard();
    'shards: while let Some((mirror, _)) = reader.end.get(shard) {
        let (history, clue) = (&mirror.history, Clue::Row(anchor.row));
        let after = time.position_in(mirror, history.oldest(), history.head());
        let later = counted_marks(history, after, history.head(), clue, reader.end.work);
        for (_, event) in later.filter(|(mark, _)| mark.id == anchor.row) {
            match (&event.new, event.kind) {
                _ if event.is_unreadable(revision) => break 'shards,
                (Some(cells), _) if revision.admits(cells.view()) => return Ok(cells),
                (_, Kind::Depart { to, .. }) => {
                    (shard, time) = (to, Time::of(event));
                    continue 'shards;
                }
                _ => {}
            }
        }
        return Err(Wait::Migration { shard, live: Some(cx.subscription) });
    }
    Err(unreadable)
}

/// All the shards of the frame's end, as they were at `time`.
fn whole_cut<'c, 'a>(cut: &'c OnceCell<Cut<'a>>, time: Time, reader: &Reader<'_, 'a>) -> &'c Cut<'a> {
    cut.get_or_init(|| reader.cut_at(time, reader.end.frontier.shards()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mirror::Version;
    use zonedb_model::schema::Type;
    use zonedb_model::{Cells, ColumnId, ColumnSet, Key, Position, ShardId, Stamp, TableId, Value};

    /// The cells differ in a way that shows only if they are decoded.
    #[test]
    fn a_change_of_other_columns_does_not_decode_the_one_that_aims_a_query() {
        let column =
            Field { id: ColumnId(1), name: "marks".into(), kind: Type::Bool, optional: true, default: None };
        let [old, new] = [false, true].map(|value| Cells::new([(column.id, Value::Bool(value))]));
        let event = |changed| Event {
            stamp: Stamp(1),
            changed,
            kind: Kind::Local,
            at: zonedb_protocol::At { shard: ShardId(0), position: Position(1) },
            id: RowId::new(TableId(0), Key(1)),
            old: Some(Version { cells: old.clone(), since: Position(0) }),
            new: Some(new.clone()),
        };
        assert!(alters(&event(ColumnSet::ALL), &column, None));
        assert!(!alters(&event(ColumnSet::default()), &column, None));
    }
}
