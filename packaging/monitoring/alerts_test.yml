# For `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - name: Two scraped nodes raise one alert, and a lag that only one of them knows is not unknown
    interval: 1m
    input_series:
      - {series: 'varve_etcd_up{instance="a"}', values: 1x10}
      - {series: 'varve_group_lag_seconds{instance="a", group="late"}', values: 400x10}
      - {series: 'varve_group_lag_seconds{instance="b", group="late"}', values: 400x10}
      - {series: 'varve_group_lag_known{instance="a", group="late"}', values: 1x10}
      - {series: 'varve_group_lag_known{instance="b", group="late"}', values: 0x10}
      - {series: 'varve_group_lag_known{instance="a", group="lost"}', values: 0x10}
      - {series: 'varve_group_gaps{instance="a", group="blip"}', values: 0 0 1x8}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="VarveLagHigh", group="late"}', value: 1}
          - {labels: '{alertname="VarveLagUnknown", group="lost"}', value: 1}
          - {labels: '{alertname="VarveGapRecorded", group="blip"}', value: 1}
  - name: Silence is an alert
    interval: 1m
    input_series:
      - {series: 'varve_etcd_up{instance="a"}', values: 1 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="VarveUnreachable"}', value: 1}
