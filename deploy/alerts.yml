# Example alert rules for Prometheus. They assume that one job named `kuroshio` scrapes every node of one cluster.
# Each `runbook` names a section of docs/operating/runbook.md.
groups:
  - name: kuroshio
    rules:
      - alert: KuroshioShardHasNoLeader
        expr: max by (shard) (kuroshio_replica_is_leader) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader, so its databases do not commit"
          runbook: Lost quorum

      - alert: KuroshioRestartIsBlocked
        expr: kuroshio_replica_awaited_nodes > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} waits for another node in shard {{ $labels.shard }}"
          runbook: Lost quorum

      - alert: KuroshioNodeIsDown
        expr: up{job="kuroshio"} == 0 or kuroshio_node_is_ready == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is down or not ready"
          runbook: A node is down

      - alert: KuroshioShardIsDegraded
        expr: kuroshio_replica_unhealthy_members > 0 or (kuroshio_replica_voters < 3 and kuroshio_replica_is_leader == 1)
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Shard {{ $labels.shard }} has a lagging member or fewer than 3 voters"
          runbook: A node is down

      - alert: KuroshioShardLacksFailureDomains
        expr: max by (shard) (kuroshio_replica_lacks_failure_domains) == 1
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "The loss of one zone or region would leave shard {{ $labels.shard }} without a majority of its voters"
          runbook: Too few failure domains

      - alert: KuroshioRequestsTimeOut
        expr: rate(kuroshio_router_timeouts_total[2m]) > 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Requests through {{ $labels.instance }} end as unknown"
          runbook: Region outage

      - alert: KuroshioLinkIsDown
        expr: kuroshio_link_is_connected == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot reach {{ $labels.peer }}"
          runbook: Region outage

      - alert: KuroshioLinkIsLossy
        expr: avg_over_time(kuroshio_link_loss_ratio[5m]) > 0.05
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} loses {{ $value | humanizePercentage }} of its packets to {{ $labels.peer }}"
          runbook: High latency or overload

      - alert: KuroshioCommitLatencyIsHigh
        expr: >
          histogram_quantile(0.99, sum by (home_region, le) (rate(kuroshio_commit_excess_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The p99 of commits to {{ $labels.home_region }} is {{ $value | humanizeDuration }} above the RTT"
          runbook: High latency or overload

      - alert: KuroshioRefusesRequests
        expr: >
          sum by (instance) (rate(kuroshio_pipeline_refusals_total[5m]))
          + sum by (instance) (rate(kuroshio_replica_shed_requests_total[5m]))
          + sum by (instance) (rate(kuroshio_router_shed_requests_total[5m]))
          + sum by (instance) (rate(kuroshio_router_refusals_total[5m])) > 10
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} refuses requests for overload, a rate quota or a full disk"
          runbook: High latency or overload

      - alert: KuroshioLeadershipIsUnstable
        expr: sum by (shard) (increase(kuroshio_pipeline_discards_total[15m])) > 10
        labels: { severity: ticket }
        annotations:
          summary: "Shard {{ $labels.shard }} keeps changing its leader"
          runbook: High latency or overload

      - alert: KuroshioDiskIsSlow
        expr: >
          rate(kuroshio_log_sync_seconds_total[5m]) / rate(kuroshio_log_syncs_total[5m]) > 0.025
          or kuroshio_store_is_write_stalled == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "On {{ $labels.instance }}, an fsync takes more than 25 ms or compaction stalls writes"
          runbook: High latency or overload

      - alert: KuroshioRepairIsBlocked
        expr: kuroshio_placement_obstacles{task="repair"} > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The controller on {{ $labels.instance }} cannot replace a replica; kuroshio status names the reason"
          runbook: Blocked repairs and moves

      - alert: KuroshioPlacementIsBlocked
        expr: kuroshio_placement_obstacles{task!="repair"} > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A {{ $labels.task }} in the region of {{ $labels.instance }} cannot proceed; kuroshio status names the reason"
          runbook: Blocked repairs and moves

      - alert: KuroshioDiskIsFilling
        expr: >
          kuroshio_disk_free_bytes < 0.25 * kuroshio_disk_total_bytes
          or predict_linear(kuroshio_disk_free_bytes[6h], 86400) < kuroshio_disk_reserve_bytes
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} is 75% full, or reaches its reserve within a day"
          runbook: Full disk

      - alert: KuroshioDiskIsFull
        expr: kuroshio_disk_free_bytes < kuroshio_disk_reserve_bytes
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses writes that grow a database"
          runbook: Full disk

      - alert: KuroshioExceedsMemoryBudget
        expr: process_resident_memory_bytes > kuroshio_node_memory_budget_bytes
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} uses more memory than memory_mib"
          runbook: Sizing

      - alert: KuroshioCertificateNeedsAttention
        expr: kuroshio_certificate_expiry_timestamp_seconds - time() < 30 * 86400 or kuroshio_node_has_reload_failed == 1
        labels: { severity: ticket }
        annotations:
          summary: "On {{ $labels.instance }}, a certificate expires within 30 days or a reload failed"
          runbook: Rotating certificates and the admin token
