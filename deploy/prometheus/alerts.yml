groups:
  - name: sigedge
    rules:
      - alert: SigedgeNodeDown
        expr: up{job="sigedge"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes. Restart or replace it."

      - alert: SigedgeNodeNotReady
        expr: sigedge_ready == 0 and sigedge_draining == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /ready page gives the reason."

      - alert: SigedgeProxyHasNoTrunk
        expr: sigedge_trunks == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no gateway, so it carries no SIP."

      - alert: SigedgeNoStandbyProxy
        expr: max(sigedge_known_proxies) < 2
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Only one proxy is registered, so no takeover is possible."

      - alert: SigedgeStoreQuorumLost
        expr: |
          rate(sigedge_handshake_refusals_total{reason="store"}[2m])
          > ignoring (reason, result) rate(sigedge_handshakes_total{result="established"}[2m])
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses most handshakes because it cannot write records."

      - alert: SigedgeHandshakesRefused
        expr: |
          sum(rate(sigedge_handshakes_total{result="refused"}[5m]))
          / sum(rate(sigedge_handshakes_total[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 10% of handshakes are refused. See sigedge_handshake_refusals_total."

      - alert: SigedgeProxyOverloaded
        expr: |
          sum without (reason) (
            rate(sigedge_datagrams_dropped_total{reason=~"overload|.+_buffer|send_error"}[5m]))
          / rate(sigedge_datagrams_received_total[5m]) > 0.001
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops over 0.1% of datagrams. Add workers or proxies."

      - alert: SigedgeProxyEpochChanging
        expr: increase(sigedge_epoch_changes_total[15m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is paused repeatedly, or its replay table is too small."

      - alert: SigedgeCoreDeliveryFailing
        expr: |
          sum without (result) (rate(sigedge_sip_deliveries_total{result!="delivered"}[2m]))
          / sum without (result) (rate(sigedge_sip_deliveries_total[2m])) > 0.05
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot deliver over 5% of its messages to the SIP core."

      - alert: SigedgePhonesUnreachable
        expr: |
          sum(rate(sigedge_flow_sends_total{result!="acknowledged"}[5m]))
          / sum(rate(sigedge_flow_sends_total[5m])) > 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 20% of messages for phones are not acknowledged."

      - alert: SigedgeStoreNotWritable
        expr: sigedge_store_writable == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes. Check its disk, and that it reaches etcd."

      - alert: SigedgeCopyLag
        expr: sigedge_store_copy_lag_seconds > 30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The partner cell lacks the newest records of {{ $labels.instance }}. Check the link to the partner, and its stores."

      - alert: SigedgeCellUnreachable
        expr: sigedge_gateway_unreachable_cells > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no gateway of another cell, which its log names. Check that cell, and the link to it."

      - alert: SigedgeStateNotWritable
        expr: sigedge_state_writable == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot save revocations. Check its state_directory."

      - alert: SigedgeStoreCorrupt
        expr: |
          sigedge_store_quarantines_total > 0
          unless sigedge_store_quarantines_total == sigedge_store_quarantines_total offset 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} replaced a corrupt database. Check its disk."

      - alert: SigedgeStoreWritesExceedChurn
        expr: |
          sum(rate(sigedge_store_writes_total[5m])
            + rate(sigedge_store_repeated_writes_total[5m])) / 3
          > 1.5 * sum(rate(sigedge_handshakes_total{result="established"}[5m])) + 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Stores receive over 1.5 writes per new flow and replica. Check commit times."

      - alert: SigedgeClockOffset
        expr: abs(sigedge_store_clock_offset_seconds) > 5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is over 5 s from cluster time. Check NTP."

      - alert: SigedgeEtcdUnreachable
        expr: sigedge_control_connected == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach etcd, so it misses membership changes."

      - alert: SigedgeCertificateExpiring
        expr: sigedge_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days."

      - alert: SigedgePhoneCrlOutdated
        expr: (sigedge_phone_crl_expiry_timestamp_seconds > 0) < time()
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has an outdated tls.phone_crl, and would not start."

      - alert: SigedgeReloadFailed
        expr: sigedge_last_reload_successful == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} rejected a file on SIGHUP, and would fail to restart."

      - alert: SigedgeCoreUnreachable
        expr: sigedge_gateway_core_reachable == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no node of the SIP core."

      - alert: SigedgeCoreNodeDown
        expr: sigedge_gateway_core_nodes{state=~"silent|refusing|unreachable"} > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A node of the SIP core is {{ $labels.state }} for {{ $labels.instance }}."

      - alert: SigedgeGatewayDroppingFragments
        expr: rate(sigedge_gateway_frames_dropped_total{reason!="duplicate"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} discards fragments of messages: {{ $labels.reason }}."

      - alert: SigedgeProxyShedding
        expr: sigedge_overloaded_workers > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sheds work. Add workers or proxies."

      - alert: SigedgeNameConflict
        expr: increase(sigedge_name_conflicts_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Another process uses the node name of {{ $labels.instance }}. Stop one of them."

      - alert: SigedgeRevocationsDiffer
        expr: min(sigedge_admin_records_digest) != max(sigedge_admin_records_digest)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Nodes have different revocations. Compare sigedge_admin_records_digest."

      - alert: SigedgePhoneCertificatesExpiring
        expr: sum(increase(sigedge_expiring_phone_certificates_total[6h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Phones use certificates that expire within 14 days. Check their renewal."

      - alert: SigedgeListenerHasNoTrunk
        expr: sigedge_listener_trunks == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no gateway, and refuses all connections."

      - alert: SigedgeListenerRefusing
        expr: >
          sum by (instance) (rate(sigedge_listener_closed_connections_total{reason="refused"}[5m]))
          > sum by (instance) (rate(sigedge_listener_handshakes_total[5m])) / 9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses over 10% of its connections."

      - alert: SigedgeListenerCertificateExpiring
        expr: sigedge_listener_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The certificate that the clients of {{ $labels.instance }} see expires within 14 days."
