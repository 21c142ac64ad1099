//! One QuickJS context with a game loaded and sealed in it.
//!
//! rquickjs ties values to a borrow of their context. Ours last as long as the engine, so they are typed
//! `'static`, and what keeps that sound is that none leaves this crate, and all are dropped before it.
//!
//! The game's code runs only inside [`Engine::guarded`], which may return the engine's memory to its state at the
//! last [`Engine::save`]. So whoever keeps a new value beyond one `guarded` must call `save` before the next.

use crate::arena::Arena;
use crate::budget::{self, Budget, STACK_OVERFLOW, Spent};
use crate::copies::excerpt;
use crate::exceptions::{MESSAGE_LIMIT_BYTES, message_of, shortened, stack_of};
use crate::failure::Failure;
use crate::guard::Exit;
use crate::heap::{self, Heap};
use crate::js::{Cx, Js, JsObject, JsResult};
use crate::program::Program;
use crate::watchdog::Watchdog;
use crate::{context, guard, stateless};
use rquickjs::context::{EvalOptions, intrinsic::*};
use rquickjs::loader::{ImportAttributes, Loader, Resolver};
use rquickjs::{Context, Ctx, Error, Exception, Function, Module, Object, qjs};
use std::cell::Cell;
use std::rc::Rc;
use std::sync::LazyLock;
use zonedb_model::Phase;
use zonedb_model::logic::Edition;

/// Modules need `Promise` and `Eval`, though the game is given neither.
type BuiltIns = (Date, Eval, RegExpCompiler, RegExp, Json, MapSet, TypedArrays, Promise);

const LIBRARY: &str = "zonedb";
/// A game can reach the library's objects, so the library is held to the same rules as the game.
static LIBRARY_CODE: LazyLock<String> = LazyLock::new(|| {
    let module = crate::module::Module { code: crate::LIBRARY.into(), marks: Vec::new() };
    stateless::enforce(LIBRARY, module).expect("the library keeps no state").code
});
/// How QuickJS begins to refuse a spread of over 65,534 arguments. That is a limit of the stack too.
const TOO_MANY_ARGUMENTS: &str = "too many arguments in function call";

pub(crate) struct Engine {
    pub exports: JsObject,
    /// The game's declarations, as JSON.
    pub description: String,
    /// Puts the game's constant regular expressions and its packages' typed arrays back as they were, if it has any.
    pub rewind: Option<Function<'static>>,
    pub cx: Cx,
    pub budget: Rc<Budget>,
    pub heap: Rc<Heap>,
    program: Rc<Program>,
    /// Last, so that it is dropped last.
    context: Context,
}

/// How to load a game that is only being examined, and is therefore not sealed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Inspection<'a> {
    /// A script that runs inside the sandbox, before the game.
    pub prelude: &'a str,
    /// Files that the game never runs. Each is run after the game, as far as it can be.
    pub idle_files: &'a [String],
    /// Whether an error's stack has 64 frames, which is QuickJS's most, and not just the innermost ten.
    pub has_long_stacks: bool,
}

/// A run that was left where it stood, because it did not stop when its budget was spent, or overflowed the stack.
pub(crate) struct Abandoned {
    pub spent: Spent,
    /// The file and line, if they are known.
    place: Option<String>,
}

impl Abandoned {
    /// The rejection. `subject` says what was running, in case the line is not known.
    pub fn explain(self, subject: &str) -> String {
        format!("{}: {}", self.place.as_deref().unwrap_or(subject), self.spent.reason())
    }
}

impl Engine {
    pub fn start(program: Program) -> Result<Self, String> {
        Self::start_with(program, None, budget::LOAD_STEPS)
    }

    /// Loading may take `steps`.
    pub fn start_with(program: Program, inspection: Option<Inspection>, steps: i64) -> Result<Self, String> {
        let arena = Arena::new().map_err(|error| format!("cannot reserve memory for QuickJS: {error}"))?;
        let mut engine =
            Self::empty(program, arena).map_err(|error| format!("cannot start QuickJS: {error}"))?;
        engine.save();
        (engine.exports, engine.description, engine.rewind) =
            engine.prepare(steps, || engine.load(inspection))?;
        engine.save();
        Ok(engine)
    }

    /// Makes an engine that another thread has started fit to run on this one.
    pub fn adopt(&self) {
        // SAFETY: the context is live, and is not running.
        unsafe { qjs::JS_UpdateStackTop(qjs::JS_GetRuntime(self.cx.as_raw().as_ptr())) };
        self.save();
    }

    pub fn is_paused(&self) -> bool {
        self.program.phase() != Phase::Playing
    }

    pub fn is_exported(&self) -> bool {
        self.program.phase() == Phase::Exported
    }

    pub fn edition(&self) -> Edition {
        self.program.edition
    }

    /// Runs a step of loading the game, under the limits for that.
    pub fn prepare<T>(&self, steps: i64, step: impl FnOnce() -> JsResult<T>) -> Result<T, String> {
        let mut watchdog = Watchdog::start(self.heap.arena.region(), budget::LOAD_TIME)
            .map_err(|error| format!("cannot start a thread: {error}"))?;
        let step = || step().map_err(|error| self.explain(&error, None, &Cell::new(None)).0.details);
        self.guarded(steps, Some(&mut watchdog), step)
            .map_err(|abandoned| abandoned.explain(&self.program.entry))?
    }

    /// Runs `body`, which may run the game's code, with a new budget of `steps`. If it is abandoned, the engine
    /// is restored to its state at the last `save`.
    pub fn guarded<T>(
        &self,
        steps: i64,
        watchdog: Option<&mut Watchdog>,
        body: impl FnOnce() -> T,
    ) -> Result<T, Abandoned> {
        let heap = &*self.heap;
        self.budget.refill(steps, heap.arena.allocated_bytes());
        heap.running.set(Some(self.cx.as_raw()));
        let run = || guard::run(heap.arena.region(), body);
        let result = match watchdog {
            Some(watchdog) => watchdog.watch(run),
            None => run(),
        };
        heap.running.set(None);
        result.map_err(|exit| {
            // SAFETY: every value that `body` made was left in its frames, and is never dropped.
            unsafe { heap.arena.restore() };
            let stack = heap.abandoned_at.take();
            let cause = if stack.is_some() { Spent::Memory } else { Spent::Time };
            let place = stack.and_then(|stack| self.program.blame(&stack));
            let spent = match exit {
                Exit::StackOverflow => Spent::Stack,
                Exit::Stopped => self.budget.spent().unwrap_or(cause),
            };
            Abandoned { spent, place }
        })
    }

    /// Makes the engine's present state the one that it is restored to.
    pub fn save(&self) {
        // Garbage in the image would be finalized again after each restoration.
        self.context.runtime().run_gc();
        self.heap.arena.save();
    }

    fn empty(program: Program, arena: Arena) -> JsResult<Self> {
        guard::handle_faults();
        let (budget, program) = (Rc::new(Budget::default()), Rc::new(program));
        budget.refill(budget::LOAD_STEPS, 0);
        let heap = Rc::new(Heap::new(arena, budget.clone()));
        let runtime = rquickjs::Runtime::new_with_alloc(heap::Shared(heap.clone()))?;
        runtime.set_max_stack_size(budget::STACK_BYTES);
        runtime.set_loader(Files(program.clone()), Files(program.clone()));
        let watched = budget.clone();
        runtime.set_interrupt_handler(Some(Box::new(move || watched.should_interrupt())));
        let context = Context::custom::<BuiltIns>(&runtime)?;
        // SAFETY: the context is never shared with another thread, and outlives this handle.
        let cx = unsafe { Cx::from_raw(context.as_raw()) };
        // With its first native function rquickjs begins to keep a value, which must be in every saved state.
        Function::new(cx.clone(), || ())?;
        Ok(Self {
            exports: Object::new(cx.clone())?,
            description: String::new(),
            rewind: None,
            cx,
            budget,
            heap,
            program,
            context,
        })
    }

    fn load(
        &self,
        inspection: Option<Inspection>,
    ) -> JsResult<(JsObject, String, Option<Function<'static>>)> {
        let natives =
            context::for_sandbox(&self.cx, self.budget.clone(), self.edition() >= Edition::Release05)?;
        natives.set("mayMakeFunctions", inspection.is_some() && self.edition() == Edition::First)?;
        natives.set("refuseUnsought", Function::new(self.cx.clone(), refuse_unsought)?)?;
        natives.set("throwForGood", Function::new(self.cx.clone(), throw_for_good)?)?;
        let set_up = |code: &str| {
            let mut options = EvalOptions::default();
            options.filename = Some("sandbox".into());
            self.cx.eval_with_options::<Function, _>(code, options)?.call::<_, Js>((natives.clone(),))
        };
        if inspection.is_some_and(|it| it.has_long_stacks) {
            self.cx.eval::<(), _>("Error.stackTraceLimit = 64")?;
        }
        set_up(crate::DATES)?;
        if self.edition() >= Edition::Strict {
            set_up(crate::LOCALES)?;
            self.cx.globals().set("__zonedb_strict", true)?;
        }
        let seal: Function = set_up(include_str!("../js/sandbox.js"))?.get()?;
        inspection.map(|it| self.cx.eval::<(), _>(it.prelude)).transpose()?;

        let library = self.evaluate(LIBRARY, &LIBRARY_CODE)?;
        let entry = &self.program.entry;
        let module = self.program.modules.get(entry).ok_or_else(|| Error::new_loading(entry))?;
        let exports = self.evaluate(entry, &module.code)?;
        for name in inspection.unwrap_or_default().idle_files {
            // A file that is imported for its types alone may need a browser, or anything else.
            if self.evaluate(name, &self.program.modules[name].code).is_err() {
                drop(self.cx.catch());
            }
        }
        let description = library.get::<_, Function>("__describe")?.call((exports.clone(),))?;
        let rewind = if inspection.is_none() { seal.call((library, exports.clone()))? } else { None };
        Ok((exports, description, rewind))
    }

    fn evaluate(&self, name: &str, code: &str) -> JsResult<JsObject> {
        let (module, done) = Module::declare(self.cx.clone(), name, code)?.eval()?;
        done.finish::<()>()?;
        module.namespace()
    }

    /// Takes the pending exception, and says it with the TypeScript's file and line. `vetted` holds the one error
    /// message that is known to be fit for a caller. It also returns the budget that the run has used up, if there is one.
    pub fn explain(
        &self,
        error: &Error,
        thrown_at: Option<String>,
        vetted: &Cell<Option<Failure>>,
    ) -> (Failure, Option<Spent>) {
        let (mut spent, vetted) = (self.budget.spent(), vetted.take());
        // Reading the exception may run the game's code.
        self.budget.refill(budget::RUN_STEPS, self.heap.arena.allocated_bytes());
        let thrown = matches!(error, Error::Exception).then(|| self.cx.catch());
        // The engine throws only errors, so anything else is the game's own, whatever it says.
        let is_games = thrown.as_ref().is_some_and(|thrown| !thrown.is_error());
        let (message, stack) = thrown.map_or_else(|| (error.to_string(), None), describe);
        drop(self.cx.catch());
        let failure = if let Some(spent) = spent {
            Failure::public(spent.reason().into())
        } else if let Some(vetted) = vetted.filter(|vetted| vetted.public == message) {
            vetted
        } else if is_games {
            Failure::withheld(message)
        } else if message == STACK_OVERFLOW {
            spent = Some(Spent::Stack);
            Failure::public(message)
        } else if message.starts_with(TOO_MANY_ARGUMENTS) {
            spent = Some(Spent::Stack);
            Failure { public: STACK_OVERFLOW.into(), details: format!("{STACK_OVERFLOW}: {message}") }
        } else if message == "not a function" {
            let callees = stack.as_ref().and_then(|stack| self.program.callees(stack));
            Failure::withheld(callees.map_or(message, |callees| format!("{callees} is not a function")))
        } else {
            let is_frozen =
                ["read-only", "not extensible", "not configurable"].iter().any(|end| message.ends_with(end));
            let advice =
                if is_frozen { " (whatever outlives a call is frozen: keep state in a table)" } else { "" };
            Failure::withheld(message).map(|text| text + advice)
        };
        let failure = match stack.or(thrown_at).and_then(|stack| self.program.blame(&stack)) {
            Some(place) => failure.map(|message| format!("{place}: {}", shortened(message))),
            None => failure.map(shortened),
        };
        (failure, spent)
    }
}

fn describe(thrown: Js) -> (String, Option<String>) {
    let exception = thrown.as_object().cloned().and_then(Exception::from_object);
    let text = || excerpt(&thrown, MESSAGE_LIMIT_BYTES).unwrap_or_else(|| "the game threw".into());
    let message = exception.as_ref().and_then(message_of).unwrap_or_else(text);
    (message, exception.as_ref().and_then(stack_of))
}

struct Files(Rc<Program>);

impl Resolver for Files {
    fn resolve<'js>(
        &mut self,
        cx: &Ctx<'js>,
        from: &str,
        import: &str,
        _: Option<ImportAttributes<'js>>,
    ) -> JsResult<String> {
        (import == LIBRARY).then(|| LIBRARY.into()).or_else(|| self.0.resolve(from, import)).ok_or_else(
            || {
                let advice = "there is no such .ts, .js or .json file, and no such package in node_modules. Run `npm install`, and use only packages that need neither Node nor a browser";
                Exception::throw_message(cx, &format!("{from}: cannot import \"{import}\": {advice}"))
            },
        )
    }
}

impl Loader for Files {
    fn load<'js>(
        &mut self,
        cx: &Ctx<'js>,
        name: &str,
        _: Option<ImportAttributes<'js>>,
    ) -> JsResult<Module<'js>> {
        let module = self.0.modules.get(name).ok_or_else(|| Error::new_loading(name))?;
        Module::declare(cx.clone(), name, module.code.as_str())
    }
}

fn throw_for_good(cx: Cx, error: Js) -> JsResult<()> {
    Err(cx.throw(context::make_uncatchable(&cx, error)))
}

/// Ends the load or run for a name that the publish has not looked for. A package may still test for Node's own modules.
fn refuse_unsought(cx: Cx, name: String) -> JsResult<()> {
    if nodejs_built_in_modules::is_nodejs_builtin_module(&name) {
        return Ok(());
    }
    let why =
        format!("cannot find {name:?}: a file is published only if its name is written out in a `require`");
    Err(cx.throw(context::uncatchable(&cx, &why)?))
}
