# cuts-3: Before `finalize`, another client's stream expires a token that has missed nothing

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** plain use.
- **Promise:** S4 and S6.
- **Cause:** closings by `Ask::Head` form no lull.
- **Last release:** no. It is a regression of 5513f5ed.

## Test

`testing/known-bugs/cuts/3_quiet_token_expires_before_finalize.py` is expected to fail.
