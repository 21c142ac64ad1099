//! Notices that nobody is reading a socket, long before its buffers fill.
//!
//! A client that has resumed elsewhere can leave a connection behind that takes frames for a minute. After
//! a storm there is one for every live client. So a quiet client is sent a WebSocket ping, on the back of
//! another message, and gets no frames while the pong is overdue. It loses nothing: its stream is a cursor.
//! Time is counted in checks, so that the gateway's own delays are not held against anyone.

const PING_AFTER_CHECKS: u8 = 15;
const AWAY_AFTER_CHECKS: u8 = 15;

#[derive(Default)]
pub struct Pulse {
    checks: u8,
    is_asked: bool,
    /// Every stock library answers pings. A client that never has is left alone.
    answers: bool,
}

impl Pulse {
    pub fn is_away(&self) -> bool {
        self.answers && self.is_asked && self.checks >= AWAY_AFTER_CHECKS
    }

    /// Returns whether the client has just come to count as away.
    pub fn check(&mut self) -> bool {
        let was_away = self.is_away();
        self.checks = self.checks.saturating_add(1);
        self.is_away() && !was_away
    }

    /// Whether to send a ping now.
    pub fn ask(&mut self) -> bool {
        let is_due = !self.is_asked && self.checks >= PING_AFTER_CHECKS;
        if is_due {
            (self.is_asked, self.checks) = (true, 0);
        }
        is_due
    }

    /// Returns whether the client was away until now.
    pub fn hear(&mut self, is_pong: bool) -> bool {
        let was_away = self.is_away();
        self.answers |= is_pong;
        if self.answers {
            (self.is_asked, self.checks) = (false, 0);
        }
        was_away
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it went away within a long silence.
    fn ignore(pulse: &mut Pulse) -> bool {
        (0..300).filter(|_| (pulse.ask(), pulse.check()).1).count() == 1
    }

    #[test]
    fn only_a_client_that_answers_pings_is_missed() {
        let mut pulse = Pulse::default();
        pulse.hear(false);
        assert!(!ignore(&mut pulse));
        assert!(!pulse.hear(true));
        assert!(ignore(&mut pulse));
        assert!(pulse.hear(false));
        assert!(!pulse.is_away());
    }
}
