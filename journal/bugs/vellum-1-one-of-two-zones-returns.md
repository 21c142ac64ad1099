# vellum-1: The backup forked when one of two zones that were away at a restart came back

**Status:** fixed
**Class:** lost data

## How it showed

An independent tester of backups (a model) restarted a world without two zones' machines, and brought one zone back. From then on a restore was refused as a fork, and no timeline gave more than 5 of 25 calls.

## Cause

The zone that was back needed a proof that it continues the earlier timeline. There was one proof for all shards, which the lost zone kept from ever being made. It was the last rule for all shards at once that [the one rule](../partial-moments.md#one-rule) had left.

## Fix

While several shards are in doubt, each that is back gets a proof of its own, as an object under `continued`. The agent asks for them all at once. A shard with a proof also no longer makes the earlier timeline's partial moment look like that of a copy's original.

## Test

`a_zone_that_comes_back_is_proved_without_one_that_is_lost`, in `crates/backup/tests/moments/outages.rs`, was seen to fail without the fix. The finder's script holds on real processes.

## Cost

One more listing for each timeline when a backup is opened. Readers still refuse for the few seconds between a zone's return and its proof, and for good if the agent never makes it. That is part of [backup-2990](backup-2990-stop-waiting-forks-the-history.md). To take the agent's own copying of the log as the proof would end it, and has not been tried.
