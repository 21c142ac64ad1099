# studio-7: After the README's first command, `zonedb dev games/arena` says that it runs Arena, and runs Driftmere

**Status:** fixed

## How it showed

An independent tester who worked as a studio would (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** plain use. **Script:** `7_dev_says_that_it_runs_a_game_which_it_refused.py`.
- **Promise:** "For a game that the server moves, run `zonedb dev games/arena`" (`README.md`), a few lines after `cargo run --release -- dev` in the same folder.
- **Seen:** The publish is refused for a changed call `join`, with the advice to delete the world. Then the command prints "zonedb is running games/arena on 3 nodes and 2 gateways" and an address to open, while the world has Driftmere's calls. 3 of 3 runs. Without the first command, the control, it runs Arena in 3 of 3.
- **Cause:** Both use `zonedb-data`. `serve` in `crates/zonedb/src/dev/mod.rs` names the source whatever `publish_first` came to.
- **Elsewhere:** `games/wolfmarch/README.md` has the same command.
- **Direction:** Keep a named game's world in that game's folder, or add `--data` to both documents. Say "is running" only of a game that was published.

## Fix

`zonedb dev` says that it is running a game only if that game was published. The documents run each example in its own folder, where it has its own world.

## Test

`saving_the_same_text_tries_a_failed_publish_again` in `crates/zonedb/tests/cluster/dev.rs` fails without the fix.

## Cost

None.
