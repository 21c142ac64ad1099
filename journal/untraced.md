# Failures that have not been traced

Only the simulator or the membership model has shown these. A change to the code or to the simulator changes what a seed does, so a seed that passes again proves no fix.
Once a failure is traced to the product, it is fixed or goes into [the known issues](../README.md#known-issues).

- [edges-2620](bugs/edges-2620-client-does-not-catch-up-in-one-seed.md): Very rarely, a client is still far behind half a minute after faults end. Only the simulator shows this, when its links to edges carry only about 44 kB a second.
- [replication-2633](bugs/replication-2633-some-simulated-worlds-stay-stopped.md): Two seeds of the simulator once stalled.
- [x-model-bounds](bugs/x-model-bounds.md): 19 of the membership model's 65 wide bounds have not run to their end under the present rule for starts. One, with two lost disks and a call in a whole move, never has.
- [x-slow-backlog](bugs/x-slow-backlog-outlasts-the-healing-limit.md): Two simulated worlds once took over 28 s to work off their backlog.
- [x-new-seeds](bugs/x-new-seeds.md): One seed of the simulator once broke ST1, and no longer shows it.
- [x-checker-demands-an-unmigrated-value](bugs/x-checker-demands-an-unmigrated-value.md): The checker can raise a false alarm about a migration after some resumes.
- [The last sweep](proof.md#the-last-sweeps-and-scripts) has two seeds that broke ST1 and one whose backup forked. They resemble known cases.
