# backup-16: Some games of release 0.1 never ran after the upgrade

**Status:** fixed

## How it showed

A game with a `Date` or a `WeakMap` in a global variable, or one that used `new Function`, no longer loaded. Every call was refused as `overloaded`, and `zonedb status --check` passed. An insert of an object with an inherited field was newly rejected.

## Cause

The sandbox applied its newer rules to games that were already published. The status did not compare a node's game with the map's.

## Fix

A game that release 0.1 stored is spared those rules, until it is published again. `status --check` fails while a node with shards has not loaded the published game, and a node without a game refuses calls as `unavailable`. A node also tries a failed load again, because loading has a time limit that a busy machine can miss.

## Test

`it_runs_by_the_rules_under_which_it_was_published`, `a_node_that_fails_to_load_a_game_tries_again` and `a_node_that_has_not_loaded_the_game_is_not_ready`.

## Cost

Such a game can keep state in a global variable, as it could in release 0.1.

## Review

An independent review upgraded 23 unusual games that release 0.1 itself had stored, and five of release 0.2. One no longer loaded ([backup-232](backup-232-old-game-with-a-global-map.md)), which is fixed.
