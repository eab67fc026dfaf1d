# Example Prometheus rules for Holdfast. docs/metrics.md explains the metrics.
groups:
  - name: holdfast
    rules:
      - alert: HoldfastProxyDown
        expr: up{job="holdfast"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: HoldfastNoPrimary
        expr: holdfast_serving == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no primary, and refuses statements with 57P03."
          action: Run holdfast status. If other proxies serve, check this one's network.

      - alert: HoldfastOutcomeUnknown
        expr: increase(holdfast_errors_total{sqlstate="08007"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A client of {{ $labels.instance }} may not know whether its transaction committed."
          action: Find the "commit in doubt" lines in the proxy's log, and check the application's data.

      - alert: HoldfastNoStandbyToSpare
        expr: sum without (node) (holdfast_node_streaming unless holdfast_node_far) <= holdfast_cluster_quorum and holdfast_cluster_quorum > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The loss of one more node will stop commits.

      - alert: HoldfastStandbyDown
        expr: max by (job, node) (holdfast_node_streaming + holdfast_node_primary) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not stream from the primary."

      - alert: HoldfastStandbyNotPromotable
        expr: max by (job, node, reason) (holdfast_node_promotion_obstacle{role="standby"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} could not be promoted: {{ $labels.reason }}."

      - alert: HoldfastNoPromotableStandby
        expr: max by (job) (holdfast_node_promotable) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A failover would not finish.
          action: Run holdfast status, which gives each node's reason.

      - alert: HoldfastStandbyLagging
        expr: max by (job, node) (holdfast_node_lag_bytes) > 64 * 1024 * 1024
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is {{ $value | humanize1024 }}B behind. It serves no reads, and would be slow to promote."

      - alert: HoldfastRegionLagging
        expr: max by (job, region) (holdfast_region_lag_seconds) > 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Region {{ $labels.region }} is {{ $value | humanizeDuration }} behind. The loss of the home would cost those commits."

      - alert: HoldfastFailover
        expr: max by (job) (changes(holdfast_epoch[10m])) > 0 and min by (job) (min_over_time(holdfast_epoch[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: The primary has changed. SHOW FAILOVERS says why.

      - alert: HoldfastSessionsLost
        expr: increase(holdfast_errors_total{sqlstate="08006"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} closed sessions whose state it could not restore."

      - alert: HoldfastClientsWaiting
        expr: holdfast_longest_wait_seconds > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Clients of {{ $labels.user }} in {{ $labels.database }} wait over a second."
          action: Look at SHOW POOLS and SHOW PINNED for long transactions, or raise backends.

      - alert: HoldfastClientsRefused
        expr: increase(holdfast_errors_total{sqlstate="53300"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is refusing work for lack of connections."

      - alert: HoldfastLeftPaused
        expr: holdfast_paused == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is still paused."

      - alert: HoldfastCertificateExpires
        expr: holdfast_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate in {{ $labels.file }} on {{ $labels.instance }} expires within two weeks."

      - alert: HoldfastArchiveBehind
        expr: max(holdfast_archive_wait_seconds) > 600
        labels: {severity: warning}
        annotations:
          summary: A file has waited ten minutes to be archived.

      - alert: HoldfastSlotKeepsLog
        expr: max by (slot) (holdfast_slot_retained_bytes) > 10e9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The slot {{ $labels.slot }} keeps over 10 GB of log."
