//! Whether a select may be owed a value that no migration has made, which S6 takes as cause for a new snapshot.
//!
//! The row must be one that the select chooses among. A frame that replaces a result does not say how far its gateway had
//! got, so any aim counts that the select can have had since the client's last frame.

use crate::stream::Stream;
use crate::truth::{Held, Lens, QueryBinding};
use std::cell::{Cell, LazyCell};
use zonedb_model::{Moment, RowId};

/// Whether a row in the select's scope has changed before its migration, between the stream's frontier and `now`.
pub fn has_missed_change(stream: &Stream, lens: &Lens, now: Moment) -> bool {
    let scopes = LazyCell::new(|| scopes_since(stream, lens, now, &[]));
    stream.history.timelines().any(|timeline| {
        let (from, to) = stream.missed(timeline, now);
        let edits = timeline.edits_between(from, to).map(|index| timeline.edit(index));
        let unreadable = edits.filter(|edit| lens.cannot_read(timeline, edit));
        let mut values = unreadable.flat_map(|edit| [edit.before(), edit.after()]).flatten();
        values.any(|index| {
            let version = timeline.version(index);
            scopes.iter().any(|scope| {
                lens.has_in_scope(scope, version, version.point())
                    || lens.anchors(scope).any(|id| id == version.id)
            })
        })
    })
}

/// Every aim that the select can have had while the rows that it reads first had the `chosen` values.
fn scopes_since<'h>(stream: &Stream<'h>, lens: &Lens, now: Moment, chosen: &[Held<'h>]) -> Vec<QueryBinding> {
    let next = Cell::new(None::<RowId>);
    let mut scopes = vec![lens.scope(|id| {
        let held = chosen.iter().copied().find(|held| held.version.id == id);
        next.set(next.get().or(held.is_none().then_some(id)));
        held
    })];
    let Some(id) = next.get() else { return scopes };
    for timeline in stream.history.timelines() {
        let (from, to) = stream.missed(timeline, now);
        for version in timeline.versions_of(id).filter(|it| from < it.until && it.from <= to) {
            scopes.extend(scopes_since(stream, lens, now, &[chosen, &[Held { timeline, version }]].concat()));
        }
    }
    scopes
}
