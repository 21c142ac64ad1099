# Ending overload

## The problem

A gateway could only refuse the calls of its own late clients. That does nothing when the callers are prompt, or are on other gateways.
A stream's backlog then grew for as long as the overload lasted, and took many times as long to send afterwards ([stress-6](bugs/stress-6-overload-leaves-clients-far-behind.md), [edges-21](bugs/edges-21-three-armies-on-the-march-put-gateways-so.md)).

## The rule

A stream that has lost five seconds while it waited for its gateway's thread or its edge's link is cut, in whichever way leaves less work (`crates/gateway/src/connection/lateness.rs`).
It is reset if its backlog has more changes than its mirrors have rows, and more than fit in one frame. Otherwise its client is shed to another gateway with its token, if one [has room](bugs/edges-21-three-armies-on-the-march-put-gateways-so.md#since-shedding-needs-room). [The manual](../docs/operating/monitor.md#overload) has the terms.

- **Lost ground counts, and not age.** A client that resumes after a minute and catches up slowly is never cut.
- **In long rounds it is also checked outside the client's turn,** since a late client may have none.
- **A full socket is the client's own wait.** An edge shows one by a credit of zero. Any other wait for credit or for the link counts against the servers.
- **Shedding closes a gateway only to the same edge and class of player.** Otherwise one slow edge, or a crowd of guests, could keep everybody out. A heavy identity is not shed for the same reason.
- **A client is not handed to its region's gateway with a costly backlog,** nor between its reset and its snapshot. Each move would give it another 30 s to lose.

## What it costs

**S6 promises less than it did.** A client within the retention can now be reset, and then misses events. That also holds after a resume (S4), once the stream has lost a further 30 s.
The checker allows such a reset only in a run that may have been an overload, and only for a client that was five seconds behind.

## Options that lost

| Option | Why not |
|---|---|
| Only shed | The token carries the backlog to the next gateway, which must also fetch that past. A lone gateway has nowhere to send anyone |
| Only reset | With too many clients and small backlogs, snapshots cost more than frames. It would also weaken S6 further than it must |
| Refuse everybody's calls while any stream is late | A few costly queries could stop all writers, and callers on other gateways would go on |
| Shed from a lone gateway | The client would lose its connection, and come back with a longer backlog |
| A new kind of reset | Clients of release 0.3 could not decode it, and would do the same as for `Expired` |
| Refuse late clients' calls below 1,000 calls a second too | `longer_turns_get_no_call_refused` then had 4,541 refusals, and a deep overload was no better. The cut bounds that case instead |
