# ashlar-1, ashlar-2, ashlar-3: The release of a demoted voter left zones waiting for an operator

**Status:** fixed
**Class:** hang or crash

## How it showed

All three were found on real processes by an independent tester of healing (a model), on `a0a926db`. No published version had them. Of the nodes A, B and C, C was frozen.

1. C had long been demoted. A was stopped within 5 s of its own start, and then B, and both were started. Every zone waited, in 5 runs of 5.
2. A was stopped just after C fell silent, and started again. B was restarted before A was ready. Every zone waited, in 7 runs of 7.
3. C woke while A was stopped, and committed with B. B died, and A started. The status advised `stop-waiting --for-good` where the plain command was enough, in 6 runs of 6.

## Cause

A stopping node *released* a demoted voter that might only have stalled, so that it counted again. In the first case the node judged C's silence by its own short life. In the second, the release outlived A's restart.
In the third, the status went by A's own log, which lacked C's promotion.

## Fix

The release was undone in `70d1cac3`. [Healing without an operator](../healing.md#a-stopping-voter-releases-a-stalled-one) has the rule and the reasons. The cost is that [ember-2](ember-2-stop-demotes-a-node-that-only-stalls.md) is only partly fixed.

The status still goes by the node's own log. By reading, it could give the same advice if A stops between C's nomination and its promotion. That has not been tried.

## Test

The finder's scripts were run on `70d1cac3`, four times each, on a very busy machine. No test was added, since the code is gone.
The first two sequences healed every time, within 2.5 s. The third script found no wrong advice. In three of its runs C stayed demoted, as in ember-2, so `--for-good` was right and the plain command did not end the wait.
