//! Which addresses to try, and when.
//!
//! Attempts are made in rounds. A round starts one attempt, and adds another whenever the last has been slow, as
//! Happy Eyeballs does (RFC 8305). The first socket to open wins. If all of them fail, the client backs off.
//!
//! A slow path looks like a dead server, so the time that an attempt may take follows the path, as TCP's timeout does.

use super::link::NEVER;
use super::{Config, Effect, SocketId};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_model::Moment;

/// The least time that an attempt has to itself before the next one is started beside it.
const STAGGER: Duration = Duration::from_millis(250);
/// The same, until the client knows how long a handshake takes on its path.
/// It also holds while the client has no connection. Many others may then have lost theirs too, and each further
/// socket takes time from their handshakes.
const FIRST_STAGGER: Duration = Duration::from_millis(500);
/// For this long after a failure, an address is tried only after the others.
const FAILURES_REMEMBERED: Duration = Duration::from_secs(60);
/// An attempt gets at most this many times `Config::connect_limit`.
const LIMIT_GROWTH_MAX: u32 = 4;

pub(super) struct Attempts {
    random: SmallRng,
    /// Oldest first.
    pending: Vec<Attempt>,
    /// How many more attempts the present round may start.
    left_in_round: usize,
    /// When the next attempt is due. It begins a new round if none is pending.
    next_at: Moment,
    /// How long the first attempt of a round has to itself.
    stagger: Duration,
    /// How long an attempt may need on this path, going by those that have opened or timed out.
    needed: Duration,
    /// Each address that has failed lately, and when it last did.
    failures: Vec<(String, Moment)>,
    /// How many rounds and connections have failed since the last `Welcome`.
    pub failures_in_a_row: u32,
    /// The number of the latest socket.
    pub sockets: u64,
    /// The address of the latest attempt.
    pub url: String,
}

/// A socket that has not opened yet.
pub(super) struct Attempt {
    pub socket: SocketId,
    pub url: String,
    /// Whether a `Redirect` led to it.
    pub redirected: bool,
    pub started: Moment,
}

/// Whether a round needs more attempts than usual, to have one for each address.
fn has_long_list(config: &Config) -> bool {
    (2..config.gateways.len()).contains(&config.attempts_at_once)
}

impl Attempts {
    pub fn new(random: SmallRng) -> Self {
        Self {
            random,
            pending: Vec::new(),
            left_in_round: 0,
            next_at: NEVER,
            stagger: FIRST_STAGGER,
            needed: Duration::ZERO,
            failures: Vec::new(),
            failures_in_a_row: 0,
            sockets: 0,
            url: String::new(),
        }
    }

    pub fn are_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    /// How long a socket may take to open.
    pub fn limit(&self, config: &Config) -> Duration {
        self.needed.clamp(config.connect_limit, config.connect_limit.saturating_mul(LIMIT_GROWTH_MAX))
    }

    /// Starts an attempt at the most promising address: one that has no socket yet and has not failed, or else the
    /// one that failed longest ago. `open` is the address of the connection that is to be replaced.
    pub fn start(
        &mut self,
        now: Moment,
        open: Option<&str>,
        config: &Config,
        effects: &mut VecDeque<Effect>,
    ) {
        let rank = |url: &str| {
            let in_use = self.pending.iter().map(|attempt| attempt.url.as_str()).chain(open);
            (in_use.filter(|other| *other == url).count(), self.failed_at(now, url))
        };
        let best = config.gateways.iter().map(|url| rank(url)).min();
        let choices: Vec<_> = config.gateways.iter().filter(|url| Some(rank(url)) == best).collect();
        let url = choices.choose(&mut self.random).expect("a client has an address").to_string();
        let whole = if has_long_list(config) { config.gateways.len() } else { config.attempts_at_once };
        let left = if self.left_in_round > 0 { self.left_in_round } else { whole };
        self.left_in_round = left.saturating_sub(1);
        if open.is_none() {
            self.stagger = self.stagger.max(FIRST_STAGGER);
        }
        self.dial(now, url, false, effects);
        self.schedule_next(now, config);
    }

    /// Starts a round whose only attempt goes where a `Redirect` has pointed.
    pub fn follow_redirect(&mut self, now: Moment, url: String, effects: &mut VecDeque<Effect>) {
        self.cancel(effects);
        self.dial(now, url, true, effects);
    }

    fn dial(&mut self, now: Moment, url: String, redirected: bool, effects: &mut VecDeque<Effect>) {
        self.sockets += 1;
        let socket = SocketId(self.sockets);
        self.url.clone_from(&url);
        effects.push_back(Effect::Connect(socket, url.clone()));
        self.pending.push(Attempt { socket, url, redirected, started: now });
    }

    /// The wait doubles with each pending attempt, since they may be slow because the servers have too many handshakes.
    /// A longer limit must not slow the search of a long list of addresses.
    fn schedule_next(&mut self, now: Moment, config: &Config) {
        let is_searching = has_long_list(config) && self.pending.len() > 1;
        let limit = if is_searching { config.connect_limit } else { self.limit(config) };
        let stagger = (self.stagger * (1 << (self.pending.len() - 1).min(16))).min(limit / 2);
        self.next_at = if self.left_in_round > 0 { now + stagger } else { NEVER };
    }

    /// Ends the round with this socket as its winner. Returns `None` if the socket is not pending.
    pub fn on_open(
        &mut self,
        now: Moment,
        socket: SocketId,
        effects: &mut VecDeque<Effect>,
    ) -> Option<Attempt> {
        let index = self.pending.iter().position(|attempt| attempt.socket == socket)?;
        let winner = self.pending.remove(index);
        let overtaken: Vec<_> = self.pending[..index].iter().map(|attempt| attempt.url.clone()).collect();
        overtaken.into_iter().for_each(|url| self.note_failure(now, url));
        self.cancel(effects);
        // On a slow path every attempt is slow, and a second one would only cost the servers a handshake.
        self.stagger = STAGGER.max((now - winner.started) * 3 / 2);
        self.needed = (now - winner.started) * 3;
        self.url.clone_from(&winner.url);
        Some(winner)
    }

    /// Doubles the limit, because the oldest attempt has reached it. If the limit grows, that attempt had less time
    /// than the others will, so a round that goes on may start another in its place.
    pub fn on_timeout(&mut self, now: Moment, config: &Config) {
        let limit = self.limit(config);
        self.needed = limit * 2;
        if self.limit(config) > limit && self.pending.len() > 1 {
            self.left_in_round += 1;
            self.next_at = self.next_at.min(now + config.connect_limit / 2);
        }
    }

    /// Ends a pending attempt, and goes straight on to an address that has not failed, if the round has room.
    /// Returns whether the whole round has now failed.
    pub fn on_failed(
        &mut self,
        now: Moment,
        socket: SocketId,
        open: Option<&str>,
        config: &Config,
        effects: &mut VecDeque<Effect>,
    ) -> bool {
        let Some(index) = self.pending.iter().position(|attempt| attempt.socket == socket) else {
            return false;
        };
        let attempt = self.pending.remove(index);
        effects.push_back(Effect::Close(socket));
        self.note_failure(now, attempt.url);
        let is_untried = |url: &String| {
            self.failed_at(now, url).is_none()
                && open != Some(url)
                && self.pending.iter().all(|attempt| attempt.url != *url)
        };
        if self.left_in_round > 0 && config.gateways.iter().any(is_untried) {
            self.start(now, open, config, effects);
        }
        !self.are_pending()
    }

    /// Ends the round, or the wait for the next one.
    pub fn cancel(&mut self, effects: &mut VecDeque<Effect>) {
        effects.extend(self.pending.drain(..).map(|attempt| Effect::Close(attempt.socket)));
        (self.left_in_round, self.next_at) = (0, NEVER);
    }

    /// Schedules the next round, when no attempt is pending.
    pub fn back_off(&mut self, now: Moment, config: &Config) {
        let (least, most) = (*config.backoff.start(), *config.backoff.end());
        let grown = most.saturating_mul(1 << self.failures_in_a_row.min(16)).min(config.backoff_limit);
        let wait = self.random.random_range(least..=grown.max(most).max(least));
        (self.left_in_round, self.next_at) = (0, now + wait);
        self.failures_in_a_row += 1;
    }

    pub fn note_failure(&mut self, now: Moment, url: String) {
        self.failures.retain(|(other, at)| *other != url && now - *at < FAILURES_REMEMBERED);
        self.failures.push((url, now));
    }

    /// When this address last failed, if that is still remembered.
    pub fn failed_at(&self, now: Moment, url: &str) -> Option<Moment> {
        let (_, at) = self.failures.iter().find(|(other, _)| other == url)?;
        (now - *at < FAILURES_REMEMBERED).then_some(*at)
    }

    /// Gives the pending attempts their whole time again.
    pub fn restart_clocks(&mut self, now: Moment, config: &Config) {
        if self.are_pending() {
            self.pending.iter_mut().for_each(|attempt| attempt.started = now);
            self.schedule_next(now, config);
        }
    }

    /// When `start` should next be called.
    pub fn next_at(&self) -> Moment {
        self.next_at
    }

    /// The oldest pending attempt, and when it is to be given up.
    pub fn next_timeout(&self, config: &Config) -> Option<(SocketId, Moment)> {
        self.pending.first().map(|attempt| (attempt.socket, attempt.started + self.limit(config)))
    }
}

#[test]
fn each_address_that_hangs_delays_the_next_by_a_second_at_most() {
    let config = Config::new(Vec::from_iter((0..12).map(|index| format!("ws://{index}"))), 1);
    let (mut core, mut now, mut dialled) = (super::Core::new(config), Moment(0), Vec::new());
    core.go_online(now);
    while dialled.len() < 12 {
        assert!(now - Moment(0) <= Duration::from_secs(dialled.len() as u64), "{now:?}: {dialled:?}");
        let deadline = core.poll(now);
        while let Some(effect) = core.next_effect() {
            if let Effect::Connect(_, url) = effect {
                assert!(!dialled.contains(&url));
                dialled.push(url);
            }
        }
        now = deadline;
    }
}
