# queries-182: Just after a publish, a frame can show a variant as `""`

**Status:** open

## How it showed

`audit/record/run --seed 5152 --with growth loads --set '{"churn": 0.3}'` reported R1 and S2 for one change.
A publish added a variant and a column, and a call used both at once. A client whose gateway still had the older game was sent that change, with `""` for the variant and without the column.
The new game and a reset followed 50 ms later, and the result was then true again.

## Cause

This was found from outside. A gateway sends changes that a later game than its own has made. `docs/protocol.md` describes the empty name, but R1 promises a true result after every frame.

## Fix

None yet. A gateway could hold a stream before the first transaction of a game that it has not heard of.

## Test

The command above. It depends on a race, so `--with growth` shows it only in some runs.

## Cost

None.
