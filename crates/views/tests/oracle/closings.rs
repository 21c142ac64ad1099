//! Runs in which the world rests after every few steps, so that nothing but a stream's own closings can move it on.

use crate::neighbours::seeds;
use crate::play::{Kind, Play};
use crate::queries::{query, query_of_crowd};
use crate::world::GRID;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use zonedb_format::feed::RETENTION_SLACK;
use zonedb_format::request::Ask;
use zonedb_model::planted::{self, Bug};
use zonedb_model::{ShardId, Stamp};

const ROUNDS: usize = 12;
/// In milliseconds. It is too short for a change to be passed only for its age.
const SHOWN_WITHIN: u64 = 400;

impl Play {
    /// One client with any queries, or a few neighbours whom groups serve.
    fn at_rest(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        if seed % 4 == 3 {
            let kinds = [
                Kind::CROWDED,
                Kind { has_secrets: true, ..Kind::DENSE },
                Kind { follows_others: true, ..Kind::CROWDED },
                Kind { has_viewers: true, ..Kind::CROWDED },
                Kind { has_rooms: true, follows_others: true, ..Kind::SPARSE },
            ];
            let mut play = Self::of_neighbours(kinds[seed as usize / 4 % kinds.len()], seed, |_| {});
            while play.clients.len() > 3 {
                play.leave();
                play.clients.pop();
                play.present -= 1;
            }
            return play;
        }
        let kind = Kind { is_crowded: seed % 4 == 2, has_rooms: random.random_bool(0.3), ..Kind::SPARSE };
        let query = if kind.is_crowded { query_of_crowd } else { query };
        let mut queries = Vec::from_iter((0..4).map(|_| query(&mut random)));
        let selects = queries.iter_mut().flatten().filter(|_| seed % 4 == 1);
        selects.for_each(|select| select.add_viewer(false, &mut random));
        let mut play = Self::populated(random, queries, kind);
        play.stir(100);
        play.use_a_plain_gateway();
        play.connect();
        (0..3).for_each(|_| play.subscribe());
        play
    }

    fn frame_counts(&self) -> Vec<usize> {
        self.clients.iter().map(|client| client.frames.len()).collect()
    }

    /// Returns the first objection to when the clients got their frames, or to what those cost.
    fn run_by_fits(seed: u64) -> Result<(), &'static str> {
        let mut play = Self::at_rest(seed);
        play.let_all_catch_up();
        for round in 0..ROUNDS {
            let before = play.world.heads();
            while play.world.heads() == before {
                play.stir(3);
            }
            play.pass(SHOWN_WITHIN);
            let counts = play.frame_counts();
            play.pass(RETENTION_SLACK.as_millis() as u64 - SHOWN_WITHIN);
            let mut later = play.clients.iter().zip(counts).flat_map(|(it, count)| &it.frames[count..]);
            if later.any(|it| !it.frame.sections.is_empty()) {
                return Err("a view was stuck");
            }
            play.check_tokens()?;
            if round == ROUNDS / 2 {
                play.close_for_a_stranger()?;
            }
        }
        play.let_all_catch_up();
        play.check_tokens()?;
        assert_eq!(play.objections(false), [None, None], "seed {seed}");
        Ok(())
    }

    fn check_tokens(&mut self) -> Result<(), &'static str> {
        self.for_all(Self::has_caught_up).all(|it| it).then_some(()).ok_or("a token would expire too soon")
    }

    fn close_for_a_stranger(&mut self) -> Result<(), &'static str> {
        let zone = ShardId(self.random.random_range(0..GRID.columns));
        let latest = self.world.logs.iter().filter_map(|log| Some(log.last()?.stamp)).max().unwrap();
        _ = self.world.ask(zone, None, Ask::Close(zone, Stamp(latest.0 + 1)));
        let before = (self.world.heads(), self.frame_counts());
        self.pass(RETENTION_SLACK.as_millis() as u64);
        let is_free = (self.world.heads(), self.frame_counts()) == before;
        is_free.then_some(()).ok_or("a closing had a price")
    }
}

/// Bugs brink-4 and brink-7.
#[test]
fn streams_ask_for_all_the_closings_that_they_need_and_none_for_a_closing() {
    seeds(0..40).into_par_iter().for_each(|seed| assert_eq!(Play::run_by_fits(seed), Ok(()), "seed {seed}"));
}

#[test]
fn a_missing_or_a_needless_closing_is_found() {
    for (bug, objection) in [
        (Bug::LeavingRowsGoUnseen, "a view was stuck"),
        (Bug::UnseenChangesStayUnpassed, "a token would expire too soon"),
        (Bug::ClosingsCauseClosings, "a closing had a price"),
    ] {
        let is_found = |seed: &u64| {
            planted::plant(Some(bug));
            let outcome = Play::run_by_fits(*seed);
            planted::plant(None);
            outcome == Err(objection)
        };
        let found = (0..100).into_par_iter().find_first(is_found).expect("a bug was not found");
        println!("{bug:?} is found in seed {found}");
        assert_eq!(Play::run_by_fits(found), Ok(()), "seed {found} without {bug:?}");
    }
}
