# calls-2: Everything that waits for a stopped zone is sent to it again every few tens of milliseconds, which takes over healthy nodes

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

Eight players who each owned 30 MB stepped into a stopped zone, and then did nothing. Fifteen seconds later one healthy node took 0.93 to 1.0 of a core, and the other three 0.2 to 0.4, against 0.05 in the control. The p99 of bystanders in other zones was 133 to 149 ms, against 5 ms in the control. It also happens with nobody at fault: with 2,000 NPCs that change zones once a second and whose home has stopped, the healthy nodes' load had more than tripled after a minute, while the control's stayed flat. That was on loopback. On a real network the copies would share the link with replication and heartbeats, and `Link::queue` drops any message to a peer that is 64 MiB behind.
This breaks L3: "A stopped shard holds up only the calls and streams that touch it."
The zone's surviving replica decodes the envelopes and answers `Redirect`. `Replica::on_redirect` in `crates/node/src/replica/couriers.rs` then cuts the courier's wait to `ELECTION_WAIT`, 40 ms, which overrides `transfer_time`, and `tend_couriers` encodes and sends the whole window again. There is no backoff. Every zone sends notices to every home, so every zone comes to have such a window for a stopped one.
After a `Redirect`, ask for the writer with an empty item, and send the window only to a node that has said that it writes. Back off while the zone stays stopped.

## Fix

No fix has been tried yet.

## Test

[`calls/bundle_is_resent_without_pause.py`](../../known-bugs/calls/bundle_is_resent_without_pause.py) and [`calls/stopped_home_burns_healthy_nodes.py`](../../known-bugs/calls/stopped_home_burns_healthy_nodes.py), which is expected to fail.
