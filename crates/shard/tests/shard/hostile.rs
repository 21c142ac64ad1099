//! Whatever a game does, it is rejected or it commits. A writer that it stopped would be followed by the next.

use crate::game::player;
use crate::world::{SHARDS, World};
use zonedb_format::request::Ask;

#[test]
fn a_game_that_does_anything_at_random_stops_no_writer() {
    for seed in 0..30 {
        let mut world = World::running(include_str!("hostile.ts"));
        for round in 0..120 {
            let shard = SHARDS[round % SHARDS.len()];
            if round < SHARDS.len() || round % 17 == 0 {
                world.commit(shard);
                world.fail_over(shard);
                let writer = &mut world.zone(shard).writer;
                writer.step_down();
                writer.lead(Default::default(), seed << 8 | round as u64);
            }
            let key = [0, 1, 2, 3, 1 << 52, (1 << 53) - 1][round % 6];
            let call = world.new_call(key, "go", &[]);
            _ = world.try_pursue(player(key), Ask::Call(call));
            if round % 10 == 0 {
                world.wait(1);
            }
        }
        assert!(world.rows().len() > 10, "the game did too little");
    }
}
