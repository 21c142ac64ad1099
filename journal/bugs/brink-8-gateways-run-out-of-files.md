# brink-8: A late gateway runs out of files at its default number of sockets

**Status:** fixed
**Class:** hang or crash

An independent tester of heavy load (a model) saw gateways log "Too many open files" in a storm of 50,000 logins, with the default 19,000 sockets and a limit of 20,000 files.

By reading, the limit on WebSockets was applied by the worker, as it took each from the listener. A late worker took none for seconds, and the listener went on opening more. The listener now answers 503 once the workers have, or have been handed, 64 more than the limit.

`websockets_do_not_pile_up_before_a_late_worker` in `crates/server/src/sockets/opening.rs` shows it. We did not run it without the fix, and did not repeat the finder's storm, which needs a whole machine.
