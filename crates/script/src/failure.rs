//! What is said about a run that failed, to its caller and to the game's developer.
//!
//! A run may read rows that its caller is not allowed to see, and an error may quote them. So a caller is shown a
//! message only if the game gave it to `ctx.reject`, or if zonedb wrote it and left the values out. Of any other error,
//! a caller learns the file and line. The full text goes to the server's log.

/// Said to a caller in place of a message from the game, a package or the JavaScript engine.
const WITHHELD: &str = "the game's code failed, and the server's log says why";

/// One error in two wordings.
#[derive(Clone)]
pub(crate) struct Failure {
    /// For the caller. It quotes no value.
    pub public: String,
    /// For the game's developer.
    pub details: String,
}

impl Failure {
    /// For a message that anyone may see.
    pub fn public(message: String) -> Self {
        Self { public: message.clone(), details: message }
    }

    /// For a message that only the developer may see.
    pub fn withheld(details: String) -> Self {
        Self { public: WITHHELD.into(), details }
    }

    /// Applies the same change to both wordings.
    pub fn map(self, change: impl Fn(String) -> String) -> Self {
        Self { public: change(self.public), details: change(self.details) }
    }
}
