# loom-5: A game that uses part of a workspace's package cannot be published

**Status:** fixed

**Class:** other broken promise

**Found by:** an independent tester of publishes (a model).

**How it showed:** With `node_modules/kit` as a link to `packages/kit`, a handler that the game left out was refused. Release 0.5 took that game.

**Cause:** The resolver follows links, and the check for unexported declarations knew a package only by `node_modules/` in its path.

**Fix:** The game's own files are those outside `node_modules` to which relative imports lead from the entry file. All others are packages'.

**Cost:** A publish parses each file's imports once more.

**Test:** `a_game_may_export_a_part_of_a_package_that_is_linked` in `crates/script/tests/logic/imports.rs`. It was seen to fail without the fix. The finder's script holds unchanged.
