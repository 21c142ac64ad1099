//! Keeps a crowd's work apart from its bystanders'.
//!
//! A crowd's work grows with the square of its size, and nobody in it stands out. In one sweep with everybody else it would
//! make all frames late, and have all calls refused. So each zone that has much of the thread's work or clients gets
//! lines of its own. See `journal/dense-crowds.md`.

use super::{Class, Line};
use crate::Config;
use std::time::Duration;
use zonedb_format::map::Crowd;
use zonedb_model::{ShardId, rare};

/// The most zones that have lines of their own.
const CROWDS_MAX: usize = 4;
/// A zone gets them with this part of the thread's work or clients, and keeps them down to half of that.
const CROWD_SHARE: f64 = 1.0 / 8.0;
/// It must also fill this many lanes. A few costly players are heavy identities instead.
const LANES_MIN: usize = 2;
/// A starved crowd weighs this many times as much. Its bystanders then get fewer frames, as they would in one sweep.
const STARVED_TIMES: usize = 8;

/// The lines of the signed-in players, or of the guests. The first class has all who are in no crowd.
pub(super) struct Classes(pub Vec<Class>);

impl Default for Classes {
    fn default() -> Self {
        Self(vec![Class::default()])
    }
}

impl Classes {
    /// The class in which a client of this zone belongs.
    pub fn of(&self, zone: ShardId) -> usize {
        self.0.iter().position(|class| class.zone == Some(zone)).unwrap_or(0)
    }

    /// Gives each of these zones a class. The clients of a zone that has lost its own go back at their next survey.
    pub fn assign(&mut self, zones: &[ShardId]) {
        self.0.iter_mut().for_each(|class| class.zone = class.zone.filter(|zone| zones.contains(zone)));
        for &zone in zones {
            if self.of(zone) == 0 {
                rare!("gateway: a crowd gets lines of its own");
                match self.0[1..].iter_mut().find(|class| class.zone.is_none()) {
                    Some(free) => free.zone = Some(zone),
                    None => self.0.push(Class { zone: Some(zone), ..Class::default() }),
                }
            }
        }
    }

    /// Start-time fair queuing. Each crowd weighs as much as its clients, and the first class as much as all clients, so
    /// it gets at least half unless a crowd is starved.
    pub fn charge(&mut self, line: Line, work: Duration) {
        if self.0.len() == 1 {
            return;
        }
        let all = self.0.iter().map(Class::len).sum::<usize>().max(1);
        let weight = if line.class == 0 { all } else { self.0[line.class].len().max(1) };
        let weight = if self.0[line.class].is_starved { STARVED_TIMES * weight } else { weight };
        let start = self.0[line.class].ahead;
        self.0.iter_mut().for_each(|class| class.ahead = class.ahead.saturating_sub(start));
        self.0[line.class].ahead = work * all as u32 / weight as u32;
    }
}

/// The zones that are to have lines of their own. `had_lines` says which have them now.
pub fn find(zones: &[Crowd], had_lines: impl Fn(ShardId) -> bool, config: &Config) -> Vec<ShardId> {
    let clients = zones.iter().map(|it| f64::from(it.clients)).sum::<f64>();
    let work = zones.iter().filter(|it| it.clients > 0).map(|it| it.work).sum::<Duration>();
    let work = work.max(Duration::from_nanos(1));
    let large = zones.iter().filter(|it| it.clients as usize >= LANES_MIN * config.lane_connections);
    let rank = |it: &Crowd| {
        let share = it.work.div_duration_f64(work).max(f64::from(it.clients) / clients);
        (if had_lines(it.zone) { 2.0 * share } else { share }, it.zone)
    };
    let mut crowds = Vec::from_iter(large.map(rank).filter(|(share, _)| *share >= CROWD_SHARE));
    crowds.sort_by(|a, b| b.0.total_cmp(&a.0));
    crowds.into_iter().take(CROWDS_MAX).map(|(_, zone)| zone).collect()
}
