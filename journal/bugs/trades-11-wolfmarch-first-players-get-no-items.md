# trades-11: In Wolfmarch, a player who connects before the first share never gets its starting items

**Status:** fixed

## How it showed

An independent tester of trades and exchanges (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** WRONG, in the game. **Takes:** plain use, at a world's first start. **Script:** `11_wolfmarch_first_players_get_no_items.py`.

**Promise.** None in so many words. The game gives each new player the catalogue's `starter` items, and items enter the world "with a new player" (`games/wolfmarch/README.md`).

**Seen.** A player who connects between `zonedb publish` and `zonedb share` has no items, also at its next visit. It showed in 4 of 4 runs, and in none of 3 controls.
Under `zonedb dev`, guests who kept trying to connect while it started had the same (`--dev`, 3 of 3, and its one control held).

**Cause.** `arrive` (`games/wolfmarch/players.ts`) reads an empty catalogue, and makes the player once. `run_start_hook` waits for shared tables that were never filled, but `plan_hook` (`crates/shard/src/presence/leases.rs`) has no such rule.

**Fix.** Turn a player away whose `onConnect` has read shared tables that were never filled. Or let the game hand out the items once there are some.

## Fix

`onAdmit` turns a new player away while the catalogue is empty. The engine is unchanged, since an empty shared table can be what a game intends.

## Test

"nobody enters before the catalogue has the starting items" in `games/wolfmarch/index.test.ts` fails without the fix.

## Cost

A player who comes before the first share must connect again.
