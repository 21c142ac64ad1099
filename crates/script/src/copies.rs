//! Copies of a run's values that are made outside the engine's memory.
//!
//! No budget counts such a copy, and an abandoned run does not free it, because `guard` skips destructors. So text is
//! copied only up to a limit, and copies that must last while the game's code runs are kept in a [`Scratch`].

use crate::js::{Js, JsResult};
use rquickjs::Coerced;
use std::cell::{RefCell, RefMut};

/// The start of a value as JavaScript's `String` would write it, for a person to read. It has at most `limit_bytes`.
/// Half of a surrogate pair becomes U+FFFD.
pub(crate) fn excerpt(value: &Js, limit_bytes: usize) -> Option<String> {
    let text = value.get::<Coerced<rquickjs::String>>().ok()?.0.to_cstring().ok()?;
    let bytes = text.as_bytes();
    // A character that is cut here starts beyond the limit, and is dropped below.
    let start = String::from_utf8_lossy(&bytes[..bytes.len().min(limit_bytes + 4)]);
    Some(start[..start.floor_char_boundary(limit_bytes)].to_owned())
}

/// A string exactly if it has at most `limit_bytes`, and otherwise a start of it that is still longer than that.
/// `None` for any other value, and for a string that holds half of a surrogate pair.
pub(crate) fn text(value: &Js, limit_bytes: usize) -> Option<String> {
    let text = value.as_string()?.clone().to_cstring().ok()?.validate().ok()?;
    let text = text.as_str();
    Some(text[..text.floor_char_boundary(limit_bytes + 4)].to_owned())
}

/// A stack that outlives runs, so that what an abandoned run left on it can be freed.
pub(crate) struct Scratch<T>(RefCell<Vec<T>>);

impl<T> Default for Scratch<T> {
    fn default() -> Self {
        Self(RefCell::default())
    }
}

impl<T> Scratch<T> {
    /// As `Iterator::collect`, for items whose making may run the game's code. That code may call this again.
    pub fn collect<C: FromIterator<T>>(&self, mut items: impl Iterator<Item = JsResult<T>>) -> JsResult<C> {
        let frame = self.frame();
        items.try_for_each(|item| item.map(|item| frame.push(item)))?;
        Ok(self.0.borrow_mut().drain(frame.start..).collect())
    }

    /// Begins a list of items on top of the stack.
    #[inline]
    pub fn frame(&self) -> Frame<'_, T> {
        Frame { stack: &self.0, start: self.0.borrow().len() }
    }

    pub fn clear(&self) {
        self.0.borrow_mut().clear();
    }
}

/// The items that have been pushed on a [`Scratch`] since this was made. They are dropped with it.
pub(crate) struct Frame<'a, T> {
    stack: &'a RefCell<Vec<T>>,
    start: usize,
}

impl<T> Frame<'_, T> {
    #[inline]
    pub fn push(&self, item: T) {
        self.stack.borrow_mut().push(item);
    }

    /// The engine must not be used while the result is held, since an abandoned run would leave the stack borrowed.
    pub fn items(&self) -> RefMut<'_, [T]> {
        RefMut::map(self.stack.borrow_mut(), |stack| &mut stack[self.start..])
    }
}

impl<T> Drop for Frame<'_, T> {
    fn drop(&mut self) {
        self.stack.borrow_mut().truncate(self.start);
    }
}
