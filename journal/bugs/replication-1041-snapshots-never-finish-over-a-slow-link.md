# replication-1041: Over a link of limited bandwidth a replica's snapshots never finish

**Status:** fixed

## How it showed

An independent tester found it on real processes, behind proxies that limit each connection's rate and drop nothing. A node with an empty disk was to get 16 idle zones of 3 MB over links of 20 Mbit/s. After 71 s the links had carried 355 MB, and not one zone had been copied. Release 0.2 does the same.

## Cause

A follower asked for a piece again after 200 ms without one. Once a round of pieces took longer than that, the duplicates came faster than the link carried them. After 3 s without a new piece the follower dropped all that it had, and began again behind the same backlog.

## Fix

A follower whose pieces are late sends a small note, whose answer queues behind them. It asks again only if that answer comes first, which shows that they were lost. It gives up after 15 such requests in a row, or after 30 s without a piece.
It also keeps its bytes for 3 s while it has no leader, because on a very slow link one piece holds up the heartbeats.

The other things that servers send again after a fixed time were read for the same fault:

- The copy of the shared tables had it ([replication-1160](replication-1160-shared-tables-never-copied-over-a-slow-link.md)), and so had the rows near borders ([replication-1161](replication-1161-border-snapshots-flood-a-slow-link.md)).
- A gateway without a map asked for it every 100 ms, and each answer holds the game. It now waits while a message of over 128 KiB is arriving. Other requests for a map still repeat, but only until the first answer has come.
- Appends and envelopes are sent again only after a small message has gone there and back. A window of envelopes may cross twice, since its acknowledgement waits for a commit, but no more often.
- A feed is not opened again while its node is heard to send.

## Test

`many_snapshots_that_share_a_slow_link_are_finished` and `snapshots_are_finished_although_one_piece_holds_up_the_heartbeats`, in `crates/node/tests/node/slow_links.rs`. The test rig's links can now have a rate.
`a_gateway_does_not_ask_for_its_first_map_again_while_that_is_arriving` is in `crates/gateway/src/cluster.rs`.

## Cost

Nodes have two new notes. A piece that was really lost is asked for one round trip later.
A replica that is fetching a snapshot when its leader dies may not stand for election for 3 s. It lacks committed entries, so it could not have won.
Below about 2 Mbit/s one piece holds up the heartbeats for over 500 ms, so the two nodes may take each other for down meanwhile.

## Review

An independent tester reran the first case on real processes, and it held. But a leader that restarted during a fetch now made the follower lose committed rows. That is [replication-1400](replication-1400-a-snapshot-is-joined-from-two-encodings.md), which is fixed.
