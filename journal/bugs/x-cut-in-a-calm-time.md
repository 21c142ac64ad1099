# x-cut-in-a-calm-time: The simulator sees a stream cut with no overload struck

**Status:** open

## How it showed

Seeds 50105035 and 50111485 of `--focus crowds`, and 50105209 and 50106920 of `--churn`, fail on `2567b02e` with "cut a stream for overload in a calm time".

## What is known

The simulator allows a cut only soon after it has slowed a gateway or an edge. The three seeds that we read have links with tiny windows, of 2 to 24 units, together with floods of calls or a slow link. That may make a stream as late as an overload does.
With that one check taken out, those three pass all others, including the checker's S6. We did not find which stream was cut, nor whether the changes to [arrivals](../long-backlogs.md) or [windows](../slow-edges.md) made it late. The check has not been widened.

The first seed also prints C2 and C3. The run ends at the cut, and the log that the checker is then given stops about 0.5 s earlier. They are gone when the run goes on to its end.
