# backup-30: A standby agent took about eight seconds to take over

**Status:** fixed

## How it showed

It took 7.8 s when the other died just after it had looked.

## Cause

It looked every 4 s, needed two equal looks, and then slept for a second.

## Fix

It looks every interval, and takes over once the backup has not grown for four.

## Test

`an_agent_stands_by_for_about_five_seconds_whenever_the_other_stops`

## Cost

A standby agent reads from the store four times as often.

## Review

An independent review reran the first case on real processes, and it held. It tried no variant.
