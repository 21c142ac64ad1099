# leads-24: A stopped client keeps a call for 60 s, and then blames the gateways

**Status:** open

## How it showed

An independent tester who followed up other testers' leads (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

HANG, after a kick, in 3 runs of 3. The TypeScript client has emitted `"stopped"`, which means that it "has given up", yet the call ends only after 60 s, with "no gateway could be reached".
Only `expire` in `clients/typescript/src/calls.ts` ends it. Refuse calls with the stop's own error.

## Test

`testing/known-bugs/leads/24_stopped_client_keeps_calls_waiting.py` is expected to fail.
