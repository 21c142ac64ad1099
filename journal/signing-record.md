# When a gateway may sign a guest, and when it may refuse one

**The problem.** A guest's credential is its only way back, and `Unauthorized` makes a client become a new guest. A gateway read the world's record of the signing secret once, and from then on trusted its own list.
Testers lost guests in three ways: by a list that dropped the signer (door-1), by a refusal from a gateway that a rotation had left behind (apps-1), and by signatures from a gateway that had not read the record (apps-2).

**The rule.** Both acts that cannot be undone now ask the record, after the client has come. A new guest is welcomed once the record names the gateway's signer. A credential is refused once the record names any of the gateway's secrets.
In every other case the client is handed to another gateway. A credential is renewed only while the signer is known to be on record, and until then the guest plays on with its old one.

A new guest's request is a claim, which takes no commit once there is a record. A refusal needs a read, which does, so a thread makes at most one in 50 ms for all who wait. Both requests exist in release 0.3, so nothing is gated by the cluster's version.

None of the options below was built, and no figure was measured.

| Option | Why not |
|---|---|
| The world's id in the credential | A gateway could not tell a secret that it has yet to be given from one that was retired, whose guests must be able to start anew. A restore changes the id, and release 0.3 would refuse such credentials |
| Read the record every few seconds | An idle world would commit, and the window would only be shorter |
| Record the secret when a gateway starts | A world without guests could no longer change its secret freely |
| Stop a gateway whenever it finds a secret that it lacks | Any client could then stop a gateway that is one step behind, with all its signed-in players. It stops only if that is the first record that its process finds |

**While shard 0 is stopped,** the next two zones answer from their copies after 100 ms, as for [claims](subject-keys.md#when-the-home-has-stopped). A gateway that has seen its signer on record goes on signing even without them.
It refuses nobody from memory, because memory is just what is wrong at a gateway that was left behind.

**A wrong guess.** The first version never replaced a record that named a secret which the gateway lacked. An existing test then failed: a gateway that starts with the previous step's list puts the old secret back, and after the last step no gateway could make a guest.
So at the change that drops a secret, a gateway replaces that secret once more, if it has itself seen its signer succeed it.

**What is left.** The record holds one id, so it goes back and forth while gateways differ in which secret is first. If the operator then drops the other's signer at one of them, the other refuses the file and raises its alarm, but the first may refuse its guests meanwhile.
The libraries keep the oldest guest first, so those guests return with the secret.
