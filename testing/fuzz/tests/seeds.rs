//! Runs each target on its seeds, and on a fixed set of damaged copies. It needs no fuzzer.

/// How many places of each seed are damaged.
const PLACES: usize = 16;

#[test]
fn each_target_accepts_most_of_its_seeds_and_survives_their_damage() {
    for target in zonedb_fuzz::targets() {
        let seeds = (target.seeds)();
        let accepted = seeds.iter().filter(|seed| (target.parse)(seed)).count();
        println!("{} accepts {accepted} of {} seeds", target.name, seeds.len());
        assert!(2 * accepted > seeds.len(), "the seeds of {} no longer fit its format", target.name);
        for seed in seeds {
            for at in (0..seed.len()).step_by(seed.len() / PLACES + 1) {
                (target.parse)(&seed[..at]);
                (target.parse)(&[&seed[..at], &[!seed[at]], &seed[at + 1..]].concat());
            }
        }
    }
}

/// Each line of the file has a target's name, and an input in base64.
#[test]
fn the_inputs_that_once_failed_cause_no_panic() {
    use base64::prelude::*;
    for line in include_str!("failed.txt").lines() {
        let (name, input) = line.split_once(' ').unwrap();
        let target = zonedb_fuzz::targets().find(|target| target.name == name).unwrap();
        (target.parse)(&BASE64_STANDARD.decode(input).unwrap());
    }
}
