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
      - alert: VarveStandbyDown
        expr: time() - varve_standby_updated_timestamp_seconds > 60 or absent(varve_standby_updated_timestamp_seconds)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The standby is not running, or its figures are not collected."
