# season-12: A publish that loses `onEvict` lets a room's end delete the characters of accounts

**Status:** fixed

**Class:** lost data

**Found by:** An independent tester (a model) who ran a game through a season of publishes and repairs.

**How it showed:** With several characters on an account, a publish without the hook was accepted. After one dungeon the world had no hero and no item.

**Cause:** Only a table with the connect hooks or a caller's call counted as one of players, and any other could lose its hook.

**Fix:** No table loses its hook unless `--drop TABLE.onEvict` names it. A table also counts as one of players if a view is centred on a row of it that `q.caller` leads to.

**Cost:** A game with such a view and no hook must add one at its next publish. A table of pets that has never had a hook is still deleted with its room, as the guide says.

**Test:** `a_table_loses_its_way_out_of_a_room_only_if_the_publish_names_the_hook` and `the_characters_of_accounts_need_a_way_out_of_rooms` in `crates/script/tests/logic/rooms.rs`. With the fix taken out, the tests in Rust were seen to fail. The finder's script failed before, and holds unchanged.
