# Every start is suspect

**Problem.** A restored disk looks like a current one, and plain Raft then loses committed calls. Our first design's rule (hear every
other voter's term and end of log, adopt the term, keep the end as a floor) was checked exhaustively, but for three fixed members
and syncs that take no time. This is what had to be added for a real group. The code is `crates/node/src/replica/restart.rs`.
All of it is reasoned, and then tried by the stories in `crates/node/tests/node/restarts.rs`, by `storms.rs` and by the simulator.

**Which voters?** That design said: those of the newest membership that anyone names. That is not safe. Let 1 propose `{1,2}`
and be deposed before anyone has it. 3 leads `{1,2,3}` and commits with 2. Then 2 is restored, hears `{1,2}` from 1, and asks
nobody else; 1 and 2 elect each other without what 3 committed. So a replica goes by the newest *committed* membership
**and every later proposed one**.

**Memberships are in force when appended**, as in the Raft thesis, and not when applied, as raft-rs does by itself. Applying
depends on the commit index, which a restart forgets, so two replicas could be two changes apart. Ours are ordinary entries that
hold the whole list, and `install_members` tells raft-rs. Protobuf never reads them.

**A replacement cannot know that it is new.** Its disk is as empty as a wiped voter's. If it waited for every voter, it would wait
for the dead one that it replaces. It goes on once a majority has answered and none of them names it as a voter, committed or
proposed. One gap is left, which we accept: a vote that it cast *before* a wipe, in a membership that only it and the silent voter
had seen, would have to be counted two membership changes later by a candidate that had stayed in that one term throughout.

**A dead voter is removed just after its replacement is promoted.** At first it went before, because through `{1,2,dead,4}` a restart of any
live voter waits for the dead one. But that was so before the promotion too, and the operator can override it. The other order passes through
two voters, and the simulator (seed 2228) destroyed one of them in that moment, which nothing can mend.

**No tombstones.** A removed replica must not answer "nothing", or two of them could vouch for a stale third. The map already says
which replicas have left for good, so those do not answer, and no membership that contains one is believed to be the last.

**A floor can be too high.** It includes unsynced entries, and their only holder may lose them in a crash. With two followers
floored on that entry, nobody could be elected with all three up. A replica that stays leaderless below its floor inquires again,
which is exactly as safe as a restart.

**Old acknowledgements.** Our first design had the leader ignore those from before a restart. That needs an order on a node's starts, which
a restored disk cannot give. It turns out not to be needed for safety: an entry that was acknowledged is in the leader's testimony, and
so under the floor. What it can break is progress, so the leader's idea of a follower is only a belief, dropped whenever an inquiry, a
rejection or a nudge contradicts it. That also covers raft-rs's missing fix #557. Commits are announced with their entry's term, never
by Raft's heartbeat, so "commit past the end of the log" cannot happen.

**Founding is the same rule.** The operator gives one node the first map. Each group's founders inquire, find that nobody has anything,
and each write the same entry 1. No flag founds anything, so a wiped node has nothing to repeat.

**A failed disk is a restart.** After any failed write the core hands over, stops, and is rebuilt from what the disk really holds.
There is no second recovery path to get wrong.

**A snapshot brings its past.** The usual snapshot leaves a log that starts at now, so a mended replica, soon the writer again, would
reset clients whose tokens are within the retention. Ours starts the log where the *leader's* starts. "The checkpoint is ahead of the
log" is then an ordinary state, and a crash between storing a snapshot and clearing the log needs no special case either.
