# weigh-3: A gateway with a fiftieth of a core cuts no stream

**Status:** partly fixed

## How it showed

An independent tester of the fixes (a model) gave one gateway about 2% of a core, beside a healthy one. Its direct clients fell 13 to 40 s behind, with no cut and no `Stalled`, in 4 of 4 runs. With 10% of a core they were reset after 5 s. No change was missed or repeated.

## Cause

A trace showed single turns of 4 and 5 s on such a gateway. Any gap of 3 s between a stream's checks counted as a pause of the process. That forgave all that the stream had lost, and gave it another 30 s to lose, each time.

## Fix

A gateway cannot tell one long turn from a pause, so one gap is still forgiven. But the stream then has its usual 5 s, and no further gap is forgiven until the gateway has served it.

## Test

`a_gateway_whose_turns_take_seconds_cuts_its_late_streams` and `only_the_first_of_two_long_turns_in_a_row_is_excused` in `crates/gateway/tests/gateway/crowds/overload.rs`.
`testing/known-bugs/weigh/3_late_stream_is_not_cut.py` shows what is left, and is expected to fail.

## Cost

After a real pause, a live stream may lose 5 s before it is cut, where it could lose 30 s.

## What is left

The script still failed in 6 of 7 runs of a release build with the first form of the fix, on a machine with a load average over 80. Two failures were traced. One was a second long turn that was forgiven with the first. That is now fixed, but the script has not run since.
In the other, the starved process's own edge had moved its clients to the healthy gateway, and was then too slow to pass on their frames.
An edge gives no credit while a client's long frame waits to be transcoded, just as for a full socket. So the healthy gateway takes the wait for the client's own, and cuts nothing.
A fix needs an edge that tells those two waits apart, or one that sends its clients away when it is itself starved. Neither was tried.
