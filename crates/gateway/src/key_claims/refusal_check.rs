//! Checks a home's refusal of an account's claim, while that home may be written by release 0.5.
//!
//! That release refuses a key that a row of any table has, and ignores [`SOLE_ISSUER`]. So the gateway applies the present
//! rule itself, with requests that both releases answer alike.

use super::recorded;
use crate::context::Context;
use crate::router::Finished;
use std::collections::BTreeSet;
use zonedb_format::registry::{RegistryAction, RegistryRequest, SOLE_ISSUER};
use zonedb_format::request::{Answer, Ask, Outcome};
use zonedb_model::{Key, RowId, Value};

pub struct RefusalCheck {
    /// The last is asked first.
    questions: Vec<Ask>,
}

impl RefusalCheck {
    pub fn new(cx: &Context, key: Key) -> Self {
        let tables = BTreeSet::from_iter(cx.map().game.schema.players_tables());
        let mut questions = Vec::from_iter(tables.into_iter().map(|it| Ask::Locate(RowId::new(it, key))));
        let shard = cx.map().world.grid.home(key);
        questions.push(Ask::Registry(RegistryRequest {
            shard,
            key: SOLE_ISSUER,
            action: RegistryAction::Read,
        }));
        Self { questions }
    }

    /// What is to be asked now, and of which row. It is `None` once the claim is allowed.
    pub fn question(&self) -> Option<(RowId, Ask)> {
        self.questions.last().map(|ask| match ask {
            Ask::Locate(row) => (*row, ask.clone()),
            _ => (RowId::default(), ask.clone()),
        })
    }

    pub fn has_asked(&self, finished: &Finished) -> bool {
        self.questions.last() == Some(&finished.ask)
    }

    /// Returns whether the answer upholds the refusal, or `None` if the question must be asked again.
    pub fn is_upheld_by(&mut self, finished: &Finished) -> Option<bool> {
        match (&finished.ask, &finished.result) {
            (Ask::Registry(_), _) if recorded(finished)?.is_some() => self.questions.clear(),
            (Ask::Registry(_), _)
            | (_, Ok(Answer::Done { outcome: Outcome::Committed(Value::Bool(false)), .. })) => {
                self.questions.pop();
            }
            (_, Ok(Answer::Done { .. })) => return Some(true),
            _ => return None,
        }
        Some(false)
    }
}
