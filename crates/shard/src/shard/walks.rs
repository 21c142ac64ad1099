//! Gives a writer's walks over its whole shard their slices, and says what waits for them.
//!
//! | Walk | When | What waits |
//! |---|---|---|
//! | The survey of the rows | A new writer or game, if a table has been revised, is visible across borders or is in rooms | Every input that runs the game or brings rows |
//! | The listing of the timers | A new writer | The same |
//! | The counting of the messages that are parked or set aside | A new writer | The same |
//! | The sweep of turns in removed ticks | A new writer, or a new game | The same |
//! | The building of an index | The first search that needs it | The runs that need it |
//!
//! Each has its first slice at once, which is all that a small shard needs. Closings are served throughout, so the frames of
//! the players who watch the zone go on.

use crate::limits::SLICES_PER_TURN;
use crate::shard::Shard;
use crate::timers::firing::past_unlogged_times;
use crate::writer::Writer;
use crate::writer::slices::Garbage;
use zonedb_format::log::Story;
use zonedb_model::{Timestamp, codec, rare};

impl Writer {
    /// Whether it has yet to learn enough of its shard to change any row or timer.
    #[inline]
    pub(super) fn is_preparing(&self) -> bool {
        self.survey.is_some()
            || self.agenda.is_listing()
            || !self.last_turns.unswept.is_over()
            || !self.detours.uncounted.is_over()
            || !self.lines_aside.uncounted.is_over()
    }
}

impl Shard {
    /// Whether it is a writer whose next `tick` goes on with a walk.
    #[inline]
    pub fn is_walking(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.is_preparing() || writer.indexes.is_building())
    }

    /// Writer: says how many of its node's shards are walking. They share the slices of a turn.
    pub fn share_turn(&mut self, walkers: usize) {
        let writer = self.writing().1;
        writer.rows_per_turn = (SLICES_PER_TURN * writer.limits.slice_rows).div_ceil(walkers.max(1));
    }

    /// What it no longer needs, and is too large to free in one turn.
    #[inline]
    pub fn take_garbage(&mut self) -> Vec<Garbage> {
        self.writer.iter_mut().for_each(|writer| self.garbage.append(writer.indexes.garbage.get_mut()));
        std::mem::take(&mut self.garbage)
    }

    /// For a writer's first input.
    #[cold]
    pub(super) fn begin_walks(&mut self, wall: Timestamp) {
        let stories = std::mem::take(&mut self.last_stories);
        let last = codec::each::<Story>(&stories).map_while(Result::ok).map(|story| story.time).max();
        let writer = self.writing().1;
        (writer.agenda.began, writer.agenda.last_commit) = (Some(wall), last.unwrap_or(wall));
        let count = writer.limits.slice_rows;
        self.list_timers(wall, count);
    }

    /// Makes this turn's slice of the first walk that is not over.
    pub(super) fn walk(&mut self, wall: Timestamp) {
        rare!("shard: a walk takes several turns");
        let (state, writer) = self.writing();
        let count = writer.rows_per_turn;
        if writer.survey.is_some() {
            writer.survey(state, count);
        } else if writer.agenda.is_listing() {
            self.list_timers(wall, count);
        } else if !writer.last_turns.unswept.is_over() {
            writer.sweep_own_turns(state, count);
        } else if !writer.detours.uncounted.is_over() {
            writer.detours.list(state, count.div_ceil(4));
        } else if !writer.lines_aside.uncounted.is_over() {
            writer.lines_aside.list(state, count.div_ceil(4));
        } else if writer.indexes.build(state, count) {
            writer.end_short_rests(state);
        }
    }

    fn list_timers(&mut self, wall: Timestamp, count: usize) {
        let (state, Writer { agenda, .. }) = self.writing();
        let last = agenda.last_commit;
        agenda.list(state, wall, count, |row, stored| past_unlogged_times(state, row, stored, last));
    }
}
