//! The channel from a node's loop to its log's thread.
//!
//! The two often share a processor, where the log's thread interrupts the loop as soon as it is woken. The standard
//! channel wakes it while the sender holds a lock, which the thread needs before it can sleep again. That takes two more
//! switches for each write. This one wakes it with no lock held. See `journal/cheaper-nodes.md`.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

pub struct Sender<T>(Arc<Shared<T>>);
pub struct Receiver<T>(Arc<Shared<T>>);

struct Shared<T> {
    state: Mutex<State<T>>,
    news: Condvar,
}

struct State<T> {
    items: VecDeque<T>,
    /// The receiver is asleep, and nobody has woken it.
    is_awaited: bool,
    /// Either end has been dropped.
    is_closed: bool,
}

pub fn channel<T>() -> (Sender<T>, Receiver<T>) {
    let state = State { items: VecDeque::new(), is_awaited: false, is_closed: false }.into();
    let shared = Arc::new(Shared { state, news: Condvar::new() });
    (Sender(shared.clone()), Receiver(shared))
}

impl<T> Shared<T> {
    fn lock(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().expect("no holder of this lock panics")
    }

    fn change(&self, change: impl FnOnce(&mut State<T>)) {
        let mut state = self.lock();
        change(&mut state);
        let is_awaited = std::mem::take(&mut state.is_awaited);
        drop(state);
        if is_awaited {
            self.news.notify_one();
        }
    }
}

impl<T> Sender<T> {
    /// The item is dropped if the receiver has been.
    pub fn send(&self, item: T) {
        self.0.change(|state| state.items.extend((!state.is_closed).then_some(item)));
    }
}

impl<T> Receiver<T> {
    /// Waits for an item. It is `None` once the sender has been dropped and all that it sent has been taken.
    pub fn receive(&self) -> Option<T> {
        let must_wait = |state: &mut State<T>| {
            state.is_awaited = state.items.is_empty() && !state.is_closed;
            state.is_awaited
        };
        self.0.news.wait_while(self.0.lock(), must_wait).expect("no holder panics").items.pop_front()
    }

    /// The items that need no wait.
    pub fn ready(&self) -> impl Iterator<Item = T> {
        std::iter::from_fn(|| self.0.lock().items.pop_front())
    }
}

impl<T> Drop for Sender<T> {
    fn drop(&mut self) {
        self.0.change(|state| state.is_closed = true);
    }
}

impl<T> Drop for Receiver<T> {
    fn drop(&mut self) {
        self.0.change(|state| (state.is_closed, state.items) = (true, VecDeque::new()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_item_comes_once_and_in_order_and_no_waking_is_lost() {
        let ((sender, receiver), (echo, echoes)) = (channel(), channel());
        let thread = std::thread::spawn(move || {
            std::iter::from_fn(|| receiver.receive()).for_each(|it| echo.send(it));
        });
        for number in 0..2000 {
            sender.send(number);
            assert_eq!(echoes.receive(), Some(number));
        }
        (0..100).for_each(|number| sender.send(number));
        drop(sender);
        thread.join().unwrap();
        assert!(echoes.ready().eq(0..100) && echoes.receive().is_none());
    }

    #[test]
    fn nothing_piles_up_for_a_receiver_that_has_ended() {
        let ((sender, receiver), item) = (channel(), Arc::new(()));
        sender.send(item.clone());
        drop(receiver);
        sender.send(item.clone());
        assert_eq!(Arc::strong_count(&item), 1);
    }
}
