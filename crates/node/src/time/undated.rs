//! Requests that wait to be dated. Any may have been made after a pause of this machine that it has yet to learn of.

use super::Time;
use super::echoes::Serial;
use std::collections::VecDeque;

/// Holds each item until the jury has echoed a header that was sent after it came.
pub struct Undated<T> {
    items: VecDeque<(Serial, T)>,
    /// The last that has been found echoed.
    echoed: Serial,
}

impl<T> Default for Undated<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), echoed: Serial::default() }
    }
}

impl<T> Undated<T> {
    #[inline]
    pub fn push(&mut self, time: &mut Time, item: T) {
        self.items.push_back((time.want_echo(), item));
    }

    /// The oldest item, if its wait is over.
    #[inline]
    pub fn pop(&mut self, time: &Time) -> Option<T> {
        let (serial, item) = self.items.pop_front_if(|(it, _)| *it == self.echoed || time.is_echoed(*it))?;
        // An item that comes later may yet get the same serial.
        self.echoed = if self.items.is_empty() { Serial::default() } else { serial };
        Some(item)
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }
}
