# brink-10: The planner ignores lateness when all threads are late

**Status:** fixed
**Class:** other broken promise

An independent tester of heavy load (a model) saw a crowd that had moved to the other of two late gateways wait about 12 s for a plan.

A thread is strained if it needs 40% more than the idlest third, and a need grows only with the 0.35th power of the round. So beside rounds of 0.5 s, a thread that lost calls with rounds of 1.2 s still coped, and was spared up to 1.7 times its share.

If even the idlest third have rounds of three ticks, a thread is now *behind* once its rounds take 0.9 s, and 1.7 times as long as theirs. The others may then take its clients until they would be as late. Threads that are equally late still keep their clients.

The first attempt measured every strain against at most one whole thread. That failed two tests of the whole world's model, with more moves in a calm world and more lateness after a gateway's loss.

`a_gateway_that_is_far_later_than_the_others_is_relieved_although_all_are_late`, in the directory's tests, was seen to fail without the fix. The fix has not been seen to act on real processes.
