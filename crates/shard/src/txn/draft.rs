//! What the game's logic sees of its shard: the state, with the transaction's own writes laid over it.
//!
//! Logic never touches the state itself. So a run that fails leaves nothing to undo, and a row that is
//! written many times makes one change.

use crate::limits::{
    BYTES_PER_TRANSACTION, EVENTS_PER_TRANSACTION, HANDLER_NAME_BYTES, LONGEST_DELAY,
    ROW_MESSAGES_PER_TRANSACTION, SHORTEST_DELAY, TIMERS_PER_ROW, WRITES_PER_TRANSACTION, shorten,
};
use crate::state::State;
use crate::state::shared_tables::SharedTables;
use crate::state::sizes::{length, owner_of};
use crate::state::sort_key::SortKey;
use crate::txn::completing::Obstacle;
use crate::txn::effects::{Effects, Scene};
use crate::txn::overlay::{Stretches, WrittenRows};
use crate::txn::searching::Circle;
use crate::writer::unmigrated::Backlog;
use crate::writer::{Writer, dead_letters};
use rand::RngCore;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::leg::Leg;
use zonedb_format::log::{RowMessage, TimerRequest};
use zonedb_format::shard::payers::Payer;
use zonedb_format::shard::timers::{Timer, insert_timer};
use zonedb_model::access::Claims;
use zonedb_model::borders::Search;
use zonedb_model::logic::{Edition, Host, Paging};
use zonedb_model::planted::Bug;
use zonedb_model::schema::{Schema, Table};
use zonedb_model::{
    Cells, ColumnId, ColumnSet, Frontier, Grid, Key, Location, Place, Row, RowId, ShardId, TableId,
    Timestamp, Value,
};

pub struct Draft<'a> {
    pub state: &'a State,
    pub(super) writer: &'a mut Writer,
    pub schema: &'a Schema,
    wall: Timestamp,
    scene: Scene,
    bytes: usize,
    /// How many of the writes only delete a row along with its owner. They do not count towards the limit.
    cascaded: usize,
    /// What the owners that it has deleted along with their rows had owned.
    cascaded_bytes: usize,
    /// How many of the messages only take an event to another zone. They count as events.
    events_sent: usize,
    /// Whether the run completes what an earlier transaction has begun. See `completing`.
    pub is_completing: bool,
    /// Whether it is a run for the whole zone, which the size of its transaction cannot reject either.
    pub is_for_zone: bool,
    /// Whether it finds the row that it is addressed to, and what that owns, although they are withheld.
    pub sees_own_rows: bool,
    /// Whether it writes positions as they are given, whatever their tables' precisions.
    pub keeps_positions: bool,
    /// The greatest obstacle that the run has met, and the words for it.
    pub obstacle: Option<(Obstacle, String)>,
    /// Whether some of the run's time and memory has gone into migrating rows.
    pub has_migrated: bool,
    /// The row in whose migration they have ended.
    pub spent_on: Option<Row>,
    pub claims: Option<&'a Claims>,
    /// The position of each neighbour whose rows the logic has searched.
    pub neighbours_read: Frontier,
    /// The node's copy of the shared tables, and whether the run has read it.
    pub shared: Option<&'a SharedTables>,
    pub has_read_shared: Cell<bool>,
    pub has_read_clock: Cell<bool>,
    pub searches: Vec<Search>,
    /// What the rows that an index has wrong will be once they are migrated. See `revisions`.
    pub migrated: BTreeMap<RowId, Cells>,
    pub effects: Effects,
    pub(super) written: RefCell<WrittenRows>,
    pub(super) stretches: RefCell<Stretches>,
}

impl<'a> Draft<'a> {
    pub fn new(
        state: &'a State,
        writer: &'a mut Writer,
        schema: &'a Schema,
        wall: Timestamp,
        scene: Scene,
    ) -> Self {
        Self {
            state,
            writer,
            schema,
            wall,
            scene,
            bytes: 0,
            cascaded: 0,
            cascaded_bytes: 0,
            events_sent: 0,
            is_completing: false,
            is_for_zone: false,
            sees_own_rows: false,
            keeps_positions: false,
            obstacle: None,
            has_migrated: false,
            spent_on: None,
            claims: None,
            neighbours_read: Frontier::default(),
            shared: None,
            has_read_shared: Cell::new(false),
            has_read_clock: Cell::new(false),
            searches: Vec::new(),
            migrated: BTreeMap::new(),
            effects: Effects::default(),
            written: RefCell::default(),
            stretches: RefCell::default(),
        }
    }

    pub fn table(&self, id: TableId) -> Result<&'a Table, String> {
        self.schema.table(id).ok_or_else(|| format!("there is no table number {id}"))
    }

    /// `None` unless the table has had revisions.
    #[inline]
    pub(super) fn backlog(&self, table: TableId) -> Option<&Backlog> {
        self.writer.unmigrated.as_ref()?.tables.get(&table)
    }

    pub(super) fn cells(&self, id: RowId) -> Option<&Cells> {
        self.effects.writes.get(&id).map_or_else(|| self.unwritten(id), Option::as_ref)
    }

    #[inline]
    pub(super) fn is_withheld(&self, id: RowId) -> bool {
        let is_own =
            || id == self.scene.row || self.state.rows.get(&id).and_then(owner_of) == Some(self.scene.row);
        self.state.is_withheld(id) && !(self.sees_own_rows && is_own())
    }

    /// A row as it was before this run, unless the run has deleted its owner or the row is withheld.
    pub(super) fn unwritten(&self, id: RowId) -> Option<&Cells> {
        let emptied = &self.effects.emptied;
        let is_deleted = |cells| owner_of(cells).is_some_and(|owner| emptied.contains(&owner));
        let cells = self.state.rows.get(&id).filter(|_| !self.is_withheld(id));
        cells.filter(|cells| emptied.is_empty() || !is_deleted(cells))
    }

    fn existing(&self, id: RowId) -> Result<&Cells, String> {
        self.cells(id).ok_or_else(|| {
            if let Err(why) = self.check_writable(id.table()) {
                return why;
            }
            let may_be_copy = self.writer.borders.as_ref().is_some_and(|it| it.reach(id.table()).is_some());
            let remedy = if may_be_copy { ": send it a message if `ctx.get` does not find it" } else { "" };
            format!("{} is not in this shard{remedy}", self.name(id))
        })
    }

    pub(super) fn name(&self, id: RowId) -> String {
        if id.is_zone() {
            return "the zone".into();
        }
        format!("{} {}", self.schema.table(id.table()).map_or("row", |table| &table.name), id.key())
    }

    /// Writes a row, or with `None` deletes it.
    #[inline]
    fn put(&mut self, id: RowId, new: Option<Cells>) {
        let entry = self.effects.writes.entry(id).or_default();
        self.written.get_mut().update(self.state, id, entry.as_ref(), new.as_ref());
        *entry = new;
    }

    /// What the run has been charged for a row so far.
    #[inline]
    fn charged_for(&self, id: RowId) -> usize {
        self.effects.writes.get(&id).and_then(Option::as_ref).map_or(0, length)
    }

    fn write(&mut self, id: RowId, cells: Cells) -> Result<(), String> {
        self.check_place(id.table(), cells.place())?;
        let cells = self.round_position(id, cells);
        let is_revised = self.backlog(id.table()).is_some();
        let cells = if is_revised { self.marked(id, cells)? } else { cells };
        self.check_writes(id)?;
        let has_same_mark = |old: &&Cells| !is_revised || old.view().marks().eq(cells.view().marks());
        let cells = match self.state.rows.get(&id).filter(has_same_mark) {
            Some(old) => self.table(id.table())?.keeping_equal_cells(old, cells),
            None => cells,
        };
        self.spend(&cells, self.charged_for(id), "a row")?;
        self.put(id, Some(cells));
        Ok(())
    }

    /// Fails if this would be one row too many.
    fn check_writes(&mut self, id: RowId) -> Result<(), String> {
        let writes = &self.effects.writes;
        if writes.len() - self.cascaded >= WRITES_PER_TRANSACTION && !writes.contains_key(&id) {
            return Err(self.over_limit("write", WRITES_PER_TRANSACTION, "rows"));
        }
        Ok(())
    }

    /// Records that the run has met an obstacle, and returns the error for the game.
    pub fn meet(&mut self, obstacle: Obstacle, reason: String) -> String {
        if self.obstacle.as_ref().is_none_or(|(greatest, _)| *greatest < obstacle) {
            self.obstacle = Some((obstacle, reason.clone()));
        }
        reason
    }

    fn over_limit(&mut self, verb: &str, limit: usize, unit: &str) -> String {
        self.meet(Obstacle::Limit, format!("a transaction may {verb} at most {limit} {unit}"))
    }

    /// Applies the table's precision. A position that is older than that declaration stays until the row moves.
    fn round_position(&self, id: RowId, mut cells: Cells) -> Cells {
        let round =
            if self.writer.edition < Edition::Release04 { Grid::round_within_zone } else { Grid::round };
        let Some(precision_mm) = self.schema.precision_mm(id.table()).filter(|_| !self.keeps_positions)
        else {
            return cells;
        };
        let Some(point) = cells.view().point() else { return self.round_in_room(id, cells, precision_mm) };
        let rounded = round(&self.state.grid, point, precision_mm);
        if rounded != point && self.cells(id).is_none_or(|old| old.view().point() != Some(point)) {
            cells.set_point(rounded);
        }
        cells
    }

    fn check_place(&self, table: TableId, place: Place) -> Result<(), String> {
        match place {
            Place::At(point) if !self.state.grid.world().contains(point) => {
                let ((x, y), (width, height)) = (point.metres(), self.state.grid.world().max.metres());
                Err(format!("({x}, {y}) is outside the world, which is {width} by {height} metres"))
            }
            Place::In(room, point) => self.schema.check_in_room(self.table(table)?, room, point),
            Place::With(owner) if !self.schema.owners(self.table(owner.table())?).is_empty() => {
                Err(format!("{} cannot own rows, because it can be owned itself", self.name(owner)))
            }
            _ => Ok(()),
        }
    }

    /// Charges for cells that take the place of `replaced` bytes, for which the run has been charged.
    fn spend(&mut self, cells: &Cells, replaced: usize, what: &str) -> Result<(), String> {
        let bytes = cells.view().bytes().len();
        if Row::is_oversized(cells) {
            let reason = format!("{what} may take at most {} bytes, not {bytes}", Row::LIMIT_BYTES);
            return Err(self.meet(Obstacle::Limit, reason));
        }
        if self.bytes - replaced + bytes > BYTES_PER_TRANSACTION {
            return Err(self.over_limit("write", BYTES_PER_TRANSACTION, "bytes"));
        }
        self.bytes = self.bytes - replaced + bytes;
        Ok(())
    }

    fn spend_on_handler(&mut self, handler: &str, args: &Cells, replaced: usize) -> Result<(), String> {
        if handler.len() > HANDLER_NAME_BYTES {
            return Err(format!("a handler's name may take at most {HANDLER_NAME_BYTES} bytes"));
        }
        self.spend(args, replaced, "a handler's arguments")
    }

    /// For a load: creates a row with a key that some world has minted, or a room whose contents may be there already.
    /// The load must move the counter past a minted key.
    pub fn insert_exported(&mut self, table: TableId, key: Key, cells: Cells) -> Result<(), String> {
        if key.0 >= Key::LOADED_LIMIT {
            return Err(format!("the key {key} is too large"));
        }
        let id = RowId::new(table, key);
        self.check_chosen(id)?;
        self.write(id, cells)
    }

    /// Only one shard at a time may create a row under a chosen key: the shard in which calls to that row run.
    /// It is the shard that held the row when this transaction began or, if there was no row, the key's home.
    fn check_chosen(&mut self, id: RowId) -> Result<(), String> {
        if self.is_withheld(id) {
            let reason = format!("{} is still being moved or deleted", self.name(id));
            return Err(self.meet(Obstacle::RowNotReady, reason));
        }
        let is_elsewhere = self.state.route(id).is_some()
            || Bug::RespawnOnlyAtHome.is_planted() && !self.state.is_home_of(id);
        if is_elsewhere
            && self
                .schema
                .owners(self.table(id.table())?)
                .iter()
                .any(|it| self.state.awaits_tombstones(id, *it))
        {
            let reason = format!("{} exists already, or is still being deleted", self.name(id));
            return Err(self.meet(Obstacle::RowNotReady, reason));
        }
        if self.cells(id).is_some() || is_elsewhere && self.state.is_home_of(id) {
            return Err(format!("{} exists already", self.name(id)));
        }
        if is_elsewhere {
            let (table, addressee) = (&self.table(id.table())?.name, self.name(self.scene.row));
            return Err(format!(
                "{} cannot be created by a run that is addressed to {addressee}, because this zone cannot tell \
                 whether that key is taken. Create it in a `call({table}, ...)` that is addressed to that key, \
                 or leave the key out",
                self.name(id)
            ));
        }
        Ok(())
    }

    fn timers(&mut self, on: RowId) -> &mut Vec<Timer> {
        let before = || self.writer.agenda.timers(self.state, on).to_vec();
        self.effects.timers.entry(on).or_insert_with(before)
    }

    /// Replaces the row's timer for the same handler, if it has one.
    fn add_timer(&mut self, on: RowId, timer: Timer) -> Result<(), String> {
        self.existing(on)?;
        let mut requests = self.effects.timer_requests.get(&on).into_iter().flatten();
        let is_set_again = requests.any(|request| request.handler() == Some(&timer.handler));
        let mut timers = self.effects.timers.get(&on).into_iter().flatten();
        let replaced = timers.find(|other| is_set_again && other.handler == timer.handler);
        self.spend_on_handler(&timer.handler, &timer.args, replaced.map_or(0, |it| length(&it.args)))?;
        let timers = self.timers(on);
        timers.retain(|other| other.handler != timer.handler);
        if timers.len() >= TIMERS_PER_ROW {
            return Err(self.meet(Obstacle::Limit, format!("a row may have at most {TIMERS_PER_ROW} timers")));
        }
        insert_timer(timers, timer);
        Ok(())
    }

    fn record_timer_request(&mut self, on: RowId, request: TimerRequest) {
        let requests = self.effects.timer_requests.entry(on).or_default();
        requests.retain(|earlier| earlier.handler() != request.handler());
        requests.push(request);
    }

    fn post(&mut self, to: RowId, handler: &str, args: Cells, leg: Leg) -> Result<(), String> {
        // An event goes to a zone, whose row only borrows a table's number.
        let is_event = handler.starts_with(RowMessage::EVENT_PREFIX);
        if !is_event {
            self.check_addressee(to.table())?;
        }
        let index = self.effects.row_messages.len();
        if !is_event && index - self.events_sent >= ROW_MESSAGES_PER_TRANSACTION {
            return Err(self.over_limit("send", ROW_MESSAGES_PER_TRANSACTION, "messages"));
        }
        self.check_room(to, handler, &args, &leg).or_else(|reason| self.over_quota(reason))?;
        self.spend_on_handler(handler, &args, 0)?;
        self.events_sent += usize::from(is_event);
        self.effects.row_messages.push(RowMessage {
            id: self.state.row_message_id(index as u16),
            from: self.scene.row,
            to,
            handler: handler.to_owned(),
            args,
            origin: self.scene.origin,
            leg,
        });
        Ok(())
    }

    /// A completing step is not told of a quota, since it will wait whatever it does.
    fn over_quota(&mut self, reason: String) -> Result<(), String> {
        if !self.is_completing {
            return Err(reason);
        }
        self.meet(Obstacle::Quota, reason);
        Ok(())
    }

    /// Fails while earlier messages stand in this one's way.
    fn check_room(&mut self, to: RowId, handler: &str, args: &Cells, leg: &Leg) -> Result<(), String> {
        if let Leg::Ordered { .. } = leg {
            self.state.check_ordered(self.scene.row, to)?;
        }
        let queued = self.state.queued_bytes(self.state.first_hop(to, self.wall));
        let runaway = self.writer.limits.runaway_bytes();
        if queued >= runaway {
            return Err(format!(
                "{queued} bytes of messages are waiting already on the way to {}",
                self.name(to)
            ));
        }
        let caller = self.scene.origin.map(|call| call.caller);
        let payer = caller.map_or(Payer::Row(self.scene.row), Payer::Caller);
        if self.state.system_state.delayed.bytes_of(payer) >= runaway / 2 {
            return Err("too many earlier messages with the same cause are waiting in this zone".into());
        }
        // One message in place of the one that is taken makes no more of them, and lets those that wait come to an end.
        let adds_one = self.scene.sender.is_none() || !self.effects.row_messages.is_empty();
        if adds_one && self.writer.is_crowded_by(self.state, (caller, handler)) {
            return Err(format!(
                "this zone is full of `{handler}` messages like this one that have to wait: see `zonedb status`"
            ));
        }
        self.check_dead_letters(handler, args)
    }

    /// Fails if a message or timer for this handler could become a dead letter for which there is no room.
    fn check_dead_letters(&mut self, handler: &str, args: &Cells) -> Result<(), String> {
        let caller = self.scene.origin.map(|call| call.caller);
        let (bytes, limit) = (dead_letters::bytes_for(handler, args), self.writer.limits.dead_letter_bytes);
        self.writer.dead_letters.observe(self.wall);
        if !self.writer.dead_letters.admit((caller, handler), bytes, limit) {
            return Err(format!(
                "this zone is full of dead letters, among them `{handler}` messages like this one: \
                 an operator must clear them with `zonedb dead-letters --clear`"
            ));
        }
        Ok(())
    }

    fn erase(&mut self, id: RowId) {
        self.effects.timer_requests.remove(&id);
        self.bytes -= self.charged_for(id);
        self.put(id, None);
        self.effects.timers.insert(id, Vec::new());
    }

    /// The copy to read this table from, if it is shared and this is a zone.
    #[inline]
    pub(crate) fn copy_of(&self, table: TableId) -> Option<&'a SharedTables> {
        if !self.schema.is_shared(table) || self.state.is_shared() {
            return None;
        }
        self.has_read_shared.set(true);
        self.shared
    }

    /// Fails unless this shard may change rows of this table.
    #[inline]
    pub(crate) fn check_writable(&self, table: TableId) -> Result<(), String> {
        let name = || self.table(table).map(|table| &table.name);
        match (self.schema.is_shared(table), self.state.is_shared()) {
            (true, false) => Err(format!(
                "`{0}` is a shared table, which a zone can only read: change it in a \
                 `call({0}, ...).requires(role)`, or with `zonedb share`",
                name()?
            )),
            (false, true) => Err(format!(
                "a run on a shared table can change only shared tables, and `{}` is not one",
                name()?
            )),
            _ => Ok(()),
        }
    }

    /// Fails if a message would go to or from the shared shard, which would make streams depend on it.
    #[inline]
    pub(crate) fn check_addressee(&self, table: TableId) -> Result<(), String> {
        if self.state.is_shared() {
            return Err(
                "a run on a shared table cannot send messages or events: have the zones read the table in a tick"
                    .into(),
            );
        }
        self.check_writable(table)
    }
}

impl Host for Draft<'_> {
    fn caller(&self) -> Option<Key> {
        self.scene.caller
    }

    fn row(&self) -> RowId {
        self.scene.row
    }

    fn sender(&self) -> Option<RowId> {
        self.scene.sender
    }

    fn is_completing(&self) -> bool {
        self.is_completing
    }

    fn claims(&self) -> &Claims {
        self.claims.unwrap_or(Claims::NONE)
    }

    fn kick(&mut self, reason: &str) -> Result<(), String> {
        let Some(table) = self.schema.presence.filter(|_| self.schema.access().has_admit_hook) else {
            return Err(
                "ctx.kick needs an `onAdmit` hook, which decides whether the player may come back".into()
            );
        };
        if table != self.scene.row.table() {
            let table = &self.table(table)?.name;
            return Err(format!(
                "ctx.kick works only in a run that is addressed to a `{table}`: send that row a message"
            ));
        }
        self.effects.kick = Some((self.scene.row, shorten(reason.to_owned())));
        Ok(())
    }

    fn now(&self) -> Timestamp {
        self.has_read_clock.set(true);
        self.wall
    }

    fn random(&mut self) -> u64 {
        self.writer.random.next_u64()
    }

    fn zone(&self) -> (Grid, ShardId) {
        (self.state.grid, self.state.id)
    }

    fn get(&self, id: RowId) -> Option<Cells> {
        self.cells(id).or_else(|| self.copy_of(id.table())?.get(id)).cloned()
    }

    fn all(&self, table: TableId, paging: Paging) -> Vec<Row> {
        if let Some(copy) = self.copy_of(table) {
            let rows = copy.all_from(table, paging.start());
            return paging.select(rows.map(|(id, cells)| Row { id, cells: cells.clone() }));
        }
        self.rows_of_table(table, paging)
    }

    fn owned_by(&self, table: TableId, owner: RowId, paging: Paging) -> Vec<Row> {
        self.rows_of_owner(table, owner, paging)
    }

    fn in_room(&self, table: TableId, room: RowId, paging: Paging) -> Vec<Row> {
        self.rows_in_room(table, room, paging)
    }

    fn within(&self, table: TableId, centre: Location, radius_mm: i32, paging: Paging) -> Vec<Row> {
        self.rows_in_circle(table, Circle { centre, radius_mm }, paging)
    }

    fn nearby(
        &mut self,
        table: TableId,
        centre: Location,
        radius_mm: i32,
        limit: usize,
    ) -> Result<Vec<Row>, String> {
        let Some((borders, reach_mm)) =
            self.writer.borders.as_ref().and_then(|it| Some((it, it.reach(table)?)))
        else {
            let name = &self.table(table)?.name;
            return Err(format!(
                "ctx.nearby needs a table that is declared with .visibleAcross(metres), and `{name}` is not"
            ));
        };
        if radius_mm > reach_mm {
            return Err(format!(
                "the radius may be at most {} metres: raise the table's .visibleAcross(metres), up to a zone's width",
                f64::from(reach_mm) / 1000.0
            ));
        }
        let circle = (table, centre.point, radius_mm);
        let copies = match centre.room {
            Some(_) => Vec::new(),
            None => borders.search(self.state, circle, &mut self.neighbours_read, &mut self.searches),
        };
        let mut rows = self.rows_in_circle(table, Circle { centre, radius_mm }, Paging::ALL);
        rows.extend(self.withheld_in_circle(table, Circle { centre, radius_mm }));
        rows.extend(copies.into_iter().filter(|copy| !self.effects.writes.contains_key(&copy.id)));
        rows.sort_by_cached_key(|row| {
            (row.cells.place().location().map_or(0, |at| at.point.distance_squared(centre.point)), row.id)
        });
        rows.truncate(limit);
        Ok(rows)
    }

    fn between(
        &self,
        table: TableId,
        column: ColumnId,
        min: &Value,
        max: &Value,
        paging: Paging,
    ) -> Result<Vec<Row>, String> {
        let declared = self.table(table)?;
        let field = declared.column(column).filter(|_| declared.indexes.contains(&column));
        let field = field.ok_or_else(|| format!("{} has no index on that column", declared.name))?;
        let range = SortKey::of(min)..=SortKey::of(max);
        let test = |id: RowId, cells: &Cells| {
            id.table() == table && range.contains(&SortKey::of(&field.read(cells)))
        };
        Ok(self.with_migrated(paging, test, |paging| {
            if let Some(copy) = self.copy_of(table) {
                if copy.is_indexing(table, field) {
                    self.writer.indexes.count_miss();
                    return Vec::new();
                }
                return copy.between(table, field, range.clone(), paging);
            }
            self.rows_in_range(table, field, &range, paging)
        }))
    }

    fn unmigrated(&mut self, table: TableId, revisions: usize) -> Result<Vec<Row>, String> {
        let ids = self.rows_wrong_in_index(table, revisions)?;
        Ok(ids.into_iter().filter_map(|id| Some(Row { id, cells: self.get(id)? })).collect())
    }

    fn assume_migrated(&mut self, row: Row) {
        self.has_migrated = true;
        self.migrated.insert(row.id, row.cells);
    }

    fn on_migration_failed(&mut self) {
        self.meet(Obstacle::FailedMigration, "it reads a row that cannot be migrated".into());
    }

    fn on_spent_in_migration(&mut self, row: Row) {
        (self.has_migrated, self.spent_on) = (true, Some(row));
    }

    fn migration_runs_away(&self, id: RowId) -> bool {
        self.writer.unmigrated.as_ref().is_some_and(|it| it.runaways.contains(&id))
    }

    fn on_migrated(&mut self) {
        self.has_migrated = true;
    }

    fn has_migrated(&self) -> bool {
        self.has_migrated
    }

    fn insert(&mut self, table: TableId, key: Option<Key>, mut cells: Cells) -> Result<Key, String> {
        let declared = self.table(table)?;
        self.check_writable(table)?;
        let Some(key) = key else {
            let minted = self.state.system_state.minted;
            let history = &self.state.system_state.key_history;
            let mut count = history.next_count(minted + self.effects.minted);
            // Anybody can guess the next key, and a new row must not begin with what others have put in it or given to it.
            while count < Key::MINTED_MAX
                && self.has_rows_under(RowId::new(table, Key::minted(self.state.id, count)))
            {
                count = history.next_count(count + 1);
            }
            if count >= Key::MINTED_MAX {
                let reason = "this zone has no keys left for new rows: choose the row's key".into();
                return Err(self.meet(Obstacle::Limit, reason));
            }
            let key = Key::minted(self.state.id, count);
            self.write(RowId::new(table, key), cells)?;
            self.effects.minted = count + 1 - minted;
            return Ok(key);
        };
        let id = RowId::new(table, key);
        // A minted key is never used for a second row. To put back a row that this run has deleted is only an update.
        if key.is_minted() && !self.state.rows.contains_key(&id) {
            return Err(format!(
                "a chosen key must be below {}, since a generated key cannot be used again: leave the key out, or derive \
                 one with keyOf",
                Key::FIRST_MINTED
            ));
        }
        self.check_chosen(id)?;
        self.check_vacant(id)?;
        if let Some(deleted) = self.state.rows.get(&id) {
            // The net change is an update, and an update never takes a column away.
            let lacking = deleted.view().columns() & !cells.view().columns();
            let lacking = declared.columns.iter().filter(|field| lacking.contains(field.id));
            cells =
                cells.view().patch(Cells::new(lacking.map(|field| (field.id, field.read(&cells)))).view());
        }
        self.write(id, cells)?;
        if self.state.rows.contains_key(&id) {
            self.effects.timers.insert(id, Vec::new());
            self.record_timer_request(id, TimerRequest::CancelAll);
        }
        Ok(key)
    }

    fn update(&mut self, id: RowId, patch: &Cells) -> Result<(), String> {
        let old = self.existing(id)?;
        let added = patch.view().columns() & !old.view().columns();
        let mut wanted = patch.view().columns();
        if !added.is_empty() {
            // An absent cell stands for its default, so to write the default there changes nothing.
            let fields = self.table(id.table())?.columns.iter().filter(|field| added.contains(field.id));
            for field in fields.filter(|field| field.reads_same(old, patch)) {
                wanted = wanted & !ColumnSet::of(field.id);
            }
        }
        let new = if wanted == patch.view().columns() {
            old.view().patch(patch.view())
        } else {
            old.view().patch(patch.view().only(wanted).view())
        };
        self.write(id, new)
    }

    fn delete(&mut self, id: RowId) -> Result<(), String> {
        self.existing(id)?;
        self.check_writes(id)?;
        if !self.writer.takes_rows_along(
            self.state,
            id,
            self.is_completing || self.is_for_zone,
            &mut self.cascaded_bytes,
        ) {
            self.effects.emptied.insert(id);
        }
        let (schema, written) = (self.schema, self.effects.writes.len());
        let tables = schema.tables.iter().filter(|table| schema.owners(table).contains(&id.table()));
        let owned: Vec<_> = tables.flat_map(|table| self.owned_by(table.id, id, Paging::ALL)).collect();
        owned.into_iter().for_each(|owned| self.erase(owned.id));
        self.cascaded += self.effects.writes.len() - written;
        self.erase(id);
        Ok(())
    }

    fn emit(&mut self, event: TableId, cells: Cells) -> Result<(), String> {
        self.check_addressee(event)?;
        self.check_place(event, cells.place())?;
        let index = self.effects.events.len();
        if index + self.events_sent >= EVENTS_PER_TRANSACTION {
            return Err(self.over_limit("emit", EVENTS_PER_TRANSACTION, "events"));
        }
        if let Some(to) = self.state.addressee_of_event(cells.place()) {
            return self.send(to, &[RowMessage::EVENT_PREFIX, &self.table(event)?.name].concat(), cells);
        }
        self.spend(&cells, 0, "an event")?;
        self.effects.events.push(Row { id: RowId::new(event, Key(index as u64)), cells });
        Ok(())
    }

    fn send(&mut self, to: RowId, handler: &str, args: Cells) -> Result<(), String> {
        self.post(to, handler, args, Leg::Sent)
    }

    fn send_in_order(&mut self, to: RowId, handler: &str, args: Cells) -> Result<(), String> {
        self.post(to, handler, args, Leg::Ordered { after: None })
    }

    fn ask(&mut self, to: RowId, request: &str, args: Cells) -> Result<(), String> {
        if self.effects.has_asked() {
            return Err("a run may ask only once: ask again from the first request's .replied()".into());
        }
        self.post(to, request, args, Leg::Request(Box::default()))
    }

    fn set_timer(&mut self, on: RowId, handler: &str, delay: Duration, args: Cells) -> Result<(), String> {
        self.check_dead_letters(handler, &args).or_else(|reason| self.over_quota(reason))?;
        let delay_micros = delay.min(LONGEST_DELAY).as_micros() as u64;
        let payer = self.scene.origin.map(|call| call.caller);
        let due = self.now() + delay.clamp(SHORTEST_DELAY, LONGEST_DELAY);
        self.add_timer(
            on,
            Timer { handler: handler.to_owned(), due, args, repeat_micros: None, unfired: Vec::new(), payer },
        )?;
        self.record_timer_request(on, TimerRequest::Set { handler: handler.to_owned(), delay_micros });
        Ok(())
    }

    fn set_interval(
        &mut self,
        on: RowId,
        handler: &str,
        interval: Duration,
        args: Cells,
    ) -> Result<(), String> {
        let interval = interval.clamp(SHORTEST_DELAY, LONGEST_DELAY);
        let (due, interval_micros) = (self.now() + interval, interval.as_micros() as u64);
        self.add_timer(
            on,
            Timer {
                handler: handler.to_owned(),
                due,
                args,
                repeat_micros: Some(interval_micros),
                unfired: Vec::new(),
                payer: None,
            },
        )?;
        self.record_timer_request(on, TimerRequest::Repeat { handler: handler.to_owned(), interval_micros });
        Ok(())
    }

    fn cancel_timer(&mut self, on: RowId, handler: &str) -> Result<(), String> {
        self.check_writable(on.table())?;
        if self.cells(on).is_some() {
            self.timers(on).retain(|timer| timer.handler != handler);
            self.record_timer_request(on, TimerRequest::Cancel { handler: handler.to_owned() });
        } else if self.state.route(on).is_some() || self.is_withheld(on) {
            let remedy = "send it a message whose handler cancels the timer";
            return Err(format!("{} is not in this shard, and nor are its timers: {remedy}", self.name(on)));
        }
        Ok(())
    }

    fn log(&mut self, line: &str) {
        self.writer.log(line.to_owned());
    }

    fn log_details(&mut self, details: &str) {
        self.writer.log_details(self.wall, details);
        self.writer.run_details = Some(details.into());
    }
}
