# Alert rules for Prometheus. Every server reports the totals of its site, so each rule aggregates by site.
# The servers decide when a health condition holds; a rule adds how long it may last. `paldera status` has the details.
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
      - alert: PalderaSiteDown
        expr: >-
          max by (site) (max_over_time(paldera_manager_reachable[1d]))
          unless max by (site) (paldera_manager_reachable)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server of {{ $labels.site }} is scraped any longer"
          runbook: docs/runbooks.md#lost-site
      - alert: PalderaSecretRotationUnfinished
        expr: max by (site) (paldera_secret_rotating) == 1
        for: 7d
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} still accepts two cluster secrets"
          runbook: docs/operations.md#access-keys
      - alert: PalderaWritesRefused
        expr: >-
          max by (site, cause) (paldera_admission_refusing) == 1
          and on (site) max by (site) (paldera_health_condition{condition="writes_refused"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} refuses new files; cause: {{ $labels.cause }}"
          runbook: docs/runbooks.md#full-tier
      - alert: PalderaWritesStalled
        expr: max by (site) (paldera_health_condition{condition="writes_stalled"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "A beamline of {{ $labels.site }} makes no durable progress"
          runbook: docs/monitoring.md#health
      - alert: PalderaShardsUnavailable
        expr: max by (site) (paldera_health_condition{condition="shards_unavailable"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shards of {{ $labels.site }} have no leader"
          runbook: docs/runbooks.md#lost-etcd-quorum
      - alert: PalderaSegmentsUnreadable
        expr: max by (site) (paldera_health_condition{condition="segments_unreadable"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Segments of {{ $labels.site }} have too few chunks to be read"
          runbook: docs/runbooks.md#dead-server
      - alert: PalderaLowMargin
        expr: max by (site) (paldera_health_condition{condition="low_margin"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Segments of {{ $labels.site }} are at margin 0 or 1"
          runbook: docs/runbooks.md#dead-server
      - alert: PalderaRepairBlocked
        expr: max by (site) (paldera_health_condition{condition="repair_blocked"}) == 1
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "No server of {{ $labels.site }} can take rebuilt chunks"
          runbook: docs/runbooks.md#dead-server
      - alert: PalderaTooFewHosts
        expr: max by (site) (paldera_health_condition{condition="too_few_hosts"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} cannot survive the loss of a host and two disks"
          runbook: docs/sizing.md#hosts-and-racks
      - alert: PalderaStateDirectoryFull
        expr: max by (site) (paldera_health_condition{condition="state_directory_full"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A state directory of {{ $labels.site }} is full"
          runbook: docs/runbooks.md#full-tier
      - alert: PalderaEtcdQuorumLost
        expr: max by (site) (paldera_health_condition{condition="etcd_quorum_lost"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Servers of {{ $labels.site }} reach no etcd quorum"
          runbook: docs/runbooks.md#lost-etcd-quorum
      - alert: PalderaEtcdFull
        expr: max by (site) (paldera_health_condition{condition="etcd_full"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "etcd of {{ $labels.site }} has reached its quota"
          runbook: docs/integrity.md#etcd
      - alert: PalderaDatasetsDiverged
        expr: max by (site) (paldera_health_condition{condition="datasets_diverged"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "Datasets of {{ $labels.site }} are refused because their histories differ"
          runbook: docs/runbooks.md#rolled-back-site
      - alert: PalderaHistoryUnknown
        expr: max by (site) (paldera_health_condition{condition="history_unknown"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} has restarted without its peer site, and serves no users"
          runbook: docs/runbooks.md#restart-without-the-peer
      - alert: PalderaPeerMismatch
        expr: max by (site) (paldera_health_condition{condition="peer_mismatch"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "The peer site of {{ $labels.site }} answers, but cannot replicate with it"
          runbook: docs/runbooks.md#mismatched-sites
      - alert: PalderaCertificatesExpired
        expr: max by (site) (paldera_health_condition{condition="certificates_expired"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "Certificates of {{ $labels.site }} have expired, so new connections fail"
          runbook: docs/operations.md#certificates
      - alert: PalderaCertificatesExpiring
        expr: max by (site) (paldera_health_condition{condition="certificates_expiring"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "Certificates of {{ $labels.site }} expire within 30 days"
          runbook: docs/operations.md#certificates
      - alert: PalderaNoSecondSite
        expr: max by (site) (paldera_health_condition{condition="no_second_site"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} was promoted and has no replica"
          runbook: docs/runbooks.md#lost-site
      - alert: PalderaPeerUnreachable
        expr: max by (site) (paldera_health_condition{condition="peer_unreachable"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} does not reach its peer site"
          runbook: docs/runbooks.md#wan-outage
      - alert: PalderaWanAddressUnreachable
        expr: max by (site) (paldera_health_condition{condition="wan_address_unreachable"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The replica cannot reach a server of the primary, as {{ $labels.site }} reports"
          runbook: docs/runbooks.md#unreachable-wan-address
      - alert: PalderaIngestThrottled
        expr: >-
          max by (site, cause) (paldera_admission_throttled) == 1
          and on (site) max by (site) (paldera_health_condition{condition="ingest_throttled"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} throttles ingest; cause: {{ $labels.cause }}"
          runbook: docs/runbooks.md#full-tier
      - alert: PalderaThrottlingSoon
        expr: max by (site) (paldera_health_condition{condition="throttling_soon"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} will throttle ingest within 10 minutes"
          runbook: docs/runbooks.md#full-tier
      - alert: PalderaQuotaExceeded
        expr: max by (site) (paldera_health_condition{condition="quota_exceeded"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A beamline or proposal of {{ $labels.site }} has reached its quota"
          runbook: docs/runbooks.md#full-tier
      - alert: PalderaRecentStall
        expr: max by (site) (paldera_health_condition{condition="recent_stall"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "A beamline of {{ $labels.site }} was stalled in the last hour"
          runbook: docs/monitoring.md#health
      - alert: PalderaServerDown
        expr: max by (site) (paldera_health_condition{condition="servers_down"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Servers of {{ $labels.site }} are down or reconciling"
          runbook: docs/runbooks.md#dead-server
      - alert: PalderaServerSlow
        expr: max by (site) (paldera_health_condition{condition="servers_slow"}) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Servers of {{ $labels.site }} are slow"
          runbook: docs/integrity.md#slow-servers
      - alert: PalderaDeviceFailed
        expr: max by (site) (paldera_health_condition{condition="devices_failed"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Devices of {{ $labels.site }} have failed"
          runbook: docs/runbooks.md#dead-disk
      - alert: PalderaDeviceSlow
        expr: max by (site) (paldera_health_condition{condition="devices_slow"}) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Devices of {{ $labels.site }} are slow"
          runbook: docs/runbooks.md#dead-disk
      - alert: PalderaSegmentsDegraded
        expr: max by (site) (paldera_health_condition{condition="segments_degraded"}) == 1
        for: 24h
        labels: {severity: warning}
        annotations:
          summary: "Segments of {{ $labels.site }} have been degraded for a day"
          runbook: docs/runbooks.md#dead-server
      - alert: PalderaNotSpread
        expr: max by (site) (paldera_health_condition{condition="not_spread"}) == 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "A host or rack of {{ $labels.site }} holds more than its limit"
          runbook: docs/monitoring.md#paldera-status
      - alert: PalderaStateDirectoryFailed
        expr: max by (site) (paldera_health_condition{condition="state_directory_failed"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A state directory of {{ $labels.site }} has failed or hangs"
          runbook: docs/integrity.md#failed-state-directories
      - alert: PalderaClocksDiffer
        expr: max by (site) (paldera_health_condition{condition="clocks_differ"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clocks of the servers of {{ $labels.site }} differ by 10 minutes or more"
          runbook: docs/monitoring.md#health
      - alert: PalderaReplicasIncomplete
        expr: max by (site) (paldera_health_condition{condition="replicas_incomplete"}) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Shards of {{ $labels.site }} lack complete replicas"
          runbook: docs/integrity.md#incomplete-replicas
      - alert: PalderaMetadataStoreDamaged
        expr: max by (site) (paldera_health_condition{condition="metadata_store_damaged"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "Damaged metadata stores of {{ $labels.site }} are being replaced"
          runbook: docs/integrity.md#damaged-stores
      - alert: PalderaChunksQuarantined
        expr: max by (site) (paldera_health_condition{condition="chunks_quarantined"}) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Chunks of {{ $labels.site }} have no record in their shard"
          runbook: docs/integrity.md#quarantine
      - alert: PalderaEvacuationBlocked
        expr: max by (site) (paldera_health_condition{condition="evacuation_blocked"}) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No disk of {{ $labels.site }} can take the chunks that are being evacuated"
          runbook: docs/operations.md#rebalancing
      - alert: PalderaCapacityTierFilling
        expr: max by (site) (paldera_health_condition{condition="capacity_filling"}) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The capacity tier of {{ $labels.site }} is more than 80% full"
          runbook: docs/runbooks.md#full-tier
      - alert: PalderaBacklogFilling
        expr: max by (site) (paldera_health_condition{condition="backlog_filling"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The backlog of {{ $labels.site }} reaches its limit within 4 hours"
          runbook: docs/runbooks.md#wan-outage
      - alert: PalderaReplicationStalled
        expr: max by (site) (paldera_health_condition{condition="replication_stalled"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} has a backlog and replicates nothing"
          runbook: docs/runbooks.md#wan-outage
      - alert: PalderaBacklogGrowing
        expr: max by (site) (paldera_health_condition{condition="backlog_growing"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "The backlog of {{ $labels.site }} has grown in each of the last 10 minutes"
          runbook: docs/runbooks.md#wan-outage
      - alert: PalderaReplicationHeldBack
        expr: max by (site) (paldera_health_condition{condition="replication_held_back"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The replication of datasets of {{ $labels.site }} keeps failing"
          runbook: docs/replication.md#a-file-that-cannot-be-read
      - alert: PalderaPurgesSuspended
        expr: max by (site) (paldera_health_condition{condition="purges_suspended"}) == 1
        for: 7d
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} frees no space of deleted files"
          runbook: docs/runbooks.md#lost-site
      - alert: PalderaStagedDataOld
        expr: max by (site) (paldera_health_condition{condition="staged_data_old"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "Files of {{ $labels.site }} have been staged for a day, and have no second site"
          runbook: docs/staging.md#old-staged-data
