# Prometheus rules for a site with a standby. They read what `varve standby --metrics FILE` writes.
groups:
  - name: varve-standby
    rules:
      - alert: VarveStandbyLagging
        expr: varve_standby_lag_seconds > 600
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The standby of {{ $labels.group }} is {{ $value | humanizeDuration }} behind."
      - alert: VarveStandbyFailing
        expr: varve_standby_state{state=~"failing|deleted"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The standby does not follow {{ $labels.group }}. Its log says why."
      - alert: VarveStandbyUnverified
        expr: varve_standby_verification_overdue_seconds > 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The standby is late in reading back the disks of {{ $labels.group }}."
      - alert: VarveStandbyRot
        expr: increase(varve_standby_rotten_disks_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A disk of {{ $labels.group }} has rotted at the standby. Its log says which."
      - alert: VarveStandbyDown
        expr: time() - varve_standby_updated_timestamp_seconds > 60 or absent(varve_standby_updated_timestamp_seconds)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The standby is not running, or its figures are not collected."
