//! An ending for some of the runs whose game has hooks. Once all is at rest, every other client leaves. A player whose
//! clients have all left must go offline in its time, and every other player must be online and stay so.
//! In all runs whose hooks never change, no player's first call may have come before its first `onConnect`.

use crate::faults::Mishap;
use crate::game::Edition;
use crate::sim::{NEVER, Phase, Sim, trace};
use std::time::Duration;
use zonedb_format::log::Cause;
use zonedb_format::map::Map;
use zonedb_model::{FastSet, Key, LEASE, Moment, TableId};

/// A lease's ten seconds, the ten for which a dead gateway's report is awaited, and a look or two.
const SEEN_OFF_WITHIN: Duration = Duration::from_secs(25);
/// A gateway closes a half-open connection only after a minute's silence, and its lease ends after that.
const HALF_OPEN_WITHIN: Duration = Duration::from_secs(75);
/// Each look reads all the logs.
const LOOK_EVERY: Duration = Duration::from_secs(5);

pub struct Parting {
    began: Moment,
    next_look: Moment,
    /// The table that the game's hooks run on.
    table: TableId,
    /// By player: how often it had been seen off by then.
    seen_off: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Deed {
    /// `was_run` is false if an evolving game's hook did not really run.
    Connect {
        was_run: bool,
    },
    Disconnect,
    Call,
}

impl Sim {
    /// Returns whether the run has this ending still to come.
    pub fn begin_parting(&mut self) -> bool {
        let has_hooks = |map: &&Map| self.scenario.edition != Edition::Admitting || map.game_version > 1;
        let table = self.newest_map().filter(has_hooks).and_then(|map| map.game.schema.presence);
        let is_due = self.parting.is_none()
            && !self.clients.is_empty()
            && (self.scenario.extra_sessions > 0
                || self.scenario.episode.is_some()
                || self.dice.chance(0.25));
        let Some(table) = table.filter(|_| is_due) else { return false };
        trace!(self, "every other client leaves");
        let seen_off = self.hooks(table).iter().map(|hooks| hooks.len() / 2).collect();
        self.parting = Some(Parting { began: self.now, next_look: self.now + LOOK_EVERY, table, seen_off });
        self.phase = Phase::Parting;
        // The one extra session that may stay is sometimes one for which its row had no lease left.
        let (players, clients) = (self.scenario.players(), self.clients.len());
        let stays = self.dice.pick_any(players..clients).filter(|_| self.dice.chance(0.5));
        let leaving = (0..players).step_by(2).chain((players..clients).filter(|index| Some(*index) != stays));
        leaving.for_each(|index| self.befall(index, Mishap::Away, NEVER));
        true
    }

    pub fn watch_parting(&mut self) {
        let Some(parting) = self.parting.as_mut().filter(|parting| self.now >= parting.next_look) else {
            return;
        };
        parting.next_look = self.now + LOOK_EVERY;
        let table = parting.table;
        let hooks = self.hooks(table).into_iter().enumerate();
        match hooks.map(|(index, hooks)| self.is_settled(index, &hooks)).collect::<Result<Vec<_>, _>>() {
            Ok(settled) if settled.contains(&false) => {}
            Ok(_) => {
                self.clients.iter_mut().for_each(|client| client.away_until = self.now);
                self.phase = Phase::Healed { since: self.now };
            }
            Err(why) => self.fail(why),
        }
    }

    /// Whether no more need be waited for, to know that this player's hooks are right.
    fn is_settled(&self, index: usize, hooks: &[Deed]) -> Result<bool, String> {
        let (player, parting) = (self.scenario.caller(index), self.parting.as_ref().expect("it has begun"));
        let mut clients = self.clients.iter().filter(|client| client.caller == player);
        let (has_left, waited) = (clients.all(|client| client.away_until == NEVER), self.now - parting.began);
        let half_open = self.connections.iter().filter(|it| self.clients[it.client].caller == player);
        let half_open = half_open.filter(|it| it.accepted == Some(self.server(it.server).process.life));
        let is_held =
            half_open.filter_map(|it| it.half_open_since).any(|since| self.now - since < HALF_OPEN_WITHIN);
        let wrong = match hooks.last() {
            _ if hooks.len() / 2 > parting.seen_off[index] && (!has_left || waited <= LEASE) => {
                "was seen off wrongly"
            }
            _ if waited < SEEN_OFF_WITHIN => return Ok(false),
            Some(Deed::Connect { .. }) if has_left && is_held => return Ok(false),
            Some(Deed::Connect { .. }) if has_left => "has left, and is still online",
            Some(Deed::Connect { was_run: false }) if self.scenario.edition == Edition::Admitting => {
                "is online, and its onConnect has not run"
            }
            Some(Deed::Disconnect) | None if !has_left => "is connected, and not online",
            _ => return Ok(true),
        };
        Err(format!("player {player} {wrong}"))
    }

    pub fn check_arrivals(&self) -> Result<(), String> {
        if self.scenario.edition != Edition::Extended {
            return Ok(());
        }
        let mut arrived = FastSet::default();
        let table = Edition::Extended.game(1).schema.presence.expect("it has hooks");
        for (player, deed) in self.deeds(table) {
            if arrived.insert(player) && !matches!(deed, Deed::Connect { .. }) {
                return Err(format!("player {player} had a {deed:?} before its first onConnect"));
            }
        }
        Ok(())
    }

    /// Each player's hooks on a table, in the order that they ran.
    fn hooks(&self, table: TableId) -> Vec<Vec<Deed>> {
        let mut hooks = vec![Vec::new(); self.scenario.players()];
        for (player, deed) in self.deeds(table).filter(|(_, deed)| *deed != Deed::Call) {
            hooks[player.0 as usize - 1].push(deed);
        }
        hooks
    }

    /// Every player's hooks and calls to its own row of a table, in the order that they ran.
    fn deeds(&self, table: TableId) -> impl Iterator<Item = (Key, Deed)> {
        let mut all = Vec::new();
        for batch in self.auditor.logs.iter().flat_map(|log| &log.batches) {
            for (txn, story) in batch.txns().flatten().zip(batch.stories().flatten()) {
                let was_run = self.scenario.edition == Edition::Extended || !txn.changes.is_empty();
                let (row, deed) = match story.cause {
                    Cause::Connect(row) => (row, Deed::Connect { was_run }),
                    Cause::Disconnect(row) => (row, Deed::Disconnect),
                    Cause::Call { id, row, .. } if row.key() == id.caller => (row, Deed::Call),
                    _ => continue,
                };
                all.extend((row.table() == table).then_some((txn.stamp, row.key(), deed)));
            }
        }
        all.sort_by_key(|(stamp, ..)| *stamp);
        all.into_iter().map(|(_, player, deed)| (player, deed))
    }
}
