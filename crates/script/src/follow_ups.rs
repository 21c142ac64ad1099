//! Tells an exchange that began before a publish removed its `.replied()` or `.returned()` from one that began after.
//!
//! The first has lost a step, and must become a dead letter. The second never had that step. So the removal takes a
//! parameter number of the request, and a game that lacks the follow-up sends a mark under that number with the arguments.

use crate::declare::{Declared, Handler};
use crate::signatures::{Role, Signatures};
use zonedb_model::{Cells, ColumnId, ColumnSet, Value};

const PARTS: [&str; 2] = ["replied", "returned"];

/// The numbers of the marks for the follow-ups that a request has had in an earlier game, and lacks in this one.
#[derive(Clone, Copy, Default)]
pub(crate) struct Removed {
    pub replied: Option<ColumnId>,
    pub returned: Option<ColumnId>,
}

/// The mark's name among the request's parameters.
fn mark_of(part: &str) -> String {
    format!("without .{part}()")
}

/// Gives a number to each follow-up of `old` that `new` lacks, also if its whole request is gone and may come back.
pub(crate) fn record_removals(old: &Declared, new: &mut Declared) -> Result<(), String> {
    for Handler { name, parts, .. } in old.handlers.iter().filter(|old| old.is_request) {
        let kept = new.handlers.iter().find(|new| new.name == *name).map_or(&[][..], |new| &new.parts);
        let marks =
            Vec::from_iter(parts.iter().filter(|part| !kept.contains(part)).map(|part| mark_of(part)));
        let numbered = new.signatures.number(Role::Handler, name, marks.iter().map(String::as_str));
        numbered.map_err(|why| format!("`{name}`: {why}"))?;
    }
    Ok(())
}

impl Removed {
    pub fn of(handler: &Handler, signatures: &Signatures) -> Self {
        let [replied, returned] = PARTS.map(|part| {
            let number = signatures.param(Role::Handler, &handler.name, &mark_of(part));
            number.filter(|_| handler.parts.iter().all(|kept| kept != part))
        });
        Self { replied, returned }
    }

    fn numbers(self) -> impl Iterator<Item = ColumnId> {
        self.replied.into_iter().chain(self.returned)
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.numbers().next().is_none()
    }

    /// The arguments of a new request, as they are sent.
    pub fn marked(self, args: Cells) -> Cells {
        let marks = || Cells::new(self.numbers().map(|number| (number, Value::Bool(true))));
        if self.is_empty() { args } else { args.view().patch(marks().view()) }
    }
}

/// The numbers of all the marks that any game has sent with this request.
pub(crate) fn all_marks(name: &str, signatures: &Signatures) -> ColumnSet {
    let number = |part| signatures.param(Role::Handler, name, &mark_of(part));
    PARTS.into_iter().filter_map(number).collect()
}
