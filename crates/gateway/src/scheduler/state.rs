//! Where a connection gets its next turn.

/// A connection's state. Its place in a queue, or among those who wait for its edge, may outlast the state that led to it.
/// So those places are noted apart, in its [`Standing`](super::Standing).
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum State {
    /// The connection has its turns in the sweep.
    #[default]
    Live,
    /// The connection has work that should not wait for the sweep.
    Queued,
    /// The same, but its next frame is a long one, for which other drafts have left no memory.
    AwaitsDraftRoom,
    /// The connection's last frames have yet to reach its socket, so it gets no more.
    Blocked {
        by: Blocker,
        /// Whether it has missed a turn meanwhile.
        is_owed_turn: bool,
    },
}

/// What holds up a connection's frames.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Blocker {
    Socket,
    /// The client's edge, or the link to it.
    Link,
}

impl State {
    #[inline]
    pub fn wants_turn(self) -> bool {
        matches!(self, Self::Queued | Self::AwaitsDraftRoom)
    }

    #[inline]
    pub fn blocker(self) -> Option<Blocker> {
        if let Self::Blocked { by, .. } = self { Some(by) } else { None }
    }

    #[inline]
    pub fn is_blocked(self) -> bool {
        self.blocker().is_some()
    }

    /// Asks for a turn as soon as the connection can take one.
    pub fn want_turn(&mut self) {
        match self {
            Self::Live => *self = Self::Queued,
            Self::Blocked { is_owed_turn, .. } => *is_owed_turn = true,
            Self::Queued | Self::AwaitsDraftRoom => {}
        }
    }

    /// Returns whether a turn was wanted. The caller must then give it.
    pub fn take_turn(&mut self) -> bool {
        self.wants_turn() && {
            *self = Self::Live;
            true
        }
    }

    pub fn block(&mut self, by: Blocker) {
        let is_owed_turn = !matches!(self, Self::Live | Self::Blocked { is_owed_turn: false, .. });
        *self = Self::Blocked { by, is_owed_turn };
    }

    /// A connection that has missed a turn gets it at once.
    pub fn unblock(&mut self) {
        if let Self::Blocked { is_owed_turn, .. } = *self {
            *self = if is_owed_turn { Self::Queued } else { Self::Live };
        }
    }
}
