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
      - alert: VarveEncryptionSuspected
        expr: min by (cause, subject) (varve_attention_since_timestamp_seconds{cause=~"encryption-suspected"})
        labels: {severity: critical}
        annotations:
          summary: "Plain data is giving way to encrypted data in {{ $labels.subject }}."
          since: "{{ $value | humanizeTimestamp }}"
          remedy: "Check the host. varve volume list gives the last clean moment, and varve volume dismiss ends the alert."
      - alert: VarveSplitterDown
        expr: min by (cause, subject) (varve_attention_since_timestamp_seconds{cause=~"splitter-silent|splitter-stopped|splitter-revoked|volume-failed|volume-refused|host-given-up"})
        labels: {severity: critical}
        annotations:
          summary: "The volumes of {{ $labels.subject }} are not protected: {{ $labels.cause }}."
          since: "{{ $value | humanizeTimestamp }}"
          remedy: "Start varve protect there with good credentials, or retire the volumes."
      - alert: VarveInDoubt
        expr: min by (cause, subject) (varve_attention_since_timestamp_seconds{cause=~"doubt"})
        labels: {severity: critical}
        annotations:
          summary: "New moments are refused until the splitter on {{ $labels.subject }} vouches for them."
          since: "{{ $value | humanizeTimestamp }}"
          remedy: "Start varve protect there. If the host is gone for good, run varve give-up."
      - alert: VarveBucketLost
        expr: min by (cause, subject) (varve_attention_since_timestamp_seconds{cause=~"fenced|outrun|bucket-emptied"})
        labels: {severity: critical}
        annotations:
          summary: "Nothing ships: {{ $labels.cause }}."
          since: "{{ $value | humanizeTimestamp }}"
          remedy: "varve status names the way on."
      - alert: VarveStoreRefused
        expr: min by (cause, subject) (varve_attention_since_timestamp_seconds{cause=~"store-failing"})
        labels: {severity: critical}
        annotations:
          summary: "The store takes no writes from {{ $labels.subject }}."
          since: "{{ $value | humanizeTimestamp }}"
          remedy: "Check the store and the link to it. varve status says when the journals will be full."
      - alert: VarveShippingFails
        expr: min by (cause, subject) (varve_attention_since_timestamp_seconds{cause=~"shipping-fails"})
        labels: {severity: critical}
        annotations:
          summary: "Shipping fails for {{ $labels.subject }}."
          since: "{{ $value | humanizeTimestamp }}"
          remedy: "varve status gives the error."
      - alert: VarveVerifyFailed
        expr: min by (cause, subject) (varve_attention_since_timestamp_seconds{cause=~"verify-failed"})
        labels: {severity: critical}
        annotations:
          summary: "The history of {{ $labels.subject }} differs from its primary."
          since: "{{ $value | humanizeTimestamp }}"
          remedy: "If the primary is right, run varve verify --repair."
      - alert: VarveHostTrouble
        expr: min by (cause, subject) (varve_attention_since_timestamp_seconds{cause=~"host-trouble"})
        labels: {severity: warning}
        annotations:
          summary: "The splitter of {{ $labels.subject }} needs an operator."
          since: "{{ $value | humanizeTimestamp }}"
          remedy: "varve status says why."
      - alert: VarveNeedsAttention
        expr: min by (cause, subject) (varve_attention_since_timestamp_seconds{cause=~"bookmarks-fail|node-without-etcd|unanswered|webhook-failing"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }} needs attention: {{ $labels.cause }}."
          since: "{{ $value | humanizeTimestamp }}"
          remedy: "varve status says why."
      - alert: VarveHostIdle
        expr: min by (cause, subject) (varve_attention_since_timestamp_seconds{cause=~"host-idle"})
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }} is enrolled, and protects nothing."
          since: "{{ $value | humanizeTimestamp }}"
          remedy: "Start varve protect there, or revoke the host."
      - alert: VarveRollbackStuck
        expr: min by (cause, subject) (varve_attention_since_timestamp_seconds{cause=~"rolling-back"})
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A rollback has waited an hour for {{ $labels.subject }}."
          since: "{{ $value | humanizeTimestamp }}"
          remedy: "Start that volume's splitter, or retire the volume."
      - alert: VarveCollectionFailing
        expr: min by (cause, subject) (varve_attention_since_timestamp_seconds{cause=~"collection-failing"})
        labels: {severity: warning}
        annotations:
          summary: "Garbage collection fails, so the store only grows."
          since: "{{ $value | humanizeTimestamp }}"
          remedy: "varve status gives the error. Mend it, and run varve gc."
      - alert: VarveLocksNotRenewed
        expr: min by (cause, subject) (varve_attention_since_timestamp_seconds{cause=~"locks-not-renewed"})
        labels: {severity: warning}
        annotations:
          summary: "The bucket's locks are not being renewed."
          since: "{{ $value | humanizeTimestamp }}"
          remedy: "varve status gives the error. Check the rights of the nodes' keys."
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
      - alert: VarveNotProtected
        expr: max by (group) (varve_group_state{state=~"first-copy|in-doubt"}) == 1
        for: 3d
        labels: {severity: warning}
        annotations:
          summary: "A first copy or a comparison in {{ $labels.group }} has not ended in three days, so no new moment can be restored."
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
