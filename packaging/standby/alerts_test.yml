# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: varve_standby_updated_timestamp_seconds, values: 0+60x10 600x10}
      - {series: 'varve_standby_lag_seconds{group="g"}', values: 30 30 700x7 30x10}
      - {series: 'varve_standby_state{group="g",state="failing"}', values: _ _ 1x7 stale}
      - {series: 'varve_standby_verification_overdue_seconds{group="g"}', values: 0 0 90000x7 0x10}
      - {series: 'varve_standby_rotten_disks_total{group="g"}', values: 0 0 1x18}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1m, exp_samples: []}
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="VarveStandbyLagging", group="g"}', value: 1}
          - {labels: '{alertname="VarveStandbyFailing", group="g"}', value: 1}
          - {labels: '{alertname="VarveStandbyUnverified", group="g"}', value: 1}
          - {labels: '{alertname="VarveStandbyRot", group="g"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="VarveStandbyDown"}', value: 1}
          - {labels: '{alertname="VarveStandbyRot"}', value: 1}
  - interval: 1m
    input_series: []
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="VarveStandbyDown"}', value: 1}]
