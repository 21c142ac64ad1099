# Alert rules for one zonedb cluster. A `critical` alert means that players are affected or that data is at risk.
# Each `runbook` is a section of zonedb's documents. alerts.test.yml tests every rule.
groups:
  - name: zonedb-availability
    rules:
      - alert: ZonedbServerDown
        expr: up{job=~"zonedb-.+"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A server does not answer."
          description: "Start it again. One more failure may stop a zone."
          runbook: docs/operating/repair.md#servers-that-stop

      # A node that is cut off sees a stopped world, so all that check must agree.
      - alert: ZonedbPlayersAffected
        expr: min by (check) (zonedb_check_failing{check=~"stalled|no_writer|no_gateway|migration"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Some players cannot play ({{ $labels.check }})."
          description: "Run `zonedb status`, which gives the reason."
          runbook: docs/operating/monitor.md#status

      - alert: ZonedbCheckFailing
        expr: max by (check) (zonedb_check_failing) == 1
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "`zonedb status --check` keeps failing ({{ $labels.check }})."
          description: "Run `zonedb status`, which gives the reason. Take no machine away meanwhile."
          runbook: docs/operating/monitor.md#status

      - alert: ZonedbClusterUnchecked
        expr: absent(zonedb_checks_cluster == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No node of the directory answers, so nothing checks the cluster."
          description: "Run `zonedb status`, and bring back the nodes that it names."
          runbook: docs/operating/monitor.md#status

      - alert: ZonedbShardStalled
        expr: zonedb_shard_stalled_seconds > 10
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.shard }} has work and is not committing it ({{ $labels.cause }})."
          description: "Run `zonedb status`, which gives the reason."
          runbook: docs/operating/stopped-shards.md#find-the-cause

      - alert: ZonedbClientsStalled
        expr: zonedb_gateway_stalled_connections > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Clients are waiting for a shard that has no majority."
          description: "Run `zonedb status`, and bring back the nodes that it names."
          runbook: docs/operating/repair.md#servers-that-stop

      - alert: ZonedbEdgeCutOff
        expr: zonedb_edge_usable_gateways == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "An edge can use no gateway, and turns its clients away."
          description: "Look at its network and its log."
          runbook: docs/operating/repair.md#servers-that-stop

      - alert: ZonedbCallsRefused
        expr: rate(zonedb_gateway_refusals_total[5m]) / rate(zonedb_gateway_calls_total[5m]) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A gateway refuses over 5% of its calls."
          description: "Run `zonedb status`, which names the heaviest players and zones."
          runbook: docs/operating/monitor.md#overload

      - alert: ZonedbMemoryLow
        expr: zonedb_memory_available_bytes / zonedb_memory_limit_bytes < 0.1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A server has under a tenth of its machine's or container's memory left."
          description: "Add memory or servers before it is killed. `zonedb status` shows what each server has."
          runbook: docs/operating/monitor.md#memory

      - alert: ZonedbHistoryOverBudget
        expr: zonedb_gateway_history_bytes > 1.25 * zonedb_gateway_history_budget_bytes
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A gateway needs more history than its budget has room for."
          description: "Add gateways, or raise --history-memory."
          runbook: docs/operating/monitor.md#memory

      - alert: ZonedbReplicasRecovering
        expr: zonedb_recovering_replicas > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A restarted node has not caught up, perhaps because it waits for another."
          description: "Run `zonedb status`, which says for whom it waits."
          runbook: docs/operating/stopped-shards.md#a-machine-is-gone

      - alert: ZonedbFrequentElections
        expr: rate(zonedb_elections_started_total[2m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A node keeps standing for election."
          description: "Look for a failing network, or a machine that is short of processors."
          runbook: docs/operating/monitor.md#servers

      - alert: ZonedbFrequentFailovers
        expr: rate(zonedb_edge_failovers_total[2m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "An edge keeps moving clients off gateways that fall silent."
          description: "Look for a gateway that is short of processors, or for lost packets."
          runbook: docs/operating/monitor.md#servers

  - name: zonedb-storage
    rules:
      - alert: ZonedbDiskFailed
        expr: zonedb_disk_failed == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A node's disk is full or failing."
          description: "Make room, or replace the disk."
          runbook: docs/operating/repair.md#disks

      - alert: ZonedbClockUnconfirmed
        expr: zonedb_clock_confirmed == 0 and zonedb_replicas > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A node may not write by its clock, because other clocks do not confirm its own."
          description: "`zonedb status` says why. Do not restart the node before its clock is right."
          runbook: docs/operating/stopped-shards.md#a-clock-is-wrong

      - alert: ZonedbDiskDamaged
        expr: zonedb_disk_damaged == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "A node has damaged files that it has not written again."
          description: "Make room, or replace the disk."
          runbook: docs/operating/repair.md#disks

      - alert: ZonedbDiskLosesData
        expr: increase(zonedb_damage_found_total[1h]) > 0 or zonedb_started_damaged == 1
        labels: { severity: warning }
        annotations:
          summary: "A node's disk has lost what was written to it."
          description: "Replace the disk."
          runbook: docs/operating/repair.md#disks

  - name: zonedb-latency
    rules:
      - alert: ZonedbSlowCommits
        expr: histogram_quantile(0.99, rate(zonedb_commit_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of commits is over 100 ms."
          description: "Look at the disks, and at the network between nodes."
          runbook: docs/operating/monitor.md#servers

      - alert: ZonedbSlowFrames
        expr: histogram_quantile(0.99, rate(zonedb_gateway_delivery_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of a change's wait for its frame is over 250 ms."
          description: "Add gateways, or edges if those are busy."
          runbook: docs/operating/grow-and-shrink.md#add-a-server

      - alert: ZonedbWriterOverloaded
        expr: rate(zonedb_overloaded_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A node refuses its heaviest callers."
          description: "Run `zonedb status`, which names the heaviest players and zones."
          runbook: docs/operating/monitor.md#overload
      - alert: ZonedbWorldFull
        expr: sum(zonedb_edge_logins_waiting) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The world is full, and newcomers wait in the queue of logins."
          description: "Add gateways if `zonedb_gateway_full_threads` is above 0 and the nodes have time, and otherwise nodes or edges."
          runbook: docs/operating/monitor.md#the-queue-of-logins

  - name: zonedb-game
    rules:
      - alert: ZonedbDeadLetters
        expr: sum(zonedb_dead_letters) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The game has sent messages that nobody would take."
          description: "Read them with `zonedb dead-letters`, and clear them once they are dealt with."
          runbook: docs/operating/monitor.md#the-game

      - alert: ZonedbSlowFunction
        expr: zonedb_throttled_functions > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "One of the game's functions is slow, and is being throttled."
          description: "The node's log names the function and its zone."
          runbook: docs/operating/monitor.md#the-game

      - alert: ZonedbTroubledTick
        expr: zonedb_troubled_ticks > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "One of the game's ticks fails or runs late, or a timer or reply waits."
          description: "Run `zonedb status`, which names the function and its zone."
          runbook: docs/operating/monitor.md#the-game

  - name: zonedb-secrets
    rules:
      - alert: ZonedbSecretsFileRefused
        expr: zonedb_secrets_refused == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A server has refused its secrets file, and keeps its old secrets."
          description: "Its log says why. Correct the file before the server restarts."
          runbook: docs/operating/secure.md#rotate-a-secret

      - alert: ZonedbSecretsDiffer
        expr: max by (job) (zonedb_secrets_version) != min by (job) (zonedb_secrets_version)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Servers of one kind have different versions of the secrets file."
          description: "Finish this step of the rotation before you begin the next."
          runbook: docs/operating/secure.md#rotate-a-secret

      - alert: ZonedbWrongSecret
        expr: rate(zonedb_link_refusals_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A node keeps refusing connections, as it does for a wrong secret."
          description: "Its log has the address. Look for a server that a rotation has left behind, or for an intruder."
          runbook: docs/operating/secure.md#a-leaked-secret

  - name: zonedb-backup
    rules:
      - alert: ZonedbBackupBehind
        expr: min(zonedb_backup_age_seconds) > 30
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The newest moment that can be restored is over 30 s old."
          description: "See that the backup agent runs, and that it can reach its store. `zonedb status` and its log say what it waits for, or why it stopped."
          runbook: docs/operating/backup.md#watch-the-backup

      - alert: ZonedbBackupMissing
        expr: absent(zonedb_backup_age_seconds)
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "No server knows of a backup."
          description: "Start `zonedb backup run`. Remove this rule if the world needs no backup."
          runbook: docs/operating/backup.md#start-a-backup

      - alert: ZonedbBackupGap
        expr: max(increase(zonedb_backup_gaps_total[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "The backup has a gap, to which the world cannot be restored."
          description: "Run `zonedb backup verify`, and find out why the agent fell behind."
          runbook: docs/operating/backup.md#watch-the-backup

      - alert: ZonedbBackupForked
        expr: max(zonedb_backup_forked) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The backup's history forks, so a restore needs --timeline."
          description: "Run `zonedb backup verify`, which lists the timelines, and delete those of any copy of the world."
          runbook: docs/operating/backup.md#timelines

      - alert: ZonedbBackupCannotExpire
        expr: max(zonedb_backup_cannot_expire) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The backup agent cannot delete what has expired, so the backup keeps growing."
          description: "`zonedb status` shows the store's error. Check that the agent may delete objects there."
          runbook: docs/operating/backup.md#watch-the-backup

      - alert: ZonedbBackupStoreFailing
        expr: rate(zonedb_backup_store_failures_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The backup agent keeps failing to write to its store."
          description: "The agent's log has the store's error."
          runbook: docs/operating/backup.md#watch-the-backup
