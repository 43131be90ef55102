# Run by promtool test rules.
rule_files: [../../../deploy/prometheus/alerts.yml]
evaluation_interval: 15s
tests:
  - name: a slot is over half of its limit, unless the limit is unknown
    interval: 15s
    input_series:
      - {series: 'slipstream_relay_slot_retained_bytes{instance="a"}', values: '60x20'}
      - {series: 'slipstream_relay_slot_limit_bytes{instance="a"}', values: '100x20'}
      - {series: 'slipstream_relay_slot_retained_bytes{instance="b"}', values: '60x20'}
      - {series: 'slipstream_relay_slot_limit_bytes{instance="b"}', values: '0x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamSlotNearLimit", alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (instance) (ALERTS{alertname="SlipstreamSlotNearLimit", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: a slot retains over 16 GiB for 15 minutes
    interval: 15s
    input_series:
      - {series: 'slipstream_relay_slot_retained_bytes{instance="a"}', values: '2e10x80'}
      - {series: 'slipstream_relay_slot_retained_bytes{instance="b"}', values: '1e10x80'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamSlotRetainsWAL", alertstate="firing"})
        eval_time: 14m
        exp_samples: []
      - expr: count by (instance) (ALERTS{alertname="SlipstreamSlotRetainsWAL", alertstate="firing"})
        eval_time: 16m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: an inactive slot retains over 1 GiB for 15 minutes
    interval: 15s
    input_series:
      - {series: 'slipstream_relay_inactive_slot_retained_bytes{instance="a"}', values: '2e9x80'}
      - {series: 'slipstream_relay_inactive_slot_retained_bytes{instance="b"}', values: '1e9x80'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamInactiveSlotRetainsWAL", alertstate="firing"})
        eval_time: 14m
        exp_samples: []
      - expr: count by (instance) (ALERTS{alertname="SlipstreamInactiveSlotRetainsWAL", alertstate="firing"})
        eval_time: 16m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: a standby is not ready for 15 minutes
    interval: 15s
    input_series:
      - {series: 'slipstream_relay_unready_standbys{instance="a"}', values: '1x80'}
      - {series: 'slipstream_relay_unready_standbys{instance="b"}', values: '0x80'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamStandbyNotReady", alertstate="firing"})
        eval_time: 14m
        exp_samples: []
      - expr: count by (instance) (ALERTS{alertname="SlipstreamStandbyNotReady", alertstate="firing"})
        eval_time: 16m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: a node is down for longer than a restart takes
    interval: 15s
    input_series:
      - {series: 'up{instance="a", job="slipstream"}', values: '0x10'}
      - {series: 'up{instance="b", job="slipstream"}', values: '1x5 0 0 0 1'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamNodeDown", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: a relay is not streaming
    interval: 15s
    input_series:
      - {series: 'slipstream_relay_streaming{instance="a"}', values: '0x10'}
      - {series: 'slipstream_relay_streaming{instance="b"}', values: '1x10'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamRelayNotStreaming", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: a walsender is saturated or near its limit
    interval: 15s
    input_series:
      - {series: 'slipstream_relay_walsender_saturated{instance="a"}', values: '1x10'}
      - {series: 'slipstream_relay_walsender_saturated{instance="b"}', values: '0x6 1 0x3'}
      - {series: 'slipstream_relay_walsender_utilization{instance="a"}', values: '0.9x60'}
      - {series: 'slipstream_relay_walsender_utilization{instance="b"}', values: '0.7x60'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamWalsenderSaturated", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
      - expr: count by (instance) (ALERTS{alertname="SlipstreamWalsenderNearLimit", alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: a relay's disk is full
    interval: 15s
    input_series:
      - {series: 'slipstream_relay_disk_full{instance="a"}', values: '1x4'}
      - {series: 'slipstream_relay_disk_full{instance="b"}', values: '0x4'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamRelayDiskFull", alertstate="firing"})
        eval_time: 30s
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: a log is replaced while the relay runs (a), or before the first scrape after a long downtime (b)
    interval: 15s
    input_series:
      - {series: 'slipstream_relay_log_restarts_total{instance="a"}', values: '0x120 1x100'}
      - {series: 'process_start_time_seconds{instance="a"}', values: '0x220'}
      - {series: 'slipstream_relay_log_restarts_total{instance="b"}', values: '0x4 stale _x115 1x100'}
      - {series: 'process_start_time_seconds{instance="b"}', values: '0x4 stale _x115 1800x100'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamRelayLogRestarted", alertstate="firing"})
        eval_time: 29m
        exp_samples: []
      - expr: count by (instance) (ALERTS{alertname="SlipstreamRelayLogRestarted", alertstate="firing"})
        eval_time: 32m
        exp_samples: [{labels: '{instance="a"}', value: 1}, {labels: '{instance="b"}', value: 1}]
      - expr: count by (instance) (ALERTS{alertname="SlipstreamRelayLogRestarted", alertstate="firing"})
        eval_time: 50m
        exp_samples: []

  - name: the last serving replica becomes stale
    interval: 15s
    input_series:
      - {series: 'slipstream_replica_state{instance="a", state="serving"}', values: '1x4 stale'}
      - {series: 'slipstream_replica_state{instance="a", state="stale"}', values: '_x5 1x10'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamNoReplicaServing", alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (instance) (ALERTS{alertname="SlipstreamNoReplicaServing", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{}', value: 1}]

  - name: a replica is stale, unless it is seeding
    interval: 15s
    input_series:
      - {series: 'slipstream_replica_staleness_seconds{instance="a"}', values: '5x10'}
      - {series: 'slipstream_replica_state{instance="a", state="stale"}', values: '1x10'}
      - {series: 'slipstream_replica_staleness_seconds{instance="b"}', values: '+Inf+0x10'}
      - {series: 'slipstream_replica_state{instance="b", state="seeding"}', values: '1x10'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamReplicaStale", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: a replica has failed, or its disk is full
    interval: 15s
    input_series:
      - {series: 'slipstream_replica_state{instance="a", state="failed"}', values: '1x10'}
      - {series: 'slipstream_replica_state{instance="b", state="disk_full"}', values: '1x10'}
      - {series: 'slipstream_replica_state{instance="c", state="serving"}', values: '1x10'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamReplicaFailed", alertstate="firing"})
        eval_time: 2m30s
        exp_samples: [{labels: '{instance="a"}', value: 1}, {labels: '{instance="b"}', value: 1}]

  - name: a replica fails again and again, and is starting between the attempts
    interval: 15s
    input_series:
      - {series: 'slipstream_replica_state{instance="a", state="failed"}', values: '1 1 stale 1 1 stale 1 1 stale 1 1 stale 1 1 stale 1 1 stale 1 1 stale'}
      - {series: 'slipstream_replica_state{instance="a", state="starting"}', values: 'stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1'}
      - {series: 'slipstream_replica_state{instance="b", state="failed"}', values: '1 stale'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamReplicaFailed", alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: a replica seeds three times in an hour
    interval: 15s
    input_series:
      - {series: 'slipstream_replica_seeds_total{instance="a"}', values: '0x20 1x20 2x20 3x20'}
      - {series: 'slipstream_replica_seeds_total{instance="b"}', values: '0x20 1x62'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamReplicaSeedsRepeatedly", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: the watchdog resolves a stall
    interval: 15s
    input_series:
      - {series: 'slipstream_replica_watchdog_resolutions_total{instance="a"}', values: '0x4 1x4'}
      - {series: 'slipstream_replica_watchdog_resolutions_total{instance="b"}', values: '1x9'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamWatchdogResolvedStall", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: more than one read a second is refused
    interval: 15s
    input_series:
      - {series: 'slipstream_gateway_refused_reads_total{instance="a"}', values: '0+30x60'}
      - {series: 'slipstream_gateway_refused_reads_total{instance="b"}', values: '0+3x60'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamReadsRefused", alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: an override lasts for an hour
    interval: 15s
    input_series:
      - {series: 'slipstream_replica_default_staleness_overridden{instance="a"}', values: '1x260'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SlipstreamStalenessOverrideActive", alertstate="firing"})
        eval_time: 59m
        exp_samples: []
      - expr: count by (instance) (ALERTS{alertname="SlipstreamStalenessOverrideActive", alertstate="firing"})
        eval_time: 61m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: a router has no replica or primary, fails requests, or is nearly full
    interval: 15s
    input_series:
      - {series: 'slipstream_router_serving_replicas{instance="a"}', values: '0x60'}
      - {series: 'slipstream_router_serving_replicas{instance="b"}', values: '1x60'}
      - {series: 'slipstream_router_faults_total{instance="a", action="fail"}', values: '0+30x60'}
      - {series: 'slipstream_router_faults_total{instance="b", action="replay"}', values: '0+30x60'}
      - {series: 'slipstream_router_clients{instance="a"}', values: '95x60'}
      - {series: 'slipstream_router_clients{instance="b"}', values: '50x60'}
      - {series: 'slipstream_router_max_clients{instance="a"}', values: '100x60'}
      - {series: 'slipstream_router_max_clients{instance="b"}', values: '100x60'}
      - {series: 'slipstream_router_primary_unreachable{instance="a"}', values: '1x60'}
      - {series: 'slipstream_router_primary_unreachable{instance="b"}', values: '0x60'}
      - {series: 'slipstream_router_primary_waiting_clients{instance="a"}', values: '1x60'}
      - {series: 'slipstream_router_primary_waiting_clients{instance="b"}', values: '0x60'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname=~"SlipstreamRouter.*", alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{instance="a"}', value: 5}]
