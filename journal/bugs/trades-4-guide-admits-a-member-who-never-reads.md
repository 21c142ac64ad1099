# trades-4: In the guild guide, an admitted member never reads the chat

**Status:** fixed

## How it showed

An independent tester of trades and exchanges (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** WRONG. **Takes:** plain use. **Script:** `4_guide_admits_a_member_who_never_reads.py`, which runs the guide's code as printed.

**Promise.** "Its results fill when the player joins a guild" (`docs/guides/guild.md`).

**Seen.** A new guild admits Cy, and a second later the old one lets Cy go. Cy is on the new roster and may speak there, but Cy's chat stays empty, and nothing is under way that would mend it.
It showed in 4 of 4 runs, and in none of 4 controls with the two calls swapped. The same follows if Cy is admitted before joining the game (`--early`, 2 of 2), or founds a guild as a member (`--founder`, 2 of 2).

**Cause.** `membership` ignores an admission unless `now === null`, and does not tell the guild. It has no `.returned()`. `found` overwrites `player.guild` without leaving the old guild.

**Elsewhere (from reading).** Any stranger can found a guild and admit a player unasked, and there is no call to leave. That player's real guild then meets this bug. Wolfmarch has none of this.

**Fix.** Do as Wolfmarch does: take the admission and send the old guild a resignation, also in `found`. Add a `.returned()` that takes the member off the list.

## Fix

A player who has no row, or is in another guild, rejects the admission, and `.returned()` takes it off the list. That also tells the player, so the last ordered message always agrees with the list. `found` refuses a member, a member may leave, and the sizes of a guild and of a line are limited.

Taking every admission, as Wolfmarch does, was not chosen. The guide has no invitations, so any stranger could then pull a player out of its guild.

## Test

"a guild and a player agree on whether the player is a member" in `clients/typescript/test/ordered-guides.test.ts` fails without the fix.

## Cost

A player must leave one guild before another can admit it.
