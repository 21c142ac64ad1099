//! What clients are told of a game.

use super::{Extension, Schema};
use crate::Value;
use crate::query::{Operand, Scope};
use std::borrow::Cow;

impl Schema {
    /// This schema without the extensions that only servers read, and without `Scope::All` or the hooks of rooms.
    pub fn for_clients(&self) -> Cow<'_, Self> {
        let mut schema = Cow::Borrowed(self);
        if !self.extensions.iter().all(Extension::is_for_clients) {
            schema.to_mut().extensions.retain(Extension::is_for_clients);
        }
        if self.rooms().is_some() {
            for extension in &mut schema.to_mut().extensions {
                let Extension::Rooms(rooms) = extension else { continue };
                rooms.contents.iter_mut().for_each(|contents| contents.has_evict_hook = false);
            }
        }
        if !self.shared_tables().is_empty() {
            let selects = schema.to_mut().queries.iter_mut().flat_map(|query| &mut query.selects);
            selects.for_each(|select| hide_all(&mut select.scope));
        }
        schema
    }
}

/// Clients only skip over scopes, so their encoding has no `Scope::All`, and no keys stand in for it.
fn hide_all(scope: &mut Scope) {
    match scope {
        Scope::All => *scope = Scope::Keys(Operand::Constant(Value::Null)),
        Scope::Ordered { scope, .. } => hide_all(scope),
        _ => {}
    }
}
