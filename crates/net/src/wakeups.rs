//! Which links have something to do, so that a turn costs nothing for those that have not.

use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Wake, Waker};

/// Never used twice.
pub(crate) type LinkId = u64;

#[derive(Clone, Default)]
pub(crate) struct Wakeups(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    woken: Vec<LinkId>,
    owner: Option<Waker>,
}

struct LinkWaker(Wakeups, LinkId);

impl Wakeups {
    pub fn waker(&self, link: LinkId) -> Waker {
        Arc::new(LinkWaker(self.clone(), link)).into()
    }

    /// Moves the woken links to `into`, and wakes `owner` at the next one.
    pub fn take(&self, owner: &Waker, into: &mut Vec<LinkId>) {
        let mut state = self.state();
        into.append(&mut state.woken);
        state.owner = Some(owner.clone());
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        let owner = {
            let mut state = self.0.state();
            state.woken.push(self.1);
            state.owner.take()
        };
        if let Some(owner) = owner {
            owner.wake();
        }
    }
}
