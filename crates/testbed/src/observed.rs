//! Collects the exceptions of the runs that count.
//!
//! A run may throw only because it was made too early, as on an index that lacks rows. Its shard then makes it again and
//! reports nothing, so an exception is kept back until the shard has called it a fault.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;
use zonedb_model::logic::{Edition, Entry, Fault, HandlerName, Host, Logic, RunError};
use zonedb_model::schema::Game;
use zonedb_model::{Cells, Value};
use zonedb_script::TimeLimit;

pub struct Observed {
    logic: Box<dyn Logic>,
    /// What the latest run has thrown.
    thrown: Rc<Cell<Option<String>>>,
    exceptions: Rc<RefCell<Vec<String>>>,
}

impl Observed {
    pub fn load(
        game: &Game,
        time_limit: TimeLimit,
        exceptions: Rc<RefCell<Vec<String>>>,
    ) -> Result<Box<dyn Logic>, String> {
        let thrown = Rc::new(Cell::new(None));
        let latest = thrown.clone();
        let observer = Box::new(move |line: &str| latest.set(Some(line.to_owned())));
        let logic = zonedb_script::load_observed(game, Some(time_limit), observer)?;
        Ok(Box::new(Self { logic, thrown, exceptions }))
    }
}

impl Logic for Observed {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        self.thrown.take();
        self.logic.run(entry, args, host)
    }

    fn on_fault(&mut self, _: Entry, _: Fault) {
        self.exceptions.borrow_mut().extend(self.thrown.take());
    }

    fn last_run_time(&self) -> Duration {
        self.logic.last_run_time()
    }

    fn accepts(&self, handler: &str, args: &Cells) -> bool {
        self.logic.accepts(handler, args)
    }

    fn edition(&self) -> Edition {
        self.logic.edition()
    }

    fn is_paused(&self) -> bool {
        self.logic.is_paused()
    }

    fn is_exported(&self) -> bool {
        self.logic.is_exported()
    }

    fn has_presence_hooks(&self) -> bool {
        self.logic.has_presence_hooks()
    }

    fn handler_name(&self, name: &str, args: &Cells) -> HandlerName {
        self.logic.handler_name(name, args)
    }
}
