# panel-4: The console and the example games have small faults of display

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of the console and the example games (a model) found it in a browser.

- Driftmere draws two chat lines of one player on top of each other, and the console shows that chat as base64.
- Wolfmarch puts a whole party on one point, sends a player to town with no message when a lair ends, and shows the protocol's own error for a bad price. At 640 px its footer covers the guild's panel.
- On a phone the console scrolls sideways, its search box is 22 px wide, and the map's labels run together.
- The console lists an event as a table. A room that is found by its key shows nobody inside. One long error fills the box of functions.

## Cause

Each is a slip of its own page.

## Fix

- Driftmere stacks a player's lines. The console still shows them as base64, as it does every column of bytes.
- Wolfmarch spreads a party along the lair's door, says when a player is back in the town, and checks a price before it calls. Its panels end above the footer.
- The console wraps its rows on a narrow screen, and labels only the zones that have room for it. It lists no events as tables, shows the rows inside a room, and scrolls a long error within its cell.

## Test

`lists no event as a table, and shows what is inside a room` and `fits a phone` in `clients/typescript/test/console.test.ts`, and the lair's test in `wolfmarch.test.ts`. The rest has no test.
