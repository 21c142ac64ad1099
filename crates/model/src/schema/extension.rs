//! The declarations that are not tables, calls or queries.
//!
//! Released clients decode those three, so they can get no new field. Anything new is a variant of [`Extension`], which
//! clients skip or are not sent.

use super::{CallDef, Evolution, FunctionHistory, Schema};
use crate::TableId;
use crate::access;
use crate::conditions::Conditions;
use crate::rooms::Rooms;
use crate::ticks::TickDef;
use serde::{Deserialize, Serialize};

/// One further declaration.
///
/// Variants are stored by number, so add new ones at the end. Name a table by its id, and a call or query by its name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Extension {
    /// The roles that calls and queries require, the claims that the game reads, and its `onAdmit` hook.
    Access(access::Rules),
    /// A tick or a start hook.
    Tick(TickDef),
    /// Logic in a neighbouring zone can read the rows of this table that are within so many millimetres of that zone.
    VisibleAcross(TableId, i32),
    /// The game declares a request, so a call may be answered `Failed`.
    Requests,
    /// The shared tables, in ascending order.
    Shared(Vec<TableId>),
    /// A call that an earlier game had, with no parameter but its key. A client may still ask for its first answer.
    RemovedCall(CallDef),
    /// The positions that are written to this table are rounded to so many millimetres.
    Precision(TableId, i32),
    /// How publishes have changed a table.
    Evolution(Box<Evolution>),
    /// The tables that are rooms, and those that can be in them.
    Rooms(Rooms),
    /// All the tables whose rows can own this one's, in ascending order, if there are several.
    Owners(TableId, Vec<TableId>),
    /// What a select asks of its rows beyond plain filters.
    Conditions(Box<Conditions>),
    /// What the world remembers of its earlier games' functions. It takes cluster version 4.
    FunctionHistory(Box<FunctionHistory>),
}

impl Extension {
    /// Whether clients are sent this declaration. The others stay on the servers.
    pub fn is_for_clients(&self) -> bool {
        matches!(self, Self::Requests | Self::Rooms(_) | Self::Owners(..) | Self::Conditions(_))
    }
}

impl Schema {
    /// The game's rules of access.
    pub fn access(&self) -> &access::Rules {
        for extension in &self.extensions {
            if let Extension::Access(rules) = extension {
                return rules;
            }
        }
        access::Rules::NONE
    }

    /// The game's ticks and start hooks, in the order declared.
    pub fn ticks(&self) -> impl Iterator<Item = &TickDef> {
        self.extensions.iter().filter_map(|it| if let Extension::Tick(tick) = it { Some(tick) } else { None })
    }

    /// The conditions of those of a query's selects that have any.
    pub fn conditions_of(&self, query: &str) -> impl Iterator<Item = &Conditions> {
        self.extensions.iter().filter_map(move |extension| match extension {
            Extension::Conditions(conditions) if conditions.query == query => Some(&**conditions),
            _ => None,
        })
    }

    pub fn conditions(&self, query: &str, select: usize) -> Option<&Conditions> {
        self.conditions_of(query).find(|conditions| conditions.select == select)
    }

    /// The millimetres to which a table's positions are rounded, if it declares any.
    #[inline]
    pub fn precision_mm(&self, table: TableId) -> Option<i32> {
        self.extensions.iter().find_map(|extension| match *extension {
            Extension::Precision(id, millimetres) if id == table => Some(millimetres),
            _ => None,
        })
    }

    /// This game's calls, and then those that it no longer has.
    pub fn calls_ever(&self) -> impl Iterator<Item = &CallDef> {
        let removed = self.extensions.iter().filter_map(|extension| match extension {
            Extension::RemovedCall(call) => Some(call),
            _ => None,
        });
        self.calls.iter().chain(removed)
    }

    /// Remembers the addresses of the calls that `previous` knew and this game lacks.
    pub fn keep_removed_calls(&mut self, previous: &Schema) {
        for call in previous.calls_ever() {
            if self.call_named(&call.name).is_none() {
                let params = call.params.iter().filter(|param| Some(param.id) == call.key).cloned().collect();
                self.extensions.push(Extension::RemovedCall(CallDef { params, ..call.clone() }));
            }
        }
    }
}
