//! A game whose publishes pause it, and take its tick, start hook and migration away and bring them back.
//!
//! Nothing may fire in a pause, no spent function may run again (M1, T2), and a tick is owed nothing for its absence (T4).

use crate::game::Edition;
use crate::sim::Sim;
use std::sync::Arc;
use zonedb_format::log::{Story, TimerRequest};
use zonedb_model::Phase::{self, Paused, Playing};
use zonedb_model::schema::Game;
use zonedb_script::{Consent, Sources, phase_of, with_phase};

/// Each revision's phase, and whether it has the three functions. The last is whole and in play.
const REVISIONS: [(Phase, bool); 11] = [
    (Playing, true),
    (Playing, false),
    (Playing, true),
    (Paused, true),
    (Playing, true),
    (Paused, false),
    (Paused, true),
    (Playing, true),
    (Playing, false),
    (Paused, true),
    (Playing, true),
];

/// Compiles the revisions, each of which is `base` with more appended.
pub fn compile_sequence(base: &str) -> Vec<Arc<Game>> {
    let (kept, optional) =
        include_str!("pausing.ts").split_once("// Some revisions end here.").expect("it has that line");
    let (mut games, mut life, mut was_whole) = (Vec::<Arc<Game>>::new(), 0, false);
    for (phase, is_whole) in REVISIONS {
        life += u8::from(!std::mem::replace(&mut was_whole, is_whole) && is_whole);
        let constants = format!("const [IS_PAUSED, LIFE] = [{}, {life}];", phase != Playing);
        let sources =
            Sources::single(&[base, &constants, kept, if is_whole { optional } else { "" }].concat());
        let consent =
            Consent { spent: Vec::from_iter(games.first().map(|_| "patch".into())), ..Consent::default() };
        let game = zonedb_script::compile_with(&sources, games.last().map(|it| &**it), &consent);
        games.push(
            game.and_then(|game| with_phase(&game, phase)).expect("the simulator's game compiles").into(),
        );
    }
    games
}

/// The first run that the game has found to be wrong.
#[derive(Default)]
pub struct PauseTally(Option<String>);

impl PauseTally {
    pub fn record(&mut self, story: &Story) {
        for (_, request) in &story.timers {
            let TimerRequest::Set { handler, .. } = request else { continue };
            let fault = match &**handler {
                "wronglyPaused" => "has run while the game was paused",
                "wronglyOwed" => "has stood for a time in which the game lacked it (T4)",
                "wronglyRepeated" => "has found that a spent function ran again (M1, T2)",
                _ => continue,
            };
            self.0.get_or_insert_with(|| format!("{:?} {fault}", story.cause));
        }
    }

    pub fn check(&self) -> Result<(), String> {
        self.0.clone().map_or(Ok(()), Err)
    }
}

impl Sim {
    /// Whether the operator has yet to end a pause, before which no timer fires.
    pub fn is_game_paused(&self) -> bool {
        self.scenario.edition == Edition::Pausing
            && self.newest_map().is_some_and(|map| phase_of(&map.game) != Playing)
    }
}
