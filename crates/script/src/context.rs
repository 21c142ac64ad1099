//! The functions by which a game reaches its transaction: those of `ctx`, and the sandbox's few.
//!
//! Reading an argument can run the game's own code, by a getter, so the host is borrowed only once all
//! arguments have been read.

mod access;
pub(crate) mod migrating;
mod natives;
pub(crate) mod paging;
mod ranges;

use crate::budget::Budget;
use crate::convert::Converter;
use crate::copies::excerpt;
use crate::exceptions::{MESSAGE_LIMIT_BYTES, shortened, stack_of};
use crate::failure::Failure;
use crate::glances::TURNS_PER_GLANCE;
use crate::js::{Cx, Js, JsObject, JsResult};
use crate::raw::{self, Owned};
use crate::runtime::{Bindings, BoundTable, Observer, Routine};
use natives::{ANY, Args, Native, native, object_of};
use rquickjs::{Exception, Function, qjs};
use smallvec::SmallVec;
use std::any::Any;
use std::cell::{Cell, RefCell, RefMut};
use std::rc::Rc;
use std::time::Duration;
use zonedb_model::logic::{Entry, Host, Paging, without_numbers};
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, Key, Location, Point, Rect, Row, RowId, Value};

/// What reading or writing a row is worth, besides a step for every few of its bytes.
const ROW_STEPS: i64 = 50;
const ROW_BYTES_PER_STEP: usize = 16;
/// Others can add to what a search finds, so those rows cost this many times less in a run that must not fail.
const COMPLETING_SEARCH_DIVISOR: i64 = 10;
const LOG_STEPS: i64 = 1000;
const DELAY_LIMIT_MS: f64 = 100.0 * 365.0 * 86_400_000.0;

thread_local! {
    static CURRENT: Cell<*const ()> = const { Cell::new(std::ptr::null()) };
}

pub(crate) struct Run<'a> {
    game: &'a Bindings,
    convert: &'a Converter,
    entry: Entry<'a>,
    host: RefCell<&'a mut dyn Host>,
    pub rejection: Cell<Option<String>>,
    /// The stack at the last `throw` of something that is not an `Error`.
    pub thrown_at: Cell<Option<String>>,
    /// The rows that a search found, while they are converted. Here they are freed even if the run is abandoned.
    found: RefCell<Vec<Row>>,
    /// Whether a migration's function is running.
    is_migrating: Cell<bool>,
    /// A panic of the host, which goes on once QuickJS has returned.
    panic: Cell<Option<Box<dyn Any + Send>>>,
}

fn with_run<T>(act: impl FnOnce(Option<&Run>) -> T) -> T {
    // SAFETY: the pointer is set only while `Run::current` borrows that run, further up this stack.
    act(unsafe { CURRENT.get().cast::<Run>().as_ref() })
}

static METHODS: &[Native] = &[
    native("get", 2, get),
    native("insert", 2, |run, args| insert(run.for_writing()?, args)),
    native("update", 3, |run, args| update(run.for_writing()?, args)),
    native("delete", 2, |run, args| delete(run.for_writing()?, args)),
    native("all", 2, all),
    native("ownedBy", 3, owned_by),
    native("inRoom", 4, in_room),
    native("within", 4, within),
    native("nearby", 4, nearby),
    native("find", 4, |run, args| between(run, args, 2)),
    native("between", 5, |run, args| between(run, args, 3)),
    native("emit", 2, |run, args| emit(run.for_writing()?, args)),
    native("send", 4, |run, args| send(run.for_writing()?, args)),
    native("setTimer", 5, |run, args| set_timer(run.for_writing()?, args)),
    native("cancelTimer", 3, |run, args| cancel_timer(run.for_writing()?, args)),
    native("setInterval", 5, |run, args| set_interval(run.for_writing()?, args)),
    native("ask", 4, |run, args| ask(run.for_writing()?, args)),
    native("random", 0, random),
    native("randomKey", 0, random_key),
    native("reject", 1, reject),
    native("log", ANY, log),
    native("hasRole", 1, access::has_role),
    native("claim", 1, access::claim),
    native("kick", 1, |run, args| access::kick(run.for_writing()?, args)),
];

static GETTERS: &[Native] = &[
    native("caller", ANY, |run, _| run.key(run.host().caller())),
    native("key", ANY, |run, _| run.key(Some(run.host().row().key()))),
    native("sender", ANY, |run, _| run.key(run.host().sender().map(RowId::key))),
    native("now", ANY, now),
    native("roles", ANY, access::roles),
    native("zone", ANY, zone),
    native("world", ANY, world),
];

static OF_THE_SANDBOX: &[Native] =
    &[native("now", ANY, now), native("random", ANY, random), native("log", ANY, log)];

pub(crate) fn for_game(cx: &Cx, is_strict: bool) -> JsResult<JsObject> {
    let assemble: Function = cx.eval(include_str!("../js/context.js"))?;
    assemble.call((object_of(cx, METHODS, is_strict)?, object_of(cx, GETTERS, is_strict)?))
}

pub(crate) fn for_sandbox(cx: &Cx, budget: Rc<Budget>, are_refusals_final: bool) -> JsResult<JsObject> {
    let natives = object_of(cx, OF_THE_SANDBOX, are_refusals_final)?;
    natives.set("areRefusalsFinal", are_refusals_final)?;
    let watched = budget.clone();
    let glance = move |cx: Cx| {
        watched.glance(TURNS_PER_GLANCE.into());
        pay(&cx, &watched, 0).map(|()| TURNS_PER_GLANCE)
    };
    let charge = move |cx: Cx, steps: f64| pay(&cx, &budget, steps.max(0.0) as i64);
    let thrown = |cx: Cx, value: Js| {
        if !value.is_error() {
            let stack = stack_of(&Exception::from_message(cx, "")?);
            with_run(|run| run.map(|run| run.thrown_at.set(stack)));
        }
        JsResult::Ok(value)
    };
    let class_of = |value: Js| raw::class_of(&value);
    natives.set("classOf", Function::new(cx.clone(), class_of)?)?;
    natives.set("allowShadowing", Function::new(cx.clone(), |value: Js| raw::allow_shadowing(&value))?)?;
    natives.set("charge", Function::new(cx.clone(), charge)?)?;
    natives.set("glance", Function::new(cx.clone(), glance)?)?;
    natives.set("thrown", Function::new(cx.clone(), thrown)?)?;
    Ok(natives)
}

/// An error that no `catch` or `finally` of the game's sees. It is frozen, because a `DisposableStack` does see it.
pub(crate) fn uncatchable(cx: &Cx, message: &str) -> JsResult {
    Ok(make_uncatchable(cx, Exception::from_message(cx.clone(), message)?.into_value()))
}

pub(crate) fn make_uncatchable(cx: &Cx, error: Js) -> Js {
    if !error.is_error() {
        return error;
    }
    // SAFETY: the value is a live error of this context.
    unsafe {
        qjs::JS_SetUncatchableError(cx.as_raw().as_ptr(), error.as_raw());
        qjs::JS_FreezeObject(cx.as_raw().as_ptr(), error.as_raw());
    }
    error
}

fn row_steps(cells: &Cells) -> i64 {
    ROW_STEPS + (cells.view().bytes().len() / ROW_BYTES_PER_STEP) as i64
}

fn pay(cx: &Cx, budget: &Budget, steps: i64) -> JsResult<()> {
    if budget.charge(steps) { Ok(()) } else { Err(cx.throw(uncatchable(cx, "over budget")?)) }
}

impl<'a> Run<'a> {
    pub fn new(game: &'a Bindings, entry: Entry<'a>, host: &'a mut dyn Host) -> Self {
        game.convert.reset();
        let (rejection, thrown_at, found, is_migrating, panic) = Default::default();
        Self {
            game,
            convert: &game.convert,
            entry,
            host: RefCell::new(host),
            rejection,
            thrown_at,
            found,
            is_migrating,
            panic,
        }
    }

    /// Makes this the run that the game's `ctx` means, while `act` lasts.
    pub fn current<T>(&self, act: impl FnOnce() -> T) -> T {
        struct Restore(*const ());
        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT.set(self.0);
            }
        }
        let _restore = Restore(CURRENT.replace(std::ptr::from_ref(self).cast()));
        let result = act();
        self.panic.take().map_or(result, |panic| std::panic::resume_unwind(panic))
    }

    /// The row that the run is addressed to, if it exists.
    pub fn own_row(&self) -> JsResult<Option<Owned>> {
        let id = self.host().row();
        if id.is_zone() {
            return Ok(None);
        }
        let (Some(cells), Some(table)) =
            (self.host().get(id), self.game.tables.get(usize::from(id.table().0)))
        else {
            return Ok(None);
        };
        self.row_for_game(table, id.key(), &cells, |_| 0).map(Some)
    }

    /// The run pays `steps` for the row as the game sees it, which has no column that a publish has dropped.
    #[inline]
    fn row_for_game(
        &self,
        table: &BoundTable,
        key: Key,
        stored: &Cells,
        steps: impl Fn(&Cells) -> i64,
    ) -> JsResult<Owned> {
        let migrated = self.migrated(table, key, stored)?.filter(|_| !Bug::ReadUnmigratedRows.is_planted());
        let cells = migrated.as_ref().inspect(|_| self.host().on_migrated()).unwrap_or(stored);
        self.pay(steps(cells))?;
        self.convert.row(&table.shape, key, cells)
    }

    fn bounds(&self, Rect { min, max }: Rect) -> JsResult<Owned> {
        let (raw, names) = (&self.convert.raw, &self.convert.names);
        let (object, centre) = (raw.object()?, Point { x: min.x.midpoint(max.x), y: min.y.midpoint(max.y) });
        for (name, point) in [(names.min, min), (names.max, max), (names.centre, centre)] {
            raw.set(&object, name, self.convert.to_js(&Value::Point(point))?)?;
        }
        Ok(object)
    }

    fn host(&self) -> RefMut<'_, &'a mut dyn Host> {
        self.host.borrow_mut()
    }

    /// Rejects the run. A `DisposableStack` can catch what this throws, and go on. The first reason stands.
    fn end<T>(&self, reason: String) -> JsResult<T> {
        self.rejection.set(self.rejection.take().or(Some(reason)));
        Err(self.convert.cx.throw(self.game.stop.clone()))
    }

    /// Throws the host's error, if there is one.
    fn checked<T>(&self, result: Result<T, String>) -> JsResult<T> {
        result
            .or_else(|details| self.convert.fail_with(Failure { public: without_numbers(&details), details }))
    }

    /// See [`report`].
    pub fn report(&self, name: &str, failure: Failure, observer: Option<&Observer>) -> String {
        report(*self.host(), self.entry, name, failure, observer)
    }

    /// The same for a run that was abandoned, which may have been at any instruction, with the host still borrowed.
    pub fn report_abandoned(self, name: &str, failure: Failure, observer: Option<&Observer>) -> String {
        let host = self.host.into_inner();
        if self.is_migrating.get() {
            host.on_migration_failed();
        }
        report(host, self.entry, name, failure, observer)
    }

    fn pay(&self, steps: i64) -> JsResult<()> {
        pay(&self.convert.cx, &self.game.budget, steps)
    }

    fn pay_for(&self, cells: &Cells) -> JsResult<()> {
        self.pay(row_steps(cells))
    }

    fn key(&self, key: Option<Key>) -> JsResult<Owned> {
        let raw = &self.convert.raw;
        Ok(key.map_or_else(|| raw.null(), |key| raw.number(key.0 as f64)))
    }

    fn done(&self, result: Result<(), String>) -> JsResult<Owned> {
        self.checked(result).map(|()| self.convert.raw.undefined())
    }

    fn table(&self, args: &Args) -> JsResult<&'a BoundTable> {
        let given = args.at(0);
        match self.game.table_exported_as(&given) {
            Some(bound) if bound.is_event => self
                .convert
                .fail(&format!("`{}` is an event, which no table stores: use ctx.emit", bound.table.name)),
            Some(bound) => Ok(bound),
            None => self.convert.fail("the first argument must be a table that the game exports"),
        }
    }

    fn is_in_shared_shard(&self) -> bool {
        let (grid, shard) = self.host().zone();
        shard == grid.shared_shard()
    }

    /// The table that is the first argument of a read. The shared shard would find none of a zone's rows.
    fn table_to_read(&self, args: &Args) -> JsResult<&'a BoundTable> {
        let bound = self.table(args)?;
        if !bound.is_shared && self.is_in_shared_shard() {
            let name = &bound.table.name;
            return self.convert.fail(&format!(
                "a run on a shared table is in no zone, so it cannot read `{name}`: pass what it needs as arguments"
            ));
        }
        Ok(bound)
    }

    /// The row that the first two arguments name.
    fn row(&self, args: &Args) -> JsResult<(&'a BoundTable, RowId)> {
        let table = self.table(args)?;
        Ok((table, RowId::new(table.table.id, self.convert.key(&args.at(1))?)))
    }

    fn handler(&self, args: &Args) -> JsResult<&'a Routine> {
        let handler = self.handler_or_request(args)?;
        if handler.is_request {
            return self
                .convert
                .fail("the third argument is a request: use ctx.ask, or declare a handler(...)");
        }
        Ok(handler)
    }

    fn handler_or_request(&self, args: &Args) -> JsResult<&'a Routine> {
        let given = args.at(2);
        let handler = self.game.handlers.iter().find(|handler| handler.export == *given);
        let wrong = "the third argument must be a handler that the game exports";
        handler.map_or_else(|| self.convert.fail(wrong), Ok)
    }

    fn request(&self, args: &Args) -> JsResult<&'a Routine> {
        let given = args.at(2);
        let request = self.game.handlers.iter().find(|it| it.is_request && it.export == *given);
        let wrong = "the third argument of ctx.ask must be a request(...) that the game exports";
        request.map_or_else(|| self.convert.fail(wrong), Ok)
    }

    fn arguments_for(&self, handler: &Routine, given: &Js) -> JsResult<Cells> {
        let values = if given.is_undefined() {
            Cells::default()
        } else {
            self.convert.read(&handler.params, given)?.1
        };
        let cells = self.convert.complete(&handler.params, values)?;
        self.pay_for(&cells)?;
        Ok(cells)
    }

    /// A timer's delay or interval, which is the fourth argument.
    fn delay(&self, args: &Args, least_ms: f64, rule: &str) -> JsResult<Duration> {
        match args.at(3).as_number().filter(|ms| *ms >= least_ms) {
            Some(ms) if ms <= DELAY_LIMIT_MS => {
                Ok(Duration::from_micros((ms.max(0.0) * 1000.0).round() as u64))
            }
            Some(_) => self.convert.fail_at_limit(rule),
            None => self.convert.fail(rule),
        }
    }

    fn cancel_timers(&self, on: RowId, handlers: &[String]) -> JsResult<Owned> {
        let cancelled = handlers.iter().try_for_each(|handler| self.host().cancel_timer(on, handler));
        self.done(cancelled)
    }

    fn rows(&self, table: &BoundTable, rows: Vec<Row>) -> JsResult<Owned> {
        // Only a setter that the game has put on a prototype could search during a conversion.
        let Ok(mut found) = self.found.try_borrow_mut() else {
            return self.convert.fail("a setter cannot search for rows");
        };
        *found = rows;
        self.pay(ROW_STEPS)?;
        let divisor = if self.host().is_completing() { COMPLETING_SEARCH_DIVISOR } else { 1 };
        self.convert.raw.array(found.iter().map(|row| {
            self.row_for_game(table, row.id.key(), &row.cells, |cells| row_steps(cells) / divisor)
        }))
    }
}

/// Reports a run of the export `name` that failed in any way but `ctx.reject`, and returns its rejection.
///
/// A rejection that goes to a client, or to a message's sender, is logged here. The shard logs all others.
/// A `.returned()` may show its reason to a player, and a publish may add one while the message goes back. So a sender is
/// told no more than a client.
fn report(
    host: &mut dyn Host,
    entry: Entry,
    name: &str,
    failure: Failure,
    observer: Option<&Observer>,
) -> String {
    let (what, is_for_client) = match entry {
        Entry::Call(_) => (format!("the call `{name}`"), true),
        Entry::Request(_) | Entry::Replied(..) | Entry::Failed(..) => (format!("the request `{name}`"), true),
        Entry::Admit => ("`onAdmit`".into(), true),
        Entry::Handler(_) => (format!("`{name}`"), host.sender().is_some()),
        _ => (format!("`{name}`"), false),
    };
    let line = format!("{what} failed: {}", failure.details);
    observer.inspect(|observer| observer(&line));
    if is_for_client || host.sender().is_some() {
        host.log_details(&line);
    }
    if is_for_client { failure.public } else { failure.details }
}

fn get(run: &Run, args: &Args) -> JsResult<Owned> {
    let table = run.table_to_read(args)?;
    let id = RowId::new(table.table.id, run.convert.key(&args.at(1))?);
    let Some(cells) = run.host().get(id) else { return run.done(Ok(())) };
    run.row_for_game(table, id.key(), &cells, row_steps)
}

fn insert(run: &Run, args: &Args) -> JsResult<Owned> {
    let table = run.table(args)?;
    let (key, values) = run.convert.read(&table.shape, &args.at(1))?;
    let cells = run.convert.complete(&table.shape, values)?;
    run.pay_for(&cells)?;
    let inserted = run.host().insert(table.table.id, key, cells);
    run.key(Some(run.checked(inserted)?))
}

fn emit(run: &Run, args: &Args) -> JsResult<Owned> {
    let Some(event) = run.game.table_exported_as(&args.at(0)).filter(|bound| bound.is_event) else {
        return run
            .convert
            .fail("the first argument of ctx.emit must be an event(...) that the game exports");
    };
    let cells = run.convert.complete(&event.shape, run.convert.read(&event.shape, &args.at(1))?.1)?;
    run.pay_for(&cells)?;
    let emitted = run.host().emit(event.table.id, cells);
    run.done(emitted)
}

fn update(run: &Run, args: &Args) -> JsResult<Owned> {
    let (table, id) = run.row(args)?;
    let (key, mut patch) = run.convert.read(&table.shape, &args.at(2))?;
    if key.is_some_and(|key| key != id.key()) {
        return run.convert.fail("a row's key cannot change");
    }
    run.convert.check_size(&table.shape, &patch)?;
    run.pay_for(&patch)?;
    let stored = table.revisions.as_ref().and_then(|_| run.host().get(id));
    if let Some(stored) = stored
        && let Some(migrated) = run.migrated(table, id.key(), &stored)?
    {
        run.host().on_migrated();
        patch = migrated.view().patch(patch.view());
    }
    let updated = run.host().update(id, &patch);
    run.done(updated)
}

fn delete(run: &Run, args: &Args) -> JsResult<Owned> {
    let (_, id) = run.row(args)?;
    run.pay(ROW_STEPS)?;
    let deleted = run.host().delete(id);
    run.done(deleted)
}

fn all(run: &Run, args: &Args) -> JsResult<Owned> {
    let table = run.table_to_read(args)?;
    let paging = if args.are_of_a_callback() { Paging::ALL } else { run.paging(table, &args.at(1))? };
    let rows = run.host().all(table.table.id, paging);
    run.rows(table, rows)
}

fn owned_by(run: &Run, args: &Args) -> JsResult<Owned> {
    let (table, given) = (run.table_to_read(args)?, args.at(1));
    let name = &table.table.name;
    let owner = match table.shape.owners[..] {
        [] => return run.convert.fail(&format!("a `{name}` never has an owner")),
        _ if let Some(owner) = run.convert.owner(&table.shape, &given)? => owner,
        [only] => RowId::new(only, run.convert.key(&given)?),
        _ => {
            return run.convert.fail(&format!(
                "a `{name}` has owners of several tables, so ctx.ownedBy takes {{ owner: key, table }}"
            ));
        }
    };
    let paging = run.paging(table, &args.at(2))?;
    let rows = run.host().owned_by(table.table.id, owner, paging);
    run.rows(table, rows)
}

fn in_room(run: &Run, args: &Args) -> JsResult<Owned> {
    let table = run.table_to_read(args)?;
    let Some(room) = run.convert.table_among(&table.shape.rooms, &args.at(1)) else {
        return run
            .convert
            .fail("ctx.inRoom takes a table, a room(...) that its .orIn() names, and that room's key");
    };
    let (key, paging) = (run.convert.key(&args.at(2))?, run.paging(table, &args.at(3))?);
    let rows = run.host().in_room(table.table.id, RowId::new(room, key), paging);
    run.rows(table, rows)
}

/// The table, centre and radius that are the arguments of the function `name`.
fn circle<'a>(run: &Run<'a>, args: &Args, name: &str) -> JsResult<(&'a BoundTable, Location, i32)> {
    let table = run.table_to_read(args)?;
    let radius = args.at(2).as_number().and_then(Point::millimetres).filter(|radius| *radius >= 0);
    let Some((centre, radius)) = run.convert.location(&table.shape, &args.at(1))?.zip(radius) else {
        let usage = "a table, a point with x, y and nothing else, and a radius in metres";
        return run.convert.fail(&format!("ctx.{name} takes {usage}"));
    };
    Ok((table, centre, radius))
}

fn within(run: &Run, args: &Args) -> JsResult<Owned> {
    let (table, centre, radius) = circle(run, args, "within")?;
    let paging = run.paging(table, &args.at(3))?;
    let rows = run.host().within(table.table.id, centre, radius, paging);
    run.rows(table, rows)
}

fn nearby(run: &Run, args: &Args) -> JsResult<Owned> {
    let (table, centre, radius) = circle(run, args, "nearby")?;
    let paging = run.paging(table, &args.at(3))?;
    if paging.after.is_some() {
        return run
            .convert
            .fail("ctx.nearby gives the nearest rows first, so it takes a `limit` but no `after`");
    }
    let rows = run.host().nearby(table.table.id, centre, radius, paging.limit);
    run.rows(table, run.checked(rows)?)
}

/// The least value is the third argument, and the greatest is at `last`.
fn between(run: &Run, args: &Args, last: usize) -> JsResult<Owned> {
    let table = run.table_to_read(args)?;
    let name = args.at(1).get::<rquickjs::String>()?;
    let name = excerpt(&name, MESSAGE_LIMIT_BYTES).unwrap_or_default();
    let Some(column) =
        table.table.column_named(&name).filter(|column| table.table.indexes.contains(&column.id))
    else {
        let lacks = |column: &str| format!("`{}` has no {column} that is .indexed()", table.table.name);
        let (public, details) = (lacks("such column"), lacks(&format!("column `{name}`")));
        return run.convert.fail_with(Failure { public, details });
    };
    let paging = run.paging(table, &args.at(last + 1))?;
    run.migrate_for_index(table, column.id)?;
    let bound = |index| run.convert.field(&table.shape, column, &args.at(index));
    let bounds: SmallVec<[Value; 2]> = run.convert.items.collect([2, last].into_iter().map(bound))?;
    let search = |min: &Value, max: &Value| run.host().between(table.table.id, column.id, min, max, paging);
    let rows = ranges::rows_between(&column.kind, (&bounds[0], &bounds[1]), paging, search);
    drop(bounds);
    run.rows(table, run.checked(rows)?)
}

fn send(run: &Run, args: &Args) -> JsResult<Owned> {
    let ((_, to), handler) = (run.row(args)?, run.handler(args)?);
    let cells = run.arguments_for(handler, &args.at(3))?;
    let name = &handler.params.title;
    let sent = if handler.is_ordered {
        run.host().send_in_order(to, name, cells)
    } else {
        run.host().send(to, name, cells)
    };
    run.done(sent)
}

fn ask(run: &Run, args: &Args) -> JsResult<Owned> {
    let ((_, to), request) = (run.row(args)?, run.request(args)?);
    let cells = run.arguments_for(request, &args.at(3))?;
    let asked = run.host().ask(to, &request.params.title, request.removed.marked(cells));
    run.done(asked)
}

fn set_timer(run: &Run, args: &Args) -> JsResult<Owned> {
    let ((_, on), handler) = (run.row(args)?, run.handler(args)?);
    // A time that has passed is no mistake: a delay that is worked out from `ctx.now` has one after any outage.
    let rule = "a timer's delay is a number of milliseconds, of at most a hundred years";
    let delay = run.delay(args, f64::NEG_INFINITY, rule)?;
    let cells = run.arguments_for(handler, &args.at(4))?;
    run.cancel_timers(on, &handler.other_names)?;
    let set = run.host().set_timer(on, &handler.params.title, delay, cells);
    run.done(set)
}

fn set_interval(run: &Run, args: &Args) -> JsResult<Owned> {
    let ((_, on), handler) = (run.row(args)?, run.handler(args)?);
    let interval =
        run.delay(args, 1.0, "a timer's interval is in milliseconds, from 1 to a hundred years")?;
    let cells = run.arguments_for(handler, &args.at(4))?;
    run.cancel_timers(on, &handler.other_names)?;
    let set = run.host().set_interval(on, &handler.params.title, interval, cells);
    run.done(set)
}

fn cancel_timer(run: &Run, args: &Args) -> JsResult<Owned> {
    // A request may have timers from before a publish, when it was a handler.
    let ((_, on), handler) = (run.row(args)?, run.handler_or_request(args)?);
    run.pay(ROW_STEPS)?;
    run.cancel_timers(on, &handler.other_names)?;
    run.cancel_timers(on, std::slice::from_ref(&handler.params.title))
}

fn now(run: &Run, _: &Args) -> JsResult<Owned> {
    Ok(run.convert.raw.number((run.host().now().0 / 1000) as f64))
}

fn zone(run: &Run, _: &Args) -> JsResult<Owned> {
    if run.is_in_shared_shard() {
        return run.convert.fail("a run on a shared table is in no zone: use ctx.world");
    }
    let (grid, shard) = run.host().zone();
    let (zone, (column, row)) = (run.bounds(grid.area(shard))?, grid.zone(shard));
    let (raw, names) = (&run.convert.raw, &run.convert.names);
    raw.set(&zone, names.column, raw.number(column.into()))?;
    raw.set(&zone, names.row, raw.number(row.into()))?;
    Ok(zone)
}

fn world(run: &Run, _: &Args) -> JsResult<Owned> {
    let (grid, _) = run.host().zone();
    run.bounds(grid.world())
}

fn random(run: &Run, _: &Args) -> JsResult<Owned> {
    Ok(run.convert.raw.number((run.host().random() >> 11) as f64 / (1u64 << 53) as f64))
}

fn random_key(run: &Run, _: &Args) -> JsResult<Owned> {
    let key = Key(run.host().random() % Key::FIRST_MINTED);
    run.key(Some(key))
}

fn text(run: &Run, value: &Js) -> String {
    let text = value.as_string().and_then(|text| excerpt(text, MESSAGE_LIMIT_BYTES));
    text.unwrap_or_else(|| run.convert.show(value))
}

fn reject(run: &Run, args: &Args) -> JsResult<Owned> {
    run.end(text(run, &args.at(0)))
}

fn log(run: &Run, args: &Args) -> JsResult<Owned> {
    run.pay(LOG_STEPS)?;
    let mut line = String::new();
    for index in 0..args.len() {
        if line.len() < MESSAGE_LIMIT_BYTES {
            line += if index == 0 { "" } else { " " };
            line += &text(run, &args.at(index));
        }
    }
    run.host().log(&shortened(line));
    run.done(Ok(()))
}
