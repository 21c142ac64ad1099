# Rotating secrets

## The problem

Every secret could be changed only by stopping all servers. The cluster's secret also keyed guests' credentials and resume tokens, so a new one locked every guest out of
its character for good.

## What was chosen

A server reads a secrets file twice a second. Each kind of secret is a list, and any entry is accepted.

- **The handshake proves every secret in the list.** The usual design signs with the first and accepts any, which takes three rollouts: accept, sign, remove. A handshake has
  room for several 32-byte proofs, so two rollouts are enough, and the order of a list cannot cause an outage. With one secret the bytes are as before.
- **A link remembers which secrets its peer proved,** and is closed when none is left in force. Without this, a thief's open connection would outlive the rotation that was
  meant to end it. The same holds for a player's connection and the key of its JWT. The price is that each server redials its peers once.
- **The signing secret is separate from the cluster's.** It defaults to the cluster's secret, so old credentials stay good. A gateway refuses a list of cluster secrets without
  a signing secret, and refuses a reload that drops the secret which [signs or is on record](signing-record.md). So the mistake that loses every guest cannot be made on a running cluster.

## What was not chosen

None of these was built.

| Option | Why not |
|---|---|
| Lists in flags, and rolling restarts | Two restarts of every node make a leak last for many minutes, and each restart moves writers and clients |
| Reloading on SIGHUP | A secret that an orchestrator mounts changes with no signal. Reading a small file twice a second costs less than the rule to remember |
| Keeping the guests' key in the directory | It needs no step from the operator, but it puts a secret into every backup, and into every staging world that is copied from the live one |
| Deriving guests' keys from every listed cluster secret | A guest who is away during the rotation would still be locked out |

## What was measured

`every_secret_is_rotated_under_load_with_no_failed_call_and_no_reset` rotates four secrets, one server at a time, under twelve players who each make up to 50 calls a second,
and then restarts nodes and gateways with only the new secrets. It holds every answer against the logs, and allows no refusal, no unknown outcome and no reset.
`no_call_fails_when_all_servers_drop_their_old_secrets_at_once` does the same with one edit of all the files, which closes every link in the cluster within a second.
Rotation has not been tried on a large cluster, where that many handshakes at once might cause elections.

## Not covered

- TLS tickets keep the key that their process started with. Resume tokens [follow the list](bugs/edges-190-new-signing-secret-resets-streams.md), and a [leaked secret](bugs/edges-541-leaked-secret-forges-tokens.md) can be kept for guests alone.
- A guest's credential proves only knowledge of the signing secret. After that has leaked, no design can tell a real guest from a forged one.
- A world that has been upgraded has no record of its guests' secret until a guest comes.

## Starting with only a new secret

A gateway has no disk, so one that was started with only a new secret had nothing to compare with. It told each guest that its credential was of another world, and the clients became new guests.

| Option | Outcome |
|---|---|
| Tell such guests to try again for ever | Not built. A guest of another world could never start anew |
| Record the secret's id in the map | Not built. The map is stored in folders and backups in a format that has no room for a field |
| Let `--previous-secret-id` stand for the operator's consent | Not built. Whoever changes the cluster's secret must give that anyway, and it is that operator who makes the mistake |
| Record it when a gateway starts | Not built. It would stop worlds that have never had a guest |
| **Record 32 bits of it in [the registry](subject-keys.md) of shard 0, at the first guest and at each rotation** | Kept. Backups and restores carry it with no code of their own |

The consent names the id, so a flag that is left in a config file does not disarm the check for the next mistake. A gateway is judged only once, at its start: during a rotation the
gateways differ on purpose, and none that is running should stop for that. It does not wait for shard 0 before it serves, since that would make one zone the condition for all.
