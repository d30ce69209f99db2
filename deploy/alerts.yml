# Alerts for one registry. docs/troubleshooting.md says what to do about each.
#
# Every sealer repeats the leader's view of the cluster, and one that is cut off repeats
# an old one, so only fresh views count. If there is none, ShardrootNoLeader fires.
groups:
  - name: shardroot
    rules:
      - alert: ShardrootSealingStopped
        expr: min(shardroot_root_age_seconds) > 15
        for: 20s
        labels: {severity: critical}
        annotations: {summary: "No node has a recent root, so no write is acknowledged."}
      - alert: ShardrootNoLeader
        expr: absent(shardroot_cluster_status_age_seconds < 30)
        for: 20s
        labels: {severity: critical}
        annotations: {summary: "No sealer leads, or none can be scraped."}
      - alert: ShardrootQuorumLost
        expr: max(shardroot_cluster_shards_without_quorum and on (instance) shardroot_cluster_status_age_seconds < 30) > 0
        for: 20s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} shards have no quorum, and refuse writes."}
      - alert: ShardrootLastCopy
        expr: >-
          max by (risk, repair) (shardroot_cluster_shards_at_risk{risk=~"no_copy|last_copy"}
          and on (instance) shardroot_cluster_status_age_seconds < 30) > 0
        for: 20s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} shards are at the risk {{ $labels.risk }}, and their repair is at {{ $labels.repair }}."}
      - alert: ShardrootRepairWaits
        expr: >-
          max by (risk, repair) (shardroot_cluster_shards_at_risk{risk="two_copies",repair=~"outage|bandwidth|no_node|no_room"}
          and on (instance) shardroot_cluster_status_age_seconds < 30) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} shards have two copies, and get no third because of {{ $labels.repair }}."}
      - alert: ShardrootNoPrimary
        expr: max(shardroot_cluster_shards_without_primary and on (instance) shardroot_cluster_status_age_seconds < 30) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} shards have no primary, and refuse writes."}
      - alert: ShardrootWritesFailing
        expr: >-
          sum(rate(shardroot_http_writes_total{outcome="unknown"}[1m]) or rate(shardroot_http_writes_total{reason=~"no_quorum|disk_full|memory_full"}[1m]))
          > 0.001 * sum(rate(shardroot_http_writes_total[1m]))
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanize }} attempts to write are refused each second by a fault, or end unknown."}
      - alert: ShardrootProcessDown
        expr: up{job="shardroot"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} does not answer at {{ $labels.instance }}."}
      - alert: ShardrootUnderReplicated
        expr: max(shardroot_cluster_shards_under_replicated and on (instance) shardroot_cluster_status_age_seconds < 30) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} shards lack a replica."}
      - alert: ShardrootSealerDown
        expr: max(shardroot_cluster_sealers_down and on (instance) shardroot_cluster_status_age_seconds < 30) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} sealers are silent or behind."}
      - alert: ShardrootSealerWaits
        expr: shardroot_sealing_waits > 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} waits for keepers or sealers. Its log and `shardroot status` name them."}
      - alert: ShardrootKeepersScarce
        expr: min(shardroot_keepers_spare and on (instance) shardroot_cluster_status_age_seconds < 30) < 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "So many keepers are silent that roots would not resume if most sealers restarted."}
      - alert: ShardrootSealerDataLost
        expr: shardroot_sealer_lost > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} lacks {{ $value }} old roots, shard tables or key slices that no sealer has."}
      - alert: ShardrootPinWithoutCopy
        expr: max(shardroot_cluster_pins_without_copy and on (instance) shardroot_cluster_status_age_seconds < 30) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} pinned epochs cannot be read whole."}
      - alert: ShardrootNodeUnreachable
        expr: max(shardroot_cluster_nodes_unreachable and on (instance) shardroot_cluster_status_age_seconds < 30) > 0
        for: 20s
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes are up, and cannot be reached by clients."}
      - alert: ShardrootNodeFaulty
        expr: max(shardroot_cluster_nodes_faulty and on (instance) shardroot_cluster_status_age_seconds < 30) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes have sent a batch that no honest primary would."}
      - alert: ShardrootNodeSlow
        expr: max(shardroot_cluster_nodes_slow and on (instance) shardroot_cluster_status_age_seconds < 30) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes are much slower than the others."}
      - alert: ShardrootNodeBehind
        expr: shardroot_root_age_seconds > 15 and on () min(shardroot_root_age_seconds) <= 15
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} hears no sealer."}
      - alert: ShardrootSlowDisk
        expr: rate(shardroot_disk_sync_seconds_total[1m]) / rate(shardroot_disk_syncs_total[1m]) > 0.2
        for: 20s
        labels: {severity: warning}
        annotations: {summary: "An fsync takes {{ $value | humanize }} s on {{ $labels.process }}."}
      - alert: ShardrootDiskFilling
        expr: shardroot_disk_free_bytes / shardroot_disk_size_bytes < 0.1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.process }} has {{ $value | humanizePercentage }} free."}
      - alert: ShardrootProcessStalled
        expr: rate(shardroot_stalled_seconds_total[1m]) > 0.25
        for: 20s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} is paused or starved {{ $value | humanizePercentage }} of the time."}
      - alert: ShardrootMemoryShort
        expr: shardroot_memory_short == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} takes fewer writes for lack of memory."}
      - alert: ShardrootOverloaded
        expr: >-
          rate(shardroot_http_writes_total{reason="overloaded"}[1m]) > 0
          or rate(shardroot_http_refusals_total{error="overloaded"}[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} refuses {{ $value | humanize }} writes or reads a second."}
      - alert: ShardrootWritesSlow
        expr: rate(shardroot_late_batches_total[1m]) / rate(shardroot_batches_total[1m]) > 0.05
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of the batches of {{ $labels.process }} miss their seal."}
      - alert: ShardrootDataDamaged
        # What a start finds is counted before the first scrape, so it shows as no increase.
        expr: >-
          increase(shardroot_damaged_replicas_total[10m]) > 0
          or shardroot_damaged_replicas_total > 0 and shardroot_serving_seconds < 600
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} found damage on its disk."}
      - alert: ShardrootDiskRefusesWrites
        # A process that starts again misses a scrape or two.
        expr: max_over_time(shardroot_disk_refuses_writes[1m]) > 0
        for: 70s
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.folder }} on {{ $labels.host }} refuses writes."}
      - alert: ShardrootVolumeMissing
        expr: max by (host, folders) (shardroot_folders_missing) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.folders }} on {{ $labels.host }} cannot be read, so a process does not run."}
      - alert: ShardrootDiskFailsReads
        expr: shardroot_disk_failing_seconds > 30
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} has waited {{ $value | humanize }} s for its disk to read a file."}
      - alert: ShardrootStoreSetAside
        expr: shardroot_store_folders_aside > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} has set its store aside, since its disk went on failing reads."}
      - alert: ShardrootCertificateExpiring
        expr: shardroot_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.process }} ends within 30 days."}
      - alert: ShardrootClockWrong
        expr: abs(shardroot_clock_error_seconds) > 5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.process }} is {{ $value | humanize }} s out."}
      - alert: ShardrootArchiveBehind
        expr: max(shardroot_archives_lag_seconds and on (instance) shardroot_cluster_status_age_seconds < 30) > 120
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "An archive is {{ $value | humanizeDuration }} behind. Past the hold it will have a gap."}
      - alert: ShardrootHoldRefusesPuts
        expr: >-
          max by (archive) (shardroot_archives_holding == 1 and on (instance) shardroot_cluster_status_age_seconds < 30)
          and on () sum(rate(shardroot_http_writes_total{reason=~"disk_full|memory_full"}[1m])) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Nodes have no room for puts, and keep epochs for {{ $labels.archive }}. Let it catch up, or give the epochs up with 'shardroot retain --hold 0'."}
      - alert: ShardrootArchiveGap
        expr: max(shardroot_archives_gaps and on (instance) shardroot_cluster_status_age_seconds < 30) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Archives lack {{ $value }} runs of epochs that they should have."}
      - alert: ShardrootArchiveOneCopy
        expr: max((shardroot_archives_ranges_with_one_copy + shardroot_archives_ranges_without_copy) and on (instance) shardroot_cluster_status_age_seconds < 30) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} key ranges are archived in fewer than two failure domains."}
      - alert: ShardrootArchiveDamaged
        expr: max(shardroot_archives_damaged_volumes and on (instance) shardroot_cluster_status_age_seconds < 30) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Archives have {{ $value }} damaged volumes."}
      - alert: ShardrootBackupOld
        expr: max(shardroot_archives_backup_age_seconds and on (instance) shardroot_cluster_status_age_seconds < 30) > 60
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The newest backup of some keys is {{ $value | humanizeDuration }} old."}
      - alert: ShardrootBackupFails
        expr: max(shardroot_archives_backups_failing and on (instance) shardroot_cluster_status_age_seconds < 30) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} archives cannot store their objects, or have yet to store some."}
      - alert: ShardrootBackupDamaged
        # An archive looks just after its start, so the counter may never be seen to rise.
        expr: increase(shardroot_archive_lost_objects_total[1h]) > 0 or shardroot_archive_lost_objects_total > 0 unless shardroot_archive_lost_objects_total offset 1h > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} has found objects damaged or missing."}
      - alert: ShardrootArchiveShortOfRoom
        expr: max(shardroot_archives_short_of_room and on (instance) shardroot_cluster_status_age_seconds < 30) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} archives have a full disk, or a budget that cuts the retention short."}
