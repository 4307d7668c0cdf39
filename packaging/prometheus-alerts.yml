# Alert rules for Prometheus. Every server reports the totals of its site, so each rule aggregates by site.
groups:
  - name: paldera
    rules:
      - alert: PalderaManagerUnreachable
        expr: max by (site) (paldera_manager_reachable) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server of {{ $labels.site }} reaches the manager"
          runbook: docs/runbooks.md#lost-etcd-quorum
      - alert: PalderaNoMetrics
        expr: absent(paldera_manager_reachable)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No server is scraped"
          runbook: docs/runbooks.md#lost-site
      - alert: PalderaShardsUnavailable
        expr: min by (site) (paldera_shards - paldera_shards_available) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.site }} have no leader"
          runbook: docs/runbooks.md#lost-etcd-quorum
      - alert: PalderaSegmentsUnreadable
        expr: max by (site) (paldera_lost_segments) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} segments of {{ $labels.site }} have too few chunks to be read"
          runbook: docs/runbooks.md#dead-server
      - alert: PalderaLowMargin
        expr: max by (site, margin) (paldera_segments{margin=~"0|1"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} segments of {{ $labels.site }} are at margin {{ $labels.margin }}"
          runbook: docs/runbooks.md#dead-server
      - alert: PalderaTooFewHosts
        expr: max by (site) (paldera_too_few_hosts) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} cannot survive the loss of a host and two disks"
          runbook: docs/failure-domains.md#limits
      - alert: PalderaNotSpread
        expr: max by (site) (paldera_crowded_segments + paldera_crowded_shards + paldera_etcd_crowded) > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "A host or rack of {{ $labels.site }} holds more than its limit"
          runbook: docs/failure-domains.md#status
      - alert: PalderaRepairBlocked
        expr: max by (site) (paldera_repair_blocked_segments) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "No server of {{ $labels.site }} can take rebuilt chunks"
          runbook: docs/runbooks.md#dead-server
      - alert: PalderaStateDirectoryFull
        expr: max by (site) (paldera_full_state_directories) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} state directories of {{ $labels.site }} are full"
          runbook: docs/runbooks.md#full-tier
      - alert: PalderaMetadataStoreDamaged
        expr: max by (site) (paldera_set_aside_stores) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} damaged metadata stores of {{ $labels.site }} are being replaced"
          runbook: docs/shard-log.md#damaged-stores
      - alert: PalderaChunksQuarantined
        expr: max by (site) (paldera_quarantined_chunks) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} chunks of {{ $labels.site }} have no record in their shard"
          runbook: docs/repair.md#quarantine
      - alert: PalderaEvacuationBlocked
        expr: max by (site) (paldera_evacuation_blocked_chunks) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No disk of {{ $labels.site }} can take {{ $value }} chunks that are being evacuated"
          runbook: docs/hardware.md#priority-and-progress
      - alert: PalderaSecretRotationUnfinished
        expr: max by (site) (paldera_secret_rotating) == 1
        for: 7d
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} still accepts two cluster secrets"
          runbook: docs/rotation.md#access-keys
      - alert: PalderaWritesRefused
        expr: max by (site, cause) (paldera_admission_refusing) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} refuses new files; cause: {{ $labels.cause }}"
          runbook: docs/runbooks.md#full-tier
      - alert: PalderaServerDown
        expr: min by (site) (paldera_servers - paldera_servers_up) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers of {{ $labels.site }} are down"
          runbook: docs/runbooks.md#dead-server
      - alert: PalderaDeviceFailed
        expr: paldera_device_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.tier }} device {{ $labels.index }} of {{ $labels.instance }} has failed"
          runbook: docs/runbooks.md#dead-disk
      - alert: PalderaDeviceSlow
        expr: paldera_device_slow == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.tier }} device {{ $labels.index }} of {{ $labels.instance }} is slow"
          runbook: docs/runbooks.md#dead-disk
      - alert: PalderaIngestThrottled
        expr: max by (site, cause) (paldera_admission_throttled) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} throttles ingest; cause: {{ $labels.cause }}"
          runbook: docs/runbooks.md#full-tier
      - alert: PalderaCapacityTierFilling
        expr: max by (site) (paldera_capacity_used_ratio) > 0.8
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The capacity tier of {{ $labels.site }} is {{ $value | humanizePercentage }} full"
          runbook: docs/runbooks.md#full-tier
      - alert: PalderaReplicationStalled
        expr: min by (site) (paldera_backlog_bytes) > 0 and max by (site) (paldera_replication_bytes_per_second) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} has a backlog and replicates nothing"
          runbook: docs/runbooks.md#wan-outage
      - alert: PalderaDatasetsDiverged
        expr: max by (site) (paldera_diverged_datasets) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} datasets of {{ $labels.site }} are refused because a site was rolled back"
          runbook: docs/runbooks.md#rolled-back-site
      - alert: PalderaReplicationHeldBack
        expr: max by (site) (paldera_held_back_datasets) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The replication of {{ $value }} datasets of {{ $labels.site }} keeps failing"
          runbook: docs/replication.md#a-file-that-cannot-be-read
      - alert: PalderaBacklogFilling
        expr: max by (site) (paldera_time_to_backlog_full_seconds) < 4 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The backlog of {{ $labels.site }} reaches its limit in {{ $value | humanizeDuration }}"
          runbook: docs/runbooks.md#wan-outage
