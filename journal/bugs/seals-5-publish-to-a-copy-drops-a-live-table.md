# seals-5: `publish --join` with one node of a staging copy drops a table of the live world

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** LOST. **Takes:** the copy of 1c1af2f3's own tests: adopted folders, another secret, and the live admin token. `restore.md` forbids such a copy.
- **Promise:** K16, and that commit's "Keep a command at the staging nodes that it was pointed to".
- **Seen:** `publish --drop chest --join COPY` is run as the copy starts. The live world gets the game and loses the table. The command fails with "published as version 2, but node … does not" run it. With all three addresses in `--join` it went to the copy, in one run.
- **Cause:** the fix only keeps an open link to a seed. Every other node, such as the directory's writer, is dialled at the address on the copy's map (`Net::dial`), which is still the live one, and has the same cluster id.
- **ce8433c9:** yes. The fix is incomplete.

## Test

`testing/known-bugs/seals/5_publish_to_a_copy_drops_a_live_table.py` is expected to fail.
