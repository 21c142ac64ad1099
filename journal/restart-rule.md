# Every start is suspect

**Problem.** A restored disk looks like a current one, and plain Raft then loses committed calls. Our first design's rule (hear every
other voter's term and end of log, adopt the term, keep the end as a floor) was checked exhaustively, but for three fixed members
and syncs that take no time. This is what had to be added for a real group. The code is `crates/node/src/replica/restart.rs` and `hearing.rs`.
All of it is reasoned, and then tried by the stories in `crates/node/tests/node/restarts.rs` and `promotions.rs`, by `storms.rs` and by the simulator.
A [model](membership-model.md) came last, and found two more cases.

**Which voters?** That design said: those of the newest membership that anyone names. That is not safe. Let 1 propose `{1,2}`
and be deposed before anyone has it. 3 leads `{1,2,3}` and commits with 2. Then 2 is restored, hears `{1,2}` from 1, and asks
nobody else; 1 and 2 elect each other without what 3 committed. So a replica goes by the newest *committed* membership
**and every later proposed one**.

**Memberships are in force when appended**, as in the Raft thesis, and not when applied, as raft-rs does by itself. Applying
depends on the commit index, which a restart forgets, so two replicas could be two changes apart. Ours are ordinary entries that
hold the whole list, and `install_members` tells raft-rs. Protobuf never reads them.

**A replacement cannot know that it is new.** Its disk is as empty as a wiped voter's. If it waited for every voter, it would wait
for the dead one that it replaces. It goes on once a majority has answered and none of them names it. At first "names it" meant as a
voter, committed or proposed, and that left a gap. A promotion is in force once appended, so the writer and the replacement alone may have it. The
replacement votes under it, is wiped, hears from the other two that it is nobody, and is free to vote in that term again.

**So a learner is nominated first,** by a membership that must commit before the promotion is proposed. A replica that anyone names as the nominee
waits for every voter. If a majority does not, nobody can yet have promoted it. It costs one more commit for each move.
A nominee that restarts would now wait for the dead voter, so the writer withdraws the nomination of one that stops following, and it asks until it
hears that. That is safe once committed: a majority then holds an entry that any candidate with the old promotion lacks.

**The voters wait for the nominee too,** since it alone may know that it was promoted. A learner's log sets no floor.

**A learner's word can lengthen a wait, but never end one.** Release 0.1 took only the term from a learner, and could lose committed calls for it.
The map can take back a voter that has just been swapped out. That replica is then a learner, and may be the only witness that knows who replaced it. A stale
voter and a wiped one counted it as heard, ignored what it said, and elected a writer (seeds 77477 and 93114). So a starting replica now also hears the voters of every
membership that a learner knows to have committed. Our first version of that opened another hole, which a review found. A voter that came back with a disk from its time as a learner
went by that old membership alone, excused the two voters that had since retired, and went on without hearing anybody. Now some witness other than a learner must have a log. The check
for retired voters had looked only at a voter's committed membership, so it also missed a disk from before the group's first commit. It now looks at the oldest membership that may be in force.
These cases have direct tests in `hearing.rs`. The model now finds the first of them too.

**News of a committed membership makes it hear everyone again.** What they said before that commit need not cover it ([membership-model.md](membership-model.md)).

**A witness on the replacement's own machine does not count** towards that majority, since one loss can wipe both. We had missed that: in a move
within a machine, the replica that was leaving and a laggard could vouch for a successor that had helped to commit calls.

**How members change** is in [changing-members.md](changing-members.md).

**No tombstones.** A removed replica must not answer "nothing", or two of them could vouch for a stale third. The map already says
which replicas have left for good, so those do not answer, and no membership that contains one is believed to be the last.

**The map may be alone in knowing of a commit.** It retires a replica on the word of a writer, and a power cut can then erase that news from every replica. At first a starting
replica waited for a witness that knew, which was for ever ([replication-1](bugs/replication-1-power-cut-after-a-move.md)). But the map names the voters of that membership: they are
the listed replicas with the lowest ids. A majority of them has it on disk, so a replica that hears them all finds it among the proposals, and goes on. If none has it, two disks
have gone back, and it waits. The map's news makes a replica hear everyone again, as a witness's does.

**A floor can be too high.** It includes unsynced entries, and their only holder may lose them in a crash. With two followers
floored on that entry, nobody could be elected with all three up. A replica that stays leaderless below its floor inquires again,
which is exactly as safe as a restart.

**A floor can be on a node that cannot lead,** because its disk has failed. A replica without a leader then copies the end of that node's log (`replica/tails.rs`). It takes only a log
that is more up to date than its own, and acknowledges nothing.

**Old acknowledgements.** Our first design had the leader ignore those from before a restart. That needs an order on a node's starts, which
a restored disk cannot give. It turns out not to be needed for safety: an entry that was acknowledged is in the leader's testimony, and
so under the floor. What it can break is progress, so the leader's idea of a follower is only a belief, dropped whenever an inquiry, a
rejection or a nudge contradicts it. That also covers raft-rs's missing fix #557. Commits are announced with their entry's term, never
by Raft's heartbeat, so "commit past the end of the log" cannot happen.

**The old process may still be running.** This rule assumed that it was not, and lost calls for it. [fencing.md](fencing.md) adds an order on a node's
starts after all, which the other nodes supply when a disk cannot.

**Several disks may be bad at once.** [disk-identity.md](disk-identity.md) adds the rule for that.

**Founding is the same rule.** The operator gives one node the first map. Each group's founders inquire, find that nobody has anything,
and each write the same entry 1. No flag founds anything, so a wiped node has nothing to repeat. Once a witness knows that entry to have committed, nobody writes it again,
because in a restored shard it stands for a state ([replication-210](bugs/replication-210-wiped-replica-of-a-restored-shared-shard.md)).

**A failed disk is a restart.** After any failed write the core hands over, stops, and is rebuilt from what the disk really holds.
There is no second recovery path to get wrong.

**A snapshot brings its past.** The usual snapshot leaves a log that starts at now, so a mended replica, soon the writer again, would
reset clients whose tokens are within the retention. Ours starts the log where the *leader's* starts. "The checkpoint is ahead of the
log" is then an ordinary state, and a crash between storing a snapshot and clearing the log needs no special case either.
