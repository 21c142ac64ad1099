use super::*;
use zonedb_model::{GatewayId, ShardId};

const PROMPT: u64 = 0;
const SIGNED_IN: bool = false;
const GUESTS: bool = true;

/// A thread's process, whether its watchers are guests, how many they are, and how many milliseconds late.
type Thread = (u64, bool, u32, u64);
/// So many callers each make so many calls a second, of so many bytes.
type Group = (u64, u64, u64);

#[derive(Default)]
struct Zone {
    brake: Brake,
    millis: u64,
}

impl Zone {
    /// Returns the percentage of each group's calls that are refused in these seconds.
    fn play<const N: usize>(&mut self, seconds: u64, threads: &[Thread], groups: [Group; N]) -> [u64; N] {
        let mut tallies = [(0, 0); N];
        for millis in self.millis..self.millis + 1000 * seconds {
            let now = Moment(1000 * millis);
            for (index, &(process, are_guests, count, late)) in threads.iter().enumerate() {
                let (gateway, lateness) = (GatewayId(process).thread(index), Duration::from_millis(late));
                if millis % if late == PROMPT { 500 } else { 100 } == 0 {
                    let watchers = Watchers { gateway, zone: ShardId(0), are_guests, count, lateness };
                    self.brake.hear(now, watchers, Thresholds::default());
                }
            }
            for (group, (callers, rate, bytes)) in groups.into_iter().enumerate() {
                for call in millis * callers * rate / 1000..(millis + 1) * callers * rate / 1000 {
                    let caller = Key(group as u64 * 1_000_000 + call % callers);
                    let is_admitted = self.brake.admits(now, caller, Thresholds::default());
                    self.brake.charge(now, caller, if is_admitted { bytes } else { 0 });
                    tallies[group] = (tallies[group].0 + 1, tallies[group].1 + u64::from(!is_admitted));
                }
            }
        }
        self.millis += 1000 * seconds;
        tallies.map(|(calls, refused)| (100 * refused).div_ceil(calls))
    }
}

fn refused<const N: usize>(threads: &[Thread], groups: [Group; N]) -> [u64; N] {
    let mut zone = Zone::default();
    zone.play(3, threads, groups);
    zone.play(3, threads, groups)
}

const PLAYERS: Group = (1000, 2, 100);
const FIGHTERS: Group = (100, 30, 100);
const FLOODERS: Group = (3, 8000, 100);

#[test]
fn late_watchers_get_heavy_callers_refused_and_nobody_else() {
    for threads in [&[(1, SIGNED_IN, 1000, 3000)][..], &[(1, SIGNED_IN, 500, 250), (2, SIGNED_IN, 500, 250)]]
    {
        let [players, fighters, flooders] = refused(threads, [PLAYERS, FIGHTERS, FLOODERS]);
        assert!(players + fighters == 0 && flooders > 90, "{players}, {fighters}, {flooders}");
    }
}

#[test]
fn a_few_large_calls_are_as_heavy_as_many_small_ones() {
    let [players, bulky] = refused(&[(1, SIGNED_IN, 1000, 500)], [PLAYERS, (3, 20, 50_000)]);
    assert!(players == 0 && bulky > 80, "{players}, {bulky}");
}

#[test]
fn a_frequent_caller_that_makes_little_of_the_load_is_not_blamed() {
    assert_eq!(refused(&[(1, SIGNED_IN, 1000, 500)], [PLAYERS, (1, 300, 100)]), [0, 0]);
}

#[test]
fn one_slow_process_limits_no_more_than_a_few_heavy_callers() {
    for slow in [100, 300, 500, 700] {
        let threads = [
            (1, SIGNED_IN, slow / 2, 4000),
            (1, SIGNED_IN, slow / 2, 900),
            (2, SIGNED_IN, 1000 - slow, PROMPT),
        ];
        let [players, fighters, flooders] = refused(&threads, [PLAYERS, FIGHTERS, FLOODERS]);
        assert!(
            players + fighters == 0 && (flooders > 90) == (slow > 100),
            "it has {slow} of 1,000 watchers"
        );
        // These are all of the zone's callers, and then all that the slow process lets through.
        assert_eq!(refused(&threads, [FLOODERS]), [0]);
        assert_eq!(refused(&threads, [(u64::from(1000 - slow), 100, 100), (slow.into(), 2, 100)]), [0, 0]);
    }
}

#[test]
fn a_slow_process_with_all_the_watchers_does_not_limit_a_zone_in_which_all_call_often() {
    assert_eq!(refused(&[(1, SIGNED_IN, 300, 4000)], [(300, 100, 100)]), [0]);
}

#[test]
fn a_few_late_clients_limit_nobody_and_nor_do_guests_beside_signed_in_players() {
    let few = [(1, SIGNED_IN, 15, 4000), (2, SIGNED_IN, 15, 4000)];
    let guests = [(1, GUESTS, 900, 4000), (2, GUESTS, 900, 4000), (1, SIGNED_IN, 1, PROMPT)];
    assert_eq!([&few[..], &guests].map(|threads| refused(threads, [PLAYERS, FLOODERS])), [[0; 2]; 2]);
    assert!(refused(&guests[..2], [PLAYERS, FLOODERS])[1] > 90);
}

#[test]
fn where_most_processes_are_late_the_most_frequent_callers_are_refused_first() {
    let threads = |late| [(1, SIGNED_IN, 400, late), (2, SIGNED_IN, 400, late), (3, SIGNED_IN, 400, PROMPT)];
    let [players, fighters] = refused(&threads(900), [PLAYERS, FIGHTERS]);
    assert!(players == 0 && (70..90).contains(&fighters), "{players}, {fighters}");
    // The zone still takes its thousand calls a second.
    let [players] = refused(&threads(3000), [(1000, 4, 100)]);
    assert!((70..80).contains(&players), "{players}");
}

/// A step over a border writes the player's belongings to the log.
#[test]
fn an_ordinary_players_large_calls_count_once_against_the_limit_for_everybody() {
    let threads = [(1, SIGNED_IN, 500, 800), (2, SIGNED_IN, 500, 800)];
    assert_eq!(refused(&threads, [PLAYERS, (50, 2, 4000)]), [0, 0]);
}

/// Bug sluice-3.
#[test]
fn a_zone_takes_all_of_its_thousand_calls_a_second() {
    let threads = [(1, SIGNED_IN, 10, 900), (2, SIGNED_IN, 40, PROMPT)];
    assert_eq!(refused(&threads, [(40, 2, 100), (2, 455, 100)]), [0, 0]);
    // The two get the 920 that the others leave.
    let [players, services] = refused(&threads, [(40, 2, 100), (2, 1000, 100)]);
    assert!(players == 0 && (50..=55).contains(&services), "{players}, {services}");
}

#[test]
fn limits_end_once_the_watchers_are_prompt_or_their_gateways_are_gone() {
    let threads = |late| [(1, SIGNED_IN, 500, late), (2, SIGNED_IN, 500, late)];
    for later in [&threads(PROMPT)[..], &[]] {
        let mut zone = Zone::default();
        assert!(zone.play(6, &threads(2000), [PLAYERS, FLOODERS]).iter().all(|refused| *refused > 0));
        let [players, _] = zone.play(1, later, [PLAYERS, FLOODERS]);
        assert!(later.is_empty() || players <= 1, "{players}");
        zone.play(4, later, [PLAYERS, FLOODERS]);
        assert_eq!(zone.play(1, later, [PLAYERS, FLOODERS]), [0, 0]);
        assert!(zone.brake.callers.is_empty());
    }
}
