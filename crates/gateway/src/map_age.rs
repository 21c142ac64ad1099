//! How lately nodes have vouched for a gateway's map, and so for its game.
//!
//! A publish returns [`GAME_LEASE`] after every node that answers has its game. A node's pong names its map, and one that
//! follows the answer to a checkup is no older than that checkup. So a gateway that has the map of such a pong has every
//! game whose publish returned within `GAME_LEASE` of the checkup, however long it was paused or cut off before.
//! The directory has no part in this (L3).
//!
//! A node may have missed the publish too. So a stranded one vouches for nothing, and it takes nodes of two machines,
//! unless the gateway has tried others in vain.

use std::time::Duration;
use zonedb_format::operator::GAME_LEASE;
use zonedb_model::Moment;
use zonedb_protocol::{Error, ErrorCode};

/// What may fit a later game waits this long for the nodes' word. That leaves a call time to be refused (C8).
pub const WORD_AWAITED_FOR: Duration = Duration::from_secs(1);
/// A socket's message that lacks a role waits only this long. Its player may be kicked or moved meanwhile, and wait again elsewhere.
pub const ROLE_AWAITED_FOR: Duration = Duration::from_millis(500);

/// A node that is stranded for longer than any failover takes may have been cut off, and have missed a publish.
const CUT_OFF_AFTER: Duration = Duration::from_secs(1);
/// Such a node hears a leader before it has the map. It asks for that once a second, and its links take time to return.
const CATCHES_UP_WITHIN: Duration = Duration::from_secs(3);

/// What one node has said. Each moment is when a checkup was sent.
#[derive(Default)]
pub struct Word {
    checked: Option<Moment>,
    stranded_since: Option<Moment>,
    /// It vouches for nothing before this.
    caught_up_at: Moment,
    /// The version of its map after that checkup.
    named: Option<(Moment, u64)>,
    /// The gateway has the map that the node had then.
    pub vouched: Option<Moment>,
}

impl Word {
    pub fn on_checked_up(&mut self, sent: Moment, is_stranded: bool) {
        if self.stranded_since.is_some_and(|since| sent - since > CUT_OFF_AFTER) {
            self.caught_up_at = sent + CATCHES_UP_WITHIN;
        }
        self.stranded_since = is_stranded.then(|| self.stranded_since.unwrap_or(sent));
        self.checked = (!is_stranded && sent >= self.caught_up_at).then_some(sent);
    }

    pub fn on_pong(&mut self, map_version: u64) {
        self.named = self.checked.take().map(|sent| (sent, map_version)).or(self.named);
    }

    /// Returns whether it now vouches for more, given the version of the gateway's map.
    pub fn settle(&mut self, have: u64) -> bool {
        let met = self.named.take_if(|(_, version)| *version <= have);
        self.vouched = self.vouched.max(met.map(|(sent, _)| sent));
        met.is_some()
    }
}

/// Until when the words of these machines show that the gateway has every game whose publish has returned.
pub fn sure_until<'a>(
    words: impl Iterator<Item = (&'a str, Moment)> + Clone,
    needs_two: bool,
) -> Option<Moment> {
    let (machine, latest) = words.clone().max_by_key(|(_, sent)| *sent)?;
    let second = words.filter(|(other, _)| *other != machine).map(|(_, sent)| sent).max();
    Some(if needs_two { second? } else { latest } + GAME_LEASE)
}

/// What becomes of a request that does not fit the game: `None` while it must wait, `Ok` if this game may judge it, and
/// otherwise its refusal.
pub fn on_unfit(now: Moment, came: Moment, has_games_until: Moment) -> Option<Result<(), Error>> {
    on_unfit_within(WORD_AWAITED_FOR, now, came, has_games_until)
}

/// The same, for a request that may wait only so long.
pub fn on_unfit_within(
    patience: Duration,
    now: Moment,
    came: Moment,
    has_games_until: Moment,
) -> Option<Result<(), Error>> {
    if came <= has_games_until {
        return Some(Ok(()));
    }
    let why = "this gateway's game does not take that, and no node has told it whether there is a newer one";
    (now - came >= patience).then(|| Err(Error::new(ErrorCode::Unavailable, why)))
}

/// Bug lease-3. It is checked ten times a second.
#[test]
fn a_node_that_was_stranded_for_long_vouches_only_once_it_has_had_time_to_get_the_map() {
    for (stranded_rounds, first_word) in [(7, 7), (40, 70)] {
        let mut word = Word::default();
        let first = (0..100).find(|round| {
            word.on_checked_up(Moment(round * 100_000), *round < stranded_rounds);
            word.on_pong(1);
            word.settle(1)
        });
        assert_eq!(first, Some(first_word));
    }
}
