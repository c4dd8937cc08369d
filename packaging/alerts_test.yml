# Input of `promtool test rules`.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a crash loop that every scrape misses, and a single restart
    interval: 15s
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x40 }
      - { series: 'process_start_time_seconds{job="quorate",instance="a"}', values: 0+16x40 }
      - { series: 'process_start_time_seconds{job="quorate",instance="b"}', values: 0x4 60x35 }
    alert_rule_test:
      - eval_time: 2m
        alertname: QuorateRestarting
        exp_alerts:
          - exp_labels: { severity: critical, job: quorate, instance: a }
            exp_annotations:
              summary: a restarts repeatedly.
              action: Read `journalctl -u quorate` for the cause of the exits.

  - name: a crash loop in which few scrapes succeed
    interval: 15s
    input_series:
      - { series: 'process_start_time_seconds{job="quorate",instance="a"}', values: 0 stale 28 stale 60 stale 88 stale }
    alert_rule_test:
      - eval_time: 2m
        alertname: QuorateRestarting
        exp_alerts:
          - exp_labels: { severity: critical, job: quorate, instance: a }
            exp_annotations:
              summary: a restarts repeatedly.
              action: Read `journalctl -u quorate` for the cause of the exits.

  - name: errors with and without a rule of their own
    interval: 1m
    input_series:
      - { series: 'quorate_problem{instance="a",code="history_unavailable",severity="error"}', values: 1x20 }
      - { series: 'quorate_problem{instance="a",code="fault_bound_exceeded",severity="error"}', values: 1x20 }
    alert_rule_test:
      - eval_time: 6m
        alertname: QuorateHistoryUnavailable
        exp_alerts:
          - exp_labels: { severity: warning, instance: a, code: history_unavailable }
            exp_annotations:
              summary: a lacks bulletins that no peer supplies.
              action: Follow `quorate status`, and ask the other members for their backups.
      - eval_time: 16m
        alertname: QuorateLastingError
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: The status of a has had an error for 15 minutes.
              action: Follow `quorate status`.
