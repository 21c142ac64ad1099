# Bugs

Each bug that was found in commit `501c02f` or later has a file in [bugs/](bugs), which says how it showed, what caused it, how it was fixed, which test shows it and what the fix cost.
Ids that share a row are one bug that was found twice. [earlier-bugs.md](earlier-bugs.md) lists those that were fixed before that commit, and [the known issues](../README.md#known-issues) lists the open ones for users.

## Lost data

| Bug | Subject | Status |
|---|---|---|
| [lark-2](bugs/lark-2-walker-loses-a-redefined-results-events.md) | A player who changes zone just before a publish can miss a redefined result's events | open |
| [crew-2](bugs/crew-2-letters-cleared-though-unwritten.md) | `dead-letters --clear` deleted letters that it could not write | fixed |
| [storage-1](bugs/storage-1-power-cut-tears-a-copy.md) | A power cut during a purge destroyed a shard's log | fixed |
| [storage-2](bugs/storage-2-failed-stat-empties-the-log.md) | One failed `stat` made a node empty its own log | fixed |
| [storage-3](bugs/storage-3-restart-after-a-failed-sync.md) | A restart after a failed sync lost all later writes at the next power cut | fixed |
| [storage-4](bugs/storage-4-flipped-bit-cuts-the-log.md) | A flipped bit in the newest log file was taken for a torn write | partly fixed |
| [storage-5](bugs/storage-5-damage-costs-the-memory.md) | A running node that met damage threw away its memory | fixed |
| [storage-6](bugs/storage-6-relabel-skips-files.md) | One passing error at a new address made a folder's files foreign for good | fixed |
| [storage-7](bugs/storage-7-read-error-deletes-a-sound-log.md) | A manifest that could not be read made a node delete its sound log | fixed |
| [storage-8](bugs/storage-8-read-error-sets-the-log-aside.md) | One failed or interrupted read set the whole log aside | fixed |
| [storage-10](bugs/storage-10-failed-stat-taken-for-absence.md) | Three more places took a failed `stat` for a missing file | fixed |
| [storage-11](bugs/storage-11-parents-not-durable.md) | A data folder whose parents the node had made was not durable | fixed |
| [regions-1](bugs/regions-1-busiest-thread-stays-busy.md) | The busiest gateway thread is left well above the others | open |
| [replication-2](bugs/replication-2-read-error-cuts-the-log.md) | A passing read error made a node cut its own log short | fixed |
| [replication-3](bugs/replication-3-files-put-back-are-deleted.md) | A node deleted the files that an operator had put back | fixed |
| [replication-4](bugs/replication-4-log-replaced-by-its-copy.md) | A node went on writing to a log file that a copy had replaced | fixed |
| [replication-21](bugs/replication-21-log-deleted-at-the-end-of-a-repair.md) | A log that was deleted at the end of a repair was taken for a new one | fixed |
| [backup-2](bugs/backup-2-failed-restore-leaves-state.md) | A failed restore left checkpoints behind, which a later restart took for a living shard | fixed |
| [replication-1](bugs/replication-1-power-cut-after-a-move.md) | A power cut just after a replica has moved stopped its shard for good | fixed |
| [replication-5](bugs/replication-5-purge-fills-the-disk.md) | A purge filled the disk to the last byte | fixed |
| [replication-6](bugs/replication-6-cramped-node-stays-full.md) | A node that reopened a nearly full disk stayed full for ever | fixed |
| [replication-7](bugs/replication-7-failed-disk-blocks-election.md) | One failed disk kept the two healthy replicas of a shard from electing a writer | fixed |
| [replication-15](bugs/replication-15-old-machine-ousts-replacement.md) | A machine that was replaced during the upgrade from 0.1 came back and stopped its replacement | fixed |
| [storage-9](bugs/storage-9-power-cut-while-founding.md) | A power cut during `found` or `restore` left nodes that were neither founded nor able to be | fixed |
| [backup-1](bugs/backup-1-loaded-key-blocks-restore.md) | One loaded row with a large key made the whole backup impossible to restore | fixed |
| [backup-3](bugs/backup-3-moments-after-lost-transactions.md) | After a shard had lost transactions, no later moment could be restored, and the retention deleted the earlier ones | fixed |
| [backup-6](bugs/backup-6-time-zone-ignored.md) | `--at` ignored the time zone of a time with milliseconds | fixed |
| [backup-11](bugs/backup-11-copy-takes-the-backup.md) | The agent of a staging world took over the live world's backup | fixed within the fault model |
| [backup-12](bugs/backup-12-lost-game-unnoticed.md) | The store lost the game, and the status went on naming restorable moments | fixed |
| [backup-13](bugs/backup-13-restore-steps-over-damage.md) | `--before-publish` and `--at` stepped over missing segments | fixed |
| [backup-31](bugs/backup-31-idle-shard-went-back.md) | The agent missed that an idle shard had gone back and grown to the same position | fixed |
| [backup-32](bugs/backup-32-game-from-after-the-moment.md) | A moment could be restored with a game that was published after it | fixed |
| [backup-4](bugs/backup-4-guest-locked-out-by-rotation.md) | A guest who stayed online while the signing secret was rotated lost its character | fixed |
| [backup-5](bugs/backup-5-renewed-guest-not-stored.md) | A guest's renewed credential was not stored | fixed |
| [access-1](bugs/access-1-forged-guests-behind-an-edge.md) | Behind a public edge, a gateway on loopback signed credentials with the empty secret | fixed |
| [logic-1](bugs/logic-1-run-stopped-in-random-kills-node.md) | A run whose time ended inside `Math.random()` killed its node | fixed |
| [logic-26](bugs/logic-26-early-messages-swell-a-move.md) | Ordered messages that wait for a predecessor are not counted in their row's move | fixed |
| [access-13](bugs/access-13-stale-token-kills-gateways.md) | An old token kills every gateway after a world is put back to a copy | fixed |
| [access-14](bugs/access-14-edge-overflows-gateways-stack.md) | One message from an edge killed a gateway | fixed |
| [access-26, hooks-19](bugs/access-26-last-key-aborts-the-node.md) | A zone that has minted all its keys aborts each node that writes it | fixed |
| [queries-10](bugs/queries-10-empty-select-kills-gateway.md) | A select of no tables killed the gateway of its first subscriber | fixed |
| [queries-20](bugs/queries-20-aiming-row-in-narrowed-mirror.md) | A survey reads an aiming row from a mirror that has been narrowed meanwhile | fixed |
| [hooks-13](bugs/hooks-13-changed-declaration-kills-nodes.md) | A game that changed its own declarations could kill every node | fixed |
| [replication-14](bugs/replication-14-folder-sync-aborts-the-node.md) | An error from the sync of a folder ended the process | fixed |
| [logic-2](bugs/logic-2-slow-start-hook-stops-world.md) | A start hook that ran out of time stopped the whole world | fixed |
| [backup-16](bugs/backup-16-old-game-does-not-load.md) | Some games of release 0.1 never ran after the upgrade | fixed |
| [backup-241](bugs/backup-241-running-world-after-lost-transactions.md) | After a zone has lost transactions, its queues in the running world stall or drop what is sent | fixed |
| [storage-311](bugs/storage-311-stale-page-of-a-replaced-log.md) | A torn write that shows a page of a replaced log sets the whole log aside | fixed |
| [upgrades-4](bugs/upgrades-4-spent-migration-skipped.md) | A publish drops a column without running the migration that was to save its values | fixed |
| [upgrades-1](bugs/upgrades-1-migration-with-a-regex.md) | A migration with a constant `/g` regular expression stores wrong values in the rows that a run reaches first | fixed |
| [leads-4](bugs/leads-4-dropped-tables-timers.md) | A dropped table's timers delete the rows of its successor | fixed |
| [trades-1](bugs/trades-1-full-row-loses-a-reply-and-a-timer.md) | Other players fill a row, and its reply, its returned message and its timer fail for good | fixed |
| [trades-6](bugs/trades-6-others-use-up-a-timer.md) | Other players take a timer beyond a run's limits with no large search, and it is lost | fixed |
| [runs-1](bugs/runs-1-paged-search-loses-a-reply-and-a-timer.md) | Others' rows fail a reply and a timer for good, if their searches have a `limit` | fixed |
| [upgrades-6](bugs/upgrades-6-migrating-reads-use-up-a-timer.md) | A timer is lost if migrating the rows that it reads uses up its time | fixed |
| [leads-3](bugs/leads-3-dropped-column-uses-up-a-timer.md) | A timer is lost, because its run pays for a dropped column's bytes | fixed |
| [door-1](bugs/door-1-signing-secret-dropped.md) | A running gateway drops the secret that has signed every guest, if any other secret stays in the list | fixed |
| [apps-1](bugs/apps-1-passing-refusal-loses-a-guest.md) | The runbook that keeps guests after a leaked signing secret loses those who come while it is followed | fixed |
| [keys-1](bugs/keys-1-loaded-scenery-locks-players-out.md) | Loading scenery from a staging world locks live players out for good | fixed |
| [keys-4](bugs/keys-4-looking-as-a-player-locks-it-out.md) | Looking at a player's view with `--as` locks that player out for good | fixed |
| [logics-1](bugs/logics-1-later-publish-changes-what-a-migration-reads.md) | A later publish changes what an unfinished migration reads, and a dropped column's values are lost | fixed |
| [logics-2](bugs/logics-2-new-publish-fails-on-old-nodes.md) | Before `finalize`, the new `publish` makes a game that fails on the old nodes, and timers are lost | fixed |
| [tools-2](bugs/tools-2-undefined-inside-a-struct.md) | `undefined` inside a struct gets past a migration's guard, and the dropped column is lost | fixed |
| [disks-7](bugs/disks-7-reported-rollback-ignored.md) | With one replica, a node ignores a rollback that its running peers report, and loses calls | fixed |
| [leads-5](bugs/leads-5-share-is-applied-twice.md) | A share is applied twice, and undoes a later one that was confirmed | fixed |
| [apps-8](bugs/apps-8-csharp-guest-not-stored.md) | The C# client plays on as a guest that it could not store, and never tries again | fixed |
| [disks-1](bugs/disks-1-damaged-end-of-a-log.md) | A flipped bit on one disk, and the loss of a second, lose committed calls in silence | fixed |
| [disks-2](bugs/disks-2-nearly-full-peer-forgets.md) | A peer whose disk is nearly full forgets a rollback that it has heard of, and calls are lost | fixed |
| [disks-11](bugs/disks-11-start-does-not-ask.md) | With three replicas, a start does not ask a running peer that knows of its rollback, and calls are lost | fixed |
| [trades-3](bugs/trades-3-sound-below-its-floor.md) | A replica that has been told of later entries vouches for an empty one, and calls are lost | fixed |
| [leads-2](bugs/leads-2-adopt-clears-an-old-folder.md) | `adopt` clears a folder that a peer knows to be old, and calls are lost | fixed |
| [backups-2](bugs/backups-2-replaced-replica-is-a-witness.md) | `restore --from-folders` counts a replaced replica, and loses confirmed calls without a warning | fixed |
| [trades-2](bugs/trades-2-former-folder-is-a-witness.md) | `restore --from-folders` counts a replaced node's former folder, and loses calls with no warning | fixed |
| [leads-6](bugs/leads-6-backup-misses-a-shard-that-went-back.md) | A backup misses that one shard has gone back, and expires its only copy of the calls (x-timeline-floor) | fixed |
| [apps-2](bugs/apps-2-unchecked-gateway-signs.md) | A gateway without the signing secret makes guests while shard 0 is stopped, and they are lost | fixed |
| [marks-3](bugs/marks-3-damaged-mark-hides-a-damaged-batch.md) | A damaged mark hides a damaged last write | fixed |
| [marks-4](bugs/marks-4-adopt-clears-a-snapshot-from-before-the-upgrade.md) | `adopt` clears a snapshot from before the upgrade | fixed |
| [tools-1](bugs/tools-1-restore-takes-a-cut-log-for-whole.md) | `restore --from-folders` takes a log with a damaged end for a whole one | fixed |
| [tools-10](bugs/tools-10-removed-follow-up-leaves-no-dead-letter.md) | An exchange whose follow-up was removed loses its value, and leaves no dead letter | fixed |
| [x-witnessed-clone](bugs/x-witnessed-clone-stop-counts-twice.md) | A clone used a witnessed stop, and calls were lost | fixed |
| [ops-5](bugs/ops-5-cleared-letters-die-in-a-pipe.md) | `dead-letters --clear` into a pipe deletes letters that nobody has saved | fixed |
| [stores-12](bugs/stores-12-cleared-letters-die-in-a-socket.md) | `dead-letters --clear` still deletes unread letters if its output is a socket | fixed |
| [stores-2](bugs/stores-2-refused-writes-let-a-copy-expire-the-world.md) | Five seconds of refused writes made a copy's agent delete the world's moments | fixed |
| [stores-5](bugs/stores-5-last-release-cannot-read-the-marks.md) | The last release could not read the new marks | fixed |
| [seals-2](bugs/seals-2-retired-node-hides-a-move.md) | One retired node let a copy at other addresses delete the world's whole backup | fixed |
| [seals-5](bugs/seals-5-publish-to-a-copy-drops-a-live-table.md) | `publish --join` with one node of a staging copy drops a table of the live world | fixed |
| [bolts-4](bugs/bolts-4-copy-leads-a-command-to-a-slow-original.md) | A command for a copy reached live nodes that had yet to answer the copy | fixed |
| [seals-9](bugs/seals-9-early-agent-lets-a-copy-expire-the-world.md) | A copy at other addresses deletes the world's whole backup if its agent starts with its nodes | fixed |
| [anvil-1](bugs/anvil-1-move-or-rollback-undoes-a-handlers-rename.md) | A move or a rollback undoes a handler's rename, and its timers become dead letters | fixed |
| [anvil-3](bugs/anvil-3-publish-loses-ondisconnect.md) | A publish that has lost `onDisconnect` is accepted, and those who leave never get the hook | partly fixed |
| [desk-2](bugs/desk-2-corrected-move-sees-players-off-early.md) | A paused publish in a move runs `onDisconnect` while tables are missing | fixed |
| [desk-3](bugs/desk-3-follower-skips-a-new-table.md) | A following feed skipped all changes to a table that was made anew | fixed |
| [k-backup-stalls](bugs/k-backup-stalls.md) | One zone without a writer stops the moments of the whole backup | fixed |
| [cairn-1](bugs/cairn-1-mend-keeps-the-stale-copy.md) | `restore --mend` kept a stopped zone's stale copy of a row | partly fixed |
| [cairn-3](bugs/cairn-3-power-cut-ends-partial-moments.md) | No partial moment was stored after a power cut that left a zone without a majority | fixed |
| [quill-2](bugs/quill-2-play-beside-a-lost-zone.md) | Play after a restart could not be restored if a zone had lost all its replicas | fixed |
| [quill-3](bugs/quill-3-mend-during-snapshots.md) | `--mend` lost a row that had gone to the stopped zone while snapshots were taken | fixed |
| [quill-5](bugs/quill-5-zone-lost-during-first-snapshots.md) | A zone that was lost during a new timeline's first snapshots ended all backing up | fixed |
| [vellum-1](bugs/vellum-1-one-of-two-zones-returns.md) | The backup forked when one of two zones that were away at a restart came back | fixed |
| [vellum-5](bugs/vellum-5-shard-added-within-a-hole.md) | A shard that was added within a hole ended all partial moments | fixed |
| [k-dead-letters](bugs/k-dead-letters-failed-request-leaves-no-dead-letter.md) | Beyond 4 MiB of dead letters, a failed request that nobody awaits leaves none | partly fixed |
| [k-guest-not-kept](bugs/k-guest-not-kept.md) | In Node and Rust a guest is kept nowhere by default | fixed |
| [quorum-2](bugs/quorum-2-stop-waiting-gives-up-a-running-node.md) | `stop-waiting` gave up a node that ran and answered, and calls were then lost | fixed |
| [season-12](bugs/season-12-end-of-a-dungeon-deletes-an-accounts-hero.md) | A publish that loses `onEvict` lets a room's end delete the characters of accounts | fixed |
| [season-16](bugs/season-16-feed-turns-to-another-table.md) | A feed turned to another table that took its name, and skipped its own table's changes | fixed |
| [season-17](bugs/season-17-imported-migration-is-ignored.md) | A migration that is imported and not exported is ignored | fixed |
| [season-20](bugs/season-20-shared-row-comes-back-without-its-timer.md) | A shared row comes back from an export without its timer | fixed |
| [season-3](bugs/season-3-tick-that-throws-loses-its-pay.md) | A tick that throws loses its pay for good | fixed |
| [season-4](bugs/season-4-disconnect-hook-that-throws-is-lost.md) | An `onDisconnect` that throws is never run again | fixed |
| [season-7](bugs/season-7-filtered-sheet-deletes-half-a-catalogue.md) | A filtered sheet deletes half of a catalogue | fixed |
| [season-8](bugs/season-8-restart-leaves-calls-in-no-log.md) | After a restart of every node, confirmed calls were in no log of the backup | fixed |
| [season-9](bugs/season-9-paused-world-confirms-calls-after-its-export.md) | A paused world confirms calls after its export, and the moved world lacks them | fixed |
| [sockets-1](bugs/sockets-1-lagging-gateway-replaces-guests.md) | A gateway that lacks the newest signing secret makes guests into new characters | fixed |
| [sockets-4](bugs/sockets-4-another-world-replaces-a-guest.md) | Another world can put its own guest in front of a player's | fixed |
| [sockets-7](bugs/sockets-7-two-first-connects-lose-a-guest.md) | Two first connects with an asynchronous store lose a guest | fixed |
| [sockets-8](bugs/sockets-8-provider-takes-an-own-keys-player.md) | A provider's user takes the character of a player of the studio's own key | partly fixed |
| [trails-6](bugs/trails-6-load-under-a-disputed-clock-loses-rows.md) | While clocks are disputed, a load takes rows whose room is missing | fixed |
| [walls-5](bugs/walls-5-paused-load-loses-rows-without-rooms.md) | A paused load takes rows whose room is missing, and the next publish deletes them | fixed |
| [k-hook-throws](bugs/k-hook-throws-connect-hook-that-throws-counts-as-run.md) | An `onConnect` that throws counts as having run | open |
| [wicket-1](bugs/wicket-1-thrown-connect-loses-disconnect.md) | A throwing `onConnect` cost its player `onDisconnect`, or overwrote its play | fixed |
| [wicket-4](bugs/wicket-4-old-gateway-loses-both-hooks.md) | On a gateway of release 0.5, a throwing `onConnect` lost both hooks | fixed |
| [wicket-5](bugs/wicket-5-bad-publish-uses-up-the-hook.md) | A bad publish still uses up `onConnect` | partly fixed |
| [wicket-3](bugs/wicket-3-mended-hook-is-late.md) | A mended `onConnect` came 30 s late if the publish added an index | closed: the retry is undone |
| [latch-4](bugs/latch-4-stopped-gateway-disowns-its-guests.md) | While a gateway is down, its guests are disowned and play new characters | fixed |
| [latch-7](bugs/latch-7-guest-of-two-realms-loses-one.md) | A guest of two realms that share a signing secret loses the second's character when its library is upgraded | fixed |
| [vault-2](bugs/vault-2-early-nodes-trim-the-history.md) | Nodes that started before the directory's trimmed the log that the backup lacked | fixed |
| [loom-4](bugs/loom-4-package-hides-what-is-not-exported.md) | A package hides what the game fails to export | fixed |

## Wrong answers

| Bug | Subject | Status |
|---|---|---|
| [wren-1](bugs/wren-1-shared-row-forbids-a-newcomer.md) | During the upgrade, a shared table's row got a newcomer forbidden | fixed |
| [tally-3](bugs/tally-3-upgrade-forbids-rightful-players.md) | During the upgrade, new gateways forbade rightful players | fixed |
| [tally-2](bugs/tally-2-cursor-of-64-bytes-crosses-releases.md) | A cursor of 64 bytes resumed on the other release with a wrong result | fixed |
| [wires-5](bugs/wires-5-dev-shares-before-it-publishes.md) | `zonedb dev` migrated shared rows that were already new | fixed |
| [wires-4](bugs/wires-4-package-catches-the-sandboxs-error.md) | A package caught the sandbox's own error, and took its fallback | fixed |
| [plugs-7](bugs/plugs-7-default-sees-a-copy-of-a-parameter.md) | A default and its function's body saw different copies of a parameter | fixed |
| [plugs-6](bugs/plugs-6-dropped-result-looks-empty.md) | The C# client showed a dropped result as an empty one | fixed |
| [crew-1](bugs/crew-1-restarted-gateway-hides-a-dead-one.md) | Restarting a live gateway hid a dead one from the check | fixed |
| [knots-1, bolts-2](bugs/knots-1-check-misses-a-dead-gateway.md) | A restart hid a gateway that had just stopped from the check | fixed |
| [bolts-1](bugs/bolts-1-gateways-with-one-url-never-missed.md) | Gateways that shared a URL were never missed | fixed |
| [knots-2](bugs/knots-2-tick-skips-rows-that-have-recovered.md) | A tick that was not throttled skipped rows on which it had once run away | fixed |
| [plugs-13](bugs/plugs-13-large-reader-dropped-for-idlers.md) | Idle guests get a reading player dropped if it holds over 128 MiB | fixed |
| [plugs-4](bugs/plugs-4-computed-require-takes-its-fallback.md) | A package's computed `require` took its fallback | fixed |
| [plugs-3](bugs/plugs-3-raw-template-gains-a-backslash.md) | A tagged template's raw text gained a backslash | fixed |
| [plugs-2](bugs/plugs-2-linked-files-load-twice.md) | A linked folder's files were loaded twice | fixed |
| [plugs-1](bugs/plugs-1-enum-gains-its-names-as-values.md) | A string enum gained its own names as values | fixed |
| [logic-3](bugs/logic-3-older-game-meets-newer-rows.md) | An older game acted on rows that a newer one had written | fixed |
| [logic-4](bugs/logic-3-older-game-meets-newer-rows.md) | An older game acted on rows that a newer one had written | fixed |
| [queries-1](bugs/logic-3-older-game-meets-newer-rows.md) | An older game acted on rows that a newer one had written | fixed |
| [access-11](bugs/access-11-request-checked-against-another-game.md) | A node trusted a request that its gateway had prepared for another game | fixed |
| [hooks-5](bugs/access-11-request-checked-against-another-game.md) | A node trusted a request that its gateway had prepared for another game | fixed |
| [edges-6](bugs/edges-6-edge-keeps-older-game.md) | An edge went back to an older game for good | fixed |
| [promises-1](bugs/promises-1-resume-hears-the-wrong-place.md) | A client that resumes hears the place that its player left, and misses the place where it is | fixed |
| [promises-2, queries-8, access-20](bugs/promises-2-readmitted-member-reads-between.md) | A member who is expelled and admitted again reads what was said in between | fixed |
| [queries-2](bugs/queries-2-event-for-a-deleted-owner.md) | An event for a player whose row has just been deleted is never heard | fixed |
| [queries-4](bugs/queries-4-reset-empties-shared-results.md) | A client that is cut while the shared shard is down loses the rows of its shared tables | fixed |
| [queries-16](bugs/queries-16-snapshot-lacks-own-move.md) | A snapshot lacks a row that its client's call has sent to another zone | fixed |
| [calls-8](bugs/calls-8-snapshot-lacks-exchange.md) | A snapshot after an exchange's answer lacks what its request wrote | fixed |
| [edges-5](bugs/edges-5-move-sets-a-stream-back.md) | A move between gateways with different signing secrets could set a stream back in time | fixed |
| [backup-8](bugs/backup-8-reloaded-row-lost-from-view.md) | A deleted row that was loaded again vanished from a client's view | fixed |
| [promises-7](bugs/promises-7-respawn-sends-empty-update.md) | A row that is deleted and inserted again sends an update that changes nothing | fixed |
| [logic-5](bugs/logic-5-limit-fails-a-reply.md) | The guide's trade loses gold if the proposer owns nearly 32 MiB | fixed |
| [logic-6](bugs/logic-6-reply-overtakes-a-large-owners-rows.md) | The guide's trade loses gold if a player who owns over 40 MiB walks on | fixed |
| [logic-8](bugs/logic-8-index-build-fails-a-timer.md) | After a failover, the first search in a large zone is rejected, and its timer is lost | fixed |
| [logic-13](bugs/logic-13-gifts-end-a-timer.md) | Another player's gifts end a timer that sets itself again | fixed |
| [access-12](bugs/access-12-cheat-stops-a-trade-halfway.md) | A cheat can make a Wolfmarch trade stop halfway | fixed |
| [logic-7](bugs/logic-7-rename-swaps-timer-arguments.md) | Renaming a handler swapped the arguments of its repeating timers | fixed |
| [logic-9](bugs/logic-9-rename-back-ends-timers.md) | Renaming a handler back to an earlier name ended its timers | fixed |
| [logic-11](bugs/logic-11-cancel-timer-across-the-shared-shard.md) | `ctx.cancelTimer` commits and does nothing between a zone and the shared shard | fixed |
| [logic-12](bugs/logic-12-request-becomes-handler.md) | A publish could turn a request into a handler while replies were under way | fixed |
| [clients-1](bugs/clients-1-arguments-in-another-history.md) | Arguments changed their names in another world | fixed |
| [backup-7](bugs/clients-1-arguments-in-another-history.md) | Arguments changed their names in another world | fixed |
| [clients-2](bugs/clients-2-order-stale-after-publish.md) | Results kept their old order after a publish | fixed |
| [clients-8](bugs/clients-8-key-renamed.md) | A publish could rename a table's key | fixed |
| [queries-3](bugs/queries-3-filter-over-two-tables.md) | A filter over two tables went by the first table's type | fixed |
| [logic-10](bugs/logic-10-import-finds-folder.md) | An import of `./prices.js` got `prices/index.ts` | fixed |
| [clients-18](bugs/clients-18-list-item-options-dropped.md) | `.optional()` on a list's item was dropped without a word | fixed |
| [replication-11](bugs/replication-11-failed-publish-lands-later.md) | A publish that had failed took effect later by itself | fixed |
| [backup-9](bugs/backup-9-resumed-load-doubles-rows.md) | An interrupted load that was run again doubled rows | fixed |
| [backup-10](bugs/backup-10-keys-minted-twice.md) | A restored world minted keys that another world of the same past had minted | closed: keys are unique within a world |
| [backup-2341](bugs/backup-2341-two-backups-give-the-same-keys.md) | The first restores from two backups of one world minted the same keys | promise withdrawn, and collisions refused |
| [logic-2500](bugs/logic-2500-row-is-ticked-twice-at-the-upgrade.md), logic-2480 | A row can be ticked twice in the period of the upgrade from release 0.2 | fixed |
| [backup-29](bugs/backup-29-loaded-key-minted-again.md) | A world minted the key of a row that had come from another grid | fixed |
| [hooks-1](bugs/hooks-1-late-arrival.md) | A late arrival brings back a player who has gone | fixed |
| [hooks-2](bugs/hooks-2-old-reports.md) | `onDisconnect` deletes a player who has been playing for 11 s | fixed |
| [hooks-3](bugs/hooks-3-clock-jump-ends-a-lease.md) | A clock that jumps ahead runs `onDisconnect` for a connected player | fixed |
| [hooks-4](bugs/hooks-4-clock-jump-repeats-a-period.md) | A clock that is ahead for a moment makes a tick run again in a period | fixed |
| [hooks-16](bugs/hooks-16-first-on-connect-skipped.md) | In a game with `onAdmit`, the first `onConnect` is not run for connected players | fixed |
| [access-10](bugs/access-10-offline-while-playing.md) | A client can make itself offline while it goes on playing | fixed |
| [logic-21, promises-5](bugs/logic-21-late-pass-runs-rows-twice.md) | After a late pass, `everyRow` runs rows twice in one period | fixed |
| [promises-4, logic-27, checks-14](bugs/promises-4-search-finds-an-older-version.md) | `ctx.nearby` finds an older version of a row although it has read the newer | fixed |
| [clients-3](bugs/clients-3-react-half-a-transaction.md) | React showed half of a transaction | fixed |
| [clients-9](bugs/clients-9-react-nan-and-null.md) | `useQuery` took `NaN` and `null` for the same argument | fixed |
| [clients-10](bugs/clients-10-arguments-in-a-map.md) | Arguments in a `Map` or a `FormData` were dropped | fixed |
| [clients-11](bugs/clients-11-live-without-a-connection.md) | A client with no connection said that it was live | fixed |
| [clients-12](bugs/clients-12-states-out-of-order.md) | Listeners heard the states in the wrong order | fixed |
| [clients-13](bugs/clients-13-react-ready-without-result.md) | `useQuery` was ready when the client had no result | fixed |
| [clients-2320](bugs/clients-2320-rows-of-another-world-are-restored.md) | Rows that were saved in another world counted as a whole result | fixed |
| [clients-2440](bugs/clients-2440-restore-lowers-floors.md) | A restore of results that did not fit lowered the client's floors | fixed |
| [clients-17](bugs/clients-17-subscribe-hides-write-errors.md) | `zonedb subscribe` succeeded when it could not write | fixed |
| [clients-19](bugs/clients-19-inherited-names.md) | Names that every object inherits broke the TypeScript client | fixed |
| [clients-20](bugs/clients-20-react-dropped-query.md) | A React page crashed on a query that a publish had removed | fixed |
| [clients-5](bugs/clients-5-test-hides-start-exceptions.md) | `zonedb test` hid exceptions of start hooks and ticks | fixed |
| [clients-6](bugs/clients-6-test-ends-too-early.md) | `zonedb test` ended a world before its last messages ran | fixed |
| [clients-7](bugs/clients-7-test-has-no-time-limit.md) | `zonedb test` had no limit of 250 ms | fixed |
| [clients-14](bugs/clients-14-assert-equal.md) | `assert.equal` was wrong for lists, buffers and sets | fixed |
| [clients-15](bugs/clients-15-load-changes-rows.md) | `world.load` changed its rows | fixed |
| [clients-16](bugs/clients-16-unreadable-shared-tables.md) | An unreadable `shared-tables.json` was ignored | fixed |
| [clients-21](bugs/clients-21-test-never-ends.md) | `zonedb test` never ended if a test looped | fixed |
| [clients-26](bugs/clients-26-test-sees-real-clock.md) | A test's `new Date()` was the real time | fixed |
| [backup-550](bugs/backup-550-token-of-an-earlier-staging-copy.md) | A client that outlives the refresh of a staging world keeps rows of the old copy | fixed |
| [calls-440](bugs/calls-440-snapshot-lacks-row-that-request-sent.md) | A snapshot lacks a row that a request of its client's call has sent to a third zone | fixed |
| [clients-323](bugs/clients-323-late-until-passes.md) | `zonedb test` passed a test whose `world.until` began after its end | fixed |
| [clients-324](bugs/clients-324-load-drops-a-map.md) | `world.load` took a `Map` for an empty struct | fixed |
| [hooks-231](bugs/hooks-231-owed-hook-runs-after-the-return.md) | `onDisconnect` could run up to 2 s after its player had come back | fixed |
| [hooks-551](bugs/hooks-551-banned-player-stays-online.md) | A banned player who keeps dialling is never seen off | fixed |
| [logic-131](bugs/logic-131-subscribers-see-a-large-owners-steps.md) | Subscribers see the move or deletion of an owner of over 40 MiB in steps | fixed |
| [logic-180](bugs/logic-180-search-finds-a-row-that-has-left.md) | `ctx.nearby` finds an older version of a row if the newer one is out of reach | fixed |
| [logic-204](bugs/logic-204-stuffed-table-fails-a-reply.md) | A reply that lists a table which strangers have stuffed ends its exchange halfway | partly fixed |
| [x-parked-turns](bugs/x-parked-turns.md) | One payer's waiting messages hold up everybody's to the same row | fixed |
| [logic-322](bugs/logic-322-import-of-a-folder-finds-a-file.md) | An import of `./prices/` got `prices.ts` | fixed |
| [promises-321](bugs/promises-321-unchanged-cells-are-sent.md) | Two kinds of write that change no column of a query are still sent as updates | fixed |
| [queries-150](bugs/queries-150-access-ends-by-the-clocks.md) | If clocks disagree, a member hears its guild from before its admission or after its expulsion | fixed |
| [queries-151](bugs/queries-151-joining-zone-has-lost-the-past.md) | A zone that has lost the past joins beyond a pivot, with no reset | fixed |
| [queries-180](bugs/queries-180-frontier-lacks-the-deleting-zone.md) | A frontier lacks the zone that deleted a newly named row | fixed |
| [queries-260](bugs/queries-260-zone-is-ahead-of-the-shared-table.md) | A frame shows a zone ahead of the shared version that it used, or part of one version | fixed |
| [queries-261](bugs/queries-261-resume-skips-rows-that-made-the-cut.md) | A resume skips the changes of a row that came within a limit or a nearest K | fixed |
| [queries-262](bugs/queries-262-large-reset-leaves-results-empty.md) | A reset leaves some results empty if the snapshots are too large together | fixed |
| [queries-271](bugs/queries-271-zone-joins-beyond-a-step.md) | A zone joins a frame beyond a change that matched after the centre had moved | fixed |
| [queries-441](bugs/queries-441-forced-frame-skips-a-members-last-changes.md) | A member misses its guild's last changes if a joining zone forces a frame past its expulsion | fixed |
| [queries-530](bugs/queries-530-snapshot-lacks-gift-on-its-way.md) | A snapshot lacks a row that its client's call has given to an owner in another zone | fixed |
| [streams-1](bugs/streams-1-resume-skips-a-zone.md) | A client that resumes within the retention silently misses a zone's changes and events | fixed |
| [libraries-1](bugs/libraries-1-subscribe-hides-a-replaced-result.md) | `zonedb subscribe` says nothing when a publish replaces its result | fixed |
| [libraries-2](bugs/libraries-2-rows-leave-under-the-next-games-names.md) | A Rust program never hears its rows leave, if the publish that ends its query also drops or renames their table | fixed |
| [libraries-7](bugs/libraries-7-react-is-ready-without-its-rows.md) | React renders a "ready" result without any of its rows, when a frame and the news of a renamed table arrive together | fixed |
| [leads-20](bugs/leads-20-old-bindings-read-a-renamed-table-as-empty.md) | Old Rust bindings read a renamed table as empty, and a renamed optional column as `None` | fixed |
| [leads-21](bugs/leads-21-resumed-after-missing-events.md) | "resumed, with nothing missed" after five events were missed | fixed |
| [studio-10](bugs/studio-10-loaded-rows-miss-their-migration.md) | Rows that the runbook brings back after a bad publish never get its migration | fixed |
| [large-1](bugs/large-1-exchange-overtakes-a-large-owner.md) | An exchange overtakes the large owner that it has moved, and its reply fails after both sides have paid | fixed |
| [large-2](bugs/large-2-deleted-owners-row-exists-already.md) | A deleted owner's row "exists already", so a reply cannot make the player anew | fixed |
| [large-3](bugs/large-3-large-owner-vanishes-from-nearby.md) | A large or detained row vanishes from `ctx.nearby` while it is in transit | fixed |
| [large-5](bugs/large-5-restored-row-stays-at-its-owners-home.md) | After a restore that reconciles a loss, a row stays at its owner's home | fixed |
| [runs-6](bugs/runs-6-tick-runs-twice-after-a-shorter-interval.md) | A tick takes effect twice in one period, after a publish shortens its interval | fixed |
| [outside-1](bugs/outside-1-closure-sees-a-later-turn.md) | A closure in a loop sees a later turn's variable, after `continue` or a caught error | fixed |
| [outside-2](bugs/outside-2-equal-strings-are-unequal.md) | `==` is false for two equal strings | fixed |
| [outside-3](bugs/outside-3-date-west-of-utc-is-misread.md) | A time west of UTC is read 12 hours early, or in the year 800 | fixed |
| [outside-4](bugs/outside-4-requires-run-in-alphabetical-order.md) | A package's `require`s run in alphabetical order, also those that it never reaches | fixed |
| [outside-5](bugs/outside-5-namespace-lacks-a-packages-exports.md) | `import * as` of a CommonJS package lacks its exports | fixed |
| [outside-6, leads-13](bugs/outside-6-require-gets-the-wrong-file.md) | A `require` gets an ES module in place of the CommonJS file | fixed |
| [outside-7](bugs/outside-7-typescript-namespace-has-wrong-values.md) | A TypeScript namespace has wrong values, and the compiler's warning is dropped | fixed |
| [runs-2](bugs/runs-2-between-on-an-enum.md) | `ctx.between` on an enum finds the wrong rows | fixed |
| [studio-6](bugs/studio-6-precision-makes-a-border-a-wall.md) | With a precision, a zone's border is a one-way wall for small steps | fixed |
| [leads-14](bugs/leads-14-own-errors-are-frozen.md) | A run's own errors and functions count as frozen | fixed |
| [leads-15](bugs/leads-15-column-is-read-under-another-name.md) | A column is read under another name | fixed |
| [runs-5](bugs/runs-5-state-outlives-a-run-through-a-class-head.md) | State outlives a run through a `this` in a class's computed key | fixed |
| [backups-3](bugs/backups-3-stray-quote-swallows-rows.md) | A stray quote in a spreadsheet swallows rows, and `share` deletes them | fixed |
| [backups-9](bugs/backups-9-member-named-twice.md) | Two JSON rows that have run together are read as one, and the first is deleted | fixed |
| [backups-12](bugs/backups-12-before-publish-skips-a-timeline.md) | `--before-publish` skips a timeline, and restores the world as it was before a restart | fixed |
| [backups-1](bugs/backups-1-staging-and-live-mint-the-same-keys.md) | After one load from a staging copy, both worlds mint the same keys, and loads no longer notice | fixed |
| [backups-7](bugs/backups-7-loaded-keys-are-not-guarded.md) | A world that was filled from an export takes a stranger's rows under the same keys | fixed |
| [backups-4](bugs/backups-4-note-becomes-a-row.md) | A line with only a note becomes a row, or refuses the file | fixed |
| [leads-10](bugs/leads-10-encoding-garbles-json.md) | `--encoding` garbles a JSON file of the same share | fixed |
| [leads-11](bugs/leads-11-short-line-shifts-values.md) | A CSV line with too few cells is accepted | fixed |
| [backups-10](bugs/backups-10-followed-log-lacks-the-shared-shard.md) | A followed log lacks the shared shard if that is added later | fixed |
| [console-2](bugs/console-2-the-console-shows-a-struct-that-has.md) | The console shows a struct that has an `x` wrongly | fixed |
| [trades-10, console-4](bugs/trades-10-wolfmarch-expelled-member-lets-itself-back-in.md) | In Wolfmarch, an expelled member lets itself back in | fixed |
| [trades-4](bugs/trades-4-guide-admits-a-member-who-never-reads.md) | In the guild guide, an admitted member never reads the chat | fixed |
| [trades-11](bugs/trades-11-wolfmarch-first-players-get-no-items.md) | In Wolfmarch, a player who connects before the first share never gets its starting items | fixed |
| [apps-6](bugs/apps-6-text-is-taken-for-bytes.md) | After text is retyped as bytes, old Rust bindings and HTTP callers write and read wrong values | fixed |
| [core-1, tools-12](bugs/core-1-renamed-tick-pays-twice.md) | Renaming a daily tick pays everybody twice in one day | fixed |
| [logics-4](bugs/logics-4-late-require-escapes-the-checks.md) | A file that is required inside a function escapes the publish's checks | fixed |
| [logics-6](bugs/logics-6-upgrade-rounds-rows-out-of-their-zone.md) | The upgrade rounds a published game's rows out of their zone | fixed |
| [logics-7](bugs/logics-7-loaded-rows-miss-a-rename.md) | An exported row is loaded into the column that has taken its column's name | fixed |
| [logics-8](bugs/logics-8-tick-of-another-kind-and-interval-pays-twice.md) | A tick pays twice in a period if both its kind and its interval change | fixed |
| [tools-3](bugs/tools-3-loaded-world-mints-a-named-key.md) | A world that was moved by export and load generates a key again that its rows still name | fixed |
| [tools-6](bugs/tools-6-export-deletes-unmigrated-rows.md) | `export --tables` deletes another table's `unmigrated.ndjson` | fixed |
| [record-3](bugs/record-3-view-skips-a-late-zone.md) | A zone that joins a view late loses its changes and events, without bound | fixed |
| [upgrades-3](bugs/upgrades-3-call-twice-after-its-table-returns.md) | A call runs twice if its table was dropped and declared again | fixed |
| [trades-8](bugs/trades-8-repeating-timer-fires-twice.md) | A repeating timer fires twice for one time after a failover, so a daily reward is paid twice | fixed |
| [console-1](bugs/console-1-the-console-says-healthy-while-nobody-can.md) | The console says "healthy" while nobody can play | fixed |
| [disks-3](bugs/disks-3-fresh-node-accepts-a-jump.md) | After all clocks have jumped, one node that starts afresh makes the world write by the wrong time | fixed |
| [disks-13](bugs/disks-13-containers-vote-twice.md) | Containers on one machine count its clock twice, so one wrong clock is confirmed | fixed |
| [disks-14](bugs/disks-14-one-node-speaks-for-its-rack.md) | Where `--machine` names a rack, two wrong clocks of nine are confirmed | fixed |
| [leads-7](bugs/leads-7-paused-machine-dates-calls.md) | A paused machine sets timers that fire early (hooks-2020) | fixed |
| [marks-2](bugs/marks-2-half-of-the-machines-clear-a-stored-step.md) | Half of the machines clear a step that the others have stored | fixed |
| [tools-7](bugs/tools-7-held-up-load-runs-twice.md) | A load from standard input that is held up makes its rows twice | fixed |
| [tools-9](bugs/tools-9-restored-world-reports-the-old-worlds-backup.md) | A restored world reports the old world's backup as its own | fixed |
| [tally-1](bugs/tally-1-lost-shared-rows-pass-at-a-cold-gateway.md) | A token of lost shared rows was believed if their mirror came late | fixed |
| [tally-3](bugs/tally-3-events-lost-behind-an-unmigrated-row.md) | A query that was aimed through an unmigrated row lost events in silence | fixed |
| [streams-3](bugs/streams-3-closings-can-validate-a-lost-token.md) | In a world that was rolled back, a token from the lost history can on rare occasions look valid | fixed |
| [gates-4](bugs/gates-4-refused-drain-takes-effect.md) | A drain that was reported as refused took effect | fixed |
| [kits-2](bugs/kits-2-late-file-writes-to-a-typed-array.md) | A lazily required file's writes to a typed array are wiped | fixed |
| [kits-3](bugs/kits-3-late-file-runs-again-on-old-nodes.md) | A game with a lazily required file gives other answers on nodes of release 0.3 | fixed |
| [kits-7](bugs/kits-7-csharp-reads-a-renamed-field-as-null.md) | C# bindings read a struct's renamed optional field as null | fixed |
| [kits-8](bugs/kits-8-cycle-of-late-files.md) | A cycle of lazily required files is entered at the wrong file | fixed |
| [ledger-1](bugs/ledger-1-new-subscription-starts-in-the-past.md) | A new subscription starts at its quietest zone's last commit | fixed |
| [ops-14](bugs/ops-14-gateway-restarted-twice-counts-as-missing.md) | A gateway that restarts twice within seconds counts as missing while it runs | fixed |
| [ops-2](bugs/ops-2-export-without-its-cluster-skips-migrations.md) | Deleting `cluster` from exported lines turned off the check of migrations | fixed |
| [ops-3](bugs/ops-3-followed-log-skips-a-quiet-shard.md) | A followed log skipped a quiet shard's commits in silence | fixed |
| [ops-6](bugs/ops-6-config-key-overrides-a-flag.md) | `at` in a config file overrides the flag `--before-publish` | fixed |
| [ops-9](bugs/ops-9-delimiter-too-many-in-every-row.md) | A delimiter too many, or two stray quotes, changed a sheet's rows in silence | fixed |
| [stores-10](bugs/stores-10-refused-writes-make-verify-fail.md) | Refused writes made the agent delete without a record, so that `backup verify` failed | fixed |
| [stores-11](bugs/stores-11-unrecorded-key-is-generated-again.md) | A key that release 0.3 had loaded into a smaller grid was generated again | fixed |
| [stores-3](bugs/stores-3-restored-world-misreads-a-reused-name.md) | A restored world read later exports in a name's old meaning | fixed |
| [stores-4](bugs/stores-4-staging-players-number-moves-the-counter.md) | A staging player's number made the live world generate the staging world's keys | fixed |
| [waits-3](bugs/waits-3-old-nodes-load-a-late-file-too-early.md) | On nodes of release 0.3, a lazily required file runs before the game has configured its package | fixed |
| [seals-1](bugs/seals-1-file-read-otherwise-counts-as-loaded.md) | A file that was read with other flags counted as the same job | fixed |
| [x-unrecorded-names](bugs/x-unrecorded-names-of-release-0-3.md) | An export was misread if release 0.3 had given up one of its names, or used it again | fixed |
| [moved-1, x-headings](bugs/moved-1-heading-passes-to-another-column.md) | A resumed CSV load put a heading's values in another column | fixed |
| [brake-3](bugs/brake-3-package-still-takes-its-fallback.md) | A package can still take its fallback for the sandbox's error | partly fixed |
| [x-empty-cells](bugs/x-empty-cells-change-meaning-within-a-load.md) | An interrupted CSV load read its empty cells in two ways | fixed |
| [crew-3](bugs/crew-3-moved-world-repeats-a-tick.md) | A moved world ran a daily tick twice | fixed |
| [seals-3](bugs/seals-3-live-world-misreads-a-staging-export.md) | The live world reads its staging world's export in a name's old meaning | fixed |
| [x-short-pause](bugs/x-short-pause-counts-a-gateway-twice.md) | A node that was paused briefly counted a restarted gateway twice | fixed |
| [bolts-3](bugs/bolts-3-relatives-share-a-tag.md) | Relatives that gave a name to different columns took each other's rows | fixed |
| [seals-6](bugs/seals-6-resent-drain-is-refused-and-takes-effect.md) | A drain is still refused although it takes effect, once the command has sent it again | fixed |
| [anvil-2](bugs/anvil-2-moved-world-forgets-its-jobs.md) | A moved world forgets its jobs, so a finished load makes all its rows again | fixed |
| [anvil-6](bugs/anvil-6-move-rounds-old-positions.md) | A move shifts the rows that have stood still since their position got a precision | fixed |
| [brink-1](bugs/brink-1-bench-reports-forged-calls.md) | The bench reports C1 broken for calls that late bots send after its deadline | fixed |
| [desk-1](bugs/desk-1-corrected-move-pays-a-tick-twice.md) | A move whose game is corrected pays a daily tick twice, and runs a resent call again | fixed |
| [desk-6](bugs/desk-6-move-runs-a-renamed-tick-twice.md) | A move to a game whose tick has another name pays that period twice | fixed |
| [desk-7](bugs/desk-7-edited-shared-file-fires-timers-again.md) | Sharing a moved world's file without one row fires the other rows' timers again | fixed |
| [frames-1](bugs/frames-1-nearest-k-keeps-a-stale-rim.md) | A nearest K shows the wrong row, or stops its gateway, once a neighbour has come and gone | fixed |
| [frames-2](bugs/frames-2-nearest-k-counts-rows-in-rooms.md) | A nearest K around a point far west of the world counts the rows that go into rooms | fixed |
| [k-clock-order](bugs/k-clock-order.md) | After a restart without some machine, two zones' transactions can be misordered | partly fixed |
| [k-cut-order](bugs/k-cut-order.md) | A backup's moment can have a client's later call, and lack its earlier one in another zone | partly fixed |
| [quill-1](bugs/quill-1-log-omits-a-timeline.md) | `log --from` silently omitted a timeline that began during a zone's outage | fixed |
| [vellum-2](bugs/vellum-2-damaged-snapshot-beyond-a-hole.md) | `verify` missed a stopped zone's damaged snapshot beyond a hole | fixed |
| [k-load-twice](bugs/k-load-twice.md) | The same rows are created again if they are loaded under another name | partly fixed |
| [cairn-2](bugs/cairn-2-moved-world-loads-rows-twice.md) | A moved world made rows without keys again | partly fixed |
| [cairn-4](bugs/cairn-4-notes-displace-commands.md) | Backup agents' notes displaced every other recorded command | fixed |
| [k-sql-messages](bugs/k-sql-messages.md) | `zonedb sql` leaves out what is in a message, and does not say that any is under way | fixed |
| [panel-1](bugs/panel-1-new-writer-forgets-a-failing-tick.md) | The console forgets a failing tick when its zone changes writer | fixed |
| [panel-2](bugs/panel-2-reads-begin-at-a-hung-node.md) | Beside a hung node, the console showed no rows and called working zones dead | fixed |
| [reed-1](bugs/reed-1-failed-rust-subscription-reads-as-empty.md) | The Rust client gives a failed subscription as a whole, empty result | fixed |
| [reed-8](bugs/reed-8-call-under-way-is-rejected-by-a-publish.md) | During a publish, a valid call is recorded as rejected by the game | fixed |
| [reports-12](bugs/reports-12-feed-lacks-an-added-column.md) | The feed never gave the value of a column that a publish adds | fixed |
| [reports-4](bugs/reports-4-csv-does-not-come-back.md) | Sharing the CSV of `zonedb sql` again changed the table's text | fixed |
| [reports-6](bugs/reports-6-table-named-like-a-built-in.md) | `zonedb sql` counted no rows in a table that is called `dbStat` | fixed |
| [season-1](bugs/season-1-renamed-migration-runs-again.md) | A renamed migration runs again on every row | fixed |
| [season-13](bugs/season-13-moved-world-forgets-a-migration.md) | A moved world forgets a migration, so an earlier source runs it again | fixed |
| [season-19](bugs/season-19-retyped-column-has-no-name.md) | A retyped column's last changes reached the warehouse without a name | fixed |
| [season-2](bugs/season-2-renamed-start-hook-runs-again.md) | A renamed start hook runs again in every zone | fixed |
| [season-21](bugs/season-21-renamed-timer-loses-its-times.md) | A repeating timer whose handler is renamed keeps one firing's delay for good | fixed |
| [season-5](bugs/season-5-order-reads-64-bytes.md) | An order reads only a string's first 64 bytes | fixed |
| [season-6](bugs/season-6-daily-tick-runs-again-after-a-restart.md) | A daily tick takes effect in the middle of the day, after an orderly restart | fixed |
| [sockets-11](bugs/sockets-11-valid-json-arguments-refused.md) | After a publish, an edge that is behind refuses valid JSON arguments as wrong | fixed |
| [sockets-13](bugs/sockets-13-purchase-refunded-and-delivered.md) | The guide's purchase answers one payment with `refund` and then with `delivered` | fixed |
| [sockets-9](bugs/sockets-9-commonjs-build-sends-null.md) | The CommonJS client sends `true` as null | fixed |
| [tide-2](bugs/tide-2-repeating-timer-fires-twice-for-one-time.md) | A repeating timer fires twice for one of its times | fixed |
| [trails-3](bugs/trails-3-warehouse-counts-twice.md) | The guide's loader lost one table's changes and doubled another's after `--tables` had grown | fixed |
| [trails-5](bugs/trails-5-stale-rust-bindings-mistake-an-owner.md) | Older Rust bindings read an item of market 1 as an item of hero 1 | fixed |
| [walls-1](bugs/walls-1-new-room-begins-with-a-stranger.md) | A room with a generated key can begin with a stranger inside | fixed |
| [walls-4](bugs/walls-4-tick-that-comes-back-pays-for-its-absence.md) | A tick that is removed and brought back pays for its absence, in quiet zones only | fixed |
| [chimes-4](bugs/chimes-4-reject-after-a-limit-keeps-its-time.md) | `ctx.reject` after a caught limit does not use up its time | fixed |
| [vault-1](bugs/vault-1-retype-prints-the-default.md) | A retype made the feed print the column's default as every row's value | fixed |
| [vault-3](bugs/vault-3-renamed-owner-is-not-told.md) | A feed was not told that an owner's or a room's table had been renamed | fixed |
| [vault-4](bugs/vault-4-new-loader-misses-the-game.md) | The new loader could not take over a feed, and then silently missed a rename | fixed |
| [vault-6](bugs/vault-6-share-drops-apostrophes.md) | `share` silently took apostrophes out of a designer's text | fixed |
| [loom-1](bugs/loom-1-former-name-of-a-handler.md) | A renamed handler's timers run another handler, or die in a rollback | fixed |
| [loom-2](bugs/loom-2-publish-loses-onconnect.md) | A publish that loses `onConnect` is accepted, and `onDisconnect` then runs twice in a row | fixed |
| [loom-3](bugs/loom-3-move-pays-a-renamed-tick-twice.md) | A move pays a renamed daily tick twice | fixed |
| [loom-7](bugs/loom-7-export-of-0-5-forgets-start-hooks.md) | A move from an export of release 0.5 runs a removed start hook again | fixed |
| [loom-8](bugs/loom-8-move-forgets-a-migration.md) | A move forgets a migration that its game leaves out, and it then runs on every row | fixed |
| [loom-9](bugs/loom-9-renamed-function-whose-name-is-reused.md) | A renamed migration, start hook or tick runs again if another takes its name | partly fixed |
| [quill-6](bugs/quill-6-moved-world-fires-a-timer-again.md) | After a move, a reloaded line fired its timer again | fixed |
| [vellum-3](bugs/vellum-3-drop-leaves-a-dropped-owner.md) | `--drop` of a renamed table's former name let rows keep a dropped owner | fixed |
| [vellum-4](bugs/vellum-4-rows-come-again-after-a-rename.md) | Rows without keys were created again after a name was reused or a column widened | fixed |
| [x-rim-beside-a-narrowed-mirror](bugs/x-rim-beside-a-narrowed-mirror.md) | The check of rims fails in one seed, just after a mirror has been narrowed | fixed |

## Security

| Bug | Subject | Status |
|---|---|---|
| [logins-2](bugs/logins-2-anybody-can-fill-the-queue.md) | Connections that could never get in held places in the queue of logins | fixed |
| [weigh-2](bugs/weigh-2-slow-migration-lets-a-banned-player-call.md) | A slow migration let a banned player go on calling | fixed |
| [tally-2](bugs/tally-2-banned-player-commits-to-its-own-row.md) | A player whom a publish banned committed calls for seconds | fixed |
| [edges-4, access-18](bugs/edges-4-kick-misses-an-uncounted-session.md) | A kick misses a session that leaves out `connection` | fixed |
| [hooks-7](bugs/hooks-7-kick-never-arrives.md) | A kicked player plays on for ever if its gateway cannot reach one node | fixed |
| [hooks-8](bugs/hooks-8-kick-after-hooks-move.md) | A publish that moves the hooks can make connected players immune to kicks | fixed |
| [queries-9](bugs/queries-9-expelled-member-reads-on.md) | An expelled member reads on while its gateway cannot hear the shard of its row | fixed |
| [access-21](bugs/access-21-withdrawn-provider-key.md) | A key that an OIDC provider withdrew ended no connection | fixed |
| [access-9](bugs/access-9-edge-passes-for-a-gateway.md) | An edge that was taken over could read and act for the clients that a gateway forwards | fixed |
| [access-22](bugs/access-22-config-file-skips-checks.md) | A config file skipped the checks between flags | fixed |
| [access-23](bugs/access-23-edge-secret-reused.md) | An edge secret could equal the admin token, the JWT secret or the signing secret | fixed |
| [access-24](bugs/access-24-config-error-prints-secret.md) | A slip in the config file printed the secret on that line | fixed |
| [access-27](bugs/access-27-public-ticket-keys.md) | A server without a secret had TLS ticket keys that anyone could compute | fixed |
| [backup-19](bugs/backup-19-export-outside-its-folder.md) | A table's name made `zonedb export` write outside its folder | fixed |
| [access-2, logic-14](bugs/access-2-walking-over-a-border-stops-a-zone.md) | A player who owns megabytes stops a zone by walking over a border, if a tick or timer moves it | fixed |
| [access-4](bugs/access-4-one-burst-of-requests-from-a-guest-closes.md) | One burst of requests from a guest closes a zone's border for a minute | fixed |
| [access-5](bugs/access-5-a-guests-small-calls-fill-a-zones-log.md) | A guest's small calls fill a zone's log through the handlers of plain messages | fixed |
| [access-7](bugs/access-7-rejected-calls-to-rows-that-do-not-exist.md) | Rejected calls to rows that do not exist take 600 MiB of a node's memory a minute | fixed |
| [access-15](bugs/access-15-the-outcomes-of-exchanges-escape-a-callers-quota.md) | The outcomes of exchanges escape a caller's quota | fixed |
| [access-16](bugs/access-16-deleting-a-large-owner-stops-its-zone.md) | Two players stop a zone with gifts and one deletion | fixed |
| [access-17](bugs/access-17-new-guests-add-dead-letters-without-bound-and.md) | New guests add dead letters without bound, and each is logged | fixed |
| [calls-3](bugs/calls-3-a-player-escapes-its-quota-of-unsettled-outcomes.md) | A player escapes its quota of unsettled outcomes by stepping over a border | fixed |
| [calls-10](bugs/calls-10-one-player-fills-the-parked-rows.md) | One player can use up a zone's places for parked messages | fixed |
| [hooks-6](bugs/hooks-6-slow-admission.md) | One player who makes `onAdmit` slow keeps everybody else out of its zone | fixed |
| [calls-4](bugs/calls-4-in-a-flooded-zone-a-light-player-who.md) | In a flooded zone, a light player who sends several calls at once has half of them refused | fixed |
| [access-3](bugs/access-3-hellos-stall-an-edge.md) | A stranger with no credential could freeze an edge for many seconds | fixed |
| [edges-1](bugs/edges-1-one-client-that-resumes-from-an-old-token.md) | One client that resumes from an old token in a zone of NPCs stalls every gateway in turn, and on a busy machine the edge closes everybody | fixed |
| [edges-2](bugs/edges-2-one-signed-in-player-stops-every-gateway-for.md) | One signed-in player stops every gateway for seconds with 500 made-up tokens of 9 KB | fixed |
| [edges-3](bugs/edges-3-one-slow-reader-with-nearest-k-queries-stops.md) | One slow reader with nearest-K queries stops every gateway in turn, even where the mirrors are warm | fixed |
| [edges-14](bugs/edges-14-json-token-stalls-an-edge.md) | One JSON player could make its edge write a token of 5 MB into every frame, which delayed everybody on that edge | fixed |
| [x-closings-without-quota](bugs/x-closings-without-quota.md) | One guest could make 64 zones commit 30 times a second each | fixed |
| [queries-5](bugs/queries-5-one-guest-stops-a-gateway-for-everybody-by.md) | One guest stops a gateway for everybody by carrying many small rows over a border | partly fixed |
| [queries-6](bugs/queries-6-one-resume-by-a-guest-who-has-a.md) | One resume by a guest who has a `q.row()` query stops the gateway for everybody | fixed |
| [queries-7](bugs/queries-7-one-guest-leaves-hundreds-of-sorted-indexes-in.md) | One guest leaves hundreds of sorted indexes in a gateway, which then falls behind for everybody | fixed |
| [calls-1](bugs/calls-1-searches-are-starved.md) | While a zone was stopped, one player could lock out the players whose keys have their home there | fixed |
| [access-6](bugs/access-6-keys-that-collide-in-the-servers-hash-tables.md) | Keys that collide in the servers' hash tables freeze a gateway and a zone's replicas | fixed |
| [access-8](bugs/access-8-one-guest-makes-a-place-in-driftmere-unviewable.md) | One guest makes a place in Driftmere unviewable for ever | fixed |
| [access-25](bugs/access-25-guest-limit-multiplied.md) | Through an edge, an address could make 120 guests a minute for each gateway | fixed |
| [access-500](bugs/access-500-a-few-guests-fill-a-place-with-chat.md) | A few guests make a place in Driftmere unviewable for as long as they talk | partly fixed |
| [access-505](bugs/access-505-guests-fill-the-room-for-messages-set-aside.md) | Dozens of guests can fill a zone's room for messages that are set aside, and then slow its borders | partly fixed |
| [leads-1](bugs/leads-1-queries-read-unmigrated-values.md) | While a column is retyped, a query's filter shows secret rows to everybody (W23) | fixed |
| [leads-8](bugs/leads-8-load-drops-claims.md) | A subject signs in as another's character after a load or an upgrade (W22) | fixed for exports |
| [stress-3](bugs/stress-3-uncounted-memory.md) | JSON clients that stop near a frame's end escape the edge's memory limit | fixed |
| [door-5](bugs/door-5-players-text-in-commands.md) | `zonedb status` prints a player's text raw, with line breaks and terminal escapes | fixed |
| [apps-3](bugs/apps-3-issuers-share-a-character.md) | Accounts of two issuers share one character | fixed |
| [lock-1](bugs/lock-1-relay-gets-a-guests-credential.md) | A server that passes a guest's challenge on gets its credential | fixed |
| [lock-2](bugs/lock-2-move-loses-a-ticks-lag.md) | Moving a world can drop time from a tick's `elapsed` | fixed |
| [siege-4](bugs/siege-4-late-returned-gets-thrown-text.md) | A `.returned()` that is added late gets the thrown text | fixed |
| [x-token-positions](bugs/x-token-positions-client-alters-its-token.md) | A client can alter its token's positions | fixed |
| [record-1](bugs/record-1-expelled-member-reads-on-over-a-slow-link.md) | An expelled member reads on, and misses its new guild's events, for as long as one link is slow | fixed |
| [record-2](bugs/record-2-expelled-member-reads-on-after-a-pause.md) | The same happens after a gateway is paused | fixed |
| [record-7](bugs/record-7-new-member-reads-earlier-lines.md) | A new member gets events from before it joined, and a leaving member loses those from before it left | fixed |
| [door-6](bugs/door-6-jwt-times-by-the-wrong-clock.md) | A gateway whose clock is behind commits calls over HTTP with an expired JWT | fixed |
| [keys-2](bugs/keys-2-stranger-gets-in-during-a-failover.md) | During a failover, another issuer's user gets into a claimed character | fixed |
| [gates-1](bugs/gates-1-banned-player-commits-after-the-publish.md) | A player whom a publish bans goes on committing calls for seconds | fixed |
| [gates-6](bugs/gates-6-scenery-gives-away-an-old-players-character.md) | Loading scenery gives a live player's character to a stranger, despite `--jwt-original-issuer` | fixed |
| [kits-10](bugs/kits-10-one-player-gets-guests-dropped.md) | One signed-in player gets a gateway's reading guests disconnected | fixed |
| [kits-4](bugs/kits-4-scenery-drops-a-players-claim.md) | A tree with a player's key makes a load drop that player's claim | fixed |
| [ops-1](bugs/ops-1-export-omits-claims.md) | An export omits the claims to keys whose rows are not loaded | fixed |
| [ops-13](bugs/ops-13-a-players-number-uses-up-a-new-zones-keys.md) | A number that a player put in a column of keys used up a new zone's keys | fixed |
| [stores-1](bugs/stores-1-release-frees-another-loads-keys.md) | Releasing one file's keys gives away the characters of another file's load | fixed |
| [stores-8](bugs/stores-8-original-issuer-misses-players.md) | A flag for the issuer of old keys gives away a player who has no row under its own key | fixed |
| [laps-2](bugs/laps-2-banned-player-calls-other-rows.md) | A player whom a publish bans still commits calls to other rows seconds later | fixed |
| [brink-2](bugs/brink-2-hidden-updates-cost-watchers.md) | Three clients who change a hidden column get a thousand neighbours refused and reset | fixed |
| [desk-10](bugs/desk-10-moment-before-a-list-has-open-keys.md) | The last moment before `load --subjects` restores with neither its claims nor the wait | fixed |
| [desk-4](bugs/desk-4-salvage-ends-the-wait-for-issuers.md) | `restore --from-folders` of release 0.4's folders ends the wait for issuers | fixed |
| [k-ban](bugs/k-ban.md) | A player who is banned without a kick plays on | fixed |
| [k-hidden-filter](bugs/k-hidden-filter.md) | A filter with a client's argument reveals a hidden column | fixed |
| [wicket-2](bugs/wicket-2-row-gives-a-hidden-column-away.md) | A filter that reads `q.row()` gives a hidden column away | fixed |
| [k-open-port](bugs/k-open-port-proxy-header-from-any-peer.md) | `--proxy-protocol` believes any peer | fixed |
| [k-open-port](bugs/k-open-port.md) | A gateway serves its metrics to players | fixed |
| [quill-4](bugs/quill-4-shown-column-of-a-row-that-is-not-shown.md) | The rule on hidden columns took a column for shown although its row never is | fixed |
| [k-tickets](bugs/k-tickets.md) | TLS tickets keep a secret that has been rotated out | fixed |
| [reports-10](bugs/reports-10-strangers-tenant-grants-roles.md) | Another tenant or organization makes its user a game master | fixed |
| [reports-11](bugs/reports-11-banned-player-returns-as-a-guest.md) | Beside `jwt-secret` alone, a banned player returns as a guest | fixed |
| [reports-3](bugs/reports-3-name-runs-as-a-formula.md) | A player's name ran as a formula when the CSV was opened with semicolons | fixed |
| [reports-7](bugs/reports-7-another-projects-role.md) | A role of any other Zitadel project counts in the game | fixed |
| [reports-8](bugs/reports-8-listed-tenants-ignore-a-keys-mark.md) | Listing Entra's tenants lets a key for consumers sign for them | fixed |
| [sockets-12](bugs/sockets-12-relay-hands-out-a-guest.md) | A relay gets the credential of a player who visits it first | fixed |
| [sockets-5](bugs/sockets-5-one-address-takes-edges-out-of-nginx.md) | One address over its limit takes every edge out of nginx | fixed |
| [sockets-6](bugs/sockets-6-provider-names-anothers-issuer.md) | One provider signs for another's users by naming that issuer in its document | fixed |
| [trails-7](bugs/trails-7-guest-url-covers-neighbours.md) | A `guest-url` with a path covers its neighbours on that host | fixed |
| [latch-1](bugs/latch-1-second-issuer-takes-an-inherited-key.md) | A second issuer's user gets the character of a player who has signed in under the first | fixed |
| [vault-7](bugs/vault-7-formula-after-white-space.md) | A name still ran as a formula if the separator was a space or a colon | fixed |

## Hangs and slow recovery

| Bug | Subject | Status |
|---|---|---|
| [crowd-1](bugs/crowd-1-crowd-is-refused-calls-that-one-sweep-carries.md) | A crowd is refused calls that one sweep would carry | fixed |
| [x-crowd-cliff](bugs/x-crowd-cliff.md) | A crowd is refused calls while its bystanders have time to spare, and bystanders wait for several of a crowd's tasks in one round | fixed |
| [weigh-3](bugs/weigh-3-starved-gateway-cuts-nobody.md) | A gateway with a fiftieth of a core cuts no stream | partly fixed |
| [shift-1](bugs/shift-1-follower-breaks-an-old-gateways-link.md) | A follower sent a gateway of release 0.3 a reply that it could not decode | fixed |
| [edges-7](bugs/edges-7-catching-up-is-quadratic.md) | A crowd never catches up after 20 s away | fixed |
| [edges-8](bugs/edges-8-in-a-world-of-16-zones-or-fewer.md) | In a world of 16 zones or fewer, a gateway never gets its clients back, so a pause of 0.6 s overloads another for good | fixed |
| [edges-9](bugs/edges-9-in-a-world-with-regions-an-overloaded-gateway.md) | In a world with regions, an overloaded gateway cannot hand clients back, because they are behind | fixed |
| [edges-21](bugs/edges-21-three-armies-on-the-march-put-gateways-so.md) | Three armies on the march put gateways so far behind that they do not catch up, which release 0.1 survived | partly fixed |
| [edges-13](bugs/edges-13-a-publish-that-redefines-a-query-closes-most.md) | A publish that redefines a query closes most of the connections that watch it, if their results are large | fixed |
| [queries-11](bugs/queries-11-moving-rows-starve-stream.md) | A query of keys whose rows keep changing zones stops all its client's results | fixed |
| [queries-12](bugs/queries-12-column-starves-stream.md) | A column that keeps naming new rows stops all its client's results | fixed |
| [queries-13](bugs/queries-13-shared-write-blocks-snapshots.md) | After a write to a shared table, a stop of the shared shard holds up snapshots of other tables | fixed |
| [queries-14](bugs/queries-14-backlog-fails-a-query.md) | A backlog fails a small query with `Limit` if an aim changed while the client was away | fixed |
| [queries-15](bugs/queries-14-backlog-fails-a-query.md) | A backlog fails a small query with `Limit` if an aim changed while the client was away | fixed |
| [queries-19, edges-20](bugs/queries-19-largest-draft-is-served-out-of-turn.md) | A connection that was served out of turn could be left out of the queue for good | fixed |
| [edges-10](bugs/edges-10-a-slow-client-that-calls-while-a-large.md) | A slow client that calls while a large frame is on its way is closed as idle, and never gets that frame | fixed |
| [edges-11](bugs/edges-11-after-a-move-a-client-cannot-unsubscribe-from.md) | After a move, a client cannot unsubscribe from a stopped zone, and all its other results stay frozen | fixed |
| [edges-12](bugs/edges-12-an-edge-can-keep-a-new-client-for.md) | An edge can keep a new client for ever, with no `Welcome` and no `Goodbye` | fixed |
| [edges-17](bugs/edges-17-messages-that-the-edge-answers-itself-do-not.md) | Messages that the edge answers itself do not count as signs of life | fixed |
| [calls-2](bugs/calls-2-everything-that-waits-for-a-stopped-zone-is.md) | Everything that waits for a stopped zone is sent to it again every few tens of milliseconds, which takes over healthy nodes | fixed |
| [calls-7](bugs/calls-7-message-circles-between-zones.md) | A message to a row in a stopped zone circled between two healthy zones at full speed | fixed |
| [edges-15](bugs/edges-15-the-reconnects-of-a-stopped-zones-players-fill.md) | The reconnects of a stopped zone's players filled a gateway, which then turned away the players of every zone | fixed |
| [logic-22](bugs/logic-22-messages-stop-going-round-a-stopped-home-once.md) | Messages stop going round a stopped home once 4 MiB wait for that zone | partly fixed |
| [hooks-11](bugs/hooks-11-broken-link-keeps-players-online.md) | One gateway that cannot reach one node stops `onDisconnect` in all its zones | fixed |
| [hooks-14, checks-2](bugs/hooks-14-stopped-directory-and-zone.md) | A stopped directory cuts players off from healthy zones after 10 s | a stated limit |
| [hooks-15](bugs/hooks-15-stopped-gateway-is-awaited.md) | While the directory is stopped, a gateway that is shut down stops `onDisconnect` | fixed |
| [hooks-20](bugs/hooks-20-drained-node-counts-as-silent.md) | A node that was drained and taken away counts as silent for ever | fixed |
| [checks-4](bugs/checks-4-unknown-in-place-of-a-refusal.md) | When a gateway gave a player up, a call to a stopped shard could end as unknown | fixed |
| [replication-8](bugs/replication-8-returning-node-shuts-out-gateways.md) | After the whole cluster had moved, a node that returned at its old address made other nodes ignore all gateways | fixed |
| [replication-9](bugs/replication-9-busy-zone-never-repaired.md) | A busy zone on slowish disks was never repaired | fixed |
| [replication-10](bugs/replication-10-shared-shard-on-a-dead-node.md) | The shared shard could be placed on a node that had just died, and was then never repaired | fixed |
| [replication-12](bugs/replication-12-cluster-cannot-move-back.md) | A cluster whose move to new addresses was interrupted could never go back to its old ones | fixed |
| [replication-13](bugs/replication-13-snapshot-never-finishes.md) | A snapshot that took longer than the retention and 30 s began again for ever | partly fixed |
| [replication-16, backup-23](bugs/replication-16-hung-disk-passes-the-check.md) | `status --check` passed while a node's disk had hung | fixed |
| [replication-17](bugs/replication-17-full-followers-do-not-refuse.md) | A call was not refused when both followers' disks were full | fixed |
| [replication-18](bugs/replication-18-new-gateway-stops-after-a-move.md) | A new gateway exited when the nodes had come back at each other's addresses | fixed |
| [replication-19](bugs/replication-19-refused-drain-drains-a-node.md) | A drain of a machine that was refused still drained some of its nodes | fixed |
| [hooks-9](bugs/hooks-9-after-a-machines-clock-was-far-ahead-for.md) | After a machine's clock was far ahead for 25 minutes, its zones answer `unknown` to every new player until that time comes | fixed within the fault model |
| [hooks-10](bugs/hooks-10-clock-jump-stops-repeating-timers.md) | A clock that is a day ahead for a second stops repeating timers for a day | fixed |
| [hooks-12](bugs/hooks-12-a-client-that-is-welcomed-while-a-gateways.md) | A client that was welcomed while a gateway's clock was briefly behind had its calls answered `unknown` for as long as it stayed connected | fixed |
| [hooks-18](bugs/hooks-18-early-birth-ties-a-row.md) | One call that was born under a clock far ahead tied a row to a zone that it had left | fixed |
| [logic-15](bugs/logic-15-a-tick-that-is-within-every-limit-makes.md) | A tick that is within every limit makes its zone refuse all calls for as long as it runs | fixed |
| [hooks-17](bugs/hooks-17-long-retention-fills-the-log.md) | A long retention lets ordinary load fill a zone's log, and the zone then refuses calls | fixed |
| [logic-16](bugs/logic-16-first-table-is-shared.md) | Start hooks and events failed if the game's first table was shared | fixed |
| [logic-20](bugs/logic-16-first-table-is-shared.md) | Start hooks and events failed if the game's first table was shared | fixed |
| [logic-17](bugs/logic-17-large-owner-cannot-be-deleted.md) | A player who owned 60,000 rows could never be deleted, in a game with many owned tables | fixed |
| [logic-18](bugs/logic-18-slow-game-cannot-be-published.md) | A game that took a few seconds to load could never be published | fixed |
| [logic-19](bugs/logic-19-zonedb-share-never-succeeds-while-a-timer-changes.md) | `zonedb share` never succeeds while a timer changes a row of another shared table | fixed |
| [calls-9](bugs/calls-9-trails-make-an-owner-immovable.md) | A large owner that has walked through about a thousand zones can neither move nor be deleted | fixed |
| [backup-14](bugs/backup-14-slow-link.md) | Over a slow link the agent never completed a snapshot | fixed |
| [backup-15](bugs/backup-15-two-restores-at-once.md) | Two restores at once never ended, or founded a cluster whose shards had no state | fixed |
| [backup-17](bugs/backup-17-stuck-without-shared-shard.md) | The backup stopped for good when the cluster went back to before its shared shard | fixed |
| [backup-18](bugs/backup-18-log-stops-at-rotation.md) | `zonedb log --follow` stopped in silence when the admin token was rotated | fixed |
| [clients-4](bugs/clients-4-a-c-game-that-updates-between-one-and.md) | A C# game that updated between one and four times a second never left a dead server | fixed |
| [clients-25](bugs/clients-25-a-c-client-stops-with-no-server-answers.md) | A C# client stopped with "no server answers" if the game loaded for 15 s after its first update | fixed |
| [clients-2441](bugs/clients-2441-large-token-stops-a-guest.md) | A client with over 32 subscriptions stopped when its player became a guest | fixed |
| [access-320](bugs/access-320-token-ahead-of-the-log-waits.md) | After a world is put back to a copy, a token that is ahead of the log gets no answer at an edge | fixed |
| [calls-280](bugs/calls-280-given-row-circles-between-zones.md) | A row that is given to an owner in a stopped zone can circle between two healthy zones | fixed |
| [calls-420](bugs/calls-420-early-message-waits-for-a-stopped-home.md) | A message that is sent just after its row's home has stopped waits for that home | open |
| [calls-552](bugs/calls-552-overlapping-calls-keep-a-wrong-clock.md) | A client that has met a clock far ahead is refused until that time comes | fixed within the fault model |
| [edges-483](bugs/edges-483-world-falls-behind.md) | Gateways fall behind for good under the load of `world.toml`, which release 0.2 carried | fixed |
| [hooks-203](bugs/hooks-203-ticks-wait-after-a-clock-is-set-back.md) | After a clock has been set back, ticks wait for as long as it went back | fixed within the fault model |
| [queries-263](bugs/queries-263-tracing-waits-for-an-unrelated-zone.md) | A stream waits for a stopped zone that none of its queries touches | fixed |
| [queries-481](bugs/queries-481-pivots-need-too-many-frames.md) | The pivots of a nearest K or a limit can need more frames than a busy gateway makes | fixed |
| [disks-5](bugs/disks-5-full-disk-never-drops-its-expired-log.md) | Nearly full disks never drop a log that has expired, so the world stops for good | fixed |
| [disks-15](bugs/disks-15-corrections-add-up.md) | Small corrections of a clock add up to a step, and stop a world on one machine | fixed |
| [leads-28](bugs/leads-28-restore-waits-for-a-game-that-cannot-load.md) | `restore` waits in silence for a game that cannot load | fixed |
| [stress-1](bugs/stress-1-wave-of-logins-never-ends.md) | A wave of logins with compressed snapshots does not end | fixed |
| [stress-4](bugs/stress-4-redirect-cuts-a-slow-clients-frame.md) | A redirect cuts a slow client's frame, again and again, until its token expires | fixed |
| [leads-24](bugs/leads-24-stopped-client-keeps-calls-waiting.md) | A stopped client keeps a call for 60 s, and then blames the gateways | fixed |
| [console-3](bugs/console-3-a-double-click-on-kill-its-writer.md) | A double click on "Kill its writer" kills two nodes of three | fixed |
| [core-5](bugs/core-5-detained-row-stops-searches.md) | One detained player stops a whole zone's indexed searches after a migration | fixed |
| [core-6](bugs/core-6-detained-player-cannot-connect.md) | With `onAdmit`, a detained player cannot connect | fixed |
| [core-7](bugs/core-7-waiting-reply-holds-up-another-exchange.md) | A swamped reply holds up another player's exchange for a minute | fixed |
| [cuts-5](bugs/cuts-5-one-failed-row-loses-a-bystanders-events.md) | One row whose migration fails freezes all queries of everybody near it, and they lose events | fixed |
| [logics-3](bugs/logics-3-upgraded-game-chokes-on-dead-letters.md) | After the upgrade, a game that ran well chokes on dead letters | fixed |
| [tools-5](bugs/tools-5-backup-stops-when-all-nodes-move.md) | After "Move nodes", the backup stops until somebody restarts the agent | fixed |
| [disks-6](bugs/disks-6-replica-stays-on-a-disk-that-keeps-failing.md) | A replica is never moved off a node whose writes keep failing | fixed |
| [leads-17](bugs/leads-17-drain-to-a-slow-disk-never-ends.md) | With one replica, a drain to a slow disk does not end | fixed |
| [leads-18](bugs/leads-18-unreadable-disk-keeps-a-node-from-stopping.md) | A node whose reads fail does not obey SIGTERM | fixed |
| [disks-12](bugs/disks-12-gateway-keeps-its-link-to-a-replaced-node.md) | A gateway keeps talking to a replaced node's old process, and refuses its zones' calls | fixed |
| [backups-8](bugs/backups-8-one-cut-link-stops-the-backup.md) | One cut link stops the whole backup, and the standby does not take over | fixed |
| [leads-19](bugs/leads-19-full-backup-cannot-expire.md) | A backup on a full disk cannot expire anything | fixed |
| [stress-9](bugs/stress-9-steady-subscribing-starves-every-snapshot.md) | A client that keeps subscribing gets no snapshot until it stops | fixed |
| [stress-10](bugs/stress-10-one-replica-answers-for-all.md) | One rebuilt replica could get clients reset within the retention | fixed |
| [leads-23](bugs/leads-23-new-gateway-shows-no-steps-for-seconds.md) | After a restart, players see none of their own steps for up to 16 s | fixed |
| [cuts-2](bugs/cuts-2-new-subscription-to-a-stopped-zone-freezes-the-others.md) | A new subscription to a stopped zone freezes the connection's other queries for the whole outage | fixed |
| [tools-13](bugs/tools-13-restore-waits-for-a-founding-that-a-power-cut-undid.md) | A restore waits for a founding that a power cut has undone, and then says that the world is restored | fixed |
| [disks-8](bugs/disks-8-hung-disk-makes-a-restart-stop-the-world.md) | While one disk has hung, an orderly restart of another node stops all their shards | fixed |
| [leads-9](bugs/leads-9-failed-write-stops-the-world.md) | A moment of failed writes stops the world, while another node is away | fixed |
| [leads-27](bugs/leads-27-repairs-fill-the-disk-for-good.md) | Repairs fill the disk for good | fixed |
| [leads-29](bugs/leads-29-subscribe-once-waits-in-silence.md) | `subscribe --once` waits in silence for a stopped zone | fixed |
| [marks-1](bugs/marks-1-corrected-clock-stops-the-world-after-a-power-cut.md) | After a power cut, one node's old step stops a world whose clocks are all right | fixed |
| [gates-3](bugs/gates-3-failed-writes-lose-the-logical-clock.md) | A moment of failed writes on both remaining nodes stops the world | fixed |
| [kits-1](bugs/kits-1-retyped-parameter-refuses-every-publish.md) | After release 0.3 has retyped a parameter, every publish is refused | fixed |
| [kits-5](bugs/kits-5-failed-migration-bans-players.md) | A publish whose migration fails for one row ends a zone's connections as banned | fixed |
| [ledger-10](bugs/ledger-10-held-requests-delay-a-bystander.md) | Requests that wait for a detained player hold up a bystander's exchange | fixed |
| [ledger-11](bugs/ledger-11-lull-ties-a-resume-to-a-stopped-zone.md) | After a lull, a client that resumes cannot leave a stopped zone | fixed |
| [ledger-3](bugs/ledger-3-half-applied-share-freezes-zone-queries.md) | A shared shard that stops within a large change freezes the queries of zones | fixed |
| [ledger-5](bugs/ledger-5-calling-client-gets-no-snapshot.md) | A client that keeps calling gets no snapshot that needs a quiet zone | fixed |
| [ledger-6](bugs/ledger-6-row-in-transit-ties-a-stream-to-a-stopped-zone.md) | A row in transit keeps a stream tied to a stopped zone that it has unsubscribed from | open |
| [x-json-floor-ahead](bugs/x-json-floor-ahead.md) | A JSON client kept a position that was ahead of the log | fixed |
| [x-held-snapshot-spins](bugs/x-held-snapshot-spins.md) | A snapshot that was held back could keep a stream from all frames | fixed |
| [x-silent-row-leaves](bugs/x-silent-row-leaves.md) | A row that is pushed out of a limit leaves, where it should be removed | fixed |
| [x-two-snapshots-joined](bugs/x-two-snapshots-joined.md) | A gateway joined the parts of two snapshots of a zone | fixed |
| [ledger-7](bugs/ledger-7-publish-ties-a-stream-to-a-stopped-zone.md) | After a publish, unsubscribing from a stopped zone frees nothing | fixed |
| [ledger-9](bugs/ledger-9-detained-player-stops-exchanges-after-a-failover.md) | After a failover, one detained player holds up bystanders' exchanges | fixed |
| [ops-10](bugs/ops-10-lost-disk-stops-a-restore.md) | One disk that was lost as a restored world began stopped that world | fixed |
| [ops-4](bugs/ops-4-old-adopt-is-void.md) | The last release's `adopt` was void on an upgraded folder | fixed |
| [ops-7](bugs/ops-7-deleted-marks-are-not-noticed.md) | A running node did not notice that its marks were deleted | fixed |
| [stores-6](bugs/stores-6-adopt-is-void-after-an-old-replacement.md) | A shard's latest folders could not be adopted after replacements that ran the last release | fixed |
| [waits-1](bugs/waits-1-failed-row-freezes-another-redefined-query.md) | One failed row freezes a client's chat, if the publish redefines all its queries or the client is reset | fixed |
| [waits-2](bugs/waits-2-aimed-subscription-blocks-later-ones.md) | A subscription that a column aims into a stopped zone holds up every later one | fixed |
| [waits-6](bugs/waits-6-moving-a-lagging-feed-wedges-the-gateway.md) | Moving a lagging feed wedges the gateway, which then sends all its clients away | fixed |
| [laps-1](bugs/laps-1-long-lap-outruns-its-messages.md) | A row whose lap takes over a second still outruns its messages | fixed |
| [seals-7](bugs/seals-7-commands-keep-to-a-replaced-process.md) | Commands talk to a replaced node's old process again, so the runbook's check never passes | fixed |
| [tally-6](bugs/tally-6-waiting-runs-starve-a-slow-sweep.md) | Runs that waited for a slow migration starved its sweep | fixed |
| [storm-3](bugs/storm-3-stuttering-thread-keeps-its-players.md) | A stuttering thread of a live gateway keeps its players | fixed |
| [brink-3](bugs/brink-3-one-crowd-shuts-the-queue.md) | One dense crowd keeps everybody from logging in, anywhere in the world | fixed |
| [brink-6](bugs/brink-6-stutters-shut-the-queue.md) | A few short stutters a second shut the queue of logins on a gateway that has room | fixed |
| [brink-8](bugs/brink-8-gateways-run-out-of-files.md) | A late gateway runs out of files at its default number of sockets | fixed |
| [brink-9](bugs/brink-9-idle-logins-have-no-brake.md) | A storm of idle logins has no brake | fixed |
| [history-2](bugs/history-2-busy-tick-starves-a-migration.md) | A busy tick keeps its zone from ever migrating its rows | fixed |
| [k-full-letters](bugs/k-full-letters.md) | One waiting step refuses a whole export, and 64 MiB of dead letters stop their senders | open |
| [k-large-zone](bugs/k-large-zone.md) | A zone of millions of rows waits for seconds at each change of writer, and one script can hold its node | partly fixed |
| [peak-1](bugs/peak-1-world-does-not-return-from-a-power-cut.md) | After a power cut of nodes and gateways, a busy world does not come back | fixed |
| [quorum-1](bugs/quorum-1-stop-ends-before-its-demotions.md) | An orderly restart beside a dead machine left part of a large world stopped | fixed |
| [quorum-3](bugs/quorum-3-restart-during-a-repair.md) | With five replicas, two dead machines and a restart during their repair stop shards for good | fixed |
| [quorum-4](bugs/quorum-4-slow-node-prevents-demotion.md) | A distant node kept a dead machine from being demoted, so the next restart stopped zones | fixed |
| [quorum-5](bugs/quorum-5-move-within-a-machine.md) | A move within a machine, beside a dead machine, leaves the whole world waiting after a power cut | fixed |
| [quorum-6](bugs/quorum-6-power-cut-during-a-move.md) | A power cut during a move, with one machine lost, stops the healthy machines' zones too | fixed |
| [reports-2](bugs/reports-2-full-bucket-cannot-be-pruned.md) | A bucket that reaches its quota can never be pruned | fixed |
| [reports-9](bugs/reports-9-unanswered-upload-stops-the-backup.md) | One unanswered upload stopped the backup's moments for minutes | fixed |
| [season-11](bugs/season-11-world-waits-after-a-weekend.md) | A world that was off for a weekend does not start | partly fixed |
| [x-accepted-time-is-forgotten](bugs/x-accepted-time-is-forgotten.md) | A crash just after `accept-time` made the world wait for it again | fixed |
| [sockets-2](bugs/sockets-2-failed-fetch-waits-ten-minutes.md) | A gateway whose first request to its provider fails stays unready for ten minutes | fixed |
| [sockets-3](bugs/sockets-3-queued-guest-blocks-other-connects.md) | A new guest in the queue of logins blocks every other `connect` of its device | fixed |
| [trails-10](bugs/trails-10-waiting-replies-block-the-way-round.md) | Replies that wait for a fix keep other players' messages from going round a stopped home | fixed |
| [trails-12](bugs/trails-12-evictions-starve-the-other-chores.md) | While a zone has a backlog of evictions, it runs no tick, timer or message | fixed |
| [trails-13](bugs/trails-13-stopped-directory-blocks-the-way-round.md) | While the directory is stopped too, messages do not go round a stopped home | fixed |
| [trails-4](bugs/trails-4-tick-of-zero.md) | A gateway panics if both of its ticks are 0 | fixed |
| [trails-9](bugs/trails-9-messages-starve-a-migration.md) | A steady backlog of messages keeps a zone from migrating its rows | fixed |
| [walls-6](bugs/walls-6-waiting-timers-stop-a-node.md) | Many timers that wait stop their whole node for seconds | fixed |
| [walls-7](bugs/walls-7-throttled-timers-take-a-node.md) | A throttled handler with many timers takes its node's whole thread | fixed |
| [x-idle-nodes-fill-the-window](bugs/x-idle-nodes-fill-the-window.md) | Two nodes that answer and send no snapshot hold up the snapshots of all others | fixed |
| [x-teleports-outlast-a-recovery](bugs/x-teleports-outlast-a-recovery.md) | Players who teleport during a recovery stay stalled for a minute | fixed |
| [x-slow-catch-up](bugs/x-slow-catch-up.md) | Clients catch up more slowly after an overload than their test allows | fixed |
| [chimes-1](bugs/chimes-1-outage-ends-a-tick-for-good.md) | One outage ends a correct tick for good | fixed |
| [chimes-2](bugs/chimes-2-old-writer-stops-senders.md) | The new dead letters make a writer of release 0.5 stop their senders | fixed |
| [chimes-3](bugs/chimes-3-catching-up-never-ends.md) | Catching up never ends if twice the usual time runs away too | fixed |
| [ember-3](bugs/ember-3-far-node-leaves-zones-stopped.md) | An orderly stop beside a dead machine and a node 500 ms away leaves zones stopped | fixed |
| [ember-5](bugs/ember-5-slow-disk-prevents-demotion.md) | A disk that is slow, and not hung, still prevents a demotion | fixed |
| [vault-5](bugs/vault-5-retyped-struct-stops-the-loader.md) | A retyped struct stopped the guide's loader for good | fixed |
| [ember-1](bugs/ember-1-short-stall-ends-a-stop.md) | A short stall of the third node ended an orderly stop before its demotions | fixed |
| [ember-2](bugs/ember-2-stop-demotes-a-node-that-only-stalls.md) | An orderly stop demoted a node that only stalled, and the world then stood | partly fixed |
| [ashlar-1, ashlar-2, ashlar-3](bugs/ashlar-1-release-of-a-demoted-voter-stops-zones.md) | The release of a demoted voter left zones waiting for an operator | fixed |
| [sieve-1](bugs/sieve-1-short-stop-stalls-a-tick-of-many-rows.md) | A short stop stalls a costly tick of many rows for minutes | fixed |
| [sieve-2](bugs/sieve-2-moving-row-behind-a-failing-one.md) | A row that moves in each period, behind a row that always fails, never has its tick again | fixed |

## Other broken promises

| Bug | Subject | Status |
|---|---|---|
| [x-recovery-at-full-size](bugs/x-recovery-at-full-size.md) | A world of 400,000 players needs 55 s to recover, and its rolling restart is not shown to be clean | open |
| [lark-1](bugs/lark-1-place-is-lost-at-a-younger-edge.md) | A place in the queue of logins is lost at an edge that started after its client came | open |
| [wren-2](bugs/wren-2-failed-subscription-stops-a-seals-renewal.md) | A failed subscription stopped the renewal of an idle client's seal | fixed |
| [flint-1](bugs/flint-1-rotation-resets-an-idle-client.md) | A rotation of the signing secret reset an idle client | fixed |
| [tally-1](bugs/tally-1-node-asks-itself.md) | A node asked itself for the shared tables | fixed |
| [logins-1](bugs/logins-1-quiet-token-is-queued.md) | A player who watches only quiet shards is queued like a newcomer | fixed |
| [logins-3](bugs/logins-3-call-waits-in-silence.md) | `zonedb call` waited in the queue of logins without a word | fixed |
| [final-1](bugs/final-1-paused-gateway-refuses-a-new-role.md) | A gateway that has missed a publish refuses a role that the publish has allowed | fixed |
| [wires-3](bugs/wires-3-package-that-probes-is-refused.md) | A package that probed for an optional one, or for Node, was refused | fixed |
| [wires-2](bugs/wires-2-test-runs-later-timers.md) | `zonedb test` runs later timers, and fails tests that had passed | open |
| [brake-1, brake-2](bugs/brake-1-hurried-tests-are-misjudged.md) | `zonedb test` misjudged what a finished test had left running | fixed |
| [wires-1](bugs/wires-1-unsubscribe-crosses-a-drop.md) | An `Unsubscribe` that crossed a dropped result reset the client's other queries | withdrawn |
| [plugs-16](bugs/plugs-16-refused-react-query-stays-failed.md) | A refused `useQuery` stayed failed after the player changed | fixed |
| [plugs-15](bugs/plugs-15-dev-writes-the-bindings-of-a-refused-game.md) | `zonedb dev` wrote the bindings of a game that it then refused | fixed |
| [knots-10](bugs/knots-10-functions-lose-their-names.md) | Some functions and classes lost their `name` | fixed |
| [knots-9](bugs/knots-9-directory-node-skips-the-preload.md) | Every node gave up its writers at a publish of a slow game | fixed |
| [x-more-refusals](bugs/x-more-refusals-after-the-third-fixes.md) | Busy gateways refuse more calls than before | fixed |
| [weigh-1](bugs/weigh-1-idle-ticks-slow-a-load.md) | Every zone logged every tick during a load | fixed |
| [surge-2](bugs/surge-2-paused-gateway-serves-unmigrated-rows.md) | A gateway that is paused during a publish serves rows from before its migration | fixed |
| [surge-1](bugs/surge-1-slow-verdicts-get-calls-refused.md) | A slow `onAdmit` still gets calls refused after a publish | partly fixed |
| [lease-1](bugs/lease-1-cut-off-nodes-vouch-for-an-old-game.md) | Nodes that were cut off with a gateway vouched for the game from before a publish | fixed |
| [lease-2](bugs/lease-2-sound-hook-is-refused.md) | A publish refused a sound `onAdmit` that leaves its refusal to a method | fixed |
| [lease-3](bugs/lease-3-returning-node-vouches-for-an-old-game.md) | A node that came back from a partition vouched for the game from before a publish | fixed |
| [proof-1](bugs/proof-1-failed-shared-migration-holds-all-calls.md) | A failed migration of a shared table got every call of every connected player refused | fixed |
| [proof-2](bugs/proof-2-runaway-migration-holds-all-calls.md) | A migration that ran out of memory on one row got every call of every connected player refused | fixed |
| [lease-4](bugs/lease-4-publish-beside-a-stopped-zone-disconnects.md) | Beside a stopped zone, a publish disconnects players of a healthy one | fixed |
| [x-uneven-machines](bugs/x-uneven-machines-let-the-games-lease-lapse.md) | New subscriptions waited in a healthy cluster that has most nodes on one machine | fixed |
| [x-verdict-waits](bugs/x-verdict-waits.md) | After a publish, a zone that cannot run `onAdmit` holds up its players' calls to other zones | open |
| [x-argument-twice](bugs/x-argument-twice-last-one-wins.md) | An argument that was named twice kept its last value | fixed |
| [plugs-14](bugs/plugs-14-refusal-is-reported-as-silence.md) | A refused JWT was reported as a silent cluster | fixed |
| [plugs-10](bugs/plugs-10-test-cannot-publish-the-running-game.md) | `world.publish` of the running game failed the test | fixed |
| [plugs-12](bugs/plugs-12-page-is-refused-after-an-upgrade.md) | An upgraded gateway refused a page that had worked | fixed |
| [plugs-9](bugs/plugs-9-unused-without-is-ignored.md) | An unused `.without()` was ignored | fixed |
| [plugs-8](bugs/plugs-8-test-passes-without-its-check.md) | `zonedb test` passed a test whose check never ran | fixed |
| [plugs-5](bugs/plugs-5-dev-ignores-a-refused-save.md) | `zonedb dev` ignored a refused save | fixed |
| [access-19, clients-22, edges-16](bugs/access-19-seventeenth-connection.md) | In a game with `onAdmit`, a player's seventeenth connection is turned away | fixed |
| [checks-3](bugs/checks-3-new-client-is-not-tried-again.md) | An edge sent a new client away beside a usable gateway | fixed |
| [checks-5](bugs/checks-5-a-move-needs-the-players-shard.md) | In a game with hooks, a gateway's failure disconnects a player whose own zone has no writer | partly fixed, and the rest is a stated limit |
| [edges-18](bugs/edges-18-a-client-in-a-quiet-zone-is-sent.md) | A client in a quiet zone is sent away at the fourth outage of a gateway, although the other gateway is well each time | fixed |
| [clients-24](bugs/clients-24-players-of-a-gateway-that-is-stopped-on.md) | Players of a gateway that is stopped on purpose see a reconnect | fixed |
| [calls-5](bugs/calls-5-committed-calls-lose-their-first-answers-once-a.md) | Committed calls lost their first answers once a session had 256 KiB of results under way | fixed |
| [calls-6](bugs/calls-6-after-a-publish-that-changes-a-calls-parameters.md) | After a publish that changed a call's parameters, a resent call did not get its first answer | fixed |
| [promises-3](bugs/promises-3-lost-role-cuts-other-queries.md) | A resume with a JWT that has lost a role resets the client's other queries | fixed |
| [queries-17](bugs/queries-17-widening-an-integer-column-cuts-every-client-whose.md) | Widening an integer column cuts every client whose query filters on it | fixed |
| [queries-18](bugs/queries-18-a-guests-roster-fails-at-127-members-and.md) | A guest's roster fails at 127 members, and the guide allows 128 | fixed |
| [backup-28](bugs/backup-28-a-genuine-token-of-release-0-1-is.md) | A genuine token of release 0.1 is reset as `bad_token` after the upgrade | fixed |
| [logic-23](bugs/logic-23-a-start-hook-is-used-up-on-a.md) | A start hook is used up on a new shared table before that table can be filled | fixed |
| [logic-24](bugs/logic-24-hook-exchange-has-no-caller.md) | `ctx.caller` is null in an exchange that `onConnect` began | fixed |
| [logic-25](bugs/logic-25-a-run-cannot-write-the-8-mib-that.md) | A run could not write the 8 MiB that it is allowed, nor read 100 large rows | fixed |
| [promises-6](bugs/promises-6-a-run-is-rejected-after-half-of-its.md) | A run was rejected after half of its million steps, or a fifth if its loop had three `if`s | fixed |
| [backup-20](bugs/backup-20-items-before-owners.md) | An export could not be loaded if the owned rows came before their owners | fixed |
| [backup-21](bugs/backup-21-load-refuses-rows.md) | `zonedb load` refused three kinds of rows that a world may hold | fixed |
| [backup-22](bugs/backup-22-step-1-of-the-runbook-for-a-bad.md) | Step 1 of the runbook for a bad publish is refused if the bad version added anything | withdrawn |
| [backup-24](bugs/backup-24-standby-serves-frozen-age.md) | A standby agent served a frozen age, which kept an alert from firing | fixed |
| [backup-25](bugs/backup-25-clock-set-back.md) | After the agent's clock was set back, `--at` refused moments that `verify` listed | fixed |
| [backup-26](bugs/backup-26-verify-hides-gap.md) | `backup verify` left out a gap when the interval had changed | fixed |
| [backup-30](bugs/backup-30-standby-is-late.md) | A standby agent took about eight seconds to take over | fixed |
| [backup-33](bugs/backup-33-dev-overwrites-gitignore.md) | `zonedb dev --data DIR` overwrote `DIR/.gitignore` | fixed |
| [backup-27, replication-20](bugs/backup-27-the-procedure-for-going-back-to-release-0.md) | The procedure for going back to release 0.1 could not be followed | withdrawn |
| [clients-23](bugs/clients-23-adding-a-variant-that-has-a-field-to.md) | Adding a variant that has a field to a plain enum broke all deployed C# and Rust bindings | fixed |
| [clients-27](bugs/clients-27-a-c-struct-that-was-made-with-create.md) | A C# struct that was made with `Create` threw when a field that was left to its default was read | fixed |
| [clients-28](bugs/clients-28-zonedb-generate-lang-csharp-writes-code-that-does.md) | `zonedb generate --lang csharp` wrote code that did not compile | fixed |
| [clients-29](bugs/clients-29-the-tarballs-documents-link-to-files-that-it.md) | The tarball's documents linked to files that it did not have | fixed |
| [backup-240](bugs/backup-240-one-shard-makes-a-gap.md) | One shard without a writer makes a gap in the backup of the whole world | fixed |
| [backup-601](bugs/backup-601-a-load-that-meets-an-existing-row-advises-a-futile-retry.md) | A load that meets an existing row advises a retry that cannot succeed | fixed |
| [calls-430](bugs/calls-430-resent-call-can-be-unknown.md) | A call that has run is answered `unknown` if its zone is stopped when its client sends it again, or its exchange takes over 30 s | partly fixed |
| [tenon-1](bugs/tenon-1-new-call-to-a-stopped-zone-is-never-refused.md) | With `onAdmit`, a new call to a stopped zone is never refused, and runs when the zone is back | fixed |
| [tenon-2](bugs/tenon-2-call-made-in-a-stop-is-unknown.md) | A call that is made during a stop and sent again is *unknown* after 11.5 s | fixed |
| [tenon-3](bugs/tenon-3-flag-does-not-see-the-config-file.md) | A flag that needs another does not find it in the config file | partly fixed |
| [tenon-4](bugs/tenon-4-inquiries-take-the-whole-allowance.md) | Calls that are sent again to a stopped zone can take a client's whole allowance of unanswered calls | fixed |
| [edges-190](bugs/edges-190-new-signing-secret-resets-streams.md) | Streams are reset when they move between gateways that were started with different signing secrets first | fixed |
| [promises-470](bugs/promises-470-w15-durability-needs-replicas.md) | C3 was promised whatever the number of replicas, and beside a replaced node (W15) | in the fault model |
| [promises-506](bugs/promises-506-order-among-different-payers.md) | A throttled function's timers and messages no longer keep their order among different payers | open |
| [storage-600](bugs/storage-600-status-advises-founding-a-cluster-that-lost-its-files.md) | When every node has lost its files, `zonedb status` advises founding a cluster | fixed |
| [calls-2442](bugs/calls-2442-http-call-is-closed-before-its-504.md) | A call over HTTP whose exchange took 30 s was closed without its 504 | fixed |
| [record-4](bugs/record-4-publish-loses-events-of-unchanged-queries.md) | A publish loses the events of queries that it does not change | fixed |
| [stress-7](bugs/stress-7-one-transaction-fails-small-subscriptions.md) | One transaction of small updates ends subscriptions as "too large" | fixed |
| [upgrades-7](bugs/upgrades-7-corrected-migration-held-to-old-types.md) | A failed migration cannot be corrected by widening the type that was too narrow | fixed |
| [studio-11](bugs/studio-11-last-good-source-is-accepted-over-migrated-rows.md) | The last good source is accepted over rows that the bad version has migrated | fixed |
| [studio-4](bugs/studio-4-test-passes-a-refused-publish.md) | `zonedb test` passes a publish that a cluster refuses | fixed |
| [upgrades-5](bugs/upgrades-5-published-game-breaks-at-the-upgrade.md) | A game that is already published breaks at the upgrade, and its timers are used up | fixed |
| [upgrades-2](bugs/upgrades-2-ordered-message-does-not-wait-for-a-migration.md) | An ordered message to a row whose migration has failed does not wait | fixed |
| [runs-3](bugs/runs-3-column-named-size-uses-up-the-steps.md) | A column named `size` makes `indexOf` on three rows use up a run's steps | fixed |
| [runs-4](bugs/runs-4-each-search-walks-all-writes.md) | Each search walks all the rows that the run has written | fixed |
| [trades-5](bugs/trades-5-returned-never-runs-without-a-row.md) | A handler's `.returned()` is never run if its sender has no row | fixed |
| [trades-9](bugs/trades-9-returned-cannot-use-a-generated-key.md) | A request's `.returned()` cannot create its row if the key was generated | fixed, by correcting the manual and the error |
| [large-4](bugs/large-4-zones-tick-is-too-large-for-ever.md) | A zone's tick is rejected for its size in every period, because of what others have given | fixed |
| [leads-30](bugs/leads-30-events-count-as-messages.md) | Events for another zone count as messages | fixed |
| [misc-2](bugs/misc-2-half-an-emoji-is-not-a-string.md) | Half an emoji is rejected with "must be a string" | fixed |
| [backups-6](bugs/backups-6-export-outgrows-a-row.md) | An export cannot be loaded once a struct has gained a field | fixed |
| [backups-11](bugs/backups-11-sheet-of-owned-rows-is-refused.md) | A sheet of owned rows without keys is always refused | fixed |
| [leads-12](bugs/leads-12-second-load-of-dev-stdin.md) | A second `load /dev/stdin < FILE` makes nothing, and exits with 0 | fixed |
| [leads-25](bugs/leads-25-empty-cell-is-refused-after-a-publish.md) | An empty cell is refused once a string's default has been removed | fixed |
| [leads-26](bugs/leads-26-share-check-passes-what-share-refuses.md) | `share --check` passes a key that `share` refuses | fixed |
| [studio-8](bugs/studio-8-dead-letter-hides-which-argument-is-which.md) | A dead letter does not say which argument is which | fixed |
| [studio-9](bugs/studio-9-log-lacks-the-old-value-of-an-added-column.md) | `zonedb log` lacks the old value of a column that a publish has added | fixed |
| [libraries-4](bugs/libraries-4-empty-first-token.md) | A token function that gives nothing at first makes a new guest, whom no storage keeps | fixed |
| [door-3](bugs/door-3-second-ban-by-publishing.md) | The runbook's ban by publishing `onAdmit` works only the first time | fixed |
| [misc-1](bugs/misc-1-ban-needs-an-audience.md) | The runbook's ban is refused if the gateways have an audience | fixed |
| [stress-8](bugs/stress-8-readers-dropped-for-idlers.md) | Guests that read nothing get a reading player dropped, every time | fixed |
| [stress-5](bugs/stress-5-pins-without-a-size.md) | One guest that does not read makes a gateway keep six times the history | fixed |
| [stress-6](bugs/stress-6-overload-leaves-clients-far-behind.md) | A small script for edges-21 | fixed |
| [stress-2](bugs/stress-2-wave-of-snapshots-drops-fast-readers.md) | Players who read at full speed are dropped as slow (edges-13 is back) | fixed |
| [libraries-3](bugs/libraries-3-restore-charges-subscriptions-twice.md) | After a restore, a client's subscriptions count twice against its rate, and those beyond it fail for good | fixed |
| [libraries-5](bugs/libraries-5-restore-as-documented-stays-offline.md) | The README's recipe for `restore(saved)` leaves the client offline, with old rows that count as ready | fixed |
| [door-4, libraries-6](bugs/door-4-http-repeat-is-refused-under-the-first-game.md) | Under a world's first game, a repeated HTTP call with other arguments can be refused in place of its answer | fixed |
| [studio-5](bugs/studio-5-failed-migration-raises-no-alert.md) | A failed migration rejects players' calls, and raises no alert | fixed |
| [studio-7](bugs/studio-7-dev-says-that-it-runs-a-game-which-it-refused.md) | After the README's first command, `zonedb dev games/arena` says that it runs Arena, and runs Driftmere | fixed |
| [studio-12](bugs/studio-12-test-loads-rows-into-other-zones-than-a-cluster.md) | `world.load` puts rows in other zones than `zonedb load`, so a test passes what a cluster fails | fixed |
| [trades-7](bugs/trades-7-driftmere-refund-overflows.md) | In Driftmere, another player's coin makes a refund overflow | fixed |
| [console-5](bugs/console-5-smaller-faults-of-the-pages.md) | Smaller faults of the pages | fixed |
| [apps-4](bugs/apps-4-claims-read-as-absent.md) | A game may list the claims `aud`, `exp` and `nbf`, and then reads them as absent | fixed |
| [apps-5](bugs/apps-5-json-client-without-settled-below-is-refused.md) | A JSON client that leaves out `settled_below` ends up refused | fixed |
| [core-2](bugs/core-2-new-default-cuts-an-unchanged-query.md) | A new default cuts a query that has not changed, and its client loses events | fixed |
| [core-3](bugs/core-3-calls-behind-a-crossing-are-refused.md) | Calls that queue behind a crossing run at 23 a second, and the rest are refused | fixed |
| [core-4](bugs/core-4-subscription-fails-within-its-limits.md) | A subscription is ended for a limit that its connection never exceeds | fixed |
| [cuts-1](bugs/cuts-1-upgrade-resets-a-query-of-a-migrated-column.md) | A rolling upgrade resets every stream that reads a column which came with a migration | fixed |
| [cuts-3](bugs/cuts-3-quiet-token-expires-before-finalize.md) | Before `finalize`, another client's stream expires a token that has missed nothing | fixed |
| [cuts-4](bugs/cuts-4-migration-resets-a-client-within-the-retention.md) | A finished migration of one row resets a client that resumes within the retention | fixed |
| [keys-5](bugs/keys-5-refused-load-keeps-claims.md) | A refused load keeps its claims, which lock users out | fixed |
| [logics-5](bugs/logics-5-idle-repeating-timers-fill-the-log.md) | Repeating timers that change nothing now log every run | fixed |
| [logics-9](bugs/logics-9-wrappers-count-as-a-games-source.md) | The wrappers of CommonJS files count as a game's source | fixed |
| [marks-5](bugs/marks-5-dev-deletes-the-marks.md) | Every restart of `zonedb dev` deletes the marks and warns of their loss | fixed |
| [tools-4](bugs/tools-4-export-cannot-be-loaded-beside-a-start-hook.md) | The export of a game with a start hook cannot be loaded into a new world | fixed |
| [tools-11](bugs/tools-11-drain-undoes-an-undo.md) | A waiting `drain MACHINE` undoes a confirmed `drain --undo` | fixed |
| [disks-10](bugs/disks-10-join-takes-no-detour.md) | A new node cannot join while its link to the directory's writer is cut | fixed |
| [leads-16](bugs/leads-16-drain-counts-a-dead-machine.md) | A drain counts a dead machine as live | fixed |
| [backups-5](bugs/backups-5-corrected-clock-forks-the-backup.md) | Setting the agent's clock back forks the backup at an earlier restart | fixed |
| [record-5](bugs/record-5-short-hole-in-a-backup-is-no-gap.md) | Holes of up to 10 s in a backup are not reported | fixed |
| [door-2](bugs/door-2-gateway-without-the-providers-key-throws-players-out.md) | A gateway that lacks the provider's keys is ready, is given a region, and ends its players' connections | fixed |
| [studio-2](bugs/studio-2-damage-found-at-a-start-is-not-reported.md) | Damage that a node finds at its start reaches no metric, alert or status | fixed |
| [studio-3](bugs/studio-3-hung-disk-raises-no-alert.md) | A hung disk raises no alert, and its node stays ready | fixed |
| [apps-7](bugs/apps-7-edge-with-a-fast-clock-refuses-json-calls.md) | An edge whose clock is ahead gets all JSON calls without `born` refused | fixed |
| [streams-2](bugs/streams-2-gift-comes-without-its-insert.md) | After a partition, a query by owner misses a gift's insert, with no reset (seed 440102321) | fixed |
| [disks-4](bugs/disks-4-writer-without-majority-takes-calls.md) | A writer whose only live follower is waiting takes calls that it must refuse | fixed |
| [disks-9](bugs/disks-9-named-machine-does-not-stay-named.md) | A machine that `stop-waiting` has named does not stay named | fixed |
| [record-6](bugs/record-6-resent-call-is-refused-although-it-ran.md) | A call that has committed is refused when it is sent again | fixed |
| [studio-1](bugs/studio-1-stopped-world-raises-no-critical-alert.md) | With `onAdmit`, a world in which no shard has a writer raises no critical alert | fixed |
| [tools-8](bugs/tools-8-survivor-takes-over-the-nodes-of-a-restore.md) | A surviving old node takes over the new nodes of a restore | fixed |
| [checks-3100](bugs/checks-3100-audit-rejects-early-heartbeats.md) | The audit rejects the heartbeats that a busy gateway sends before its welcome | fixed |
| [x-early-disconnect](bugs/x-early-disconnect.md) | `onDisconnect` may run for a player who is still connected | closed: never seen |
| [x-secrets](bugs/x-secrets.md) | A leaked secret cannot be contained | open |
| [x-limit-rank](bugs/x-limit-rank.md) | A gateway panicked once in `Limit::rank` | fixed |
| [x-history-lost](bugs/x-history-lost.md) | A zone that has lost transactions stops until the world is restored | open |
| [x-unfuzzed](bugs/x-unfuzzed.md) | Some parsers are not fuzzed | fixed |
| [x-scheduler](bugs/x-scheduler.md) | A gateway does not notice every kind of lateness | fixed |
| [x-deep-overload-resets-more](bugs/x-deep-overload-resets-more.md) | Deep overloads end worse than in release 0.4 | open |
| [x-redirected-between-results](bugs/x-redirected-between-results.md) | A player who changed its queries could land in the queue of logins | fixed |
| [x-paused-edge-outwaits-its-hold](bugs/x-paused-edge-outwaits-its-hold.md) | An edge that had been paused closed the players of a hung gateway thread | fixed |
| [x-cut-before-five-seconds](bugs/x-cut-before-five-seconds.md) | A client that had been handed over could be cut after four seconds | fixed |
| [x-scale](bugs/x-scale.md) | Most workloads miss their bounds on latency | open |
| [x-full-gateways-are-slower](bugs/x-full-gateways-are-slower.md) | Where gateways are full, the view's p99 is a tenth higher than in release 0.5 | open |
| [W11](bugs/W11.md) | A reply that throws leaves the two sides of an exchange at odds | fixed |
| [proof-3](bugs/proof-3-old-search-cuts-the-next-short.md) | A search for history gave up before it had asked every replica | fixed |
| [proof-4](bugs/proof-4-fast-row-gets-calls-refused.md) | Calls were refused while their row kept crossing borders | fixed |
| [proof-5](bugs/proof-5-throttled-hook-holds-up-kicks.md) | A throttled `onDisconnect` held up the repeats of other players' kicks | fixed |
| [proof-6](bugs/proof-6-ping-with-an-unknown-member.md) | A JSON `ping` with an unknown member was accepted | fixed |
| [x-sign-in](bugs/x-sign-in.md) | A first sign-in needs its key's home zone | fixed for guests |
| [x-capacity](bugs/x-capacity.md) | `capacity.toml` has broken promises that nobody traced | closed |
| [x-seed-17083](bugs/x-seed-17083.md) | Seed 17083 once broke C8 | fixed |
| [x-bad-token](bugs/x-bad-token.md) | A token of another query once got no reset | fixed |
| [x-model-bounds](bugs/x-model-bounds.md) | Some of the membership model's bounds have never run to their end | partly fixed |
| [x-slow-seconds](bugs/x-slow-seconds.md) | Large runs have slow seconds that nobody has traced | open |
| [gates-2](bugs/gates-2-kicked-reader-keeps-its-socket.md) | A kicked player's connection stays open for as long as it reads | fixed |
| [gates-5](bugs/gates-5-another-history-doubles-the-rates.md) | Naming another history doubles a client's rates of subscriptions | fixed |
| [kits-6](bugs/kits-6-good-token-is-called-bad.md) | A good token gets `bad_token` if a publish has ended all its queries | fixed |
| [kits-9](bugs/kits-9-publish-floods-on-admit.md) | A publish gets cheap calls refused if `onAdmit` takes a few milliseconds | continued as surge-1 |
| [ledger-2](bugs/ledger-2-lull-makes-a-backlog-too-large.md) | Passing a lull forces a whole backlog into one frame | fixed |
| [ledger-4](bugs/ledger-4-search-expires-a-quiet-token.md) | Another client's subscription expires a quiet token | fixed |
| [ledger-8](bugs/ledger-8-late-zone-is-not-reported.md) | A stream falls far behind over one slow link, and is never told | partly fixed |
| [ops-11](bugs/ops-11-publish-removes-a-migration-of-a-moving-row.md) | A publish removed a migration that a moving row still needed | fixed |
| [ops-12](bugs/ops-12-drain-takes-a-machine-for-an-id.md) | `drain 2` emptied node 2, although a machine was named `2` too | fixed |
| [ops-8](bugs/ops-8-start-without-a-disk-forks-the-backup.md) | A node that once started before its disk was mounted forked the backup for good | fixed |
| [stores-13](bugs/stores-13-claims-file-is-loaded-without-asking.md) | `load claims.ndjson` does not ask for `--accounts`, and locks this world's users out | fixed |
| [stores-7](bugs/stores-7-original-issuer-was-a-guess.md) | A flag for the issuer of old keys locks out new users whose number some scenery has | fixed |
| [stores-9](bugs/stores-9-loss-of-a-longer-kept-timeline-is-no-gap.md) | The loss of a timeline that is kept for longer than the present one was no gap | fixed |
| [waits-4](bugs/waits-4-two-silent-machines-stop-the-third.md) | With one replica, two silent machines stop the third one's zones | partly fixed |
| [waits-5](bugs/waits-5-repeated-answer-puts-off-refusals.md) | Answers that a stopped zone repeats put off the refusal of new calls | fixed |
| [waits-7](bugs/waits-7-harmless-cycle-is-refused.md) | A publish is refused for a cycle of files that has only one way in | fixed |
| [waits-8](bugs/waits-8-hook-that-moves-a-detained-player-is-late.md) | A detained player's `onDisconnect` is late if it moves the player | fixed |
| [laps-3](bugs/laps-3-publish-holds-a-crowds-calls.md) | Every publish holds a calling crowd's calls for seconds, so refusals come late | fixed |
| [laps-4](bugs/laps-4-crowd-spreads-to-a-healthy-zone.md) | A crowd spreads to the healthy zone next door, which then refuses, fails and holds its bystanders' work | fixed |
| [x-snapshot-waits-for-the-sweep](bugs/x-snapshot-waits-for-the-sweep.md) | A new subscription waited a round of the sweep for each of its steps | fixed |
| [x-brief-full-socket](bugs/x-brief-full-socket-counts-as-late.md) | A socket that was full between two checks counted against the gateway | fixed |
| [x-dead-edge](bugs/x-dead-edge-makes-streams-late.md) | A wait for a dead edge counted as an overload | fixed |
| [tally-4](bugs/tally-4-expired-token-expires-a-good-one.md) | One client's expired token got another's good token reset | fixed |
| [laps-5](bugs/laps-5-restarts-expire-a-quiet-token.md) | A failover and a later rolling restart expire a token that has missed only closings | partly fixed |
| [crew-4](bugs/crew-4-finalize-overlooks-a-standby.md) | `finalize` overlooked a standby agent that was too old | partly fixed |
| [crew-5](bugs/crew-5-moved-world-never-disconnects-players.md) | A moved world never runs `onDisconnect` for those who were online at its export | fixed |
| [shift-5](bugs/shift-5-empty-cells-take-a-new-default.md) | The rest of an interrupted CSV load takes a new default for its empty cells | fixed |
| [shift-3](bugs/shift-3-status-forgets-a-dead-agent.md) | The status forgets a dead agent when nodes restart, and called a healthy standby dead | fixed |
| [shift-2](bugs/shift-2-upgrade-fails-a-published-migration.md) | The upgrade made a migration of release 0.3 fail | fixed |
| [moved-2](bugs/moved-2-stop-waiting-hears-another-cluster.md) | `stop-waiting` took another cluster's node for the lost one | fixed |
| [shift-4](bugs/shift-4-stop-waiting-names-an-avoided-node.md) | `stop-waiting` named a running node that the command had not dialled | fixed |
| [x-copy-map](bugs/x-copy-map-names-the-originals-gateways.md) | A copy's first map for a command listed the original's gateways | fixed |
| [seals-4](bugs/seals-4-staging-export-claims-the-live-worlds-keys.md) | A staging export claims keys that the live world has minted since, which then refuses the rows | fixed |
| [seals-8](bugs/seals-8-restored-world-refuses-the-rest-of-its-move.md) | A restored world refuses the job that it had taken before the restore | fixed |
| [tally-5](bugs/tally-5-call-is-told-that-a-sound-migration-fails.md) | A call was told that a sound migration fails | fixed |
| [anvil-4](bugs/anvil-4-moved-world-drops-its-guests-secret.md) | The gateway of a moved world drops the guests' signing secret unasked | fixed |
| [anvil-5](bugs/anvil-5-timer-of-a-request-blocks-exports.md) | Once a repeating timer's handler has become a request, no whole export succeeds | fixed |
| [brink-4](bugs/brink-4-party-frames-cost-empty-commits.md) | Following three friends makes nodes commit nine empty transactions for each call | open |
| [brink-5](bugs/brink-5-hand-overs-gather-a-crowd.md) | Hand-overs gather a crowd on one gateway, which refuses its calls while the others have room | partly fixed |
| [brink-7](bugs/brink-7-closings-spread-over-an-idle-world.md) | Twenty calls a second in one corner cost an idle world 2,700 commits and 9,500 empty frames a second | fixed |
| [brink-10](bugs/brink-10-planner-ignores-lateness.md) | The planner ignores lateness when all threads are late | fixed |
| [desk-5](bugs/desk-5-timers-set-aside-fire-after-publish-pause.md) | Timers that a zone has set aside go on firing after `publish --pause` | fixed |
| [desk-8](bugs/desk-8-default-export-cannot-be-paused.md) | A game with a default export cannot be paused | fixed |
| [desk-9](bugs/desk-9-first-tick-after-release-0-4-loses-the-stop.md) | The first tick after the upgrade from release 0.4 loses the periods of the stop | open |
| [history-1](bugs/history-1-kick-locks-out-new-sessions.md) | After a kick, a healthy zone turns a player's new sessions away for as long as kicks go on | fixed |
| [k-queue-place](bugs/k-queue-place.md) | A client loses its place in the queue of logins if it reconnects | partly fixed |
| [sluice-2](bugs/sluice-2-place-is-lost-after-a-minute.md) | A place in the queue of logins is lost at a reconnect, once the edges have run for a minute | fixed |
| [sluice-3](bugs/sluice-3-brake-takes-under-a-thousand.md) | A zone with late watchers takes fewer than its 1,000 calls a second | fixed |
| [panel-3](bugs/panel-3-expelled-member-stays-in-the-lair.md) | In Wolfmarch, a member who is expelled stays in the guild's lair | fixed |
| [panel-4](bugs/panel-4-small-faults-of-the-pages.md) | The console and the example games have small faults of display | fixed |
| [peak-2](bugs/peak-2-rolling-restart-piles-players-up.md) | The documented rolling restart piles players on a few gateways, and calls fail | fixed |
| [reed-2](bugs/reed-2-query-fails-over-an-argument-never-given.md) | `useQuery` fails for good over an argument that the page never gave | fixed |
| [reed-3](bugs/reed-3-returning-player-queues-twice.md) | A returning player waits its turn, and is redirected to the back of another queue | fixed |
| [reed-4](bugs/reed-4-players-queue-twice-after-a-restore.md) | After a restore, every returning player goes through the queue of logins twice | fixed |
| [reed-5](bugs/reed-5-retyped-parameter-fails-a-react-query.md) | A publish that retypes a parameter fails a React query whose arguments still fit | fixed |
| [reed-6](bugs/reed-6-generate-overwrites-a-component.md) | `generate --out` overwrites a hand-written file that mentions the bindings' mark | fixed |
| [reed-7](bugs/reed-7-old-token-skips-the-queue.md) | An old token skips the queue at a gateway that has mirrored nothing lately | fixed |
| [reports-1](bugs/reports-1-image-cannot-reach-s3.md) | The container image could not back up to S3, or restore from it | fixed |
| [reports-5](bugs/reports-5-follower-exits-in-an-outage.md) | `log --follow` exits when the store fails for a game's object | fixed |
| [season-10](bugs/season-10-deleted-player-outlives-keep.md) | A deleted player outlives `--keep` after a restart of all nodes | open |
| [x-verify-on-one-core](bugs/x-verify-on-one-core.md) | `backup verify` was over five times slower than a large world plays | partly fixed |
| [x-gaps-while-writers-move](bugs/x-gaps-while-writers-move.md) | The backup of a large world had gaps in calm play | fixed |
| [season-14](bugs/season-14-room-cannot-have-its-partys-key.md) | A room cannot have its party's key, if `ctx.insert` has made the party | fixed |
| [season-15](bugs/season-15-new-table-cannot-be-given-up.md) | A bad publish's new table can never be given up, if an `.orIn()` or a `t.owner()` has named it | partly fixed |
| [season-18](bugs/season-18-two-calls-of-one-name-both-vanish.md) | Two files export calls of one name, and the game has neither | fixed |
| [sluice-1](bugs/sluice-1-redefined-result-misses-its-events.md) | A result that waits for a migration misses its events if the publish redefines its query | partly fixed |
| [sockets-10](bugs/sockets-10-jwt-expires-twice-in-the-queue.md) | A newcomer whose JWT expires twice in the queue of logins is refused for good | fixed |
| [sockets-14](bugs/sockets-14-q-row-filter-and-rust-clients-of-0-4.md) | A filter with `q.row()` locks out Rust clients of 0.4, which the changelog does not say | fixed |
| [sockets-15](bugs/sockets-15-resuming-guest-waits-behind-newcomers.md) | A guest who resumes at a full world waits behind the newcomers' hellos | fixed |
| [x-status-at-full-size](bugs/x-status-at-full-size.md) | `zonedb status` is silent about stalled players, and reports trouble in calm play | fixed |
| [x-resets-after-a-power-cut](bugs/x-resets-after-a-power-cut.md) | Clients that resume after a power cut are reset, well within the retention | partly fixed |
| [tide-1](bugs/tide-1-emptied-node-keeps-its-weight.md) | A node that was emptied while it was slow is given no busy zone again | fixed |
| [tide-3](bugs/tide-3-check-misses-gateways-that-are-back.md) | `status --check` misses gateways that are back | fixed |
| [trails-1](bugs/trails-1-emptied-gateway-keeps-its-walking-players.md) | A lagging gateway that the directory has emptied keeps its walking players for good | fixed |
| [trails-11](bugs/trails-11-queued-calls-get-players-refused.md) | The calls of clients in the queue of logins get a player's calls refused | fixed |
| [trails-2](bugs/trails-2-one-crossing-doubles-every-later-call.md) | After one border crossing, every later call of a player takes over twice as long | fixed |
| [trails-8](bugs/trails-8-rebalancing-stops-guests.md) | Rebalancing stops guests for good if `guest-url` has only the public address | fixed |
| [walls-2](bugs/walls-2-timers-set-aside-fire-in-a-pause.md) | Timers that were set aside go on firing while the game is paused | fixed |
| [walls-3](bugs/walls-3-test-fails-a-correct-game.md) | `zonedb test` fails a correct game in a zone of about 7,000 rows or more | fixed |
| [x-check-waits-for-a-slow-gateway](bugs/x-check-waits-for-a-slow-gateway.md) | `status --check` waits for over 15 s for a restarted gateway that is slow | fixed |
| [chimes-5](bugs/chimes-5-publish-forgets-a-failing-tick.md) | A publish forgets a failing tick, and does not run it again | fixed |
| [ember-4](bugs/ember-4-console-needs-its-gateways-seed.md) | The console's first opening needs the node that its gateway joined | fixed |
| [x-stalls-in-calm-play](bugs/x-stalls-in-calm-play.md) | Streams were told of stalls by quiet, healthy zones | partly fixed |
| [latch-2](bugs/latch-2-players-of-an-issuer-lose-their-keys.md) | Players who have signed in under their issuer are refused as another issuer's | fixed |
| [latch-3](bugs/latch-3-own-issuer-locks-out-its-provider.md) | The upgrade step for a backend locks out all of the provider's players | fixed |
| [latch-5](bugs/latch-5-moved-world-forgets-sole-issuer.md) | A moved world forgets `sole-issuer`, and locks out its players who had not signed in yet | fixed |
| [latch-6](bugs/latch-6-backend-that-enrols-locks-newcomers-out.md) | A backend that makes newcomers' rows locks them out, if it takes the upgrade step `zonedb_operator` | fixed |
| [latch-8](bugs/latch-8-no-504-after-100-continue.md) | A trusted proxy's request with `Expect: 100-continue` is given up without a 504 | fixed |
| [latch-9](bugs/latch-9-running-gateway-exits-after-a-missed-rotation.md) | A running gateway exits when it misses a rotation, if it began before the world's first guest | fixed |
| [loom-5](bugs/loom-5-linked-package-is-refused.md) | A game that uses part of a workspace's package cannot be published | fixed |
| [loom-6](bugs/loom-6-exported-world-runs-its-hooks.md) | An exported world goes on committing what `onConnect` does | fixed |
| [x-pods-with-ipv6](bugs/x-pods-with-ipv6.md) | No server of the Kubernetes manifests starts in a pod with an IPv6 address | fixed |
| [x-translated-addresses](bugs/x-translated-addresses.md) | All players behind a translator from IPv4 share one address's limits | fixed |
| [x-many-headers](bugs/x-many-headers.md) | A request with over 64 headers is refused | fixed |

## The project's own checks

| Bug | Subject | Status |
|---|---|---|
| [groups-1](bugs/groups-1-guests-delay-bystanders.md) | With groups, guests delay bystanders by over a third of their own delay | fixed |
| [x-new-seeds](bugs/x-new-seeds.md) | A few new seeds break C8, ST1 or L1 | partly fixed |
| [seeds-1](bugs/seeds-1-repair-outlasts-the-healing-limit.md) | The focus on demotions fails seeds whose repair is not yet due | fixed |
| [checks-1](bugs/checks-1-refusals-count-as-prompt.md) | The check of L3 cannot fail for a call, because a refusal counts as a prompt answer | fixed |
| [checks-10](bugs/checks-10-excuse-for-swaps-had-no-limit.md) | A zone was excused for giving up its majority at any time during an outage | fixed |
| [checks-11](bugs/checks-11-dead-gateways-players-go-offline-later.md) | A dead gateway's players go offline later than they once did | fixed |
| [checks-12](bugs/checks-12-fixed-bugs-without-tests.md) | Some early fixes have no test of their own | fixed |
| [checks-13](bugs/checks-13-audit-counted-connections-by-thread.md) | The audit allowed a guest four connections for each thread of a gateway | fixed |
| [checks-15](bugs/checks-15-check-of-kicks-has-no-clock.md) | The check of A3 had no clock, and missed a kicked session that came back | fixed |
| [checks-6](bugs/checks-6-l3-saw-only-a-frames-ends.md) | The check of L3 blamed streams that did touch a stopped shard | fixed |
| [checks-7](bugs/checks-7-l4-missed-a-twin.md) | The check of L4 took a shard for reachable while its writer was a twin | fixed |
| [checks-8](bugs/checks-8-old-token-taken-for-current.md) | The checks of S4 and S6 took an old token for the current one if their frontiers were equal | fixed |
| [checks-9](bugs/checks-9-simulator-silenced-a-running-shard.md) | The simulator held back the feeds of a shared shard that had regained its majority | fixed |
| [checks-16](bugs/checks-16-audit-never-saw-a-row-forget.md) | The full audit exited with 2, because one of its trials no longer reached its case | fixed |
| [edges-19](bugs/edges-19-race-in-the-test-of-redirects.md) | The test of redirects for JSON clients had a race of its own | fixed |

## Found while fixing the others

| Bug | Subject | Status |
|---|---|---|
| [access-250](bugs/access-250-json-token-floors.md) | A stranger's JSON token could hold millions of floors | fixed |
| [access-251](bugs/access-251-numeric-secret-printed.md) | An error in a config file or a secrets file could still print a secret | fixed |
| [access-501](bugs/access-501-a-guest-buries-a-player-in-offers.md) | One guest buries a Wolfmarch player in offers or invitations | partly fixed |
| [access-502](bugs/access-502-a-few-guests-use-up-the-room-for-dead-letters.md) | One guest fills a zone with dead letters without bound, and a few take a handler from everybody | fixed |
| [access-503](bugs/access-503-slow-timers-on-shared-rows-hold-up-a-zone.md) | Slow timers hold up all of a zone's timers if their rows have another payer's timer too | fixed |
| [access-504](bugs/access-504-a-message-overtakes-those-set-aside.md) | A message overtakes its caller's earlier ones when there is no room to set it aside | fixed |
| [backup-160](bugs/backup-160-move-keeps-silent-client-online.md) | A client whose connection was half open stayed online for another minute with each move | fixed |
| [backup-232](bugs/backup-232-old-game-with-a-global-map.md) | A game of release 0.1 with a typed array in a global `Map` never ran after the upgrade | fixed |
| [backup-242](bugs/backup-242-mending-loses-data.md) | The restore of a world that had lost transactions lost more | fixed |
| [backup-243](bugs/backup-243-doubled-row-crashes-nodes.md) | A node crashed when the two copies of a doubled row met | fixed |
| [backup-244](bugs/backup-244-few-keys-in-silence.md) | A restore was given few keys without a warning | fixed |
| [backup-290](bugs/backup-290-key-minted-ahead-of-its-row.md) | A world minted a key that a load had yet to reach | fixed |
| [backup-510](bugs/backup-510-export-has-rows-of-a-deleted-owner.md) | An export has the rows of a large owner that has been deleted | fixed |
| [backup-520](bugs/backup-520-snapshot-of-lost-transactions.md) | A snapshot with lost transactions was continued by the log that had replaced them | fixed |
| [backup-610](bugs/backup-610-a-moment-begins-before-the-last-ones-time.md) | A moment could lack what was committed in the last millisecond before the previous moment | fixed |
| [backup-611](bugs/backup-611-moments-of-an-outage-have-later-transactions.md) | The moments of an outage had later transactions of a shard that went back | fixed |
| [backup-612](bugs/backup-612-a-loss-during-another-shards-outage-stalls-the-backup.md) | A shard that went back during another's outage stalled the backup | fixed |
| [calls-400](bugs/calls-400-resent-call-is-unknown-after-one-refusal.md) | A call that has run is answered *unknown* if its edge sends it again and that attempt is refused | fixed |
| [calls-421](bugs/calls-421-zones-wait-for-the-shared-shard-after-a-restart.md) | After a restart of all nodes, every zone waits for the shared shard | fixed |
| [calls-422](bugs/calls-422-messages-wait-without-a-directory.md) | While the directory is stopped, no message goes round a stopped home | fixed |
| [calls-570](bugs/calls-570-deposed-writer-denies-a-call.md) | A writer that had been replaced could say that a call had not run | fixed |
| [calls-590](bugs/calls-590-ordered-message-sent-back-without-a-copy.md) | Without a copy of the shared tables, an ordered message could be sent back instead of waiting | fixed |
| [checks-266](bugs/checks-266-checker-misses-lapsed-keys.md) | The checker demands the changes of a key that a column stopped naming within a frame | fixed |
| [checks-270](bugs/checks-270-simulator-dates-a-commit-too-late.md) | The simulator dates a commit too late, and so reports a reset that was allowed | fixed |
| [checks-330](bugs/checks-330-audit-rejects-refusals-before-a-goodbye.md) | The audit took refusals before a `Goodbye` for a malformed stream | fixed |
| [checks-480](bugs/checks-480-test-races-with-the-scrubber.md) | A test of the disk raced with the scrubber's thread | fixed |
| [checks-482](bugs/checks-482-cut-waits-until-an-unsubscription.md) | The check of L3 failed a reset that had rightly waited until the client gave up its shared rows | fixed |
| [checks-571](bugs/checks-571-auditor-drops-dated-pictures.md) | The simulator's auditor dropped every picture that came with the ages of its past | fixed |
| [checks-630](bugs/checks-630-no-run-holds-admitted-players-to-l4.md) | No simulated run held an admitted player's move between gateways to L4 | fixed |
| [clients-250](bugs/clients-250-later-call-overtakes.md) | In another world, a call with arguments was lost if a call without any followed it | fixed |
| [clients-251](bugs/clients-251-two-worlds-cause-a-loop.md) | Two worlds behind one address made clients reconnect without any pause | fixed |
| [clients-252](bugs/clients-252-token-carries-foreign-ids.md) | A move could resume a subscription with the ids of another world | fixed |
| [clients-253](bugs/clients-253-rust-packs-before-the-lock.md) | The Rust client could send arguments with the ids of the world that it had just left | fixed |
| [edges-460](bugs/edges-460-gateway-does-not-enforce-an-edges-window.md) | A gateway does not enforce the window of an edge that ignores it | fixed |
| [edges-461](bugs/edges-461-stalled-for-good-in-a-quiet-world.md) | A client that resumes in a quiet world can be told for good that the shared shard is stalled | fixed |
| [edges-540](bugs/edges-540-edge-replays-an-admission.md) | An edge that has been taken over can bring a kicked and banned player back with an old record of its admission | fixed |
| [edges-541](bugs/edges-541-leaked-secret-forges-tokens.md) | After a leak of the signing secret, guests cannot be kept without accepting forged resume tokens | fixed |
| [edges-542](bugs/edges-542-repeated-kick-keeps-the-log-busy.md) | A kick takes a transaction every second for as long as a dead gateway is awaited | fixed |
| [hooks-180](bugs/hooks-180-repeating-timer-repeats-a-time.md) | After a clock has come back, a repeating timer fires twice for some of its times | fixed |
| [hooks-201](bugs/hooks-201-hooks-pass-the-limits.md) | Hooks go past the limits on queues, dead letters and large moves | fixed |
| [hooks-230](bugs/hooks-230-hooks-return-to-a-closed-lease.md) | `onDisconnect` runs for a connected player when a publish brings the hooks back | fixed |
| [hooks-430](bugs/hooks-430-unadmitted-calls-are-not-refused.md) | In a game with `onAdmit`, calls that waited for an admission in a stopped zone ended `unknown` instead of refused | fixed |
| [hooks-431](bugs/hooks-431-edge-outruns-the-readmission.md) | An edge moved a client on just before each gateway would have let it in | fixed |
| [hooks-570](bugs/hooks-570-edge-gives-up-after-one-slow-gateway.md) | In a game with `onAdmit`, an edge closed a new client after one slow gateway, although another was usable | fixed |
| [logic-130](bugs/logic-130-share-file-names-a-table-twice.md) | A file for `zonedb share` that names a table twice keeps only the second list | fixed |
| [logic-200](bugs/logic-200-waiting-messages-grow-without-bound.md) | Messages that multiply as they come back take a zone's memory without bound | fixed |
| [logic-202](bugs/logic-202-heavy-row-fails-a-zones-tick.md) | One heavy row makes an `everyZone` that moves it fail for everybody | fixed |
| [logic-420](bugs/logic-420-row-is-ticked-twice-under-clocks-far-apart.md) | A row that crosses a border is ticked twice in one period if the zones' clocks are over 10 s apart | fixed |
| [logic-511](bugs/logic-511-upload-misses-a-conflict-after-a-failover.md) | An upload misses its conflict with another if the writer changes in the middle of that one | fixed |
| [queries-152](bugs/queries-152-shard-of-a-stray-row-is-dropped.md) | A frontier drops the shard of a row that has yet to follow its owner | fixed |
| [queries-181](bugs/queries-181-honest-token-refused.md) | An honest token gets the reset `BadToken` | fixed |
| [queries-182](bugs/queries-182-frame-from-a-later-game.md) | Just after a publish, a frame can show a variant as `""` | fixed |
| [queries-264](bugs/queries-264-forged-floor-of-a-frontier-zone.md) | A forged floor shows a former member what its guild said later | fixed |
| [queries-265](bugs/queries-265-forged-floor-at-a-blank.md) | A forged floor at a blank shows a former member what its guild has now | fixed |
| [queries-531](bugs/queries-531-restart-stamps-below-another-log.md) | After a restart, a zone's logical timestamps can be below those that another zone has logged | fixed |
| [queries-580](bugs/queries-580-survey-through-a-narrower-mirror.md) | A frame whose survey took several turns could leave out an owner's changes | fixed |
| [queries-581](bugs/queries-581-many-keys-read-the-past-once-each.md) | A client that follows many keys makes one turn read a busy zone's past once for each | fixed |
| [queries-582](bugs/queries-582-named-rows-are-traced-in-one-turn.md) | All the rows that a column comes to name are traced back in one turn | fixed |
| [queries-583](bugs/queries-583-rows-on-one-spot.md) | Moving or deleting many rows that are on one spot takes a gateway quadratic time | fixed |
| [queries-584](bugs/queries-584-searches-pass-all-rows-in-transit.md) | One owner's rows in transit slow every other player's searches in its zone | fixed |
| [replication-210](bugs/replication-210-wiped-replica-of-a-restored-shared-shard.md) | A wiped replica of a restored world's shared shard came back without the restored state | fixed |
| [replication-211](bugs/replication-211-restart-revives-an-overtaken-restore.md) | A restart of a node let a restore that had been overtaken go on | fixed |
| [replication-212](bugs/replication-212-unheard-machine-ousts-replacement.md) | A machine that had run release 0.2.0 only by itself came back and stopped its replacement | fixed |
| [storage-100](bugs/storage-100-purge-panics-on-replaced-records.md) | A purge ended the process if records were replaced while it copied them | fixed |
| [storage-101](bugs/storage-101-replaced-records-come-back.md) | Records that a new leader had replaced came back at a start | fixed |
| [storage-102](bugs/storage-102-false-alarm-after-power-loss.md) | A file of copies was reported as cut short after a simulated power loss | fixed |
| [storage-220](bugs/storage-220-stale-block-sets-every-log-aside.md) | A torn write that showed a deleted file's bytes set every node's log aside | fixed |
| [storage-221](bugs/storage-221-guide-puts-back-one-node.md) | The guide's way to put lost files back lost committed calls | fixed |
| [storage-310](bugs/storage-310-older-copy-written-over-a-file.md) | An older copy that was written over a running node's files went unnoticed | fixed |
| [storage-312](bugs/storage-312-status-advises-one-nodes-files.md) | A node's own message advises putting back the files of only one node | fixed |
| [logic-701](bugs/logic-701-idle-run-that-cancels-is-logged.md) | A run that changes nothing is logged, if it cancels a timer that is not set | fixed |
| [logic-702](bugs/logic-702-row-is-ticked-twice-after-a-rollback.md) | A row is ticked twice in one period if it crosses a border while a publish has taken the tick out | fixed |
| [clients-720](bugs/clients-720-generate-aborts-on-an-inline-type.md) | `zonedb generate` aborted on a valid game | fixed |
| [clients-721](bugs/clients-721-credential-renewed-in-the-first-welcome.md) | A guest's credential that was renewed in the first `Welcome` was not reported | fixed |
| [calls-722, calls-700](bugs/calls-722-resent-call-without-its-role.md) | Until a game's second publish, a call that was sent again without its role did not get its first answer | fixed |
| [edges-723](bugs/edges-723-long-tls-record-is-silence.md) | Over TLS, a client that sent a large call on a slow link lost its connection | fixed |
| [clients-724](bugs/clients-724-sorted-by-the-next-game.md) | Between a publish and its reset, TypeScript's `sorted()` ordered the old result by the new query | fixed |
| [clients-725](bugs/clients-725-guest-lost-when-guests-were-off.md) | A guest who was refused while guests were off came back as a new guest | fixed |
| [clients-726](bugs/clients-726-ping-before-the-welcome.md) | A paused client of this release sent arguments under the wrong names in another world | fixed |
| [edges-727](bugs/edges-727-first-calls-packed-for-another-world.md) | An edge that reached two worlds packed a JSON client's calls for one, and ran them in the other | fixed |
| [backup-740](bugs/backup-740-dead-letters-of-the-shared-shard.md) | No command showed the shared shard's dead letters | fixed |
| [backup-741](bugs/backup-741-agent-knows-only-replaced-nodes.md) | A standby agent never took over once the nodes that it first met had been replaced | fixed |
| [backup-742](bugs/backup-742-before-publish-is-a-moment-early.md) | `--before-publish` gave the last moment but one | fixed |
| [backup-743](bugs/backup-743-log-cannot-show-the-retained-past.md) | `zonedb log` could not show the retained past | fixed |
| [backup-744](bugs/backup-744-loss-of-every-moment-is-no-gap.md) | No gap was reported when the store lost every moment | fixed |
| [backup-745](bugs/backup-745-staging-load-ends-the-live-job.md) | A load into a staging copy made an interrupted load into the live world double its rows | fixed |
| [backup-746](bugs/backup-746-share-is-not-recorded.md) | A `zonedb share` that takes effect while a node is cut off is never listed | fixed |
| [backup-747](bugs/backup-747-agent-wakes-in-the-expired-log.md) | An agent that wakes from a pause longer than `--keep` reports moments that cannot be restored | fixed |
| [promises-790](bugs/promises-790-branches-and-bytes-count-as-steps.md) | A run with far fewer than a million calls and turns of loops can be rejected for its steps | withdrawn |
| [clients-810](bugs/clients-810-bad-token-charged-at-each-move.md) | The zones of a bad token were charged again at each move | fixed |
| [clients-811](bugs/clients-811-clock-that-runs-ahead.md) | A client whose clock ran 30 s ahead on one connection was refused until it connected again | fixed |
| [clients-812](bugs/clients-812-field-named-constructor.md) | A field named `constructor` got a misleading error | fixed |
| [logic-820](bugs/logic-820-broken-repeating-timer-fails-for-ever.md) | A repeating timer whose arguments no longer fit its handler fails for ever | fixed |
| [calls-821](bugs/calls-821-resent-call-is-unknown-without-a-welcome.md) | A call that has run is answered *unknown* if its next gateway refuses it without a `Welcome` | fixed |
| [calls-822](bugs/calls-822-stopping-gateway-drops-http-calls.md) | A stopping gateway holds new calls over HTTP for seconds, and answers them *unknown* | fixed |
| [queries-823](bugs/queries-823-snapshot-reads-only-256-answering-zones.md) | After a reconnect, a snapshot reads only 256 of the zones that have answered a guest | fixed |
| [checks-830](bugs/checks-830-checks-looser-than-their-promises.md) | Some checks that were changed along with fixes excused more than those fixes needed | fixed |
| [checks-831](bugs/checks-831-waiting-stream-keeps-its-gateway-busy.md) | A stream that waits for a stopped zone can keep its gateway's thread busy | fixed |
| [queries-840](bugs/queries-840-snapshot-shows-a-deleted-newcomer.md) | A snapshot shows a row that its client's call has deleted, if the row had just come to the call's zone | fixed |
| [queries-841](bugs/queries-841-zone-that-was-left-holds-up-snapshots.md) | No snapshot comes while a zone is stopped that the player passed through long ago | fixed |
| [queries-842](bugs/queries-842-old-gift-holds-up-snapshots.md) | A gift that landed long ago holds up snapshots while the zone where that row now is has stopped | fixed |
| [queries-843](bugs/queries-843-new-subscription-holds-up-a-reset.md) | All of a client's subscriptions stand still if it is reset while a new one waits for a stopped zone | fixed |
| [calls-844](bugs/calls-844-snapshot-shows-a-row-that-a-request-deleted.md) | A snapshot shows a row that a request has deleted, if the row had just come to the request's zone | fixed |
| [access-850](bugs/access-850-waiting-connect-hook-keeps-old-roles.md) | An `onConnect` that waits runs with the roles of an earlier JWT | fixed |
| [hooks-851](bugs/hooks-851-swamped-connect-hook-holds-up-the-disconnect-hook.md) | A player whose `onConnect` is swamped is never seen off | fixed |
| [access-852](bugs/access-852-crowded-zone-gets-calls-refused-everywhere.md) | Eighteen calls in one zone make every zone refuse honest large calls | fixed |
| [hooks-853](bugs/hooks-853-wrong-clock-writes-while-a-node-is-away.md) | A node with a wrong clock is given writers again while another node is away | fixed |
| [edges-860](bugs/edges-860-one-slow-row-makes-catching-up-dear.md) | After one row has waited for a stopped zone, a crowd that is behind never catches up | fixed |
| [queries-880](bugs/queries-880-snapshot-waits-for-a-zone-that-sent-nothing.md) | A new subscription waits for a stopped zone that it does not read, although no row is on its way from there | open |
| [backup-890](bugs/backup-890-damaged-origin-counts-as-none.md) | An `origin` that could not be read let a staging copy take the backup | fixed |
| [backup-891](bugs/backup-891-key-minted-again-loses-a-row.md) | After a loss of transactions, a row was deleted because another had the same minted key | fixed |
| [calls-900](bugs/calls-900-first-connection-is-looked-up.md) | A refused call that could not have run was looked up, and could end as unknown | fixed |
| [edges-910](bugs/edges-910-rows-by-key-cost-more-further-behind.md) | A query by keys with a limit costs more the further behind its client is | fixed |
| [edges-911](bugs/edges-911-limit-costs-more-further-behind.md) | An area with an order and a limit costs more the more rows have changed since its client's position | fixed |
| [checks-920](bugs/checks-920-simulated-link-overflows-before-it-is-congested.md) | A simulated link drops messages before it counts as congested | fixed |
| [hooks-930](bugs/hooks-930-wrong-clock-is-handed-its-writers-back.md) | A node that restarts quickly with a wrong clock is handed its writers back | fixed |
| [backup-931](bugs/backup-931-restore-waits-for-a-wrong-clock.md) | `zonedb restore` and `zonedb found` wait for minutes and fail if one node's clock is wrong | fixed |
| [hooks-932](bugs/hooks-932-corrected-clock-has-no-vote.md) | A node whose wrong clock has been corrected has no vote for a day | fixed |
| [queries-960, queries-961](bugs/queries-960-snapshot-lacks-the-rest-of-a-gift.md) | A snapshot lacks its client's gift, if the row that stands for the gift has left its owner | fixed |
| [hooks-990](bugs/hooks-990-jump-after-most-clocks-were-corrected.md) | After most nodes' clocks have been corrected, one node's jump fires timers early | fixed |
| [queries-985](bugs/queries-985-gift-whose-first-row-is-deleted-on-the-way.md) | A snapshot lacks its client's gift, if the row that stands for it is deleted on the way | fixed |
| [promises-980](bugs/promises-980-reset-within-the-retention.md) | A client that is within the retention can be reset | fixed |
| [checks-999](bugs/checks-999-ordered-messages-missing-from-a-record.md) | A test of ordered messages once found fewer taken than committed | partly fixed |
| [calls-1000](bugs/calls-1000-search-misses-a-row-in-transit.md) | While its key's home is stopped, calls to a row that often crosses borders are refused | fixed |
| [calls-1001](bugs/calls-1001-row-outruns-its-calls.md) | Calls and messages never catch a row that leaves each zone as soon as it arrives | fixed |
| [access-1020](bugs/access-1020-lines-that-fade-at-once.md) | One player freezes the views near it in Driftmere, with lines that fade at once | fixed |
| [access-1021](bugs/access-1021-chat-limit-makes-say-slow.md) | Dozens of players get others' short lines refused in Driftmere | fixed |
| [access-1022](bugs/access-1022-reconnecting-renews-the-burst-of-calls.md) | A guest passes its limit on calls by reconnecting | fixed |
| [logic-1040](bugs/logic-1040-a-row-that-is-found-gives-up-its-place.md) | A row that every search finds gives up its place, and its messages wait for its stopped home | fixed |
| [replication-1041](bugs/replication-1041-snapshots-never-finish-over-a-slow-link.md) | Over a link of limited bandwidth a replica's snapshots never finish | fixed |
| [backup-1042](bugs/backup-1042-restore-over-a-slow-link.md) | `zonedb restore` could not finish over a slow link | fixed |
| [replication-1045](bugs/replication-1045-a-cut-link-between-two-writers-strands-rows.md) | One cut link between two zones' writers strands every row that crosses | fixed |
| [replication-1046](bugs/replication-1046-replacing-two-machines-at-once.md) | The runbook for replacing a machine, used on two at once, loses committed calls | partly fixed |
| [replication-1047](bugs/replication-1047-a-new-machine-at-a-drained-address.md) | A new machine at a drained node's address gets no share | fixed |
| [edges-1120](bugs/edges-1120-idle-mirrors-pile-up.md) | One guest can make a gateway mirror the whole world, because idle mirrors are dropped too slowly | fixed |
| [edges-1121](bugs/edges-1121-forged-hello-stalls-a-gateway.md) | A forged `Hello` that names every zone stalls a gateway, and its sender is not charged | fixed |
| [edges-1122](bugs/edges-1122-queue-starves-on-a-late-gateway.md) | On a late gateway, part of a crowd falls ever further behind while the rest keep up | fixed |
| [backup-1140](bugs/backup-1140-verify-ignores-damaged-origin.md) | `zonedb backup verify` passed a backup whose `origin` was damaged | fixed |
| [replication-1160](bugs/replication-1160-shared-tables-never-copied-over-a-slow-link.md) | Over a slow link a node never gets its copy of the shared tables | fixed |
| [replication-1161](bugs/replication-1161-border-snapshots-flood-a-slow-link.md) | Snapshots of the rows near borders flood a slow link for ever | fixed |
| [checks-1180](bugs/checks-1180-test-counts-the-attacker-as-honest.md) | A test of endless scripts failed now and then, because it counted the attacker among the honest players | fixed |
| [logic-1200](bugs/logic-1200-free-steps-let-guests-hold-a-node.md) | With no steps charged for bytes or the log, a few guests get bystanders' calls refused | fixed |
| [logic-1201](bugs/logic-1201-tick-changed-tables-before-the-upgrade.md) | A row is ticked twice in one period if its tick went to another table before the upgrade | fixed |
| [backup-1220](bugs/backup-1220-standby-exits-after-a-loss-of-data.md) | A standby agent exited when its own world accepted a loss of data | fixed |
| [backup-1221](bugs/backup-1221-loss-before-a-start-over-is-no-gap.md) | No gap was reported for lost objects from before the agent started over | fixed |
| [backup-1222](bugs/backup-1222-gap-for-a-lost-game-ends-early.md) | The gap for a lost game ended too early | fixed |
| [calls-1240](bugs/calls-1240-zone-tick-outruns-calls.md) | Calls can miss a row that a zone's tick sends on as soon as it arrives | fixed |
| [calls-1980](bugs/calls-1980-waited-calls-starve-their-row.md) | Calls that had waited for their row held off its timers and messages | fixed |
| [calls-2100](bugs/calls-2100-writes-in-place-keep-a-row-walking.md) | Calls that only write in place kept a row walking, and so held off its timers | fixed |
| [calls-1981](bugs/calls-1981-messages-to-itself-hold-off-timers.md) | A row that moves by messages to itself fires none of its timers until it stops | fixed |
| [calls-2481](bugs/calls-2481-walker-still-fires-no-timer.md) | A row that moves by messages to itself could still fire none of its own timers | fixed |
| [calls-3000](bugs/calls-3000-admission-waits-for-a-slow-move.md) | A player's admission waits for a move that takes seconds | fixed |
| [calls-2900](bugs/calls-2900-slow-hops-use-up-a-calls-time.md) | A call is refused while slow shards are still leading it to its row | fixed |
| [calls-2482](bugs/calls-2482-timer-starves-messages.md) | On slow disks, a timer that gave its row away held off that row's messages | fixed |
| [checks-1241](bugs/checks-1241-deposed-twin-counts-as-leader.md) | The simulator took a deposed twin for a leader while its group was between two others | fixed |
| [replication-1260](bugs/replication-1260-a-directory-behind-its-nodes-map.md) | A directory that has lost commits makes changes that no node takes | fixed |
| [backup-1280](bugs/backup-1280-waiting-agent-reports-nothing.md) | An agent that waited for a replica served no age, and told `zonedb status` nothing | fixed |
| [backup-1281](bugs/backup-1281-search-reads-every-missing-segment.md) | A look for lost objects asked the store for every missing segment | fixed |
| [backup-1840](bugs/backup-1840-unreadable-object-stops-every-restore.md) | An object that could not be read stopped every restore, and the status said that the backup was current | fixed |
| [backup-1841](bugs/backup-1841-time-early-in-a-gap-is-not-refused.md) | `--at` took a time in the first 10 s of a gap | fixed |
| [backup-1842](bugs/backup-1842-start-without-origin-reads-every-missing-segment.md) | Without `origin`, an agent that started asked the store for every missing segment | fixed |
| [backup-1843](bugs/backup-1843-share-ignores-the-sign-of-zero.md) | `zonedb share` took -0.0 for 0.0, and kept the old value | fixed |
| [calls-1300](bugs/calls-1300-exchanges-that-wait-for-gifts-take-all-room.md) | One caller's exchanges that wait for gifts take all of a zone's room for parked messages | fixed |
| [calls-1301](bugs/calls-1301-acknowledgements-rescan-waiting-exchanges.md) | Every acknowledgement rescans all the exchanges that wait for gifts | fixed |
| [queries-1302](bugs/queries-1302-later-subscription-delays-earlier-ones.md) | A new subscription makes earlier ones wait for later gifts | fixed |
| [edges-1320](bugs/edges-1320-last-chance-is-cut-short.md) | An edge took a player from a working gateway back to the one that had kept it waiting | fixed |
| [edges-1321](bugs/edges-1321-reconnect-that-cannot-help.md) | An edge closed a client every 20 s for a clock that was not wrong | fixed |
| [calls-1460](bugs/calls-1460-pause-starves-a-message.md) | A row's message to itself does not run while the row is being called | fixed |
| [calls-1461](bugs/calls-1461-pauses-add-up.md) | Pauses of a row add up, and delay timers that move nothing | fixed |
| [calls-1462](bugs/calls-1462-pause-holds-off-timers.md) | A player who steps to and fro over a border keeps all its timers from firing | fixed |
| [edges-1340](bugs/edges-1340-costly-crowd-gets-bystanders-refused.md) | A crowd with costly queries gets a gateway's bystanders delayed and refused | fixed |
| [hooks-1360](bugs/hooks-1360-one-machine-outvotes-the-others.md) | One wrong machine with several nodes makes nodes with right clocks go by its time | fixed |
| [hooks-1361](bugs/hooks-1361-old-readings-put-the-time-back.md) | With all clocks right, old readings put a node's time back, and timers fire early | fixed |
| [hooks-1362](bugs/hooks-1362-last-wrong-clock-keeps-its-time.md) | After two of three clocks are corrected, the third keeps its wrong time and fires timers early | fixed |
| [replication-1400](bugs/replication-1400-a-snapshot-is-joined-from-two-encodings.md) | A follower joins pieces of two encodings of a snapshot, and loses committed rows | fixed |
| [replication-1401](bugs/replication-1401-a-detour-outlives-its-cut.md) | A detour outlives its cut, and strands rows if it is cut in its turn | fixed |
| [replication-1480](bugs/replication-1480-one-override-undoes-another.md) | Giving up two former folders one at a time locks the operator out of the override | fixed |
| [logic-1481](bugs/logic-1481-walker-ends-a-pass.md) | In an upgraded world, a player who walks in makes a zone drop the rest of a pass at its next failover | fixed |
| [replication-1482](bugs/replication-1482-a-lost-map-that-comes-late.md) | A lost map that arrives after the override leaves two maps with one version | fixed |
| [replication-1483](bugs/replication-1483-one-empty-replacement-and-one-old-copy.md) | One empty replacement and one from an old copy lose committed calls | fixed |
| [calls-1520](bugs/calls-1520-waiting-exchanges-get-others-refused.md) | A few guests' exchanges that wait for gifts get honest callers refused between healthy zones | fixed |
| [logic-1582](bugs/logic-1582-periods-of-deleted-rows-fill-memory.md) | In an upgraded world, zones keep a record of every deleted row that has crossed a border | fixed |
| [logic-1583](bugs/logic-1583-walker-ends-an-unpublished-ticks-pass.md) | A player who walks while a tick is unpublished still ends that tick's pass | fixed |
| [replication-1600](bugs/replication-1600-an-old-override-gives-up-later-folders.md) | An override from an earlier outage gives up former folders in a later one | fixed |
| [replication-2000](bugs/replication-2000-an-early-override-escapes-the-refusal.md) | An override just after the replacements start is not refused for the nodes that are away | fixed |
| [replication-2001](bugs/replication-2001-a-former-folder-brings-a-second-map.md) | A former folder that is put back after the directory's override brings a second map | fixed |
| [replication-2002](bugs/replication-2002-a-crash-ends-the-doubt-about-a-copy.md) | An old copy that crashes just after its takeover is taken for the latest folder | fixed |
| [replication-2121](bugs/replication-2121-moved-node-hears-itself.md) | A node that moved at its first start after release 0.1 took itself for a copy | fixed |
| [hooks-1580](bugs/hooks-1580-suspension-is-taken-for-a-jump.md) | After a suspension, nodes with right clocks go by silent machines' old readings | fixed |
| [hooks-1581](bugs/hooks-1581-slow-network-makes-a-clock-wrong.md) | A slow network makes a clock that is within the tolerance a `WRONG CLOCK` for good | fixed |
| [queries-1640](bugs/queries-1640-a-frame-searches-for-ever.md) | A stream whose query reads a column through another row searches for ever, and sends no further frame | fixed |
| [hooks-1680](bugs/hooks-1680-miscounted-suspension-passes-for-true-time.md) | A suspension that the operating system miscounts passes for true time, and timers fire early | fixed |
| [hooks-2020](bugs/hooks-2020-one-stale-clock-overrules-a-right-one.md) | After a suspension, a node with a right clock takes the time of one stale clock | fixed within the fault model |
| [hooks-2021](bugs/hooks-2021-directorys-node-stops-waiting-for-the-time.md) | With one replica, the directory's node stops waiting for the time after 3 s | fixed |
| [hooks-2022](bugs/hooks-2022-a-tie-ends-the-wait-for-the-time.md) | A node that waits for the time takes its own wrong clock when the one machine that it hears restarts | fixed |
| [hooks-2023](bugs/hooks-2023-zones-wait-for-the-time.md) | After a leap of its clock, a node's zones wait for machines that they do not use | part of the fault model |
| [hooks-2120](bugs/hooks-2120-two-wrong-clocks-confirm-each-other.md) | Two clocks of six that jump alike confirm each other, and timers fire early | fixed within the fault model |
| [hooks-2170](bugs/hooks-2170-a-dead-witness-prevents-a-vote.md) | A machine that was down kept a wrong clock from being outvoted | fixed |
| [hooks-2171](bugs/hooks-2171-restarted-node-takes-overruled-clocks.md) | A node that restarts while the directory is down can take the time of two overruled clocks | fixed within the fault model |
| [hooks-2360](bugs/hooks-2360-a-dead-neighbour-prevents-a-vote.md) | A neighbouring zone's machine that is down keeps a wrong clock from being outvoted | fixed |
| [hooks-2361](bugs/hooks-2361-wrong-clocks-are-most-of-a-few.md) | Wrong clocks can be most of the few that a node hears | fixed within the fault model |
| [hooks-2450](bugs/hooks-2450-a-node-that-starts-ignores-two-right-clocks.md) | A node that started with a wrong clock ignored the two right clocks that it heard | fixed |
| [hooks-2452](bugs/hooks-2452-dead-machines-stop-every-live-zone.md) | With right clocks, dead machines stopped every live zone after a suspension | fixed |
| [replication-1700](bugs/replication-1700-a-damaged-timestamp-stops-a-writer.md) | A damaged logical timestamp from another server stops a zone's writer | fixed |
| [replication-2401](bugs/replication-2401-damaged-envelope-timestamp.md) | A damaged timestamp in an envelope or an acknowledgement overflowed in a zone's writer | fixed |
| [logic-1960](bugs/logic-1960-timer-of-a-request-cannot-be-cancelled.md) | A timer cannot be cancelled after a publish has turned its handler into a request | fixed |
| [access-1961](bugs/access-1961-new-provider-key-is-refused-for-good.md) | A JWT that a provider's new key has signed can be refused for good | fixed |
| [backup-1962](bugs/backup-1962-restore-into-a-finished-load.md) | A load that has finished cannot be resumed in a world that is restored to its middle | fixed |
| [backup-1964](bugs/backup-1964-resumed-load-cannot-write-its-record.md) | A load that was resumed in a restored world began anew if it could not write `FILE.resume` | fixed |
| [queries-1963](bugs/queries-1963-slow-catching-up-fetches-mirrors-again.md) | A gateway that is short of processor time takes minutes to catch up with a large owner's moves | partly fixed |
| [queries-2631](bugs/queries-2631-snapshot-of-a-restless-owner.md) | The first snapshot of a restless owner's rows is put off again and again | fixed |
| [checks-2210](bugs/checks-2210-a-burst-is-shed-on-a-busy-machine.md) | A test of a stopped zone failed on a busy machine, because a part of its burst was shed | fixed |
| [checks-1900](bugs/checks-1900-a-tests-port-is-in-use.md) | A server in a test cannot listen on the port that was reserved for it | fixed |
| [edges-1920](bugs/edges-1920-stopping-gateway-closes-idle-clients.md) | A stopping gateway closed its idle direct clients at once | fixed |
| [clients-1820](bugs/clients-1820-use-query-reads-its-arguments-late.md) | `useQuery` subscribes with what its arguments hold later | fixed |
| [clients-1821](bugs/clients-1821-a-publish-counts-old-plans.md) | A publish fails a subscription for a limit that neither game's queries pass | fixed |
| [access-1822](bugs/access-1822-offers-that-replace-each-other.md) | One guest freezes a Wolfmarch player's game with offers that replace each other | fixed |
| [clients-1823](bugs/clients-1823-dev-does-not-try-again.md) | `zonedb dev` says "Save to try again", but saving the same text tries nothing | fixed |
| [queries-1800](bugs/queries-1800-a-lost-query-resets-the-others.md) | A publish that takes one query away resets the client's other queries | fixed |
| [checks-1940](bugs/checks-1940-audit-no-longer-makes-a-row-forget.md) | The full audit exited with 2, because its fast clocks no longer made a row forget | fixed |
| [checks-1941](bugs/checks-1941-audits-flood-is-only-throttled.md) | The full audit exited with 2, because its flood was throttled before it could overload a zone | fixed |
| [backup-1901](bugs/backup-1901-mended-row-follows-a-former-owner.md) | After a restore has mended a world, a row can be sent after its former owner | fixed |
| [backup-2520](bugs/backup-2520-mended-row-stays-behind-its-owner.md) | After a restore had mended a world, a row could stay in another zone than its owner | fixed |
| [backup-2400](bugs/backup-2400-doubled-row-follows-another-owner.md) | In a running world, a doubled row was sent after the owner of its other copy | fixed |
| [checks-1942](bugs/checks-1942-another-program-takes-the-audits-port.md) | The audit reports a broken promise if another program takes a stopped server's port | fixed |
| [hooks-2080](bugs/hooks-2080-held-welcome-gets-healthy-calls-refused.md) | A wait for the `Welcome` got calls to a healthy, slow zone refused | fixed |
| [hooks-1943](bugs/hooks-1943-held-welcome-delays-a-refusal.md) | A call that had waited for its `Welcome` was refused after up to 3 s | fixed |
| [clients-2081](bugs/clients-2081-variant-ignores-getters.md) | The TypeScript client sent a variant's default for a field that a getter returns | fixed |
| [clients-2040](bugs/clients-2040-use-query-ignores-getters-of-objects.md) | `useQuery` ignores an argument that a class's getter returns, if that is an object or a list | fixed |
| [access-2041](bugs/access-2041-making-room-takes-quadratic-memory.md) | After an upgrade of Wolfmarch, a player who was buried in offers gets nobody else's | fixed |
| [queries-2042](bugs/queries-2042-a-query-removed-while-away-resets-the-others.md) | A client that is away while a publish removes one of its queries is reset in all of them | fixed |
| [queries-2390](bugs/queries-2390-forced-frame-skips-a-change-between-two-of-a-list.md) | A forced frame skips a row's change from between two changes of the list that names it | fixed |
| [backup-2060](bugs/backup-2060-partial-outage-loses-the-buffer.md) | A passing outage of part of the store made the agent throw away its buffer | fixed |
| [backup-2061](bugs/backup-2061-unreadable-game-is-not-reported.md) | A game that stayed unreadable was not reported, and the agent started over at every look | fixed |
| [backup-2062](bugs/backup-2062-purge-of-a-dropped-copy.md) | After a restore had mended a world, the purge of a dropped copy deleted the living row | fixed |
| [backup-2063](bugs/backup-2063-deleted-copy-displaces-the-living-one.md) | Mending kept the deleted copy of a doubled row, and dropped the living one | fixed |
| [backup-2064](bugs/backup-2064-unreadable-segment-hides-used-keys.md) | A restore that could not read the end of the log could mint the old world's keys | fixed |
| [backup-2190](bugs/backup-2190-unconfirmed-release-doubles-a-load.md) | A load that had failed at its release made its rows twice in a restored world | fixed |
| [backup-2200](bugs/backup-2200-unconfirmed-job-displaces-a-held-one.md) | Another world's unconfirmed load displaced the one that a restored world held | fixed |
| [backup-2201](bugs/backup-2201-second-restore-doubles-a-load.md) | A load that failed at its release makes its rows twice in a second restored world | fixed |
| [backup-2202](bugs/backup-2202-killed-load-swallows-the-next.md) | A load that is killed just after it reports success swallows the next load of its file | fixed |
| [backup-2191](bugs/backup-2191-released-parts-are-forgotten.md) | A load that failed at its release can make rows twice after a thousand other loads and a restore | fixed |
| [backup-2340](bugs/backup-2340-restored-world-holds-no-job.md) | A world that was restored to the middle of a load could hold no job, and made its rows twice | fixed |
| [backup-2342](bugs/backup-2342-unrelated-world-finishes-the-job.md) | A load into an unrelated world made an unfinished load double its rows after a restore | fixed |
| [backup-2370](bugs/backup-2370-resumed-load-skips-lost-rows.md) | A load that had failed at its end did not make the rows that its world had lost since | fixed |
| [backup-2371](bugs/backup-2371-interrupted-rerun-hides-the-job.md) | A load that was interrupted again in a restored world made its rows twice after a second restore | fixed |
| [backup-2140](bugs/backup-2140-missed-release-swallows-a-later-load.md) | After a zone had missed the end of a load, a restored world skipped a deliberate load of that file | fixed |
| [backup-2141](bugs/backup-2141-concurrent-loads-overwrite-their-record.md) | Loads of one file into several worlds at once overwrote each other's lines in `FILE.resume` | fixed |
| [backup-2443](bugs/backup-2443-record-of-a-load-is-not-synced.md) | A power cut could lose the record of a load in `FILE.resume` | fixed |
| [checks-2410](bugs/checks-2410-planted-fault-trips-another-check.md) | A good run of the audit can fail, because a planted fault breaks two promises | fixed |
| [calls-2490](bugs/calls-2490-call-passes-for-a-run-of-the-zone.md) | A call or a request to one of the last keys escaped two limits | fixed |
| [calls-2491](bugs/calls-2491-birth-ahead-ties-a-row-for-30-s.md) | A caller who dates its calls ahead ties a row to its last zone for 30 s | open |
| [replication-2492](bugs/replication-2492-follower-before-its-disk-has-synced.md) | A refilled replica counted as a follower before its disk had synced | fixed |
| [logic-2411](bugs/logic-2411-endless-start-hook-runs-twice.md) | A start hook that ran out of time did so twice in every zone | fixed |
| [logic-2412](bugs/logic-2412-first-tries-take-the-whole-thread.md) | The first tries of a slow start hook take a node's whole thread | partly fixed |
| [backup-2343](bugs/backup-2343-share-matches-too-early.md) | `zonedb share` said that the tables matched, and an interrupted change then overwrote them | fixed |
| [backup-2460](bugs/backup-2460-marks-stall-a-slow-directory.md) | The backup's marks kept a slow directory stalled, so a dead gateway's players never went offline | fixed |
| [backup-2344](bugs/backup-2344-publish-running-already-too-early.md) | `zonedb publish` said that the game was running, and an interrupted publish then replaced it | fixed |
| [queries-2346](bugs/queries-2346-gateway-joins-two-histories.md) | After an accepted loss of data, a running gateway serves a mix of two histories | fixed |
| [queries-2345](bugs/queries-2345-gateway-aborts-after-a-loss.md) | A gateway aborts after an accepted loss of data | fixed |
| [queries-2420](bugs/queries-2420-token-of-lost-transactions-is-believed.md) | A token of lost transactions is believed if another of its zones has gone on | fixed |
| [backup-2421](bugs/backup-2421-node-keeps-lost-shared-tables.md) | Zones read a version of the shared tables that the shared shard has lost | fixed |
| [queries-2470](bugs/queries-2470-forged-floor-stalls-a-gateway.md) | One hello with a forged floor stalled a gateway for seconds | fixed |
| [queries-2471](bugs/queries-2471-forced-frame-skips-a-key-named-in-passing.md) | A forced frame skipped the changes of a key that a list named in passing | fixed |
| [queries-2632](bugs/queries-2632-change-at-the-timestamp-of-a-crossing.md) | A change with the timestamp of a centre's crossing is sent as an entry | fixed |
| [queries-2640](bugs/queries-2640-floor-hides-a-short-history.md) | A floor hides that a named row cannot be traced back | fixed |
| [queries-2641](bugs/queries-2641-oracle-disagrees-on-owned-rows.md) | The oracle disagrees with some frames of owned rows | fixed |
| [queries-2642](bugs/queries-2642-oracle-expects-a-later-end.md) | The oracle expects a later end of some frames in a crowd | fixed |
| [queries-2950](bugs/queries-2950-owners-event-comes-twice.md) | An owner's event is sent twice | fixed |
| [calls-2550](bugs/calls-2550-http-call-with-a-slow-first-step.md) | A call over HTTP with a slow first step was closed before its 504 | fixed |
| [checks-2413](bugs/checks-2413-flipped-seals-use-up-a-rate.md) | The test of doctored tokens used up its own player's subscriptions | fixed |
| [checks-2560](bugs/checks-2560-l3-forgets-a-query-that-was-given-up.md) | The check of L3 blames a stream whose client gave up the query that touched a stopped zone | fixed |
| [calls-2581](bugs/calls-2581-message-reorders-throttled-timers.md) | A message could change the order of one payer's throttled timers | fixed |
| [logic-2580](bugs/logic-2580-idle-zone-takes-a-new-tick-for-old.md) | After an upgrade, an idle zone took a newly published tick for an old one | fixed |
| [queries-2590](bugs/queries-2590-long-list-is-decoded-at-every-step.md) | An honest resume stalled a gateway, if a long list aimed its query | fixed |
| [hooks-2570](bugs/hooks-2570-slow-directory-stops-disconnect-hooks.md) | While the directory's syncs take seconds, a dead gateway stops `onDisconnect` | fixed |
| [hooks-2571](bugs/hooks-2571-overruled-node-waits-after-a-suspension.md) | After a suspension, a node whose wrong clock was overruled can stop its zones until that clock is corrected | part of the fault model |
| [replication-2572](bugs/replication-2572-slow-disks-elect-no-writer.md) | If all disks of the directory or of an idle shard turn slow, it can be left without a writer | fixed |
| [edges-2620](bugs/edges-2620-client-does-not-catch-up-in-one-seed.md) | In one simulated run, a client had not caught up 28 s after the last fault | open |
| [edges-3000](bugs/edges-3000-slow-edge-keeps-its-clients.md) | An edge on a slow host keeps all its clients | fixed |
| [regions-2](bugs/regions-2-new-writer-forgets-a-share.md) | The directory's next writer forgets a share that has just been lowered | fixed |
| [checks-2621](bugs/checks-2621-old-connection-is-closed-before-its-kick.md) | The test of a kick failed if the higher connection closed the lower first | fixed |
| [replication-2630](bugs/replication-2630-absent-founder-counts-as-a-lost-disk.md) | A shard waits after one bad disk, if one of its founders has yet to start | fixed |
| [replication-2790](bugs/replication-2790-stop-outlives-its-witness.md) | After a slow shutdown, one lost or moved folder needs an operator | open |
| [replication-2633](bugs/replication-2633-some-simulated-worlds-stay-stopped.md) | Some simulated worlds stay stopped | fixed |
| [queries-3001](bugs/queries-3001-needless-reset-after-an-outage.md) | A needless snapshot after an outage longer than the retention | open |
| [backup-2990](bugs/backup-2990-stop-waiting-forks-the-history.md) | `stop-waiting` can make a backup count as forked, although the named nodes have come back | partly fixed |
| [x-agent-stays-with-an-old-clock](bugs/x-agent-stays-with-an-old-clock.md) | The backup stands still while its agent reaches a node that has an earlier logical clock | fixed |
| [access-3000](bugs/access-3000-first-slices-exhaust-a-gateway.md) | The first slices of many snapshots use up a gateway's memory | fixed |
| [leads-22](bugs/leads-22-large-jwt-cannot-call-over-http.md) | A large JWT cannot make a call over HTTP | fixed |
| [manual-39](bugs/manual-39-load-cannot-be-finished-after-a-migration.md) | A load cannot be finished after a migration of its table | partly fixed |
| [x-checker-unmigrated](bugs/x-checker-demands-an-unmigrated-value.md) | The checker demands a value that M2 forbids | partly fixed |
| [x-revived-word](bugs/x-revived-word-old-disk-revives-a-name.md) | A disk that went back revived the naming of a running node, and calls were lost | fixed |
| [x-forgotten-vote](bugs/x-forgotten-vote-in-a-swap.md) | A vote that two lost disks had forgotten let an old writer commit | fixed |
| [x-early-answer](bugs/x-early-answer-unchecked-disk-vouches.md) | A disk that was about to be doubted vouched for one that had gone back unnoticed | fixed |
| [x-altered-token](bugs/x-altered-token-skips-the-lease.md) | A query that was put into an authentic token got its snapshot without the lease | fixed |
| [x-stale-former-name](bugs/x-stale-former-name.md) | A former name led to another column that had taken its column's id | fixed |
| [x-slow-own-gateway](bugs/x-slow-own-gateway.md) | An edge that left a slow gateway twice took it for broken | fixed |
| [x-changing-writers](bugs/x-changing-writers.md) | Dead gateways counted as running while the directory kept changing writers | fixed |
| [x-sent-away-for-a-verdict](bugs/x-sent-away-for-a-verdict.md) | In one seed, an edge sent a client away although a gateway was usable | fixed |
| [x-handed-over-without-a-verdict](bugs/x-handed-over-without-a-verdict.md) | A hand-over disconnects a player whose verdict is outstanding | fixed |
| [x-slow-backlog](bugs/x-slow-backlog-outlasts-the-healing-limit.md) | After a long outage, two simulated worlds take over 28 s to work off their backlog | open |
| [x-undo-runbook](bugs/x-undo-runbook-stops-at-a-migration.md) | "Undo a bad publish" cannot be followed if the bad version migrated | fixed |
| [x-lone-result](bugs/x-lone-result.md) | A redefined result is dropped although it holds up nothing | fixed |
| [x-publish-returns-early](bugs/x-publish-returns-early.md) | A subscription just after a publish can get rows from before its migration | fixed |
| [x-login-wave-waits](bugs/x-login-wave-waits.md) | Newcomers in a wave of logins wait for over 20 s | open |
| [x-cut-in-a-calm-time](bugs/x-cut-in-a-calm-time.md) | The simulator sees a stream cut with no overload struck | fixed |
| [x-closing-dated-by-its-stamp](bugs/x-closing-dated-by-its-stamp.md) | A backup's moment can have an empty transaction that was made later | open |
| [x-seed-15](bugs/x-seed-15.md) | One seed once broke R2 | closed |
| [x-sweep-c8](bugs/x-sweep-c8.md) | Four new seeds leave calls unrefused or a node unready | fixed |
| [x-manual-limits](bugs/x-manual-limits.md) | The engine falls short of five guarantees as they are worded | partly fixed |
| [x-stall-told-earlier](bugs/x-stall-told-earlier.md) | One seed breaks ST1, although its client was told of the stall | fixed |
| [x-backlog-behind-a-stopped-zone](bugs/x-backlog-behind-a-stopped-zone.md) | The checker blamed frames that waited behind an excused one | fixed |
| [x-version-dies-with-its-node](bugs/x-version-dies-with-its-node.md) | A running zone refused calls, because no running node had its version of the shared tables | partly fixed |
| [x-resume-is-not-told-of-its-stall](bugs/x-resume-is-not-told-of-its-stall.md) | A resume waited for a stopped zone and got no `Stalled` | fixed |
| [x-new-mirror-forgets-a-stall](bugs/x-new-mirror-forgets-a-stall.md) | A stall was told late, or called off, when a stopped zone's mirror was made anew | fixed |
| [x-token-stays-before-a-lull](bugs/x-token-stays-before-a-lull.md) | A client that resumed kept a token from before transactions that no shard remembers | fixed |
| [x-gateway-keeps-a-corrected-time](bugs/x-gateway-keeps-a-corrected-time.md) | After all clocks were set back, a gateway turned players away | fixed |
| [x-checker-forgets-a-shared-read](bugs/x-checker-forgets-a-shared-read.md) | The checker blamed a refusal that the shared shard had caused | fixed |
| [x-overlapping-rollbacks](bugs/x-overlapping-rollbacks.md) | The simulator's operator forgot a rollback that was noticed during another | fixed |
| [x-disaster-outlasts-its-proof](bugs/x-disaster-outlasts-its-proof.md) | The simulator's operator went on suspecting a disk that had caught up | fixed |
| [x-socket-seems-full](bugs/x-socket-seems-full.md) | The simulator can report a needless reset of a client that was late | fixed |
| [x-member-listed-twice](bugs/x-member-listed-twice.md) | A client that was listed twice in one group got its changes twice | fixed |
| [x-empty-frame-for-a-hidden-step](bugs/x-empty-frame-for-a-hidden-step.md) | A view got an empty frame for each step of a row whose column it read | fixed |
