//! Loads a test file into QuickJS, and runs its event loop.

use crate::Setup;
use crate::natives::{Slot, natives};
use include_dir::{Dir, include_dir};
use rquickjs::loader::{ImportAttributes, Loader, Resolver};
use rquickjs::{
    CaughtError, Coerced, Context, Ctx, Error, Exception, Function, Module, Object, Runtime, Value,
};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;
use zonedb_script::{Bundle, Sources};

static CLIENT: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../clients/typescript/src");
const CLIENT_FOLDER: &str = "zonedb-client/";
const TEST_MODULE: &str = "zonedb/test";
/// A test that uses the processor for this long while no virtual time passes is taken to be in an endless loop.
const STUCK_AFTER: Duration = Duration::from_secs(10);

/// The JavaScript of the modules that every test may import, by their names.
static BUILT_IN: LazyLock<BTreeMap<String, String>> = LazyLock::new(|| {
    let client = CLIENT.files().map(|file| {
        let name = file.path().to_string_lossy();
        let code = zonedb_script::to_javascript(&name, file.contents_utf8().unwrap_or_default());
        (format!("{CLIENT_FOLDER}{}", name.replace(".ts", ".js")), code.expect("the client compiles"))
    });
    let ours = [
        (TEST_MODULE, include_str!("../js/test.js")),
        ("zonedb/test/assert", include_str!("../js/assert.js")),
        ("zonedb/test/platform", include_str!("../js/platform.js")),
        ("zonedb-client", "export * from 'zonedb-client/index.js';"),
        ("zonedb", zonedb_script::LIBRARY),
    ];
    client.chain(ours.map(|(name, code)| (name.into(), code.into()))).collect()
});

/// A file of tests, such as `trade.test.ts`.
pub struct TestFile {
    entry: String,
    bundle: Rc<Bundle>,
    setup: Setup,
    /// Whether the latest run was stopped for being in an endless loop.
    is_stuck: Rc<Cell<bool>>,
}

/// How one test ended.
#[derive(Default)]
pub struct Outcome {
    /// Why it failed, with the files and lines, or `None` if it passed.
    pub failure: Option<String>,
    /// What the game logged.
    pub log: Vec<String>,
    /// How long its world lasted, in virtual time.
    pub lasted: Duration,
}

impl TestFile {
    /// The error names the file and line that do not compile.
    pub fn new(sources: &Sources, setup: Setup) -> Result<Self, String> {
        Ok(Self {
            entry: sources.entry.clone(),
            bundle: Rc::new(Bundle::new(sources)?),
            setup,
            is_stuck: Rc::default(),
        })
    }

    /// The names of its tests, in the order declared.
    pub fn names(&self) -> Result<Vec<String>, String> {
        self.enter(&self.load(&Slot::default())?, |cx| runner_function(cx, "names")?.call(()))
    }

    /// Runs the test with this index in [`TestFile::names`]. The file is loaded anew, so tests share nothing.
    pub fn run(&self, index: usize) -> Outcome {
        let slot = Slot::default();
        let result = self.drive(&slot, index);
        let Some(cluster) = slot.take() else {
            return Outcome { failure: result.err(), ..Outcome::default() };
        };
        // What the game threw is usually the cause of whatever else went wrong.
        let thrown = cluster.exceptions.borrow().first().map(|first| format!("in the game, {first}"));
        let failure =
            thrown.into_iter().chain(result.err()).reduce(|cause, effect| format!("{cause}\n{effect}"));
        Outcome { failure, log: cluster.log, lasted: Duration::from_micros(cluster.now.0) }
    }

    /// Runs the event loop until the test has passed or failed.
    fn drive(&self, slot: &Slot, index: usize) -> Result<(), String> {
        self.enter(&self.load(slot)?, |cx| {
            runner_function(cx, "begin")?.call::<_, ()>((index,))?;
            let step = runner_function(cx, "step")?;
            loop {
                cx.drain_jobs().map_err(|error| Exception::throw_message(cx, &error.to_string()))?;
                if self.is_stuck.get() {
                    return Err(Exception::throw_message(cx, "interrupted"));
                }
                if step.call(())? {
                    return Ok(());
                }
            }
        })
    }

    /// Runs the file in a new context, which declares its tests.
    fn load(&self, slot: &Slot) -> Result<Context, String> {
        let runtime = Runtime::new().map_err(|error| error.to_string())?;
        runtime.set_loader(Modules(self.bundle.clone()), Modules(self.bundle.clone()));
        runtime.set_host_promise_rejection_tracker(Some(Box::new(track_rejection)));
        runtime.set_interrupt_handler(Some(Box::new(self.watch_for_loops(slot.clone()))));
        let context = Context::full(&runtime).map_err(|error| error.to_string())?;
        self.enter(&context, |cx| {
            cx.globals().set("__natives", natives(cx, self.setup.clone(), slot)?)?;
            cx.eval::<Function, _>(zonedb_script::DATES)?
                .call::<_, ()>((cx.eval::<Object, _>("({ now: __natives.wallMs })")?,))?;
            cx.eval::<Function, _>(zonedb_script::LOCALES)?.call::<_, ()>((Object::new(cx.clone())?,))?;
            Module::import(cx, TEST_MODULE)?.finish::<Object>()?;
            let code = self.bundle.code(&self.entry).ok_or_else(|| Error::new_loading(&self.entry))?;
            Module::evaluate(cx.clone(), self.entry.as_str(), code)?.finish::<()>()
        })?;
        Ok(context)
    }

    /// Returns the function that QuickJS asks now and then whether to stop the test.
    fn watch_for_loops(&self, slot: Slot) -> impl FnMut() -> bool + use<> {
        let (clock, is_stuck) = (self.setup.time_limit.clock, self.is_stuck.clone());
        let (mut virtual_time, mut since) = (None, clock());
        is_stuck.set(false);
        move || {
            let now = slot.try_borrow().ok().and_then(|cluster| Some(cluster.as_ref()?.now));
            if std::mem::replace(&mut virtual_time, now) != now {
                since = clock();
            }
            is_stuck.set(is_stuck.get() || clock() - since > STUCK_AFTER);
            is_stuck.get()
        }
    }

    /// Runs `act`, and says what it threw with the test's files and lines.
    fn enter<T>(
        &self,
        context: &Context,
        act: impl FnOnce(&Ctx) -> rquickjs::Result<T>,
    ) -> Result<T, String> {
        context.with(|cx| act(&cx).map_err(|error| self.explain(CaughtError::from_error(&cx, error))))
    }

    fn explain(&self, error: CaughtError) -> String {
        match error {
            CaughtError::Exception(exception) => {
                let trace = self.bundle.trace(&exception.stack().unwrap_or_default());
                let message = match self.is_stuck.get() {
                    true => format!(
                        "the test has run for {STUCK_AFTER:?} without waiting: time passes only in an `await`"
                    ),
                    false => exception.message().unwrap_or_default(),
                };
                trace.into_iter().fold(message, |text, place| format!("{text}\n  at {place}"))
            }
            CaughtError::Value(value) => {
                value.get().map_or_else(|_| "the test threw".into(), |Coerced(it)| it)
            }
            CaughtError::Error(error) => error.to_string(),
        }
    }
}

/// One of the functions that `js/test.js` has for this file.
fn runner_function<'js>(cx: &Ctx<'js>, name: &str) -> rquickjs::Result<Function<'js>> {
    cx.globals().get::<_, Object>("__runner")?.get(name)
}

/// Tells `js/platform.js` that a promise was rejected with no handler, or has since been given one.
fn track_rejection<'js>(cx: Ctx<'js>, promise: Value<'js>, reason: Value<'js>, is_handled: bool) {
    if let Ok(track) = cx.globals().get::<_, Function>("__trackRejection") {
        _ = track.call::<_, ()>((promise, reason, is_handled));
    }
}

struct Modules(Rc<Bundle>);

impl Resolver for Modules {
    fn resolve<'js>(
        &mut self,
        cx: &Ctx<'js>,
        from: &str,
        import: &str,
        _: Option<ImportAttributes<'js>>,
    ) -> rquickjs::Result<String> {
        let name =
            if from.starts_with(CLIENT_FOLDER) { import.replace("./", CLIENT_FOLDER) } else { import.into() };
        let name = if BUILT_IN.contains_key(&name) { Some(name) } else { self.0.resolve(from, import) };
        name.ok_or_else(|| Exception::throw_message(cx, &format!("{from}: cannot import \"{import}\"")))
    }
}

impl Loader for Modules {
    fn load<'js>(
        &mut self,
        cx: &Ctx<'js>,
        name: &str,
        _: Option<ImportAttributes<'js>>,
    ) -> rquickjs::Result<Module<'js>> {
        let code = BUILT_IN.get(name).map(String::as_str).or_else(|| self.0.code(name));
        Module::declare(cx.clone(), name, code.ok_or_else(|| Error::new_loading(name))?)
    }
}
