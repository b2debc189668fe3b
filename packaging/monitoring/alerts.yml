# Prometheus alert rules. Every node reports the whole cluster, so each rule folds the scraped nodes into one.
# docs/operate.md says what to do about each.
groups:
  - name: varve
    rules:
      - alert: VarveUnreachable
        expr: absent(varve_etcd_up)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No node reports, so nothing is known about protection."
      - alert: VarveLagHigh
        expr: max by (group) (varve_group_lag_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} is {{ $value | humanizeDuration }} behind in the store."
      - alert: VarveLagUnknown
        expr: max by (group) (varve_group_lag_known) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The lag of {{ $labels.group }} is unknown."
      - alert: VarveGap
        expr: max by (group) (varve_group_in_gap) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} is not protected: a gap is open."
      - alert: VarveGapRecorded
        expr: max by (group) (delta(varve_group_gaps[30m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} has a new gap in its history."
      - alert: VarveJournalFilling
        expr: max by (node) (varve_node_journal_used_bytes / varve_node_journal_size_bytes) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The journal of {{ $labels.node }} is {{ $value | humanizePercentage }} full. Hosts are slowed from 60%."
      - alert: VarveJournalFullSoon
        expr: min by (group) (varve_group_full_in_seconds) < 900
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The journals of {{ $labels.group }} fill in {{ $value | humanizeDuration }}."
      - alert: VarveHostsSlowed
        expr: max by (group) (varve_group_slowed) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The hosts of {{ $labels.group }} are being slowed."
      - alert: VarveOneCopy
        expr: max by (group) (varve_group_degraded) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Some writes of {{ $labels.group }} have fewer copies than its policy asks."
      - alert: VarveNodeDown
        expr: max by (node) (varve_node_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not answer."
      - alert: VarveDiskFailed
        expr: max by (node) (varve_node_disk_failed) == 1
        labels: {severity: critical}
        annotations:
          summary: "The journal disk of {{ $labels.node }} has failed."
      - alert: VarveEtcdDown
        expr: max(varve_etcd_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "etcd has no quorum: nothing ships, and no group can fail over."
      - alert: VarveEtcdMemberDown
        expr: min(varve_etcd_silent_members) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An etcd member does not answer. varve status names it."
      - alert: VarveStoreRefused
        expr: max by (node) (varve_node_store_refused) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} cannot use the bucket. varve status says why."
      - alert: VarveNotProtected
        expr: max by (group) (varve_group_protected == 0 and varve_group_in_gap == 0 and varve_group_volumes > 0) == 0
        for: 3d
        labels: {severity: warning}
        annotations:
          summary: "A first copy in {{ $labels.group }} has not ended in three days, so no new moment can be restored."
      - alert: VarveClockWrong
        expr: max by (node) (abs(varve_node_clock_error_seconds)) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.node }} is off by {{ $value | humanizeDuration }}."
      - alert: VarveDamage
        expr: max(varve_damaged_objects) > 0
        labels: {severity: critical}
        annotations:
          summary: "Stored objects are damaged or missing. Run varve check."
      - alert: VarveCollectionFailing
        expr: max(varve_collection_failing) == 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "Garbage collection fails, so the store only grows."
      - alert: VarveDrillFailed
        expr: min by (group) (varve_drill_passed) == 0
        labels: {severity: critical}
        annotations:
          summary: "The last test restore of {{ $labels.group }} failed."
      - alert: VarveDrillOverdue
        expr: max by (group) (varve_drill_overdue) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The test restore of {{ $labels.group }} is overdue."
      - alert: VarveCertificateExpiring
        expr: max by (name, role) (varve_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.name }} expires within 30 days."
