# trades-10, console-4: In Wolfmarch, an expelled member lets itself back in

**Status:** fixed

## How it showed

An independent tester of trades and exchanges (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** WRONG, in the game. **Takes:** plain use: the leader invites a player twice, and expels it within the minute. **Script:** `10_wolfmarch_expelled_member_lets_itself_back_in.py`.

**Promise.** "A private chat" (`games/wolfmarch/README.md`). No guarantee of the engine is broken.

**Seen.** Bo enrols with one invitation, is expelled, enrols with the other, and reads what was said after the expulsion. It showed in 4 of 4 runs, and in none of 4 controls.

**Cause.** `invited` (`games/wolfmarch/guilds.ts`) keeps up to five invitations from one leader, and `admit` takes any.

**Fix.** Let `enrol` delete all the player's invitations to that guild, or let the guild's row hold who is invited.

## Fix

The guild judges each invitation, since a player can use one before it hears of its expulsion. An invitation has the time at which it ends, by the guild's clock, and the guild remembers each expulsion for as long as earlier invitations last. This is also console-4.

## Test

"an expulsion ends the invitations that were made before it" in `games/wolfmarch/index.test.ts` fails without the fix.

## Cost

`guild` and `invitation` each have a new column. Invitations from the minute before this version is published are refused.
