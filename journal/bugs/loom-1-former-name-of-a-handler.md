# loom-1: A renamed handler's timers run another handler, or die in a rollback

**Status:** fixed

**Class:** wrong answer

**Found by:** an independent tester of publishes (a model).

**How it showed:** `expire` was renamed to `repay`, and a later game gave the free name to a new handler. The timer that was to repay a loan banned the player. After a game without `repay` was rolled back, the timer became a dead letter.

**Cause:** An alias was dropped once its name was exported, after which only parameters were compared. The aliases were also rebuilt from each game's handlers, so one game without the handler lost them for good.

**Fix:** A publish in which a former name and its present one lead to different handlers needs `--break-handlers` for the former. An alias stays in the history while its handler is missing. Timers, messages and requests all find their handler by these names. A game that has the former name and lacks the present one is taken for a rollback of the rename only if the handler has the same text, apart from the two names. Otherwise it needs the flag too.

The same tester saw that three tests of repeating timers in the shard's `ticks.rs` and `publishing.rs` had come to pass through the alias. They now strip the history from their games, so the timer fires only if it has taken the new name. One of them then failed: a name that was exported again did not count as the newest, because it had been there as an alias. That is fixed too.

**Cost:** That flag, also for a rollback past both a rename and an edit. The history keeps a pair of names for each renamed handler that has been removed.

**Test:** `another_handler_takes_a_former_name_only_if_the_publish_names_that`, `a_former_name_outlasts_a_game_that_lacks_its_handler` and `a_game_with_only_the_former_name_undoes_a_rename_just_if_the_handler_has_the_same_text` in `crates/script/tests/logic/functions.rs`. All were seen to fail without the fix, and so were the three tests of timers when timers were made to keep their names. The finder's script holds unchanged, also with its flag.
