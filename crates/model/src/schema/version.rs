//! Which version of the client protocol a game needs.

use super::{Extension, Schema};
use std::borrow::Cow;

impl Schema {
    /// A feature of this game that clients of protocol version 1 could not decode, named for an error message.
    ///
    /// This is the only place that decides it. Every feature that can put something new on the wire must be listed here.
    pub fn version_2_feature(&self) -> Option<&'static str> {
        let declared = self.extensions.iter().find_map(Extension::client_feature);
        declared.or(self.access().has_admit_hook.then_some("an `onAdmit` hook"))
    }

    /// This schema without the extensions that only servers read.
    pub fn for_clients(&self) -> Cow<'_, Self> {
        let is_sent = |extension: &Extension| extension.client_feature().is_some();
        let mut schema = Cow::Borrowed(self);
        if !self.extensions.iter().all(is_sent) {
            schema.to_mut().extensions.retain(is_sent);
        }
        schema
    }
}
