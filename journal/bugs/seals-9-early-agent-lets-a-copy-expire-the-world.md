# seals-9: A copy at other addresses deletes the world's whole backup if its agent starts with its nodes

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** LOST. **Takes:** a copy that backs up to the world's location, with all its services started at once. No fault.
- **Promise:** as seals-2.
- **Seen:** in 5 of 12 tries the world's timeline, kept for 7 days and a minute old, was gone entirely. It took a shortened `--keep` in the copy, or (`--last`) a backup that release 0.3 wrote. The script tries six times.
- **Cause:** the logical clock starts before the map has the nodes' new addresses. `Resumption::find` writes the lineage once, from that map, so the copy's timeline lists the live addresses for good, and `has_moved` is false.
- **ce8433c9:** yes, by stores-2, without the race. 72035427 is incomplete.

## Test

`testing/known-bugs/seals/9_early_agent_lets_a_copy_expire_the_world.py` is expected to fail.
