//! What is going on, on the standard error: a line for each step and, at a terminal, a bar.

use crate::host;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use std::fmt::Display;
use zonedb_model::Moment;

pub struct Progress {
    bar: ProgressBar,
    began: Moment,
}

impl Progress {
    pub fn start() -> Self {
        let style = ProgressStyle::with_template("         {bar:40} {pos}/{len}  {msg}")
            .expect("the template is valid");
        Self {
            bar: ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear),
            began: host::now(),
        }
    }

    pub fn step(&self, what: impl Display) {
        self.advance(0, 0, String::new());
        self.bar.suspend(|| eprintln!("{:6.1} s {what}", (host::now() - self.began).as_secs_f64()));
    }

    pub fn advance(&self, done: u64, of: u64, note: String) {
        self.bar.set_length(of);
        self.bar.set_position(done.min(of));
        self.bar.set_message(note);
    }
}
