# ledger-1: A new subscription starts at its quietest zone's last commit

**Status:** fixed

## How it showed

An independent tester that checked a record against every promise (a model) found it on real processes. A new client of a view over a border was shown a player who had hidden 20 s before, and then heard ten lines from before it had connected.

## Cause

A snapshot of a fixed area needs no search, so nothing raised its time above the least stamp of its mirrors' heads.

## Fix

A snapshot must reach the head that each zone's mirror had when a draft first met it.

Our first version did that only for zones that join the frontier. A client that subscribed just after it had resumed was still shown the past.

## Test

`a_snapshot_is_no_older_than_any_of_its_mirrors_however_quiet_one_is` in the gateway's `cuts`.

## Cost

Such a snapshot waits for a closing of its quiet zones.
