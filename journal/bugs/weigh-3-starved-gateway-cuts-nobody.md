# weigh-3: A gateway with a fiftieth of a core cuts no stream

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) gave one gateway about 2% of a core, beside a healthy one. Its direct clients fell 13 to 40 s behind, with no cut and no `Stalled`, in 4 of 4 runs. With 10% of a core they were reset after 5 s. No change was missed or repeated.

## Cause

A trace showed single turns of 4 and 5 s on such a gateway. Any gap of 3 s between a stream's checks counted as a pause of the process. That forgave all that the stream had lost, and gave it another 30 s to lose, each time.

## Fix

A gateway cannot tell one long turn from a pause, so one gap is still forgiven. But the stream then has its usual 5 s, and no further gap is forgiven until the gateway has served it.

## Test

`a_gateway_whose_turns_take_seconds_cuts_its_late_streams` in `crates/gateway/tests/gateway/crowds/overload.rs`.

## Cost

After a real pause, a live stream may lose 5 s before it is cut, where it could lose 30 s.
A starved process's own edge may also move a client to another gateway, and still be too slow to pass on its frames. That client has 30 s to lose, like any that has resumed.
