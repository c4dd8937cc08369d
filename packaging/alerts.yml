# Prometheus alert rules for one firm's node, scraped as the job "quorate".
# `quorate status` names the cause of each alert, and operations.md has the procedures.
groups:
  - name: quorate
    rules:
      - alert: QuorateNodeDown
        expr: up{job="quorate"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: Read `journalctl -u quorate`. systemd starts the node again every 2 seconds.

      # Each restart can reset the `for` of the other rules.
      - alert: QuorateRestarting
        expr: changes(process_start_time_seconds{job="quorate"}[15m]) >= 3
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} restarts repeatedly."
          action: Read `journalctl -u quorate` for the cause of the exits.

      # This covers the errors without a rule of their own.
      - alert: QuorateLastingError
        expr: max without (code) (quorate_problem{severity="error"}) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The status of {{ $labels.instance }} has had an error for 15 minutes."
          action: Follow `quorate status`.

      - alert: QuorateNotReady
        expr: quorate_ready == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot publish."
          action: Run `quorate status`. After a long outage, the node may still be catching up.

      - alert: QuorateNoQuorum
        expr: quorate_has_quorum == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches no quorum."
          action: Check this host's network, then contact the unreachable members.

      - alert: QuorateNoTrustedTime
        expr: quorate_has_time == 0 and quorate_has_quorum == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches a quorum but has no trusted time."
          action: Run `quorate status` for the verdict on each time source.

      - alert: QuorateStorageUnavailable
        expr: quorate_has_storage == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write to its data directory."
          action: Free space or replace the disk. The node then resumes by itself.

      - alert: QuorateDuplicateKey
        expr: quorate_duplicate_key == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A second process uses the node key of {{ $labels.instance }}."
          action: Stop the other process. If it is not yours, tell the other members that the key is compromised.

      - alert: QuoratePeerDuplicateKey
        expr: quorate_peer_duplicate_key == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Two processes use the node key of {{ $labels.member }}."
          action: Tell that member's operator. If one of them is not theirs, the key is stolen.

      - alert: QuorateTokenFileInvalid
        expr: quorate_problem{code="token_file_invalid"} == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses some or all tokens of a token file."
          action: Read the cause in the node's log, and correct the file before the next restart.

      - alert: QuorateEquivocation
        expr: quorate_member_equivocated == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.member }} signed conflicting entries."
          action: Save the proof from `quorate status --json` and send it to the other members.

      - alert: QuorateNoFaultMargin
        expr: quorate_fault_margin <= 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "As seen from {{ $labels.instance }}, the group's fault margin is {{ $value }}."
          action: Postpone maintenance, and have the failed members repaired.

      - alert: QuoratePeerUnreachable
        expr: quorate_peer_reachable == 0 and ignoring (member) quorate_has_quorum == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach {{ $labels.member }}."
          action: Read the peer's last error in `quorate status`, and contact its operator.

      - alert: QuoratePeerNotVoting
        expr: quorate_peer_not_voting == 1 and ignoring (member) quorate_ready == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.member }} is connected, but does not vote."
          action: Read the peer's state in `quorate status`, and contact its operator.

      - alert: QuorateCertificate
        expr: quorate_problem{code=~"certificate_expiring|certificate_invalid"} == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The API certificate chain of {{ $labels.instance }} expires within 14 days, or its files are invalid."
          action: Replace tls_certificate_file and tls_key_file. The node needs no restart.

      - alert: QuorateTimeSourceFaulty
        expr: quorate_time_source_faulty == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The time source of {{ $labels.member }} is faulty."
          action: That member's operator must repair it. Until then it uses one of the tolerated faults.

      - alert: QuorateTimeHoldover
        expr: quorate_time_source_holdover == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The time source and the host counter of {{ $labels.member }} disagree, which widens its readings."
          action: That member's operator must check the source, and run `quorate time reset` if it is correct.

      - alert: QuorateDiskLow
        expr: quorate_problem{code="disk_low"} == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or fills within 7 days."
          action: Enlarge the file system of data_dir, or set archive_dir and local_retention.

      - alert: QuorateStorageDamaged
        expr: increase(quorate_storage_damage_total[1h]) > 0 or on (job, instance) quorate_problem{code=~"storage_damaged|storage_file_missing|archive_unavailable"} == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found data on disk that is missing or fails its checksum."
          action: Follow `quorate status`, and check the disk's health.

      - alert: QuorateWriteFailed
        expr: quorate_problem{code="write_failed"} == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write a file in its data directory, such as the synchronization log."
          action: Run `quorate status` for the path and the cause, and correct its permissions or free space.

      - alert: QuorateAuditLogFailed
        expr: quorate_problem{code="audit_log_failed"} == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log, so named tokens cannot publish."
          action: Run `quorate status` for the path and the cause, and correct its permissions or free space.

      - alert: QuorateLastingWarning
        expr: quorate_problem{code=~"upstream_failed|staged_binary_unusable"} == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The status of {{ $labels.instance }} has had {{ $labels.code }} for 15 minutes."
          action: Follow `quorate status`.

      - alert: QuorateHistoryUnavailable
        expr: quorate_problem{code="history_unavailable"} == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks bulletins that no peer supplies."
          action: Follow `quorate status`, and ask the other members for their backups.

      - alert: QuorateCounterFault
        expr: increase(quorate_time_drift_faults_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The host counter of {{ $labels.instance }} ran outside max_drift_ppm."
          action: Check for a frozen or migrated VM, and check the kernel's clocksource.

      - alert: QuorateSlowHost
        expr: quorate_problem{code=~"host_starved|disk_slow"} == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} delays its votes: {{ $labels.code }}."
          action: Check this host's load, steal time and disk latency.

      - alert: QuoratePeerSlow
        expr: quorate_peer_slow == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.member }} responds slowly to {{ $labels.instance }}."
          action: Read the peer's delays in `quorate status`, and contact its operator.

      - alert: QuorateSlowPublish
        expr: histogram_quantile(0.99, rate(quorate_publish_duration_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 publish latency of {{ $labels.instance }} is {{ $value | humanizeDuration }}."
          action: Run `quorate status`, which names a starved host, a slow disk and slow peers.

      - alert: QuorateOverloaded
        expr: rate(quorate_http_errors_total{code="overloaded"}[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses publishes with 429."
          action: Compare the publishers' rate with the roster's sender_bytes_per_second.
