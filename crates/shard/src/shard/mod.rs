//! A shard as its node sees it. The writer's methods panic on a follower, and `apply` on a writer.

mod chores;
mod delays;
mod envelopes;
mod lost_history;
mod requests;
mod walks;

use crate::limits::{EXPECTED_MAX, Limits, SLICES_PER_TURN, STAMP_MAX};
use crate::migrations;
use crate::outputs::{Held, News, Reception};
use crate::presence::gateways::Gateways;
use crate::presence::news;
use crate::state::State;
use crate::state::image::{Image, Rows};
use crate::state::owners::Owners;
use crate::state::shared_tables::SharedTables;
use crate::timers::ticks::{Ticks, run_start_hooks};
use crate::txn::context::Context;
use crate::txn::migrating;
use crate::txn::transaction::Transaction;
use crate::txn::turns::Turn;
use crate::txn::versions::needs_game;
use crate::writer::Writer;
use crate::writer::age::AgeCounter;
use crate::writer::agenda::Agenda;
use crate::writer::borders::{BorderPost, BorderReception};
use crate::writer::dead_letters::DeadLetterCounts;
use crate::writer::detours::Detours;
use crate::writer::index::Indexes;
use crate::writer::lease_watch::LeaseWatch;
use crate::writer::lines::Lines;
use crate::writer::move_budgets::MoveBudgets;
use crate::writer::payers::{Bill, Payers};
use crate::writer::slices::Garbage;
use crate::writer::table_changes::TableChanges;
use crate::writer::tail::Tail;
use crate::writer::tick_health::TickHealth;
use crate::writer::waits::Waits;
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;
use std::sync::Arc;
use zonedb_format::FeedFilter;
use zonedb_format::feed::Outline;
use zonedb_format::log::{Batch, LoneUpdate};
use zonedb_format::registry::Fingerprint;
use zonedb_format::request::{Answer, Call, Decline, Presence, Request};
use zonedb_format::shard::calls::Calls;
use zonedb_format::shard::mail::{Ack, Envelope};
use zonedb_format::shard::payers::QuotaViolation;
use zonedb_format::shared::Version;
use zonedb_format::versions::ClusterVersion;
use zonedb_model::access::Kick;
use zonedb_model::codec::Malformed;
use zonedb_model::logic::Edition;
use zonedb_model::logic::Logic;
use zonedb_model::planted::Bug;
use zonedb_model::schema::{MigrationProgress, Schema};
use zonedb_model::ticks::{TickCounts, TickTrouble};
use zonedb_model::{
    Cells, GatewayId, Grid, Position, Row, RowId, Seq, ShardId, Stamp, Timestamp, prefetch, rare,
};

pub struct Shard {
    state: State,
    writer: Option<Box<Writer>>,
    /// The writer's schedule of ticks and start hooks. A follower's is empty.
    ticks: Ticks,
    /// Those of the last batch that a follower with timers has applied. They have the time by its writer's clock.
    last_stories: Bytes,
    /// A follower works them out when it first needs them.
    owners: Option<Owners>,
    garbage: Vec<Garbage>,
}

impl Shard {
    /// An empty follower at position 0.
    pub fn new(id: ShardId, grid: Grid) -> Self {
        Self::following(State::new(id, grid))
    }

    fn following(state: State) -> Self {
        Self {
            state,
            writer: None,
            ticks: Ticks::default(),
            last_stories: Bytes::new(),
            owners: None,
            garbage: Vec::new(),
        }
    }

    /// A follower, from `Image::encode`. The caller checks the checksum.
    pub fn restore(id: ShardId, grid: Grid, checkpoint: &[u8]) -> Result<Self, Malformed> {
        let Image(state) = Image::decode(checkpoint)?;
        if state.id == id && state.grid == grid { Ok(Self::following(state)) } else { Err(Malformed) }
    }

    /// Follower: works out now what `apply` and `lead` would otherwise have to, which takes as long as a walk over its rows.
    pub fn warm_up(&mut self) {
        self.owners.get_or_insert_with(|| Owners::of(&self.state));
    }

    /// Whether what it has kept up about owners is what its rows say. It walks over them all, so only tests ask.
    pub fn are_owners_right(&self) -> bool {
        let kept = self.writer.as_ref().map(|writer| &writer.owners).or(self.owners.as_ref());
        kept.is_none_or(|kept| *kept == Owners::of(&self.state))
    }

    pub(crate) fn state(&self) -> &State {
        &self.state
    }

    /// Its part of the registry: the claims to the keys whose home it is, and copies of others.
    pub fn registry(&self) -> impl Iterator<Item = (zonedb_model::Key, Fingerprint)> {
        self.state().system_state.registry.iter().map(|(entry, fingerprint)| (*entry, *fingerprint))
    }

    /// For a restore, which changes a state that no log has yet been begun from.
    pub(crate) fn state_to_restore(&mut self) -> &mut State {
        assert!(!self.is_writer(), "a writer logs every change");
        self.owners = None;
        &mut self.state
    }

    /// Gives a restored follower the counts of keys that no other world with the same past has been given.
    pub fn give_keys(&mut self, counts: std::ops::Range<u64>) {
        let system_state = &mut self.state_to_restore().system_state;
        let next = system_state.minted.max(counts.start);
        system_state.key_history = system_state.key_history.skipping(system_state.minted..next);
        (system_state.minted, system_state.key_limit) = (next, Some(counts.end));
    }

    /// Records in a restored follower that the keys which it has minted so far are those of `cluster`.
    pub fn inherit_keys(&mut self, cluster: zonedb_model::HistoryId) {
        let system_state = &mut self.state_to_restore().system_state;
        system_state.key_history = system_state.key_history.inherited(system_state.minted, cluster);
    }

    pub fn dead_letter_count(&self) -> usize {
        self.state.system_state.dead_letters.len()
    }

    /// The latest game that it has met. No earlier one may act on its rows, row messages or timers.
    pub fn game_version(&self) -> u64 {
        self.state.system_state.game_version
    }

    /// The latest version of the shared tables that this zone has used, committed or not. In the shared shard it is the
    /// latest that there is.
    pub fn shared_version(&self) -> Position {
        self.state.system_state.shared_version.position
    }

    /// The same, with its logical timestamp.
    pub fn stamped_shared_version(&self) -> Version {
        self.state.system_state.shared_version
    }

    /// Whether a start hook has read shared tables without a copy, so that nothing can run until there is one.
    pub fn cannot_start_without_shared(&self) -> bool {
        self.ticks.is_start_unserved
    }

    /// Whether this is a zone that lacks a later copy of the shared tables, or the first that its game needs.
    #[inline]
    pub fn outruns(&self, copy: Option<&SharedTables>, schema: &Schema) -> bool {
        let is_behind = match copy {
            Some(_) if Bug::WriteWithOlderSharedTables.is_planted() => false,
            Some(copy) => copy.version().position < self.shared_version(),
            None => self.shared_version() > Position(0) || !schema.shared_tables().is_empty(),
        };
        is_behind && !self.state.is_shared()
    }

    pub fn id(&self) -> ShardId {
        self.state.id
    }

    /// The last transaction made or applied, committed or not.
    pub fn position(&self) -> Position {
        self.state.position
    }

    pub fn committed(&self) -> Position {
        self.writer.as_ref().map_or(self.state.position, |writer| writer.tail.committed())
    }

    /// Whether the row is here, or is in transit from here to a shard that has not stopped, or has this home and does
    /// not exist. It counts transactions that have not committed, so it is good only as a hint.
    pub fn leads_to(&self, row: RowId) -> bool {
        let state = &self.state;
        // A shard that has stopped may have sent the row on without acknowledging it.
        let is_stopped = |to| self.writer.as_ref().is_some_and(|writer| writer.detours.is_stopped(to));
        state.rows.contains_key(&row)
            || state.envelope_with(row).is_some_and(|envelope| !is_stopped(envelope.to))
            || state.is_home_of(row) && !state.system_state.pointers.contains_key(&row) && !state.is_shared()
    }

    /// The answer that this call has had, if its row's record shows that it has committed. Any replica may give that again.
    pub fn committed_answer(&self, call: &Call) -> Option<Answer> {
        let answer = self.state.system_state.calls.get(&call.row)?.search(call.id).ok()?;
        let Answer::Done { shard, position, .. } = answer else { return None };
        (shard != self.id() || position <= self.committed()).then_some(answer)
    }

    /// Whether this news would close a lease that is here.
    pub fn has_lease_for(&self, closing: &Presence) -> bool {
        self.state
            .system_state
            .leases
            .get(&closing.row)
            .is_some_and(|leases| news::is_changed_by(leases, closing))
    }

    /// The other gateways that may have a connection of this arrival's session.
    pub fn other_gateways(&self, arrival: &Presence) -> impl Iterator<Item = GatewayId> {
        self.state
            .system_state
            .leases
            .get(&arrival.row)
            .into_iter()
            .flat_map(|leases| news::other_gateways(leases, arrival))
    }

    pub fn is_writer(&self) -> bool {
        self.writer.is_some()
    }

    /// The state at `committed()`, also on a writer with an uncommitted tail.
    pub fn image(&self) -> Image {
        let mut state = self.state.clone();
        if let Some(writer) = &self.writer {
            writer.tail.rewind(&mut state);
        }
        Image(state)
    }

    /// The same as `image`, without a copy.
    pub fn into_image(mut self) -> Image {
        self.step_down();
        Image(self.state)
    }

    /// What a reader with this feed filter sees at `committed()`. It copies far less than an image. The last part is the rows
    /// that are condemned, which it would see only in the past.
    pub fn feed_snapshot(&self, feed_filter: FeedFilter) -> (Outline, Rows, Rows) {
        let mut state = self.state.visible(feed_filter);
        if let Some(writer) = &self.writer {
            writer.tail.rewind_visible(&mut state, feed_filter);
        }
        let (image, unapplied) =
            (Image(state), if self.state.rows.is_large() { feed_filter } else { FeedFilter::ALL });
        let (outline, [rows, condemned]) = (image.outline(), image.into_snapshotted_rows(unapplied));
        (outline, rows, condemned)
    }

    /// Its latest lull, of which a writer may not have committed all.
    pub fn lull(&self) -> Option<zonedb_format::log::Lull> {
        self.state.system_state.lull
    }

    /// The lull of an earlier writer that this one directly follows, if there is one.
    pub fn lull_before(&self, lull: zonedb_format::log::Lull) -> Option<zonedb_format::log::Lull> {
        self.state.system_state.earlier_lulls.get(&lull.after).copied()
    }

    /// Fetches from memory what a call on `row` will read. It has no effect but on speed.
    #[inline]
    pub fn expect_call(&self, row: RowId) {
        self.state.rows.get(&row).inspect(|cells| prefetch(cells.view().bytes()));
        self.state.system_state.calls.get(&row).inspect(|calls| prefetch::<Calls>(calls));
    }

    /// Fetches the outcomes that a call's session holds. They are found through what `expect_call` has fetched.
    #[inline]
    pub fn expect_outcomes(&self, call: &Call) {
        self.state.system_state.calls.get(&call.row).inspect(|calls| calls.prefetch_outcomes(call.id));
    }

    /// The same for the `txns` of batches that are about to be applied, as far as they are easily read.
    pub fn expect_txns<'a>(&self, batches: impl Iterator<Item = &'a [u8]>) {
        let updates = batches.flat_map(|mut txns| std::iter::from_fn(move || LoneUpdate::take(&mut txns)));
        // Lookups wait for memory together only if nothing comes between them.
        let rows: Vec<_> = updates.map(|update| update.id).take(EXPECTED_MAX).collect();
        rows.into_iter().for_each(|row| self.expect_call(row));
    }

    /// Follower: takes the next committed batch. After an error the shard must be thrown away.
    pub fn apply(&mut self, batch: &Batch) -> Result<(), Malformed> {
        assert!(!self.is_writer(), "a writer applies only its own transactions");
        let owners = self.owners.get_or_insert_with(|| Owners::of(&self.state));
        self.state.apply(batch, owners)?;
        let has_timers = !self.state.system_state.timers.is_empty();
        self.last_stories = if has_timers { batch.stories.clone() } else { Bytes::new() };
        Ok(())
    }

    /// Becomes the writer, once every batch of earlier writers has been applied.
    pub fn lead(&mut self, limits: Limits, seed: u64) {
        assert!(!self.is_writer(), "shard {} is the writer already", self.id());
        let owners = self.owners.take().unwrap_or_else(|| Owners::of(&self.state));
        self.writer = Some(Box::new(Writer {
            limits,
            clock: None,
            first_clock: None,
            tail: Tail::new(&self.state),
            survey: None,
            rows_per_turn: SLICES_PER_TURN * limits.slice_rows,
            owners,
            indexes: Indexes::new(limits.slice_rows),
            agenda: Agenda::of(&self.state),
            waits: Waits::default(),
            stays: Default::default(),
            rotation: Default::default(),
            unlogged_runs: Default::default(),
            is_paused: false,
            followed_game: 0,
            edition: Edition::LATEST,
            cluster_version: ClusterVersion::OLDEST,
            tick_health: TickHealth::default(),
            last_turns: Default::default(),
            borders: None,
            unmigrated: None,
            rooms: None,
            lease_watch: LeaseWatch::new(&self.state),
            detours: Detours::of(&self.state, limits.slice_rows),
            table_changes: TableChanges::of(&self.state),
            senders_shared_version: Version::default(),
            has_been_unserved: false,
            is_clock_unchecked: false,
            is_clock_disputed: false,
            pruning: Default::default(),
            age: AgeCounter::of(&self.state),
            move_budgets: MoveBudgets::default(),
            dead_letters: DeadLetterCounts::of(&self.state),
            ended_exchanges: Vec::new(),
            payers: Payers::default(),
            lines_aside: Lines::of(&self.state, limits.slice_rows),
            random: SmallRng::seed_from_u64(seed),
            lines: Vec::new(),
            details_logged: (0, 0),
            run_details: None,
        }));
    }

    /// Undoes everything after `committed()`, and becomes a follower. What does commit later goes to `apply`.
    pub fn step_down(&mut self) {
        let Some(mut writer) = self.writer.take() else { return };
        let ticks = std::mem::take(&mut self.ticks);
        if self.state.position > writer.tail.committed() {
            rare!("shard: uncommitted tail undone");
        }
        writer.tail.rewind_with(&mut self.state, self.owners.insert(std::mem::take(&mut writer.owners)));
        if self.state.is_large(&writer.limits) {
            self.garbage.push(Box::new((writer, ticks)));
        }
    }

    /// Writer: lets what waits for the shared tables run, once there is a copy and they have been filled.
    #[inline]
    pub fn follow_shared(&mut self, copy: Option<&SharedTables>) {
        self.ticks.follow_shared(copy);
        let (state, writer) = self.writing();
        if writer.has_been_unserved
            && copy.is_some_and(|it| it.version() >= state.system_state.shared_version)
        {
            writer.has_been_unserved = false;
            writer.end_short_rests(state);
        }
    }

    /// Writer: the next envelopes come from a shard that has used this version of the shared tables.
    pub fn set_senders_shared_version(&mut self, version: Version) {
        self.writing().1.senders_shared_version = version;
    }

    /// Writer: takes up what this game has its zones do by themselves, which is to tick, to watch their borders and to migrate.
    /// It is cheap unless the game has changed.
    #[inline]
    pub fn follow_game(&mut self, game_version: u64, schema: &Schema) {
        if std::mem::replace(&mut self.writing().1.followed_game, game_version) != game_version {
            let (state, writer, ticks) = self.ticking();
            writer.meet_game(state, game_version);
            // The next input says whether the new game is paused too.
            writer.is_paused = false;
            // An earlier game runs nothing here, and must not end the turns of a later one's ticks.
            if game_version == state.system_state.game_version {
                ticks.follow_game(state, writer, schema);
            }
            writer.tick_health.forget();
            writer.end_all_rests(state);
            writer.begin_survey(state, schema);
            writer.survey(state, writer.limits.slice_rows);
        }
    }

    /// Writer: the transactions of the next input get this logical timestamp, or later ones.
    #[inline]
    pub fn set_clock(&mut self, reading: Stamp) {
        let (_, writer) = self.writing();
        (writer.clock, writer.first_clock) = (Some(reading), writer.first_clock.or(Some(reading)));
    }

    /// Writer: while nothing could show that the wall clock has stood still, a run waits if it reads that or sets a timer.
    #[inline]
    pub fn set_clock_unchecked(&mut self, is_unchecked: bool) {
        self.writing().1.is_clock_unchecked = is_unchecked;
    }

    /// Writer: while other machines dispute the wall clock, no timer or tick falls due by it.
    #[inline]
    pub fn set_clock_disputed(&mut self, is_disputed: bool) {
        self.writing().1.is_clock_disputed = is_disputed;
    }

    /// Writer: says which releases may write this shard later. Until it is told, a writer allows for the oldest.
    #[inline]
    pub fn set_cluster_version(&mut self, version: ClusterVersion) {
        let writer = self.writing().1;
        writer.cluster_version = version;
        writer.dead_letters.are_unawaited_apart = version >= ClusterVersion::FOURTH;
    }

    pub fn request(&mut self, context: &mut Context, request: &Request) -> Held {
        if self.is_stopped() {
            return Held::new(Position(0), Err(Decline::Early));
        }
        if needs_game(&request.ask) && (!self.enter_game(context) || context.is_out_of_step(&request.ask)) {
            rare!("shard: a request waits for a game or a start hook");
            return Held::new(Position(0), Err(Decline::Early));
        }
        let (state, writer) = self.writing();
        requests::serve(Transaction::new(state, writer, context.wall), context, request)
    }

    /// `previous` is what [`Shard::stamp_before`] gave for the envelope, and `game_version` is that of its shard.
    pub fn receive(
        &mut self,
        context: &mut Context,
        previous: Option<Stamp>,
        envelope: &Envelope,
        game_version: u64,
    ) -> Reception {
        if self.is_stopped() || envelope.stamp.max(self.writing().1.senders_shared_version.stamp) > STAMP_MAX
        {
            return Reception::Gap;
        }
        if context.is_behind(game_version.max(self.game_version())) {
            rare!("shard: an envelope waits for a later game");
            return Reception::Later;
        }
        let has_started = self.enter_game(context);
        let (state, writer) = self.writing();
        let is_taken = |seq, stamp| state.inbox.get(&envelope.from).is_some_and(|it| it.covers(seq, stamp));
        let is_early = previous.is_some_and(|stamp| !is_taken(Seq(envelope.seq.0.saturating_sub(1)), stamp));
        if envelope.to != state.id || is_early {
            rare!("shard: envelope after a gap");
            return Reception::Gap;
        }
        if is_taken(envelope.seq, envelope.stamp) {
            rare!("shard: envelope repeated");
            return Reception::Repeat;
        }
        if let Some(sign) = lost_history::sign_in(state, writer, envelope) {
            // In a sound world, only a deposed writer comes here.
            rare!("shard: envelope from a deposed writer's future");
            lost_history::stop(state, writer, context.wall, sign);
            return Reception::Gap;
        }
        let turn = match envelope.row_message() {
            Some(_) if !has_started => Turn::Later,
            Some(row_message) => writer.turn_of_row_message(state, context, row_message),
            None => Turn::Now,
        };
        if state.is_deleting() || writer.is_preparing() || turn == Turn::Later {
            return Reception::Later;
        }
        if let (Some(row_message), Turn::Now) = (envelope.row_message(), turn) {
            chores::fire_timer_before(state, writer, context, row_message);
        }
        envelopes::open(Transaction::new(state, writer, context.wall), context, envelope, turn);
        Reception::Taken
    }

    /// See `lost_history`.
    #[inline]
    fn is_stopped(&self) -> bool {
        self.state.system_state.lost_history.is_some()
    }

    /// Releases what the acknowledgement covers. Old and repeated ones do nothing.
    pub fn acknowledge(&mut self, wall: Timestamp, ack: Ack) {
        let (state, writer) = self.writing();
        if ack.to == state.id && ack.stamp <= STAMP_MAX {
            envelopes::acknowledge(state, writer, wall, ack);
        }
    }

    /// Runs a bounded number of due timers, ticks, local messages and lease expiries. Returns false if they must
    /// wait for a later game, or the zone has stopped.
    pub fn tick(&mut self, context: &mut Context, gateways: &dyn Gateways) -> bool {
        if self.is_stopped() {
            return false;
        }
        if context.is_behind(self.game_version()) {
            rare!("shard: chores wait for a later game");
            return false;
        }
        let has_started = self.enter_game(context);
        let (state, writer, ticks) = self.ticking();
        // A start hook may be waiting for the sweep or for a walk.
        if has_started {
            chores::tick(state, writer, ticks, context, gateways);
        } else if !writer.is_preparing() {
            migrations::sweep(state, writer, context);
        }
        if self.is_walking() {
            self.walk(context.wall);
        }
        true
    }

    /// Whether it is a writer with runs of ticks or timers that the next would repeat, unless a transaction follows them.
    pub fn has_unlogged_runs(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.unlogged_runs.has_any(&self.state))
    }

    /// Writer: the committed kicks that `tick` has found some gateway to lack.
    pub fn take_repeated_kicks(&mut self) -> Vec<Kick> {
        std::mem::take(&mut self.writing().1.lease_watch.repeated)
    }

    /// Writer: limits what each tick, and the sweep of migrations, adds to the log, or lifts the limit.
    pub fn set_tick_rate(&mut self, bytes_a_second: Option<usize>) {
        self.ticks.set_rate(bytes_a_second);
        let unmigrated = self.writer.iter_mut().flat_map(|writer| &mut writer.unmigrated);
        unmigrated.for_each(|it| it.bytes_a_second = bytes_a_second);
    }

    /// From now on, a message whose next hop is one of these shards is parked until its row has been found
    /// or that shard is back. They are in ascending order.
    pub fn set_stopped(&mut self, stopped: Arc<[ShardId]>) {
        self.writing().1.detours.stopped = stopped;
    }

    /// The rows that parked messages are waiting for. Those that are not found are listed again later.
    pub fn take_wanted_rows(&mut self) -> Vec<RowId> {
        std::mem::take(&mut self.writing().1.detours.wanted)
    }

    /// Those of them that should not wait for the rest, since their callers are waiting for few.
    pub fn take_rows_wanted_first(&mut self) -> Vec<RowId> {
        std::mem::take(&mut self.writing().1.detours.wanted_first)
    }

    /// Takes hints of where rows are. Returns whether any messages are parked, so that `tick` may have work.
    pub fn on_rows_found(&mut self, found: &[(RowId, ShardId)]) -> bool {
        let (state, writer) = self.writing();
        writer.detours.on_found(&state.system_state.parked, found);
        !state.system_state.parked.is_empty()
    }

    /// When `tick` next has work, by the wall clock. It may be in the past, and any input may change it. Cheap.
    pub fn next_deadline(&self, wall: Timestamp) -> Option<Timestamp> {
        if self.is_walking() {
            return Some(wall);
        }
        chores::next_deadline(&self.state, self.writer.as_ref()?, &self.ticks, wall)
    }

    /// The next batch to replicate. Call it until it gives `None`: a batch is cut at about 128 KiB.
    pub fn seal(&mut self) -> Option<Batch> {
        let writer = self.writer.as_mut()?;
        if writer.tail.is_open_batch_next() {
            writer.close_batch(&mut self.state);
        }
        writer.tail.take_batch()
    }

    /// Writer: its own batches have committed up to `position`, the last of one of them.
    pub fn commit(&mut self, position: Position) -> News {
        self.writing().1.tail.commit(position)
    }

    /// The size of all batches after `committed()`, sealed or not.
    pub fn uncommitted_bytes(&self) -> usize {
        self.writer.as_ref().map_or(0, |writer| writer.tail.bytes())
    }

    /// The size of the largest of those that have been closed.
    pub fn largest_uncommitted_batch(&self) -> usize {
        self.writer.as_ref().map_or(0, |writer| writer.tail.largest_batch())
    }

    /// The lines that the game has logged since they were last taken. Bounded.
    pub fn take_lines(&mut self) -> Vec<String> {
        self.writer.as_mut().map(|writer| std::mem::take(&mut writer.lines)).unwrap_or_default()
    }

    /// Writer: the counts of the runs of ticks, repeating timers and start hooks since they were last taken, and those
    /// of their troubles that it is time to log.
    pub fn take_tick_news(&mut self, wall: Timestamp) -> (TickCounts, Vec<TickTrouble>) {
        self.writing().1.tick_health.take_news(wall)
    }

    /// The ticks, repeating timers and start hooks that have lately failed or been late, and the functions
    /// whose timers, messages or hooks wait, or whose dead letters are dropped. A follower has none.
    pub fn tick_troubles(&self) -> Vec<TickTrouble> {
        let Some(writer) = &self.writer else { return Vec::new() };
        let dropping = writer.dead_letters.troubles(writer.limits.dead_letter_bytes);
        writer.waits.troubles().chain(writer.tick_health.troubles()).chain(dropping).collect()
    }

    /// Writer: how many failed requests have found no room for their dead letters since this was last called.
    pub fn take_dropped_dead_letters(&mut self) -> u64 {
        std::mem::take(&mut self.writing().1.dead_letters.unawaited.newly_dropped)
    }

    /// The version of the game that it has taken up, and the tables that have rows which are behind that game. Only a
    /// writer can tell, once it has looked at them all.
    pub fn migration_progress(&self) -> Option<(u64, Vec<MigrationProgress>)> {
        let writer = self.writer.as_ref().filter(|writer| writer.survey.is_none())?;
        let tables = writer.unmigrated.as_ref().map(|unmigrated| unmigrated.progress(&self.state));
        Some((writer.followed_game, tables.unwrap_or_default()))
    }

    /// Writer: what any row will be once it is migrated. It changes nothing.
    pub fn migrated(&mut self, schema: &Schema, logic: &mut dyn Logic, row: &Row) -> Result<Cells, String> {
        let (state, writer) = self.writing();
        migrating::migrated(state, writer, schema, logic, row)
    }

    /// Writer: what callers have cost since this was last called, beside the runs of their calls.
    pub fn take_bill(&mut self) -> Bill {
        std::mem::take(&mut self.writing().1.payers.bill)
    }

    /// Writer: from now on, a payer that has lately added more bytes than this to the log has its messages and timers wait.
    pub fn set_log_share(&mut self, bytes: usize) {
        self.writing().1.payers.log_share = bytes;
    }

    /// Writer: from now on it refuses what would add to these quota violations, whichever shards have them.
    #[inline]
    pub fn set_quota_violations(&mut self, quota_violations: &Arc<BTreeSet<QuotaViolation>>) {
        let known = &mut self.writing().1.payers.quota_violations;
        if !Arc::ptr_eq(known, quota_violations) {
            *known = quota_violations.clone();
        }
    }

    /// The quota violations of its own that other shards should know of. A follower has none.
    pub fn quota_violations(&mut self) -> Vec<QuotaViolation> {
        self.writer.as_mut().map(|writer| writer.quota_violations(&self.state)).unwrap_or_default()
    }

    /// The exchanges that have ended since this was last called. Each has its call's position, and the reply for the
    /// attempts that were declined with `Decline::NotConcluded`.
    pub fn take_ended_exchanges(&mut self) -> Vec<(Position, Held)> {
        std::mem::take(&mut self.writing().1.ended_exchanges)
    }

    /// Whether it is a writer whose game has a table that is visible across borders.
    pub fn sees_over_borders(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.borders.is_some())
    }

    /// The adjacent zones, if it `sees_over_borders`.
    pub fn neighbours(&self) -> Vec<ShardId> {
        let borders = self.writer.iter().filter_map(|writer| writer.borders.as_ref());
        borders.flat_map(|borders| borders.neighbours()).collect()
    }

    /// Writer: makes the next update for this neighbour a snapshot. A neighbour gets no updates before its first.
    pub fn send_border_snapshot(&mut self, to: ShardId) {
        let (state, writer) = self.writing();
        let Some(borders) = &mut writer.borders else { return };
        let is_in_parts = borders.rows_shown() > writer.limits.slice_rows
            && writer.cluster_version >= ClusterVersion::FOURTH;
        borders.send_snapshot(to, state, is_in_parts.then(|| writer.random.random()));
    }

    /// Writer: whether a neighbour is being sent updates, so that it will notice any gap itself.
    pub fn is_updating_neighbour(&mut self, to: ShardId) -> bool {
        self.writing().1.borders.as_ref().is_some_and(|borders| borders.is_updating(to))
    }

    /// Writer: what has committed near its borders since the last updates. Heartbeats are taken `even_if_empty`.
    #[inline]
    pub fn take_border_updates(&mut self, even_if_empty: bool) -> Vec<BorderPost> {
        let (state, writer) = self.writing();
        let Some(borders) = &mut writer.borders else { return Vec::new() };
        borders.take_updates(state, writer.tail.committed(), even_if_empty, writer.limits.slice_rows)
    }

    /// Writer: brings its copies of a neighbour's rows up to date.
    pub fn receive_border_update(&mut self, update: BorderPost) -> BorderReception {
        let Writer { borders, followed_game, indexes, .. } = self.writing().1;
        borders.as_mut().map_or(BorderReception::Ignored, |borders| {
            borders.receive(update, *followed_game, indexes.garbage.get_mut())
        })
    }

    /// Writer: hides its copies of a neighbour's rows, which have grown too old, until an update comes.
    pub fn forget_neighbour(&mut self, neighbour: ShardId) {
        self.writing().1.borders.iter_mut().for_each(|borders| borders.forget(neighbour));
    }

    /// The shards for which there are unacknowledged envelopes. A new writer starts its outbox senders from this.
    pub fn destinations(&self) -> Vec<ShardId> {
        let waiting = self.state.system_state.outbox.iter().filter(|(_, queue)| queue.front().is_some());
        waiting.map(|(&to, _)| to).collect()
    }

    /// The committed, unacknowledged envelopes for `to` that are numbered above `after`, in order.
    pub fn envelopes(&self, to: ShardId, after: Seq) -> impl Iterator<Item = &Envelope> {
        let committed = self.committed();
        let queued =
            self.state.system_state.outbox.get(&to).into_iter().flat_map(move |queue| queue.after(after));
        queued.take_while(move |envelope| envelope.position <= committed)
    }

    /// The logical timestamp of the envelope before this one in its queue, unless that has been acknowledged.
    pub fn stamp_before(&self, envelope: &Envelope) -> Option<Stamp> {
        Some(self.state.system_state.outbox.get(&envelope.to)?.get(Seq(envelope.seq.0 - 1))?.stamp)
    }

    /// The acknowledgement for `source`, unless it has yet to commit, in which case `commit` yields it.
    pub fn ack(&self, source: ShardId) -> Option<Ack> {
        self.state.inbox.get(&source).copied().filter(|ack| ack.position <= self.committed())
    }

    /// Comes before every input that may run the game's logic, so that a zone's start hooks are the first to run,
    /// and that nothing runs on a row which has yet to reach its owner.
    /// Returns false if that logic must wait: for a later game, for a walk, or for a start hook to have its turn.
    #[inline]
    fn enter_game(&mut self, context: &mut Context) -> bool {
        if context.is_behind(self.game_version()) {
            return false;
        }
        if self.outruns(context.shared, context.schema) {
            context.shared = None;
        }
        if self.writing().1.agenda.began.is_none() {
            self.begin_walks(context.wall);
        }
        self.follow_game(context.game_version, context.schema);
        let (state, writer, ticks) = self.ticking();
        writer.edition = context.logic.edition();
        writer.is_paused = context.logic.is_paused();
        if writer.is_preparing() {
            return false;
        }
        chores::chase_strays(state, writer, context);
        !ticks.is_starting(context.wall) || run_start_hooks(state, writer, ticks, context)
    }

    fn writing(&mut self) -> (&mut State, &mut Writer) {
        let (state, writer, _) = self.ticking();
        (state, writer)
    }

    fn ticking(&mut self) -> (&mut State, &mut Writer, &mut Ticks) {
        (&mut self.state, self.writer.as_mut().expect("only a writer takes inputs"), &mut self.ticks)
    }

    /// What has shown this zone that transactions were lost, once its stop has committed.
    pub fn lost_history(&self) -> Option<&str> {
        let lost = self.state().system_state.lost_history.as_ref();
        lost.filter(|it| it.position <= self.committed()).map(|it| &*it.sign)
    }
}
