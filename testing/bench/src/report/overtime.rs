//! Whether the streams that broke L1 were late or stuck.

use super::Spread;
use crate::bots::diary::Overtime;
use serde::Serialize;
use std::fmt::{Display, Formatter, Result};

const EXAMPLES_SHOWN: usize = 10;

#[derive(Serialize)]
pub(super) struct OvertimeRow {
    watched_seconds: u64,
    late: Spread,
    stuck: u64,
    examples: Vec<String>,
}

impl OvertimeRow {
    pub(super) fn of(Overtime { limit, late, stuck, examples }: &Overtime) -> Option<Self> {
        (late.samples + stuck > 0).then(|| Self {
            watched_seconds: limit.as_secs(),
            late: Spread::of("from the end until caught up", late),
            stuck: *stuck,
            examples: examples.iter().take(EXAMPLES_SHOWN).cloned().collect(),
        })
    }
}

impl Display for OvertimeRow {
    fn fmt(&self, f: &mut Formatter) -> Result {
        let Self { watched_seconds, late: Spread { samples, p50, max, .. }, stuck, examples } = self;
        write!(
            f,
            "of the streams that were behind at the end, {stuck} were still behind after {watched_seconds} s without load"
        )?;
        if *samples > 0 {
            write!(f, ", and {samples} caught up, half within {p50} ms and all within {max} ms")?;
        }
        writeln!(f)?;
        examples.iter().try_for_each(|example| writeln!(f, "STUCK {example}"))
    }
}
