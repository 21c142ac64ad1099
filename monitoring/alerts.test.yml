# For each alert: a case in which it must fire, and a case close to that in which it must not.
rule_files:
  - alerts.yml

tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="zonedb-node"}', values: 0x40 }
    alert_rule_test:
      - alertname: ZonedbServerDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, job: zonedb-node }
            exp_annotations:
              summary: "A server does not answer."
              description: "Start it again. One more failure may stop a zone."
              runbook: docs/operating/repair.md#servers-that-stop
  - interval: 1m
    input_series:
      - { series: 'up{job="zonedb-node"}', values: 1x40 }
    alert_rule_test:
      - { alertname: ZonedbServerDown, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_shard_stalled_seconds{shard="3",cause="unreplicated"}', values: 30x40 }
    alert_rule_test:
      - alertname: ZonedbShardStalled
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, shard: "3", cause: unreplicated }
            exp_annotations:
              summary: "Shard 3 has work and is not committing it (unreplicated)."
              description: "Run `zonedb status`, which gives the reason."
              runbook: docs/operating/stopped-shards.md#find-the-cause
  - interval: 1m
    input_series:
      - { series: 'zonedb_shard_stalled_seconds{shard="3",cause="unreplicated"}', values: 4x40 }
    alert_rule_test:
      - { alertname: ZonedbShardStalled, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_gateway_stalled_connections', values: 12x40 }
    alert_rule_test:
      - alertname: ZonedbClientsStalled
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "Clients are waiting for a shard that has no majority."
              description: "Run `zonedb status`, and bring back the nodes that it names."
              runbook: docs/operating/repair.md#servers-that-stop
  - interval: 1m
    input_series:
      - { series: 'zonedb_gateway_stalled_connections', values: 0x40 }
    alert_rule_test:
      - { alertname: ZonedbClientsStalled, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_edge_usable_gateways', values: 0x40 }
    alert_rule_test:
      - alertname: ZonedbEdgeCutOff
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "An edge can use no gateway, and turns its clients away."
              description: "Look at its network and its log."
              runbook: docs/operating/repair.md#servers-that-stop
  - interval: 1m
    input_series:
      - { series: 'zonedb_edge_usable_gateways', values: 4x40 }
    alert_rule_test:
      - { alertname: ZonedbEdgeCutOff, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_gateway_refusals_total', values: 0+100x40 }
      - { series: 'zonedb_gateway_calls_total', values: 0+1000x40 }
    alert_rule_test:
      - alertname: ZonedbCallsRefused
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A gateway refuses over 5% of its calls."
              description: "Run `zonedb status`, which names the heaviest players and zones."
              runbook: docs/operating/monitor.md#overload
  - interval: 1m
    input_series:
      - { series: 'zonedb_gateway_refusals_total', values: 0+10x40 }
      - { series: 'zonedb_gateway_calls_total', values: 0+1000x40 }
    alert_rule_test:
      - { alertname: ZonedbCallsRefused, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_recovering_replicas', values: 2x40 }
    alert_rule_test:
      - alertname: ZonedbReplicasRecovering
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A restarted node has not caught up, perhaps because it waits for another."
              description: "Run `zonedb status`, which says for whom it waits."
              runbook: docs/operating/stopped-shards.md#a-machine-is-gone
  - interval: 1m
    input_series:
      - { series: 'zonedb_recovering_replicas', values: 0x40 }
    alert_rule_test:
      - { alertname: ZonedbReplicasRecovering, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_elections_started_total', values: 0+5x40 }
    alert_rule_test:
      - alertname: ZonedbFrequentElections
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A node keeps standing for election."
              description: "Look for a failing network, or a machine that is short of processors."
              runbook: docs/operating/monitor.md#servers
  - interval: 1m
    input_series:
      - { series: 'zonedb_elections_started_total', values: 7x40 }
    alert_rule_test:
      - { alertname: ZonedbFrequentElections, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_edge_failovers_total', values: 0+5x40 }
    alert_rule_test:
      - alertname: ZonedbFrequentFailovers
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "An edge keeps moving clients off gateways that fall silent."
              description: "Look for a gateway that is short of processors, or for lost packets."
              runbook: docs/operating/monitor.md#servers
  - interval: 1m
    input_series:
      - { series: 'zonedb_edge_failovers_total', values: 7x40 }
    alert_rule_test:
      - { alertname: ZonedbFrequentFailovers, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_disk_failed', values: 1x40 }
    alert_rule_test:
      - alertname: ZonedbDiskFailed
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "A node's disk is full or failing."
              description: "Make room, or replace the disk."
              runbook: docs/operating/repair.md#disks
  - interval: 1m
    input_series:
      - { series: 'zonedb_disk_failed', values: 0x40 }
    alert_rule_test:
      - { alertname: ZonedbDiskFailed, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_clock_confirmed', values: 0x40 }
      - { series: 'zonedb_replicas', values: 3x40 }
    alert_rule_test:
      - alertname: ZonedbClockUnconfirmed
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "A node may not write by its clock, because other clocks do not confirm its own."
              description: "`zonedb status` says why. Do not restart the node before its clock is right."
              runbook: docs/operating/stopped-shards.md#a-clock-is-wrong
  - interval: 1m
    input_series:
      - { series: 'zonedb_clock_confirmed', values: 0x40 }
      - { series: 'zonedb_replicas', values: 0x40 }
    alert_rule_test:
      - { alertname: ZonedbClockUnconfirmed, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_disk_damaged', values: 1x40 }
    alert_rule_test:
      - alertname: ZonedbDiskDamaged
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "A node has damaged files that it has not written again."
              description: "Make room, or replace the disk."
              runbook: docs/operating/repair.md#disks
  - interval: 1m
    input_series:
      - { series: 'zonedb_disk_damaged', values: 0x40 }
    alert_rule_test:
      - { alertname: ZonedbDiskDamaged, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_damage_found_total', values: 0+1x40 }
    alert_rule_test:
      - alertname: ZonedbDiskLosesData
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A node's disk has lost what was written to it."
              description: "Replace the disk."
              runbook: docs/operating/repair.md#disks
  - interval: 1m
    input_series:
      - { series: 'zonedb_damage_found_total', values: 7x40 }
    alert_rule_test:
      - { alertname: ZonedbDiskLosesData, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_commit_seconds_bucket{le="0.016384"}', values: 0x40 }
      - { series: 'zonedb_commit_seconds_bucket{le="1.048576"}', values: 0+600x40 }
      - { series: 'zonedb_commit_seconds_bucket{le="+Inf"}', values: 0+600x40 }
    alert_rule_test:
      - alertname: ZonedbSlowCommits
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The p99 of commits is over 100 ms."
              description: "Look at the disks, and at the network between nodes."
              runbook: docs/operating/monitor.md#servers
  - interval: 1m
    input_series:
      - { series: 'zonedb_commit_seconds_bucket{le="0.016384"}', values: 0+600x40 }
      - { series: 'zonedb_commit_seconds_bucket{le="1.048576"}', values: 0+600x40 }
      - { series: 'zonedb_commit_seconds_bucket{le="+Inf"}', values: 0+600x40 }
    alert_rule_test:
      - { alertname: ZonedbSlowCommits, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_gateway_delivery_seconds_bucket{le="0.131072"}', values: 0x40 }
      - { series: 'zonedb_gateway_delivery_seconds_bucket{le="1.048576"}', values: 0+600x40 }
      - { series: 'zonedb_gateway_delivery_seconds_bucket{le="+Inf"}', values: 0+600x40 }
    alert_rule_test:
      - alertname: ZonedbSlowFrames
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The p99 of a change's wait for its frame is over 250 ms."
              description: "Add gateways, or edges if those are busy."
              runbook: docs/operating/grow-and-shrink.md#add-a-server
  - interval: 1m
    input_series:
      - { series: 'zonedb_gateway_delivery_seconds_bucket{le="0.131072"}', values: 0+600x40 }
      - { series: 'zonedb_gateway_delivery_seconds_bucket{le="1.048576"}', values: 0+600x40 }
      - { series: 'zonedb_gateway_delivery_seconds_bucket{le="+Inf"}', values: 0+600x40 }
    alert_rule_test:
      - { alertname: ZonedbSlowFrames, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_overloaded_total', values: 0+5x40 }
    alert_rule_test:
      - alertname: ZonedbWriterOverloaded
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A node refuses its heaviest callers."
              description: "Run `zonedb status`, which names the heaviest players and zones."
              runbook: docs/operating/monitor.md#overload
  - interval: 1m
    input_series:
      - { series: 'zonedb_overloaded_total', values: 7x40 }
    alert_rule_test:
      - { alertname: ZonedbWriterOverloaded, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_memory_available_bytes', values: 90x40 }
      - { series: 'zonedb_memory_limit_bytes', values: 1000x40 }
    alert_rule_test:
      - alertname: ZonedbMemoryLow
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "A server has under a tenth of its machine's or container's memory left."
              description: "Add memory or servers before it is killed. `zonedb status` shows what each server has."
              runbook: docs/operating/monitor.md#memory
  - interval: 1m
    input_series:
      - { series: 'zonedb_memory_available_bytes', values: 110x40 }
      - { series: 'zonedb_memory_limit_bytes', values: 1000x40 }
    alert_rule_test:
      - { alertname: ZonedbMemoryLow, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_gateway_history_bytes', values: 1300x40 }
      - { series: 'zonedb_gateway_history_budget_bytes', values: 1000x40 }
    alert_rule_test:
      - alertname: ZonedbHistoryOverBudget
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A gateway needs more history than its budget has room for."
              description: "Add gateways, or raise --history-memory."
              runbook: docs/operating/monitor.md#memory
  - interval: 1m
    input_series:
      - { series: 'zonedb_gateway_history_bytes', values: 1100x40 }
      - { series: 'zonedb_gateway_history_budget_bytes', values: 1000x40 }
    alert_rule_test:
      - { alertname: ZonedbHistoryOverBudget, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_dead_letters', values: 3x40 }
    alert_rule_test:
      - alertname: ZonedbDeadLetters
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The game has sent messages that nobody would take."
              description: "Read them with `zonedb dead-letters`, and clear them once they are dealt with."
              runbook: docs/operating/monitor.md#the-game
  - interval: 1m
    input_series:
      - { series: 'zonedb_dead_letters', values: 0x40 }
    alert_rule_test:
      - { alertname: ZonedbDeadLetters, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_throttled_functions', values: 1x40 }
    alert_rule_test:
      - alertname: ZonedbSlowFunction
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "One of the game's functions is slow, and is being throttled."
              description: "The node's log names the function and its zone."
              runbook: docs/operating/monitor.md#the-game
  - interval: 1m
    input_series:
      - { series: 'zonedb_throttled_functions', values: 0x40 }
    alert_rule_test:
      - { alertname: ZonedbSlowFunction, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_troubled_ticks', values: 1x40 }
    alert_rule_test:
      - alertname: ZonedbTroubledTick
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "One of the game's ticks fails or runs late, or a timer or reply waits."
              description: "Run `zonedb status`, which names the function and its zone."
              runbook: docs/operating/monitor.md#the-game
  - interval: 1m
    input_series:
      - { series: 'zonedb_troubled_ticks', values: 0x40 }
    alert_rule_test:
      - { alertname: ZonedbTroubledTick, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_secrets_refused', values: 1x40 }
    alert_rule_test:
      - alertname: ZonedbSecretsFileRefused
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A server has refused its secrets file, and keeps its old secrets."
              description: "Its log says why. Correct the file before the server restarts."
              runbook: docs/operating/secure.md#rotate-a-secret
  - interval: 1m
    input_series:
      - { series: 'zonedb_secrets_refused', values: 0x40 }
    alert_rule_test:
      - { alertname: ZonedbSecretsFileRefused, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_secrets_version', values: 2x40 }
      - { series: 'zonedb_secrets_version{instance="other"}', values: 1x40 }
    alert_rule_test:
      - alertname: ZonedbSecretsDiffer
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "Servers of one kind have different versions of the secrets file."
              description: "Finish this step of the rotation before you begin the next."
              runbook: docs/operating/secure.md#rotate-a-secret
  - interval: 1m
    input_series:
      - { series: 'zonedb_secrets_version', values: 2x40 }
      - { series: 'zonedb_secrets_version{instance="other"}', values: 2x40 }
    alert_rule_test:
      - { alertname: ZonedbSecretsDiffer, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_link_refusals_total', values: 0+5x40 }
    alert_rule_test:
      - alertname: ZonedbWrongSecret
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A node keeps refusing connections, as it does for a wrong secret."
              description: "Its log has the address. Look for a server that a rotation has left behind, or for an intruder."
              runbook: docs/operating/secure.md#a-leaked-secret
  - interval: 1m
    input_series:
      - { series: 'zonedb_link_refusals_total', values: 7x40 }
    alert_rule_test:
      - { alertname: ZonedbWrongSecret, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_backup_age_seconds', values: 300x40 }
    alert_rule_test:
      - alertname: ZonedbBackupBehind
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The newest moment that can be restored is over 30 s old."
              description: "See that the backup agent runs, and that it can reach its store. `zonedb status` and its log say what it waits for, or why it stopped."
              runbook: docs/operating/backup.md#watch-the-backup
  - interval: 1m
    input_series:
      - { series: 'zonedb_backup_age_seconds', values: 2x40 }
    alert_rule_test:
      - { alertname: ZonedbBackupBehind, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_replicas', values: 3x40 }
    alert_rule_test:
      - alertname: ZonedbBackupMissing
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "No server knows of a backup."
              description: "Start `zonedb backup run`. Remove this rule if the world needs no backup."
              runbook: docs/operating/backup.md#start-a-backup
  - interval: 1m
    input_series:
      - { series: 'zonedb_backup_age_seconds', values: 2x40 }
    alert_rule_test:
      - { alertname: ZonedbBackupMissing, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_backup_gaps_total', values: 0+1x40 }
    alert_rule_test:
      - alertname: ZonedbBackupGap
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The backup has a gap, to which the world cannot be restored."
              description: "Run `zonedb backup verify`, and find out why the agent fell behind."
              runbook: docs/operating/backup.md#watch-the-backup
  - interval: 1m
    input_series:
      - { series: 'zonedb_backup_gaps_total', values: 7x40 }
    alert_rule_test:
      - { alertname: ZonedbBackupGap, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_backup_forked', values: 1x40 }
    alert_rule_test:
      - alertname: ZonedbBackupForked
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The backup's history forks, so a restore needs --timeline."
              description: "Run `zonedb backup verify`, which lists the timelines, and delete those of any copy of the world."
              runbook: docs/operating/backup.md#timelines
  - interval: 1m
    input_series:
      - { series: 'zonedb_backup_forked', values: 0x40 }
    alert_rule_test:
      - { alertname: ZonedbBackupForked, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_backup_cannot_expire', values: 1x40 }
    alert_rule_test:
      - alertname: ZonedbBackupCannotExpire
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The backup agent cannot delete what has expired, so the backup keeps growing."
              description: "`zonedb status` shows the store's error. Check that the agent may delete objects there."
              runbook: docs/operating/backup.md#watch-the-backup
  - interval: 1m
    input_series:
      - { series: 'zonedb_backup_cannot_expire', values: 0x40 }
    alert_rule_test:
      - { alertname: ZonedbBackupCannotExpire, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_backup_store_failures_total', values: 0+5x40 }
    alert_rule_test:
      - alertname: ZonedbBackupStoreFailing
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The backup agent keeps failing to write to its store."
              description: "The agent's log has the store's error."
              runbook: docs/operating/backup.md#watch-the-backup
  - interval: 1m
    input_series:
      - { series: 'zonedb_backup_store_failures_total', values: 7x40 }
    alert_rule_test:
      - { alertname: ZonedbBackupStoreFailing, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_check_failing{check="no_writer",instance="a"}', values: 1x40 }
    alert_rule_test:
      - alertname: ZonedbPlayersAffected
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, check: no_writer }
            exp_annotations:
              summary: "Some players cannot play (no_writer)."
              description: "Run `zonedb status`, which gives the reason."
              runbook: docs/operating/monitor.md#status
  - interval: 1m
    input_series:
      - { series: 'zonedb_check_failing{check="no_writer",instance="a"}', values: 1x40 }
      - { series: 'zonedb_check_failing{check="no_writer",instance="b"}', values: 0x40 }
      - { series: 'zonedb_check_failing{check="replicas",instance="a"}', values: 1x40 }
    alert_rule_test:
      - { alertname: ZonedbPlayersAffected, eval_time: 30m }

  # The rule names no check, so it covers every one.
  - interval: 1m
    input_series:
      - { series: 'zonedb_check_failing{check="any",instance="a"}', values: 1x40 }
      - { series: 'zonedb_check_failing{check="any",instance="b"}', values: 0x40 }
    alert_rule_test:
      - alertname: ZonedbCheckFailing
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, check: any }
            exp_annotations:
              summary: "`zonedb status --check` keeps failing (any)."
              description: "Run `zonedb status`, which gives the reason. Take no machine away meanwhile."
              runbook: docs/operating/monitor.md#status
  - interval: 1m
    input_series:
      - { series: 'zonedb_check_failing{check="any",instance="a"}', values: 0x40 }
    alert_rule_test:
      - { alertname: ZonedbCheckFailing, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_checks_cluster', values: 0x40 }
    alert_rule_test:
      - alertname: ZonedbClusterUnchecked
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "No node of the directory answers, so nothing checks the cluster."
              description: "Run `zonedb status`, and bring back the nodes that it names."
              runbook: docs/operating/monitor.md#status
  - interval: 1m
    input_series:
      - { series: 'zonedb_checks_cluster', values: 1x40 }
    alert_rule_test:
      - { alertname: ZonedbClusterUnchecked, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: 'zonedb_started_damaged', values: 1x40 }
    alert_rule_test:
      - alertname: ZonedbDiskLosesData
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A node's disk has lost what was written to it."
              description: "Replace the disk."
              runbook: docs/operating/repair.md#disks
  - interval: 1m
    input_series:
      - { series: 'zonedb_started_damaged', values: 0x40 }
    alert_rule_test:
      - { alertname: ZonedbDiskLosesData, eval_time: 30m }

  - interval: 1m
    input_series:
      - { series: zonedb_edge_logins_waiting, values: 20x40 }
    alert_rule_test:
      - alertname: ZonedbWorldFull
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The world is full, and newcomers wait in the queue of logins."
              description: "Add gateways if `zonedb_gateway_full_threads` is above 0 and the nodes have time, and otherwise nodes or edges."
              runbook: docs/operating/monitor.md#the-queue-of-logins
  - interval: 1m
    input_series:
      - { series: zonedb_edge_logins_waiting, values: 0x27 20x12 }
    alert_rule_test:
      - { alertname: ZonedbWorldFull, eval_time: 30m }
