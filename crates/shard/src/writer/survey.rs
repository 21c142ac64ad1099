//! The one pass over a shard's rows by which a writer learns which are behind a game's revisions, which its neighbours see,
//! and which are in rooms.
//!
//! No row may change until it is over.

use crate::state::State;
use crate::writer::Writer;
use crate::writer::borders::Borders;
use crate::writer::rooms::Rooms;
use crate::writer::slices::walk;
use crate::writer::unmigrated::Unmigrated;
use zonedb_model::schema::Schema;
use zonedb_model::{Walk, prefetch};

impl Writer {
    /// Begins the survey afresh for a game, if that needs one.
    pub fn begin_survey(&mut self, state: &State, schema: &Schema) {
        let outdated =
            (self.borders.take_if(|it| !it.fit(state, schema)), self.unmigrated.take(), self.rooms.take());
        self.discard(state, outdated);
        self.borders = self.borders.take().or_else(|| Borders::for_game(state, schema));
        self.unmigrated = Unmigrated::for_game(schema);
        self.rooms = Rooms::for_game(schema);
        let lacks_borders = self.borders.as_ref().is_some_and(|it| !it.is_surveyed);
        self.survey =
            (lacks_borders || self.unmigrated.is_some() || self.rooms.is_some()).then_some(Walk::START);
    }

    /// Goes on by about `count` rows.
    pub fn survey(&mut self, state: &State, count: usize) {
        let Some(progress) = &mut self.survey else { return };
        let (mut rows, mut borders) =
            (walk(&state.rows, progress, count), self.borders.as_mut().filter(|it| !it.is_surveyed));
        rows.retain(|(id, _)| {
            self.rooms.is_some()
                || borders.as_ref().is_some_and(|it| it.reach(id.table()).is_some())
                || self.unmigrated.as_ref().is_some_and(|it| it.tables.contains_key(&id.table()))
        });
        rows.iter().for_each(|(_, cells)| prefetch(cells.view().bytes()));
        if let Some(borders) = &mut borders {
            rows.iter().for_each(|(id, _)| borders.show_resident(state, *id));
            borders.is_surveyed = progress.is_over();
        }
        self.unmigrated.iter_mut().for_each(|it| it.survey(&rows));
        self.rooms.iter_mut().for_each(|it| it.survey(state, &rows));
        if progress.is_over()
            && self.unmigrated.as_mut().is_none_or(|it| it.sort(count))
            && self.rooms.as_mut().is_none_or(|it| it.sort(count))
        {
            self.survey = None;
        }
    }
}
