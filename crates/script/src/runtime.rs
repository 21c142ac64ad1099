//! A loaded game, as a shard runs it.

use crate::budget::{Budget, HEAP_BYTES, LOAD_STEPS, RUN_STEPS, Spent, TimeLimit};
use crate::context::migrating::BoundRevisions;
use crate::context::{self, Run};
use crate::convert::{Converter, Shape};
use crate::declare::Declared;
use crate::engine::Engine;
use crate::failure::Failure;
use crate::follow_ups::{Removed, all_marks};
use crate::js::{Js, JsObject, JsResult};
use crate::raw;
use crate::signatures::{Role, renumber};
use crate::watchdog::Watchdog;
use rquickjs::Function;
use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;
use zonedb_model::logic::{Edition, Entry, HandlerName, Host, Logic, RunError, RunErrorKind};
use zonedb_model::schema::{Field, Table};
use zonedb_model::{Cells, ColumnId, ColumnSet, FastMap, TableId, Value};

/// How long a run has after its time limit to stop by itself, which lets the rejection name its line.
const GRACE: Duration = Duration::from_millis(10);

/// Is told which run failed, and why.
pub type Observer = Box<dyn Fn(&str)>;

pub(crate) struct Runtime {
    pub observer: Option<Observer>,
    watchdog: Option<Watchdog>,
    bindings: Bindings,
    /// The one `ctx`, frozen, that every run is given.
    ctx: JsObject,
    /// Last, so that it is dropped last.
    engine: Engine,
}

/// The game's exports, each with what Rust knows of it.
pub(crate) struct Bindings {
    pub convert: Converter,
    pub budget: Rc<Budget>,
    /// By their ids.
    pub tables: Vec<BoundTable>,
    /// The index in `tables` of each export by its identity, since a game may have too many to search.
    table_indexes: FastMap<Option<usize>, usize>,
    /// The most recently introduced names come first. New messages and timers take a handler's first name here.
    pub handlers: Vec<Routine>,
    calls: FastMap<String, Routine>,
    ticks: FastMap<String, Routine>,
    /// The start hooks that have run in the world from which this one was moved.
    spent_hooks: Vec<String>,
    connect: Option<Routine>,
    disconnect: Option<Routine>,
    admit: Option<Routine>,
    evictions: FastMap<TableId, Routine>,
    /// The names of the claims that the game declares.
    pub claims: Vec<String>,
    /// Thrown to end a run that has been rejected. Made once, since a new error records the stack.
    pub stop: Js,
    /// The last argument of a search.
    pub paging: Shape,
    pub edition: Edition,
}

pub(crate) struct BoundTable {
    pub export: Js,
    pub table: Table,
    pub shape: Shape,
    pub is_shared: bool,
    pub is_event: bool,
    pub revisions: Option<Box<BoundRevisions>>,
}

pub(crate) struct Routine {
    pub export: Js,
    pub params: Shape,
    fields: Vec<Field>,
    /// For a handler that is exported more than once, as after a rename: the other names that its timers may have.
    pub other_names: Vec<String>,
    run: Function<'static>,
    undo: Option<Function<'static>>,
    on_reply: Option<Function<'static>>,
    /// Whether `request(...)` declared it. Requests are listed among the handlers.
    pub is_request: bool,
    pub is_ordered: bool,
    pub removed: Removed,
    /// The arguments that are not for the game. See `follow_ups`.
    marks: ColumnSet,
}

impl Runtime {
    pub fn new(engine: Engine, declared: &Declared, time_limit: Option<TimeLimit>) -> Result<Self, String> {
        let (bindings, ctx) = engine.prepare(LOAD_STEPS, || {
            Ok((
                Bindings::new(&engine, declared)?,
                context::for_game(&engine.cx, engine.edition() >= Edition::Strict)?,
            ))
        })?;
        engine.save();
        engine.budget.time_limit.set(time_limit);
        let watch = |time: TimeLimit| Watchdog::start(engine.heap.arena.region(), time.limit + GRACE);
        let watchdog =
            time_limit.map(watch).transpose().map_err(|error| format!("cannot start a thread: {error}"))?;
        Ok(Self { observer: None, watchdog, bindings, ctx, engine })
    }
}

/// The parts of a [`Runtime`] that every kind of run needs.
struct Supervisor<'a> {
    observer: Option<&'a Observer>,
    watchdog: Option<&'a mut Watchdog>,
    bindings: &'a Bindings,
    engine: &'a Engine,
}

impl Supervisor<'_> {
    /// Holds `invoke` to the budget of a run, and reports its failure as that of the export `name`.
    #[inline]
    fn supervise(
        &mut self,
        run: Run,
        name: &str,
        invoke: impl Fn(&Run) -> JsResult<Value>,
    ) -> Result<Value, RunError> {
        let Self { observer, watchdog, bindings, engine } = self;
        let report = |failure| run.report(name, failure, *observer);
        let attempt = || {
            let result = invoke(&run);
            let is_over_limit = bindings.convert.is_over_limit.get();
            let (rejected, threw) = if is_over_limit {
                (RunErrorKind::RejectedAtLimit, RunErrorKind::OverLimit)
            } else {
                (RunErrorKind::Rejected, RunErrorKind::Threw)
            };
            let result = match (run.rejection.take(), result, engine.budget.spent()) {
                (Some(reason), _, _) => {
                    drop(engine.cx.catch());
                    Err(RunError { kind: rejected, reason })
                }
                (None, Err(error), _) => {
                    let (failure, spent) =
                        engine.explain(&error, run.thrown_at.take(), &bindings.convert.vetted);
                    Err(RunError { kind: spent.map_or(threw, Spent::kind), reason: report(failure) })
                }
                (None, Ok(_), Some(spent)) => {
                    let failure = Failure::public(format!("`{name}`: {}", spent.reason()));
                    Err(RunError { kind: spent.kind(), reason: report(failure) })
                }
                (None, Ok(value), None) => Ok(value),
            };
            (result, engine.rewind.as_ref().is_none_or(|rewind| rewind.call::<_, ()>(()).is_ok()))
        };
        let ended = run.current(|| engine.guarded(RUN_STEPS, watchdog.as_deref_mut(), attempt));
        let (result, is_rewound) = ended.map_err(|abandoned| {
            let kind = abandoned.spent.kind();
            let failure = Failure::public(abandoned.explain(&format!("`{name}`")));
            RunError { kind, reason: run.report_abandoned(name, failure, *observer) }
        })?;
        // Whatever a run leaves is garbage. Restoring is quicker than collecting much of it, and frees the pages.
        if !is_rewound || engine.heap.arena.growth_bytes() > HEAP_BYTES / 2 {
            // SAFETY: the run is over, and has kept no values.
            unsafe { engine.heap.arena.restore() };
        }
        result
    }
}

impl Logic for Runtime {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        let Self { observer, watchdog, bindings, ctx, engine } = self;
        let mut supervisor =
            Supervisor { observer: observer.as_ref(), watchdog: watchdog.as_mut(), bindings, engine };
        if matches!(entry, Entry::Migration) {
            let id = host.row();
            let table = bindings.tables.get(usize::from(id.table().0)).ok_or("the game has no such table")?;
            return supervisor.supervise(Run::new(bindings, entry, host), "migrate()", |run| {
                Ok(Value::Struct(run.migrated(table, id.key(), args)?.unwrap_or_else(|| args.clone())))
            });
        }
        if matches!(entry, Entry::ZoneStart { name, .. } if bindings.spent_hooks.iter().any(|it| it == name))
        {
            return Ok(Value::Null);
        }
        let Some(routine) = bindings.routine(entry, host)? else { return Ok(Value::Null) };
        let began_with = |removed: Option<ColumnId>| removed.is_some_and(|mark| args.get(mark).is_none());
        let (function, third) = match (entry, &routine.undo, &routine.on_reply) {
            (Entry::Replied(name, _), ..) if began_with(routine.removed.replied) => {
                return Err(format!("a publish has removed the .replied() of `{name}`").into());
            }
            (Entry::Failed(name, _), ..) if began_with(routine.removed.returned) => {
                return Err(format!("a publish has removed the .returned() of `{name}`").into());
            }
            (Entry::Returned(name, _), None, _) => return Err(format!("`{name}` has no .returned()").into()),
            (Entry::Failed(_, reason), None, _) => return Ok(Value::Text(reason.into())),
            (Entry::Replied(_, reply), _, None) => return Ok(reply.clone()),
            (Entry::Returned(_, reason) | Entry::Failed(_, reason), Some(undo), _) => {
                (undo, Some(Value::Text(reason.into())))
            }
            (Entry::Replied(_, reply), _, Some(on_reply)) => (on_reply, Some(reply.clone())),
            _ => (&routine.run, None),
        };
        let unmarked = (!routine.marks.is_empty()).then(|| args.view().only(!routine.marks));
        let args = unmarked.as_ref().unwrap_or(args);
        let invoke = |run: &Run| {
            let (convert, raw) = (&bindings.convert, &bindings.convert.raw);
            if let Entry::Tick(_) | Entry::ZoneStart { .. } = entry {
                let elapsed = convert.to_js(&args.get(ColumnId(0)).unwrap_or_default())?;
                match run.own_row()? {
                    Some(row) => raw.call(function, [ctx, &row, &elapsed])?,
                    None => raw.call(function, [ctx, &elapsed])?,
                };
                return Ok(Value::Null);
            }
            let args = convert.arguments(&routine.params, args)?;
            let returned = match &third {
                Some(third) => raw.call(function, [ctx, &args, &*convert.to_js(third)?])?,
                None => raw.call(function, [ctx, &args])?,
            };
            // Some games of earlier releases return a value just when they admit.
            let is_verdict = || {
                if bindings.edition >= Edition::Release05 {
                    !returned.is_undefined()
                } else {
                    returned.is_bool()
                }
            };
            if matches!(entry, Entry::Admit) && is_verdict() {
                return convert
                    .fail("`onAdmit` may not return a value: refuse a player with ctx.reject(reason)");
            }
            let has_result = matches!(entry, Entry::Call(_) | Entry::Request(_) | Entry::Replied(..));
            if has_result { convert.outcome(&returned) } else { Ok(Value::Null) }
        };
        supervisor.supervise(Run::new(bindings, entry, host), &routine.params.title, invoke)
    }

    fn accepts(&self, handler: &str, args: &Cells) -> bool {
        self.bindings
            .handlers
            .iter()
            .any(|it| it.params.title == handler && it.params.admits(&args.view().only(!it.marks)))
    }

    fn edition(&self) -> Edition {
        self.engine.edition()
    }

    fn is_paused(&self) -> bool {
        self.engine.is_paused()
    }

    fn is_exported(&self) -> bool {
        self.engine.is_exported()
    }

    fn has_presence_hooks(&self) -> bool {
        self.bindings.connect.is_some() || self.bindings.disconnect.is_some()
    }

    fn handler_name(&self, name: &str, args: &Cells) -> HandlerName {
        let handlers = &self.bindings.handlers;
        let Some(named) = handlers.iter().position(|it| it.params.title == name && it.params.admits(args))
        else {
            return HandlerName::Gone;
        };
        let newer = handlers[..named].iter().find(|handler| handler.export == handlers[named].export);
        newer.map_or(HandlerName::Current, |newer| {
            let args = renumber(args, &handlers[named].fields, &newer.fields);
            args.map_or(HandlerName::Gone, |args| HandlerName::Replaced(newer.params.title.clone(), args))
        })
    }
}

impl Bindings {
    fn new(engine: &Engine, declared: &Declared) -> JsResult<Self> {
        let (cx, schema) = (&engine.cx, &declared.schema);
        let exported_routine = |name: &str, export: &str, params: &[Field]| {
            let export: JsObject = engine.exports.get(export)?;
            let (run, undo) = (export.get("run")?, export.get("undo")?);
            JsResult::Ok(Routine {
                on_reply: export.get("onReply")?,
                is_request: export.contains_key("isRequest")?,
                is_ordered: export.contains_key("isOrdered")?,
                export: export.into_value(),
                params: Shape::new(cx, name, None, params)?,
                fields: params.to_vec(),
                other_names: Vec::new(),
                removed: Removed::default(),
                marks: ColumnSet::NONE,
                run,
                undo,
            })
        };
        let routine = |name: &str, params: &[Field]| exported_routine(name, name, params);
        let table = |table: &Table| {
            let key = (!table.is_event()).then_some(table.key_name.as_str());
            let mut shape = Shape::new(cx, &table.name, key, &table.columns)?.with_places_of(schema, table);
            let exact = declared.exact_defaults.iter().filter(|exact| exact.table == table.id);
            exact.for_each(|exact| shape.set_default(exact.column, Some(exact.value.clone())));
            let evolution = schema.evolution(table.id);
            evolution
                .iter()
                .flat_map(|it| &it.defaults)
                .for_each(|(id, new)| shape.set_default(*id, new.clone()));
            let bind = |evolution| BoundRevisions::new(engine, declared, table, evolution).map(Box::new);
            let revisions = evolution.filter(|it| !it.revisions.is_empty()).map(bind).transpose()?;
            let (export, is_shared) = (engine.exports.get(&table.name)?, schema.is_shared(table.id));
            Ok(BoundTable {
                export,
                table: table.clone(),
                shape,
                is_shared,
                is_event: table.is_event(),
                revisions,
            })
        };
        let hook = |name: &Option<String>| name.as_ref().map(|name| routine(name, &[])).transpose();
        let handlers = declared.handlers.iter().map(|handler| {
            let (removed, marks) =
                (Removed::of(handler, &declared.signatures), all_marks(&handler.name, &declared.signatures));
            Ok(Routine {
                removed,
                marks,
                ..exported_routine(&handler.name, &handler.export, &handler.params)?
            })
        });
        let calls =
            schema.calls.iter().map(|call| Ok((call.name.clone(), routine(&call.name, &call.params)?)));
        let ticks = schema.ticks().map(|tick| Ok((tick.name.clone(), routine(&tick.name, &[])?)));
        let tables: Vec<_> = schema.tables.iter().map(table).collect::<JsResult<_>>()?;
        let exports = tables.iter().map(|bound| bound.export.clone()).collect();
        let rooms = schema.rooms().iter().flat_map(|rooms| &rooms.sizes).map(|(id, _)| *id).collect();
        let evictions = declared.evictions.iter().map(|(table, name)| Ok((*table, routine(name, &[])?)));
        Ok(Self {
            convert: Converter::new(cx, engine.edition(), exports, rooms)?,
            budget: engine.budget.clone(),
            table_indexes: tables
                .iter()
                .map(|bound| raw::identity(&bound.export))
                .zip(0..)
                .filter(|(it, _)| it.is_some())
                .collect(),
            tables,
            handlers: link_names(handlers.collect::<JsResult<_>>()?, declared),
            calls: calls.collect::<JsResult<_>>()?,
            ticks: ticks.collect::<JsResult<_>>()?,
            spent_hooks: schema.function_history().spent_hooks.clone(),
            connect: hook(&declared.connect)?,
            disconnect: hook(&declared.disconnect)?,
            admit: hook(&declared.admit)?,
            evictions: evictions.collect::<JsResult<_>>()?,
            claims: schema.access().claims.clone(),
            stop: context::uncatchable(cx, "rejected")?,
            edition: engine.edition(),
            paging: context::paging::shape(cx)?,
        })
    }

    /// The table or event that a value is, if the game exports it.
    pub fn table_exported_as(&self, value: &Js) -> Option<&BoundTable> {
        self.table_indexes.get(&raw::identity(value)).map(|index| &self.tables[*index])
    }

    /// `None` for a hook that the game does without.
    fn routine(&self, entry: Entry, host: &dyn Host) -> Result<Option<&Routine>, String> {
        match entry {
            Entry::Call(name) => {
                self.calls.get(name).map(Some).ok_or_else(|| format!("the game has no call `{name}`"))
            }
            Entry::Handler(name)
            | Entry::Returned(name, _)
            | Entry::Request(name)
            | Entry::Replied(name, _)
            | Entry::Failed(name, _) => {
                let handler = self.handlers.iter().find(|handler| handler.params.title == name);
                handler.map(Some).ok_or_else(|| format!("the game has no handler `{name}`"))
            }
            Entry::Tick(name) | Entry::ZoneStart { name, .. } => {
                self.ticks.get(name).map(Some).ok_or_else(|| format!("the game has no tick `{name}`"))
            }
            Entry::Migration => Ok(None),
            Entry::Connect => Ok(self.connect.as_ref()),
            Entry::Disconnect => Ok(self.disconnect.as_ref()),
            Entry::Admit => Ok(self.admit.as_ref()),
            Entry::Evict => Ok(self.evictions.get(&host.row().table())),
        }
    }
}

/// Puts the newest names first and those that have been given up last, and tells each handler its other names.
fn link_names(mut handlers: Vec<Routine>, declared: &Declared) -> Vec<Routine> {
    handlers.sort_by_cached_key(|Routine { params, .. }| {
        let is_alias = declared.handlers.iter().any(|it| it.name == params.title && it.is_alias());
        (is_alias, Reverse(declared.signatures.position(Role::Handler, &params.title)))
    });
    for index in 0..handlers.len() {
        let Routine { export, params, .. } = &handlers[index];
        let others =
            handlers.iter().filter(|other| other.export == *export && other.params.title != params.title);
        handlers[index].other_names = others.map(|other| other.params.title.clone()).collect();
    }
    handlers
}

#[cfg(test)]
mod tests;
