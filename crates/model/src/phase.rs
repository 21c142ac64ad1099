//! Whether a world is in play, or stands still for its operator.

/// A world's phase is stored with its game. Only a plain publish leads back to `Playing`.
///
/// In every other phase, timers, ticks, evictions and the disconnect hooks of loaded players wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Playing,
    /// After `publish --pause`. Calls still run.
    Paused,
    /// A paused world has been exported as a whole. It rejects every call, since the export would lack its effects.
    Exported,
    /// After `publish --for-load`. The world takes over from another, so its start hooks are used up.
    Moving,
}

impl Phase {
    /// The phase after `publish --pause`.
    pub fn paused(self) -> Self {
        if self == Self::Playing { Self::Paused } else { self }
    }
}
