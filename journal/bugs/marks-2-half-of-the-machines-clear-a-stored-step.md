# marks-2: Half of the machines clear a step that the others have stored

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. One machine of two was down when both clocks jumped 20 hours ahead. It came back while the other was restarting, confirmed itself, and then vouched for the other. A timer of ten hours fired at once.

## Cause

With no steady clock, half of the jury was enough for a node that had any stored time.

## Fix

With no steady clock, it takes most of the jury.

## Test

`half_of_the_machines_do_not_start_without_the_rest` in `crates/node/src/time/tests.rs`. It replaces a test that demanded the old rule.

## Cost

If all running nodes restart while exactly half of the machines are down, they wait for one of those or for `zonedb stop-waiting`.
