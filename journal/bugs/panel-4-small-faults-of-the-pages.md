# panel-4: The console and the example games have small faults of display

**Status:** open
**Class:** other broken promise

## How it showed

An independent tester of the console and the example games (a model) found it in a browser.

- Driftmere draws two chat lines of one player on top of each other, and the console shows that chat as base64.
- Wolfmarch puts a whole party on one point, sends a player to town with no message when a lair ends, and shows the protocol's own error for a bad price. At 640 px its footer covers the guild's panel.
- On a phone the console scrolls sideways, its search box is 22 px wide, and the map's labels run together.
- The console lists an event as a table. A room that is found by its key shows nobody inside. One long error fills the box of functions.

## Cause

Each is a slip of its own page.

## A fix to try

Mend them one by one.

## Test

None. They are matters of layout, and were judged by eye.
