//! Leaves a stream unparked for a while if groups keep refusing its frames, as they do for a list that is always changing.
//!
//! A refused frame costs a window and a parking on top of its draft.

/// A stream that is always refused is parked for one turn in about this many.
const TURNS_MAX: u8 = 31;

#[derive(Default)]
pub struct Backoff {
    /// For how many turns it last stayed away, and how many of those are left.
    turns: u8,
    left: u8,
}

impl Backoff {
    /// Call it once a turn.
    #[inline]
    pub fn may_park(&mut self) -> bool {
        let left = self.left.checked_sub(1);
        self.left = left.unwrap_or(0);
        left.is_none()
    }

    /// Takes the end of a stay among the parked.
    #[inline]
    pub fn note(&mut self, has_advanced: bool, was_refused: bool) {
        if has_advanced {
            self.turns = 0;
        } else if was_refused {
            // The first refusal may be a crossing, after which it is best parked at once.
            (self.left, self.turns) = (self.turns, TURNS_MAX.min(2 * self.turns + 1));
        }
    }
}
