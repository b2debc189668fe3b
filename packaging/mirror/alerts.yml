# Prometheus rules for a second bucket. They read what `varve mirror --metrics FILE` writes.
groups:
  - name: varve-mirror
    rules:
      - alert: VarveMirrorLagging
        expr: varve_mirror_lag_seconds > 600
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The mirror of {{ $labels.group }} is {{ $value | humanizeDuration }} behind."
      - alert: VarveMirrorFailing
        expr: varve_mirror_state{state="failing"} == 1 or varve_mirror_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The mirror does not follow the first bucket, or cannot be audited. Its log says why."
      - alert: VarveMirrorDown
        expr: time() - varve_mirror_updated_timestamp_seconds > 60 or absent(varve_mirror_updated_timestamp_seconds)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The mirror is not running, or its figures are not collected."
