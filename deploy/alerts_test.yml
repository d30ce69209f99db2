# Each alert of alerts.yml, at its shipped thresholds and waits: `promtool test rules alerts_test.yml`.
# In each case the fault begins after five healthy minutes, and no other alert may fire.
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: SealingStopped
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_root_age_seconds{job="shardroot",instance="a",process="node-1"}', values: 1x10 60x40}
      - {series: 'shardroot_root_age_seconds{job="shardroot",instance="b",process="node-2"}', values: 1x10 60x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 7m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootSealingStopped"}', value: 1}]}
  - name: NoLeader
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x10 60x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 7m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootNoLeader"}', value: 1}]}
  - name: QuorumLost
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_cluster_shards_without_quorum{job="shardroot",instance="c",process="sealer-1"}', values: 0x10 2x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 7m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootQuorumLost"}', value: 1}]}
  - name: LastCopy
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_cluster_shards_at_risk{job="shardroot",instance="c",process="sealer-1",risk="two_copies",repair="copying"}', values: 2x52}
      - {series: 'shardroot_cluster_shards_at_risk{job="shardroot",instance="c",process="sealer-1",risk="last_copy",repair="no_node"}', values: 0x10 2x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 7m, expr: 'count by (alertname, risk, repair) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootLastCopy",risk="last_copy",repair="no_node"}', value: 1}]}
  - name: RepairWaits
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_cluster_shards_at_risk{job="shardroot",instance="c",process="sealer-1",risk="two_copies",repair="copying"}', values: 2x52}
      - {series: 'shardroot_cluster_shards_at_risk{job="shardroot",instance="c",process="sealer-1",risk="two_copies",repair="outage"}', values: 0x10 2x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, risk, repair) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootRepairWaits",risk="two_copies",repair="outage"}', value: 1}]}
  - name: NoPrimary
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_cluster_shards_without_primary{job="shardroot",instance="c",process="sealer-1"}', values: 0x10 2x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootNoPrimary"}', value: 1}]}
  - name: UnderReplicated
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_cluster_shards_under_replicated{job="shardroot",instance="c",process="sealer-1"}', values: 0x10 2x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 17m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootUnderReplicated"}', value: 1}]}
  - name: NodeUnreachable
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_cluster_nodes_unreachable{job="shardroot",instance="c",process="sealer-1"}', values: 0x10 2x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 7m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootNodeUnreachable"}', value: 1}]}
  - name: NodeFaulty
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_cluster_nodes_faulty{job="shardroot",instance="c",process="sealer-1"}', values: 0x10 2x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 7m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootNodeFaulty"}', value: 1}]}
  - name: NodeSlow
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_cluster_nodes_slow{job="shardroot",instance="c",process="sealer-1"}', values: 0x10 2x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 17m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootNodeSlow"}', value: 1}]}
  - name: NodeBehind
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_root_age_seconds{job="shardroot",instance="a",process="node-1"}', values: 1x10 60x40}
      - {series: 'shardroot_root_age_seconds{job="shardroot",instance="b",process="node-2"}', values: 1x10 1x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootNodeBehind",process="node-1"}', value: 1}]}
  - name: WritesFailing
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_http_writes_total{job="shardroot",instance="a",process="node-1",outcome="sealed"}', values: 0+3000x10 33000+3000x40}
      - {series: 'shardroot_http_writes_total{job="shardroot",instance="a",process="node-1",outcome="refused",reason="memory_full"}', values: 0+0x10 30+30x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 9m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootWritesFailing"}', value: 1}]}
  - name: ProcessDown
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'up{job="shardroot",instance="a",process="node-1"}', values: 1x10 0x40}
      - {series: 'up{job="shardroot",instance="b",process="node-2"}', values: 1x10 1x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootProcessDown",process="node-1"}', value: 1}]}
  - name: SlowDisk
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_disk_sync_seconds_total{job="shardroot",instance="a",process="node-1"}', values: 0+0.5x10 20+15x40}
      - {series: 'shardroot_disk_syncs_total{job="shardroot",instance="a",process="node-1"}', values: 0+30x10 330+30x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootSlowDisk",process="node-1"}', value: 1}]}
  - name: DiskFilling
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_disk_free_bytes{job="shardroot",instance="a",process="node-1"}', values: 20x10 5x40}
      - {series: 'shardroot_disk_size_bytes{job="shardroot",instance="a",process="node-1"}', values: 100x10 100x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootDiskFilling",process="node-1"}', value: 1}]}
  - name: ProcessStalled
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_stalled_seconds_total{job="shardroot",instance="a",process="node-1"}', values: 0+0.5x10 20+15x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootProcessStalled",process="node-1"}', value: 1}]}
  - name: MemoryShort
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_memory_short{job="shardroot",instance="a",process="node-1"}', values: 0x10 1x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootMemoryShort",process="node-1"}', value: 1}]}
  - name: Overloaded
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_http_refusals_total{job="shardroot",instance="a",process="node-1",error="overloaded"}', values: 0+0x10 30+30x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 10m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootOverloaded",process="node-1"}', value: 1}]}
  - name: WritesSlow
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_late_batches_total{job="shardroot",instance="a",process="node-1"}', values: 0+0.5x10 15+10x40}
      - {series: 'shardroot_batches_total{job="shardroot",instance="a",process="node-1"}', values: 0+50x10 550+50x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 10m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootWritesSlow",process="node-1"}', value: 1}]}
  - name: DataDamaged
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_damaged_replicas_total{job="shardroot",instance="a",process="node-1"}', values: 0x10 1x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 7m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootDataDamaged",process="node-1"}', value: 1}]}
  - name: DataDamaged, found by a start and as much as the run before had counted
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_damaged_replicas_total{job="shardroot",instance="a",process="node-1"}', values: 2x51}
      - {series: 'shardroot_serving_seconds{job="shardroot",instance="a",process="node-1"}', values: 3600+30x10 0+30x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 7m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootDataDamaged",process="node-1"}', value: 1}]}
      - {eval_time: 17m, expr: ALERTS, exp_samples: []}
  - name: DiskRefusesWrites
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_disk_refuses_writes{job="shardroot",instance="a",process="node-1",host="h",folder="/d"}', values: 0x10 1x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, folder) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootDiskRefusesWrites",folder="/d"}', value: 1}]}
  - name: VolumeMissing
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_folders_missing{job="shardroot",instance="a",process="node-1",host="h",folders="/d"}', values: _x10 1x40}
      - {series: 'shardroot_folders_missing{job="shardroot",instance="b",process="node-2",host="h",folders="/d"}', values: _x10 1x40}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - {eval_time: 7m, expr: 'count by (alertname, folders) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootVolumeMissing",folders="/d"}', value: 1}]}
  - name: DiskFailsReads
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_disk_failing_seconds{job="shardroot",instance="a",process="node-1"}', values: 0x10 0+30x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 7m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootDiskFailsReads",process="node-1"}', value: 1}]}
  - name: StoreSetAside
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_store_folders_aside{job="shardroot",instance="a",process="node-1"}', values: 0x10 1x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 7m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootStoreSetAside",process="node-1"}', value: 1}]}
  - name: CertificateExpiring
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_certificate_expiry_timestamp_seconds{job="shardroot",instance="a",process="node-1"}', values: 2678400x10 2505600x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 7m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootCertificateExpiring",process="node-1"}', value: 1}]}
  - name: ClockWrong
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_clock_error_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x10 -9x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootClockWrong",process="sealer-1"}', value: 1}]}
  - name: SealerDown
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_cluster_sealers_down{job="shardroot",instance="c",process="sealer-1"}', values: 0x10 1x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootSealerDown"}', value: 1}]}
  - name: SealerDataLost
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_sealer_lost{job="shardroot",instance="c",process="sealer-1"}', values: 0x10 1x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootSealerDataLost",process="sealer-1"}', value: 1}]}
  - name: PinWithoutCopy
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_cluster_pins_without_copy{job="shardroot",instance="c",process="sealer-1"}', values: 0x10 1x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootPinWithoutCopy"}', value: 1}]}
  - name: SealerWaits
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_sealing_waits{job="shardroot",instance="c",process="sealer-1"}', values: 0x10 1x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 7m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootSealerWaits",process="sealer-1"}', value: 1}]}
  - name: KeepersScarce
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_keepers_spare{job="shardroot",instance="c",process="sealer-1"}', values: '0x10 -1x40'}
      # One sealer was cut off while keepers were scarce, and another has yet to count them.
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="d",process="sealer-2"}', values: 600x52}
      - {series: 'shardroot_keepers_spare{job="shardroot",instance="d",process="sealer-2"}', values: '-1x52'}
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="e",process="sealer-3"}', values: 1x52}
      - {series: 'shardroot_keepers_spare{job="shardroot",instance="e",process="sealer-3"}', values: 0x52}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 7m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootKeepersScarce"}', value: 1}]}
  - name: ArchiveBehind
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_archives_lag_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 0x10 300x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootArchiveBehind"}', value: 1}]}
  - name: HoldRefusesPuts
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_archives_holding{job="shardroot",instance="c",process="sealer-1",archive="archive-2"}', values: 1x52}
      - {series: 'shardroot_archives_holding{job="shardroot",instance="c",process="sealer-1",archive="archive-1"}', values: 0x52}
      - {series: 'shardroot_http_writes_total{job="shardroot",instance="a",process="node-1",outcome="refused",reason="disk_full"}', values: 0+0x10 30+30x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - eval_time: 8m
        expr: 'count by (alertname, archive) (ALERTS{alertstate="firing"})'
        exp_samples: [{labels: '{alertname="ShardrootHoldRefusesPuts",archive="archive-2"}', value: 1}, {labels: '{alertname="ShardrootWritesFailing"}', value: 1}]
  - name: ArchiveGap
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_archives_gaps{job="shardroot",instance="c",process="sealer-1"}', values: 0x10 1x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootArchiveGap"}', value: 1}]}
  - name: ArchiveOneCopy
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_archives_ranges_with_one_copy{job="shardroot",instance="c",process="sealer-1"}', values: 0x10 1x40}
      - {series: 'shardroot_archives_ranges_without_copy{job="shardroot",instance="c",process="sealer-1"}', values: 0x52}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 11m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootArchiveOneCopy"}', value: 1}]}
  - name: ArchiveDamaged
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_archives_damaged_volumes{job="shardroot",instance="c",process="sealer-1"}', values: 0x10 1x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootArchiveDamaged"}', value: 1}]}
  - name: BackupOld
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_archives_backup_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 2x10 90x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootBackupOld"}', value: 1}]}
  - name: BackupFails
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_archives_backups_failing{job="shardroot",instance="c",process="sealer-1"}', values: 0x10 1x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 11m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootBackupFails"}', value: 1}]}
  - name: BackupDamaged
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_archive_lost_objects_total{job="shardroot",instance="c",process="archive-1"}', values: 0x10 1x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootBackupDamaged",process="archive-1"}', value: 1}]}
  - name: ArchiveShortOfRoom
    interval: 30s
    input_series:
      - {series: 'shardroot_cluster_status_age_seconds{job="shardroot",instance="c",process="sealer-1"}', values: 1x52}
      - {series: 'shardroot_archives_short_of_room{job="shardroot",instance="c",process="sealer-1"}', values: 0x10 1x40}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count by (alertname, process) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ShardrootArchiveShortOfRoom"}', value: 1}]}
