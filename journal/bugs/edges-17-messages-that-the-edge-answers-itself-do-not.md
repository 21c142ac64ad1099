# edges-17: Messages that the edge answers itself do not count as signs of life

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A JSON client that sent a call with a wrong argument every 2 s was closed as `idle` after 60 s, in every run.
The protocol closes only a client that has sent nothing for 60 s.
Only the gateway judges idleness (`Connection::check_idle`), and it never hears of a message that the translator or the edge's session refuses or ignores.
The fix of edges-10 mends this too.

## Fix

No fix has been tried yet.

## Test

[`edges/refused_calls_count_as_silence.py`](../../known-bugs/edges/refused_calls_count_as_silence.py), which is expected to fail.
