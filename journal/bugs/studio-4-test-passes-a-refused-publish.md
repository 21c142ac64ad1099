# studio-4: `zonedb test` passed a publish that a cluster refuses

**Status:** fixed

## How it showed

An independent tester who followed the guides (a model) renamed a handler whose timer held 100 gold. `world.publish` took the game, and the test passed.

## Cause

`world.publish` only compiled the game.

## Fix

It shares the command's check of handlers, and has the option `breakHandlers`. It also refuses to remove a migration that a row still needs. `zonedb dev` still only warns of broken handlers, on purpose.

## Test

`migrations::a_test_cannot_publish_what_a_cluster_would_refuse`.

## Cost

A test that removes or changes a handler must name it.
