//! Which version of the client protocol a game needs.

use super::{Extension, Schema, Table};
use crate::query::{Operand, Scope};
use crate::{TableId, Value};
use std::borrow::Cow;

impl Schema {
    /// A feature of this game that clients of protocol version 1 could not decode, named for an error message.
    ///
    /// This is the only place that decides it. Every feature that can put something new on the wire must be listed here.
    pub fn version_2_feature(&self) -> Option<&'static str> {
        let columns = self.tables.iter().flat_map(|table| &table.columns);
        let call_params = self.calls.iter().flat_map(|call| &call.params);
        let query_params = self.queries.iter().flat_map(|query| &query.params);
        if columns.chain(call_params).chain(query_params).any(|field| field.kind.is_compound()) {
            return Some("structs or enums");
        }
        if self.tables.iter().any(Table::is_event) {
            return Some("events");
        }
        if self.tables.len() > TableId::VERSION_1_LIMIT {
            return Some("more than 256 tables");
        }
        let mut scopes = self.queries.iter().flat_map(|query| &query.selects).map(|select| &select.scope);
        if scopes.any(|scope| scope.order().is_some() || scope.reads_a_column()) {
            return Some("queries with `.orderBy()` or `q.row()`");
        }
        let declared = self.extensions.iter().find_map(Extension::client_feature);
        declared.or(self.access().has_admit_hook.then_some("an `onAdmit` hook"))
    }

    /// This schema without the extensions that only servers read, and without `Scope::All`.
    pub fn for_clients(&self) -> Cow<'_, Self> {
        let is_sent = |extension: &Extension| extension.client_feature().is_some();
        let mut schema = Cow::Borrowed(self);
        if !self.extensions.iter().all(is_sent) {
            schema.to_mut().extensions.retain(is_sent);
        }
        if !self.shared_tables().is_empty() {
            let selects = schema.to_mut().queries.iter_mut().flat_map(|query| &mut query.selects);
            selects.for_each(|select| hide_all(&mut select.scope));
        }
        schema
    }
}

/// Clients only skip over scopes, so one that they all know can stand in for `Scope::All`. A game therefore needs no
/// newer clients for its shared tables.
fn hide_all(scope: &mut Scope) {
    match scope {
        Scope::All => *scope = Scope::Keys(Operand::Constant(Value::Null)),
        Scope::Ordered { scope, .. } => hide_all(scope),
        _ => {}
    }
}
