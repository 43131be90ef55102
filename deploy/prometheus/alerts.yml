# Prometheus alert rules. They expect every node's admin address to be scraped as the job "slipstream".
groups:
  - name: slipstream-primary
    rules:
      - alert: SlipstreamSlotNearLimit
        expr: slipstream_relay_slot_retained_bytes / (slipstream_relay_slot_limit_bytes > 0) > 0.5
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The slot of relay {{ $labels.instance }} retains {{ $value | humanizePercentage }} of max_slot_wal_keep_size."
          action: Find why the relay is behind, or end the primary's oldest write transaction. At the limit the slot is lost.
      - alert: SlipstreamSlotRetainsWAL
        expr: slipstream_relay_slot_retained_bytes > 16 * 2^30
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The slot of relay {{ $labels.instance }} retains {{ $value | humanize1024 }}B of WAL on the primary."
          action: Check the primary's free disk space and the relay's status.
      - alert: SlipstreamInactiveSlotRetainsWAL
        expr: slipstream_relay_inactive_slot_retained_bytes > 2^30
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The slot of a stopped relay retains {{ $value | humanize1024 }}B of WAL on the primary."
          action: Start that relay, or drop its slot if it is retired. `slipstream status` names the slot.
      - alert: SlipstreamStandbyNotReady
        expr: slipstream_relay_unready_standbys > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Relay {{ $labels.instance }} has no usable slot on {{ $value }} of the primary's standbys."
          action: Run slipstream status for the reason. A switchover to such a standby can make replicas seed again.
      - alert: SlipstreamNodeDown
        expr: up{job="slipstream"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: Start the node. The slot of a relay that is down keeps retaining WAL on the primary, and reports no metric.

  - name: slipstream-relay
    rules:
      - alert: SlipstreamRelayNotStreaming
        expr: slipstream_relay_streaming == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Relay {{ $labels.instance }} is disconnected from its source or behind it."
          action: Run slipstream status for the reason.
      - alert: SlipstreamWalsenderSaturated
        expr: avg_over_time(slipstream_relay_walsender_saturated[1m]) > 0.5
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The primary writes faster than the pgoutput walsender of relay {{ $labels.instance }} decodes."
          action: Use --source wal if the primary allows it. Otherwise write less, or divide large jobs into paced transactions.
      - alert: SlipstreamWalsenderNearLimit
        expr: avg_over_time(slipstream_relay_walsender_utilization[5m]) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The pgoutput walsender of relay {{ $labels.instance }} is busy for {{ $value | humanizePercentage }} of the time."
          action: Plan a change to --source wal. At 100% the replicas fall behind, and a backlog already takes long to clear.
      - alert: SlipstreamRelayDiskFull
        expr: slipstream_relay_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of relay {{ $labels.instance }} is full."
          action: Free space, or lower --retention-bytes. The relay continues by itself.
      - alert: SlipstreamRelayLogRestarted
        # A relay that finds its slot lost at its start has counted that before the first scrape.
        expr: >-
          increase(slipstream_relay_log_restarts_total[15m]) > 0
          or (slipstream_relay_log_restarts_total > 0 and time() - process_start_time_seconds < 15 * 60)
        labels: {severity: warning}
        annotations:
          summary: "Relay {{ $labels.instance }} has started a new log after a gap, damage or a change of history."
          action: Read the relay's log for the cause. Replicas that no other relay can serve seed again.

  - name: slipstream-replica
    rules:
      - alert: SlipstreamNoReplicaServing
        expr: absent(slipstream_replica_state{state="serving"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No replica is fresh enough for reads with the default demand.
          action: Check the primary and the relays. To serve stale data on purpose, run slipstream default-staleness.
      - alert: SlipstreamReplicaStale
        expr: slipstream_replica_staleness_seconds > 2 unless ignoring (state) slipstream_replica_state{state="seeding"}
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.instance }} is more than 2 s behind the primary."
          action: Run slipstream status for the reason.
      - alert: SlipstreamReplicaFailed
        # The replica leaves these states for each retry.
        expr: max_over_time(slipstream_replica_state{state=~"failed|disk_full"}[1m]) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Replica {{ $labels.instance }} is in the state {{ $labels.state }}."
          action: Run slipstream status for the reason, and remove the cause. The replica retries by itself.
      - alert: SlipstreamReplicaSeedsRepeatedly
        expr: increase(slipstream_replica_seeds_total[1h]) > 2
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.instance }} keeps seeding."
          action: Read seed_reason in the output of slipstream status --json.
      - alert: SlipstreamWatchdogResolvedStall
        expr: increase(slipstream_replica_watchdog_resolutions_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Apply stalled on replica {{ $labels.instance }}."
          action: Read stall_graph in the output of slipstream status --json, and check the machine for a fault.
      - alert: SlipstreamReadsRefused
        expr: sum by (instance) (rate(slipstream_gateway_refused_reads_total[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.instance }} refuses {{ $value | humanize }} reads a second."
          action: Check the replica's lag, and that the load balancer uses /readyz.
      - alert: SlipstreamStalenessOverrideActive
        expr: slipstream_replica_default_staleness_overridden == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.instance }} still has an operator's default for slipstream.max_staleness."
          action: When the outage is over, run slipstream default-staleness reset.

  - name: slipstream-routers
    rules:
      - alert: SlipstreamRouterHasNoReplica
        expr: slipstream_router_serving_replicas == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Router {{ $labels.instance }} reaches no fresh replica."
          action: Run slipstream status for the reason.
      - alert: SlipstreamRouterCannotHideFaults
        expr: sum by (instance) (rate(slipstream_router_faults_total{action=~"fail|close"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Router {{ $labels.instance }} fails {{ $value | humanize }} requests a second."
          action: Look at the label fault of slipstream_router_faults_total. For "unavailable", check the replicas and --pool-size.
      - alert: SlipstreamRouterNearClientLimit
        expr: slipstream_router_clients / slipstream_router_max_clients > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Router {{ $labels.instance }} has {{ $value | humanizePercentage }} of its --max-clients."
          action: Raise --max-clients and the limit on open files, or add a router.
      - alert: SlipstreamRouterHasNoPrimary
        expr: slipstream_router_primary_unreachable == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Router {{ $labels.instance }} reaches no primary, so writes fail."
          action: Run slipstream status for the reason, and check the router's --primary.
      - alert: SlipstreamRouterPrimaryPoolExhausted
        expr: slipstream_router_primary_waiting_clients > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Clients of router {{ $labels.instance }} wait for connections to the primary."
          action: Shorten the transactions, or raise --primary-pool-size.
