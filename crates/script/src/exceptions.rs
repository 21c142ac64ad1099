//! Reads what a game has thrown, within bounds.

use crate::copies::excerpt;
use crate::js::Js;
use rquickjs::Exception;

/// A rejection is logged and sent to the caller.
pub(crate) const MESSAGE_LIMIT_BYTES: usize = 1000;

/// Enough for the ten frames that QuickJS lists, unless a game has given a function an enormous name.
const TRACE_LIMIT_BYTES: usize = 4096;

pub(crate) fn message_of(error: &Exception<'static>) -> Option<String> {
    excerpt(&error.get::<_, Option<Js>>("message").ok()??, MESSAGE_LIMIT_BYTES)
}

pub(crate) fn shortened(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(MESSAGE_LIMIT_BYTES));
    text
}

pub(crate) fn stack_of(error: &Exception<'static>) -> Option<String> {
    excerpt(&error.get::<_, Option<Js>>("stack").ok()??, TRACE_LIMIT_BYTES)
}
