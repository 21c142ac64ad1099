//! A game that is slow to load does so on another thread (bug logic-18).

use crate::{World, assert_says};
use std::task::Poll;
use std::time::Duration;
use zonedb_model::Value;
use zonedb_script::{DRIFTMERE, Sources, begin_loading};

#[test]
fn an_ordinary_game_is_loaded_at_once() {
    assert!(matches!(begin_loading(&zonedb_script::driftmere(), None)(), Poll::Ready(Ok(_))));
}

#[test]
fn a_slow_game_runs_on_the_thread_that_asked_for_it_and_is_held_to_its_limits() {
    let source = format!(
        "{DRIFTMERE} const TURNS = (() => {{ let n = 0; while (n < 2000000) n++; return n; }})();
         const down = (n) => down(n + 1) + 1;
         export const turns = call(player, {{}}, () => TURNS);
         export const recurse = call(player, {{}}, () => down(0));
         export const spin = call(player, {{}}, () => {{ for (;;); }});
         export const hoard = call(player, {{}}, () => 'x'.repeat(1 << 28).length);"
    );
    let game = zonedb_script::compile(&Sources::single(&source), None).unwrap();
    let (mut world, mut loading) = (World::of(&game), begin_loading(&game, None));
    world.logic = loop {
        match loading() {
            Poll::Ready(logic) => break logic.unwrap(),
            Poll::Pending => std::thread::sleep(Duration::from_millis(10)),
        }
    };
    for (name, reason) in [("recurse", "stack"), ("spin", "steps"), ("hoard", "memory"), ("recurse", "stack")]
    {
        assert_says(world.call(name, []), &[reason, ".ts:"]);
        assert_eq!(world.call("turns", []), Ok(Value::Int(2_000_000)));
    }
}
