# leads-24: A stopped client keeps a call for 60 s, and then blames the gateways

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

HANG, after a kick, in 3 runs of 3. The TypeScript client has emitted `"stopped"`, which means that it "has given up", yet the call ends only after 60 s, with "no gateway could be reached".
Only `expire` in `clients/typescript/src/calls.ts` ends it. Refuse calls with the stop's own error.

## Fix

In all three libraries a stop ends the unanswered calls, and new ones are refused with the stop's error until the client goes online again.

## Test

The scene "a stop ends the unanswered calls, and new ones are refused at once" in `clients/vectors.json`, which all three replay.

## Cost

A call that had been sent ends as *unknown* at the stop. A program that went online again within its 60 s used to learn its outcome.
