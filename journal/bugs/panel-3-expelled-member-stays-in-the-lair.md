# panel-3: In Wolfmarch, a member who is expelled stays in the guild's lair

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of the console and the example games (a model) found it in a browser. One member expelled another inside the lair, who could then take all its loot.

## Cause

Only the way in looked at the player's guild.

## Fix

A player whose guild changes leaves its former guild's lair. The way in looks again when its reply comes, since the guild may have changed meanwhile.

## Test

"a member who is expelled leaves the guild's lair", in `games/wolfmarch/index.test.ts`.
