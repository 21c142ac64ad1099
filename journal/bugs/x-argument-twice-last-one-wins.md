# x-argument-twice: An argument that was named twice kept its last value

**Status:** fixed

## How it showed

An independent tester of clients (a model) saw it in an HTTP call and in `zonedb call`.

## Cause

Only files were checked for a member that is named twice.

## Fix

The same reader now takes the arguments of HTTP calls, JSON clients and the command line.

## Test

`an_argument_that_is_named_twice_is_refused`, in `crates/protocol/src/json/incoming.rs`. On real processes there are `a_request_gets_its_outcome_or_is_told_what_is_wrong_with_it` and `call_and_subscribe_work_from_the_command_line`.

## Cost

None.
