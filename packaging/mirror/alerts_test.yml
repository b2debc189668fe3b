# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: varve_mirror_updated_timestamp_seconds, values: 0+60x10 600x10}
      - {series: 'varve_mirror_lag_seconds{group="g"}', values: 30 30 700x7 30x10}
      - {series: 'varve_mirror_state{group="g",state="failing"}', values: _ _ 1x7 stale}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1m, exp_samples: []}
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="VarveMirrorLagging", group="g"}', value: 1}
          - {labels: '{alertname="VarveMirrorFailing", group="g"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="VarveMirrorDown"}', value: 1}]
  - interval: 1m
    input_series: []
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="VarveMirrorDown"}', value: 1}]
