//! Runs whose centres and filters read columns, and whose selects have alternatives, lists, tests for null and cursors.

use crate::judge::{Counts, judge};
use crate::play::{Kind, Play};
use crate::queries::{Centre, Keys, Order, PAL, Scope, Select};
use crate::truth::{Rows, Truth};
use crate::world::KEYS;
use crate::{first_violation, neighbours, try_seeds};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use zonedb_model::planted::{self, Bug};
use zonedb_model::{Cells, RowId, Value};

const SPARSE: Kind = Kind { has_viewers: true, ..Kind::SPARSE };
const CROWDED: Kind = Kind { has_viewers: true, ..Kind::CROWDED };

#[derive(Clone, Debug)]
pub enum Condition {
    /// A row's `secret` is 0, or its `score` passes this test against that of the player with these keys.
    OpenOr(&'static str, Keys),
    /// A row's `secret` is less than that of such a player.
    SecretBelow(Keys),
    SecretIn(Vec<i64>),
    ScoreIsNull(bool),
    /// A row comes after this score and key.
    After(Option<i64>, u64),
}

impl Select {
    /// Adds random conditions, and may let a column name its centre. One that `stays_parked` reads only its centre's row.
    pub fn add_viewer(&mut self, stays_parked: bool, random: &mut SmallRng) {
        let mut viewer =
            Keys(vec![random.random_range(1..=KEYS)], if random.random_bool(0.3) { &[PAL] } else { &[] });
        if let Scope::Around(centre @ Centre::Row("player", _), _) = &mut self.scope {
            let Centre::Row(_, key) = *centre else { unreachable!() };
            if stays_parked || random.random() {
                viewer = Keys(vec![key], &[]);
            } else {
                *centre = Centre::PalOf(key);
            }
        } else if stays_parked {
            viewer.0.clear();
        }
        if self.tables != ["ware"] && !viewer.0.is_empty() {
            let test = *["==", "!=", "<="].choose(random).unwrap();
            let choices = [Condition::OpenOr(test, viewer.clone()), Condition::SecretBelow(viewer)];
            self.conditions.extend(
                choices.into_iter().zip([0.7, 0.2]).filter(|it| random.random_bool(it.1)).map(|it| it.0),
            );
        }
        if random.random_bool(0.15) {
            self.conditions.push(Condition::SecretIn(vec![0, random.random_range(1..4), 3]));
        }
        if random.random_bool(0.15) {
            self.conditions.push(Condition::ScoreIsNull(random.random_bool(0.2)));
        }
        if matches!(self.order, Some(Order::Column { .. })) && self.tables.len() == 1 && random.random() {
            let score = random.random_bool(0.9).then(|| random.random_range(0..5));
            self.conditions.push(Condition::After(score, random.random_range(1..KEYS)));
        }
    }
}

impl Condition {
    /// It follows the select's order.
    pub fn source(&self, select: &Select) -> String {
        match self {
            Self::OpenOr(test, who) => {
                format!(
                    ".whereAny(['secret', '==', 0], ['score', '{test}', q.row(player, {}).score])",
                    who.source()
                )
            }
            Self::SecretBelow(who) => {
                format!(".where('secret', '<', q.row(player, {}).secret)", who.source())
            }
            Self::SecretIn(values) => format!(".where('secret', 'in', {values:?})"),
            Self::ScoreIsNull(is) => format!(".where('score', '{}', null)", if *is { "==" } else { "!=" }),
            Self::After(_, key) if matches!(select.order, Some(Order::Column { name: "id", .. })) => {
                format!(".after({key})")
            }
            Self::After(Some(score), key) => format!(".after({score}, {key})"),
            Self::After(None, key) => format!(".after(null, {key})"),
        }
    }

    /// The rows that it reads. The last is the viewer, if there is one.
    pub fn rows_read(&self, truth: &Truth, state: &Rows) -> (Vec<RowId>, Option<RowId>) {
        let (Self::OpenOr(_, who) | Self::SecretBelow(who)) = self else { return (Vec::new(), None) };
        let (keys, mut rows) = truth.named(who, state);
        let viewer = keys.first().map(|key| truth.row("player", *key));
        rows.extend(viewer);
        (rows, viewer)
    }

    pub fn holds(&self, truth: &Truth, (select, state): (&Select, &Rows), id: RowId, cells: &Cells) -> bool {
        let own = |column| truth.read(id, cells, column).as_int();
        let of_viewer = |column| {
            let viewer = self.rows_read(truth, state).1?;
            truth.read(viewer, state.get(&viewer)?, column).as_int()
        };
        match self {
            Self::OpenOr(test, _) => {
                let passes = |other| match *test {
                    "==" => own("score") == Some(other),
                    "!=" => own("score") != Some(other),
                    _ => own("score").is_some_and(|score| score <= other),
                };
                own("secret") == Some(0) || of_viewer("score").is_some_and(passes)
            }
            Self::SecretBelow(_) => own("secret") < of_viewer("secret"),
            Self::SecretIn(values) => values.contains(&own("secret").unwrap()),
            Self::ScoreIsNull(is) => (truth.read(id, cells, "score") == Value::Null) == *is,
            Self::After(score, key) => {
                let Some(Order::Column { name, descends }) = select.order else { unreachable!() };
                let rank = |value: Option<i64>| value.map_or(i64::MAX, |it| if descends { -it } else { it });
                let value = if name == "id" { Some(*key as i64) } else { *score };
                (rank(own(name)), id.key().0) > (rank(value), *key)
            }
        }
    }
}

#[test]
fn frames_hold_what_the_definition_says_for_viewers() {
    try_seeds(false, SPARSE);
}

#[test]
fn frames_hold_it_for_viewers_in_crowded_rooms() {
    try_seeds(false, Kind { has_rooms: true, ..CROWDED });
}

#[test]
fn the_frames_of_groups_hold_it_for_viewers() {
    neighbours::try_groups(CROWDED);
}

#[test]
fn groups_of_viewers_make_the_frames_and_the_seals_that_single_streams_do() {
    neighbours::compare_with_single_streams(CROWDED);
}

#[test]
fn both_judges_find_a_filter_that_misses_a_change_of_its_column() {
    let is_found = |seed: &u64| {
        planted::plant(Some(Bug::FiltersOutlastColumn));
        let play = std::panic::catch_unwind(|| Play::run_of(SPARSE, *seed, false));
        planted::plant(None);
        play.is_ok_and(|it| {
            judge(&it, &mut Counts::default(), false).is_err_and(|why| why.starts_with("frame"))
                && first_violation(&it).is_some()
        })
    };
    println!("It is found in seed {}", (0..20).find(is_found).expect("the bug was not found"));
    neighbours::assert_both_judges_find(Bug::GroupIgnoresViewersColumn, CROWDED);
}
