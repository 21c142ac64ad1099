# What no system can prevent

The list of known issues mixed bugs with limits that no design escapes, so a reader could not see what was left to fix. A limit now goes into [the fault models](../docs/operating/fault-models.md), but only with two histories that give every server the same inputs and need different outcomes.

| Limit | The history that must go on | The history that does harm |
|---|---|---|
| One replica, lost disk ([promises-470](bugs/promises-470-w15-durability-needs-replicas.md)) | A call is never sent, and the disk is destroyed | The call is committed and answered, and the disk is destroyed. Nothing that is left depends on the call, so zonedb waits for a restore in both |
| One replica, rollback | The node loses power at noon, and starts at one | It runs until one, and its disk is put back to noon's snapshot. No peer that answers has heard of a later state |
| Two disks of three go back unnoticed | All three machines lose power at noon, and start at one. This must heal with no operator | C is cut off at noon. A and B commit until one, and both their disks are put back to noon's snapshots. All three disks are then as in the first history |
| Clocks that start ahead ([hooks-9](bugs/hooks-9-after-a-machines-clock-was-far-ahead-for.md)) | All machines are without power for ten hours | They reboot at once, with clocks ten hours ahead |
| Half of the machines pause | Half run while the others are down | That half is paused with all its clocks, and wakes to hear no other |
| An accepted time | The world was off for a week, and an operator accepts the time | The clocks are a week ahead, and an operator accepts that |

[Clones of running machines](pruning.md#what-no-system-can-tell) are one more such case. The cases of disks could be told apart only by a memory outside them that never goes back, and the first not even so.

## One replica

It is no default, so whoever asks for it has chosen. A further flag would break scripts and tell nobody who comes later. `zonedb found` and every `zonedb status` say what it risks.

## The wait for a time service

A wrong clock at a boot can be noticed only with outside evidence, and most hosts have some.

| Option | What became of it |
|---|---|
| `After=time-sync.target` alone, as before | Nothing pulled the target in, so it usually did nothing |
| `Wants=` and `After=time-sync.target` | The target waits for the clock only if a waiting service is enabled. systemd's own has no limit, so a power cut that also takes the time server would keep the world down |
| The node asks the kernel, and waits | A host without a time service never reports a synchronized clock, and the node cannot tell it from one that is about to. Every restart there would wait |
| A unit that runs once for each boot, and waits up to 60 s while a time service is on and the clock is not synchronized | Chosen. The node also pulls in `time-sync.target`, but is not ordered after it |

`packaging/test-clock.sh` runs the unit's command with a stand-in for `timedatectl`. The units have not been run under systemd. A time service that `timedatectl` does not know counts as none.
