# replication-12: A cluster whose move to new addresses was interrupted could never go back to its old ones

**Status:** fixed

## How it showed

All nodes were stopped after they had taken their ids at new addresses, and before the directory had recorded those. At their old addresses they then probed for ever.

## Cause

Each had stored the old addresses as ones that it must never dial.

## Fix

A node that starts at the address which it had left drops that list. A node that is probed from a listed address by the node that had left it drops that entry, which covers a move that was partly recorded.

## Test

`a_cluster_whose_move_was_cut_short_dials_its_old_addresses_when_it_is_back_there` in `crates/node/tests/node/relocating.rs`.

## Cost

None.

## Review

An independent review reran the first case on real processes, and it held. It tried no variant.
