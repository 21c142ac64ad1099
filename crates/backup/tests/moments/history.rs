//! Bugs season-8 and season-19: the stored log has every transaction and every game, through restarts and absences.

use super::*;
use crate::timelines::{add_row, assert_forks, copy, live, start};
use zonedb_format::versions::ClusterVersion;
use zonedb_model::Position;

/// Reads the whole history, and checks that it ends where the shards' logs do. The reader itself fails at any hole.
fn read_history(rig: &Rig) -> Result<(), Error> {
    let location = rig.location()?;
    let (mut cursor, ..) = location.start_log(None, |_| ())?;
    let mut ends = vec![Position(0); rig.shards.len()];
    while let pages @ [.., last] = &location.read_log(&cursor, false)?[..] {
        pages
            .iter()
            .flat_map(|page| &page.batches)
            .for_each(|it| ends[usize::from(it.shard.0)] = it.batch.last());
        cursor = last.cursor.clone();
    }
    assert_eq!(ends, Vec::from_iter(rig.shards.iter().map(|(shard, _)| shard.position())));
    Ok(())
}

fn plant_in_both(rig: &mut Rig, n: usize) {
    (0..2).for_each(|zone| rig.plant(key_at(zone, n), zone));
}

#[test]
fn a_new_timeline_continues_each_log_however_soon_the_last_one_ended() {
    for steps in (0..12).chain([110, 300]) {
        let (mut rig, ..) = live();
        for n in 1..4 {
            plant_in_both(&mut rig, 2 * n);
            rig.start_world(60);
            // One zone is idle at the start, and the other is not.
            rig.plant(key_at(0, 2 * n + 1), 0);
            (0..steps).for_each(|_| rig.step());
            rig.restart(0);
            (0..steps).for_each(|_| rig.step());
        }
        rig.run(5);
        assert_eq!(read_history(&rig), Ok(()), "{steps}");
        assert_eq!(keys(&rig.restore(Target::Latest).unwrap()).len(), 10);
    }
}

#[test]
fn a_log_that_was_trimmed_before_the_new_timeline_is_a_gap_in_that_shard_alone() {
    let (mut rig, ..) = live();
    plant_in_both(&mut rig, 1);
    rig.trimmed = rig.shards[0].0.position();
    let timeline = rig.start_world(60);
    rig.run(5);
    let error = read_history(&rig).unwrap_err().to_string();
    assert!(error.contains("(shard 0 from") && !error.contains("shard 1"), "{error}");
    assert_eq!((rig.agent.timeline(), keys(&check(&rig)).len()), (timeline, 3));
}

#[test]
fn a_copy_that_lacks_the_stored_log_is_backed_up_as_a_fork() {
    for rows in 0..3 {
        let (mut rig, original, _) = live();
        let folders = copy(&rig);
        add_row(&mut rig, 1);
        let clone = start(&mut rig, &folders, 60);
        (0..rows).for_each(|n| rig.plant(key_at(0, 2 + n), 0));
        rig.run(5);
        assert_eq!(rig.agent.timeline(), clone);
        assert_forks(&rig, &[original, clone]);
    }
}

#[test]
fn the_games_that_were_published_while_the_agent_was_away_are_stored() {
    for (keeps_games, restarts_world) in [(true, false), (true, true), (false, false)] {
        let (mut rig, ..) = live();
        (rig.keeps_games, rig.map.cluster_version) = (keeps_games, ClusterVersion::FOURTH);
        (0..3).for_each(|_| rig.publish());
        if restarts_world {
            rig.begin_timeline();
        }
        rig.restart(10);
        rig.run(5);
        let location = rig.location().unwrap();
        let found = [1, 2, 3, 4].map(|version| location.game(version).unwrap().unwrap().0);
        assert_eq!(found, if keeps_games { [1, 2, 3, 4] } else { [1, 4, 4, 4] });
        assert_eq!(check(&rig).game_version, 4);
    }
}
