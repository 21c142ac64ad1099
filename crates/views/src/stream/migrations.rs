//! The rule that no frame ends where a query would go by a row that lacks a migration which its subscription requires.
//!
//! A gateway runs no script, so it cannot know what such a row will become, nor whether that passes a filter. A snapshot
//! therefore waits until every row in its scope has been rewritten. So does the frame of a live query, which may meet such
//! a row at any time, since rows and views move. That frame then has all the changes since the last.
//! A writer logs a row's migration before it changes the row, so those changes have every value that the query is owed. If
//! the scope has had an unreadable change all the same, a snapshot replaces the result.
//! While the gateway may lack the game of a new subscription, any row may lack a migration.

use super::area::Region;
use super::binding::{Binding, Target};
use super::cut::{Cut, counted_marks};
use super::draft::Draft;
use super::follow::Anchor;
use super::part::Part;
use super::site::{Site, site_of};
use super::walk::Walk;
use super::{Query, Stream, Wait};
use crate::mirror::{Clue, Mirror, Room, Spot, Unmigrated};
use crate::plan::{Requirement, Scope, Selection};
use crate::work::Step;
use std::cell::LazyCell;
use zonedb_model::{Grid, Point, Position, Rect, RowId, ShardId, TableId, rare};
use zonedb_protocol::SubscriptionId;

const EVERYWHERE: Rect =
    Rect { min: Point { x: i32::MIN, y: i32::MIN }, max: Point { x: i32::MAX, y: i32::MAX } };

/// The snapshots that must be left for a later frame. Fails if that is all of them, or one that the frame must have.
pub(super) fn check_snapshots(
    stream: &Stream,
    end: &Cut,
    parts: &[Part],
    grid: &Grid,
) -> Result<Vec<SubscriptionId>, Wait> {
    let (snapshots, mut waiting) = (parts.iter().filter(|it| it.is_snapshot), Vec::new());
    for part in snapshots.clone() {
        let doubted = end
            .frontier
            .shards()
            .next()
            .filter(|_| stream.starting.made_at.get(&part.id) > Some(&stream.starting.has_games_until));
        let behind = || unmigrated_shard(stream.query(part), std::slice::from_ref(part), &[], end, grid);
        let Some(shard) = doubted.or_else(behind) else { continue };
        rare!("gateway: a snapshot waits for a migration");
        waiting.push(part.id);
        if stream.cut.contains(&part.id) || waiting.len() == snapshots.clone().count() {
            return Err(Wait::Migration { shard, live: None });
        }
    }
    Ok(waiting)
}

/// Fails unless the live queries may stop at the end of a resolved draft.
#[inline]
pub(super) fn check_live_queries(stream: &Stream, end: &Cut, draft: &Draft, grid: &Grid) -> Result<(), Wait> {
    for query in stream.live.iter().filter(|query| !query.plan.requirements.is_empty()) {
        let moved = draft.resolution.as_ref().and_then(|it| it.anchors.as_deref()).unwrap_or_default();
        if let Some(shard) = unmigrated_shard(query, &draft.parts, moved, end, grid) {
            rare!("gateway: a frame waits for a migration");
            return Err(Wait::Migration { shard, live: Some(query.subscription.id) });
        }
        if has_had_unreadable_change(query, moved, draft, end, grid) {
            rare!("gateway: a row has changed before its migration");
            return Err(Wait::Unreadable(query.subscription.id));
        }
    }
    Ok(())
}

/// A listener shows no row. One that it leaves out of a nearest K or a limit can only let more events in.
fn requirements_of(query: &Query) -> impl Iterator<Item = &Requirement> {
    query.plan.requirements.iter().filter(|it| it.aims || !query.is_listener)
}

/// Whether the frame has such a change anywhere that the query's scope has been. A row that has only come into the present
/// scope is no loss, since its migration shows it.
fn has_had_unreadable_change(query: &Query, moved: &[Anchor], draft: &Draft, end: &Cut, grid: &Grid) -> bool {
    requirements_of(query).filter(|it| !it.aims).any(|requirement| {
        let scopes = LazyCell::new(|| scopes_during(query, requirement.selection, moved, draft, end, grid));
        let is_lost = |id, site, is_new: bool| {
            end.work.add(Step::Point, scopes.len());
            let first = scopes.iter().position(|scope| covers(scope, requirement.table, id, site));
            first.is_some_and(|index| index > 0 || !is_new)
        };
        end.iter().any(|(mirror, upto)| {
            let positions = || start_in(mirror, draft, end).next()..=upto;
            mirror.has_unreadable((requirement.table, requirement.revision), positions, is_lost)
        })
    })
}

/// Every scope that a selection has had in the frame. The first is that of its end.
#[cold]
fn scopes_during(
    query: &Query,
    index: usize,
    moved: &[Anchor],
    draft: &Draft,
    end: &Cut,
    grid: &Grid,
) -> Vec<Target> {
    let (selection, base) = (&query.plan.selections[index], &query.bindings[index]);
    let walk = walk_of(query, index, &draft.parts);
    let last = whole_target(selection, walk.map_or(base, |walk| &walk.binding), moved, grid);
    let mut scopes = vec![last, whole_target(selection, base, &[], grid)];
    let named = walk.into_iter().flat_map(|walk| walk.once_named.iter().copied());
    match selection.reference.as_ref().and_then(|it| it.owner) {
        Some(_) => scopes.extend(named.map(Target::Owner)),
        None => scopes.push(Target::Keys(named.collect())),
    }
    // Any row may have been the centre for a while.
    scopes.extend(selection.has_named_centre().then_some(Target::Shared));
    if let Some((centre, radius)) = selection.walks_with() {
        let steps = end.iter().flat_map(|(mirror, upto)| {
            counted_marks(&mirror.history, start_in(mirror, draft, end), upto, Clue::Row(centre), end.work)
        });
        let path = steps.filter(|(mark, _)| mark.id == centre).filter_map(|(_, it)| site_of(it.new.as_ref()));
        scopes.extend(
            path.map(|(point, room)| Target::Area(Region::around(point, radius, None, grid).in_room(room))),
        );
    }
    scopes
}

/// A shard's position at the time of the frame's start, even if it joins later.
fn start_in(mirror: &Mirror, draft: &Draft, end: &Cut) -> Position {
    draft.start.get(mirror.shard).unwrap_or_else(|| {
        let stamps = end.since(&draft.start).filter_map(|(it, start, _)| Some(it.history.stamp_at(start?)));
        mirror.history.position_by_stamp(stamps.max().unwrap_or_default())
    })
}

/// A steady frame may have none. A listener's part comes before that of its snapshot.
fn walk_of<'p>(query: &Query, selection: usize, parts: &'p [Part]) -> Option<&'p Walk> {
    parts.iter().find(|part| part.id == query.subscription.id)?.walks.get(selection)
}

/// A shard in which the query's scope at `end` has a row that is behind. A steady frame's parts lack some bindings, so
/// `moved` has its anchors, in order, if any has moved.
fn unmigrated_shard(
    query: &Query,
    parts: &[Part],
    moved: &[Anchor],
    end: &Cut,
    grid: &Grid,
) -> Option<ShardId> {
    requirements_of(query).find_map(|requirement @ &Requirement { selection, table, revision, .. }| {
        let mut scope = None;
        end.iter().find_map(|(mirror, position)| {
            let index = mirror.unmigrated((table, revision), position, end.work)?;
            let scope = scope.get_or_insert_with(|| {
                let walk = walk_of(query, selection, parts);
                let binding = walk.map_or(&query.bindings[selection], |walk| &walk.binding);
                match &binding.named {
                    Some(named) if requirement.aims => Target::Keys(named.through[..].into()),
                    _ => whole_target(&query.plan.selections[selection], binding, moved, grid),
                }
            });
            has_unmigrated(scope, requirement, &index, (mirror, position), end).then_some(mirror.shard)
        })
    })
}

/// The rows among which a selection's filters, its limit and its nearest K choose.
fn whole_target(selection: &Selection, binding: &Binding, moved: &[Anchor], grid: &Grid) -> Target {
    let centre = binding.aimed(selection).walks_with().and_then(|(row, radius)| {
        Some((moved[moved.binary_search_by_key(&row, |anchor| anchor.row).ok()?].site()?, radius))
    });
    match (centre, &selection.scope) {
        (Some(((centre, room), radius)), _) => {
            Target::Area(Region::around(centre, radius, None, grid).in_room(room))
        }
        (_, Scope::Shared(Some(rows))) => Target::Keys(rows[..].into()),
        _ => binding.whole_region(selection, grid).map_or_else(|| binding.target.clone(), Target::Area),
    }
}

/// Whether `scope` has a row that is behind, in one shard of `end` or on its way from there.
fn has_unmigrated(
    scope: &Target,
    &Requirement { table, revision, .. }: &Requirement,
    index: &Unmigrated,
    (mirror, position): (&Mirror, Position),
    end: &Cut,
) -> bool {
    let covers = |id, site| covers(scope, table, id, site);
    let is_within = |bounds| index.has_at(position, (bounds, scope.room()), covers, end.work);
    let is_held = match scope {
        Target::Nothing => false,
        Target::Area(region) => is_within(region.bounds),
        Target::Owner(owner) => {
            is_within(Rect { min: Spot::with(*owner).point(), max: Spot::with(*owner).point() })
        }
        Target::Shared => is_within(EVERYWHERE),
        Target::Keys(rows) => {
            let rows = rows.iter().filter(|id| id.table() == table);
            rows.filter_map(|id| mirror.row_at(position, *id, end.work))
                .any(|cells| !revision.admits(cells.view()))
        }
    };
    let mut moving = end.transits_from(mirror.shard).map(|transit| &transit.row);
    is_held
        || moving.any(|row| {
            covers(row.id, (Spot::of(Some(&row.cells)).point(), Room::of(Some(&row.cells))))
                && !revision.admits(row.cells.view())
        })
}

fn covers(scope: &Target, table: TableId, id: RowId, (point, room): Site) -> bool {
    id.table() == table
        && match scope {
            Target::Nothing => false,
            Target::Area(region) => region.room == room && region.covers(id, point),
            Target::Owner(owner) => point == Spot::with(*owner).point(),
            Target::Shared => true,
            Target::Keys(rows) => rows.contains(&id),
        }
}
