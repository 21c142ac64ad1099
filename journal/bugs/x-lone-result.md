# x-lone-result: A redefined result is dropped although it holds up nothing

**Status:** open

## How it showed

A developer of the checker (a model) saw it in `zonedb-sim --focus growth --seed 19` at commit c85598ed. After a resume, a client's only result was listed in `ended`, which the protocol allows only if it would hold up others. Its snapshot followed, and nothing was lost.

## Cause

`Stream::leave_stopped_zones` does not ask whether any other result remains.

## Test

There is none yet.
