# Run with: promtool test rules alerts_test.yml
# Instance "a" is faulty and instance "b" is not. A cluster-wide fault starts at 20 minutes.
rule_files:
  - alerts.yml

tests:
  - interval: 1m
    input_series:
      - series: up{job="sigedge", instance="a"}
        values: 0x30
      - series: up{job="sigedge", instance="b"}
        values: 1x18 0 0 1x10
    promql_expr_test:
      - expr: &firing count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgeNodeDown", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_ready{instance="a"}
        values: 0x30
      - series: sigedge_draining{instance="a"}
        values: 0x30
      - series: sigedge_ready{instance="b"}
        values: 0x30
      - series: sigedge_draining{instance="b"}
        values: 1x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgeNodeNotReady", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_trunks{instance="a"}
        values: 0x30
      - series: sigedge_trunks{instance="b"}
        values: 1x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgeProxyHasNoTrunk", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_known_proxies{instance="a"}
        values: 2x20 1x20
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - expr: *firing
        eval_time: 40m
        exp_samples: [{labels: '{alertname="SigedgeNoStandbyProxy"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_handshake_refusals_total{instance="a", reason="store"}
        values: 0+60x30
      - series: sigedge_handshakes_total{instance="a", result="established"}
        values: 0+6x30
      - series: sigedge_handshake_refusals_total{instance="b", reason="store"}
        values: 0+1x30
      - series: sigedge_handshakes_total{instance="b", result="established"}
        values: 0+60x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgeStoreQuorumLost", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_handshakes_total{result="refused"}
        values: 0+5x19 100+20x20
      - series: sigedge_handshakes_total{result="established"}
        values: 0+80x40
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - expr: *firing
        eval_time: 40m
        exp_samples: [{labels: '{alertname="SigedgeHandshakesRefused"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_datagrams_dropped_total{instance="a", reason="receive_buffer"}
        values: 0+2x30
      - series: sigedge_datagrams_received_total{instance="a"}
        values: 0+1000x30
      - series: sigedge_datagrams_dropped_total{instance="b", reason="replay"}
        values: 0+500x30
      - series: sigedge_datagrams_received_total{instance="b"}
        values: 0+1000x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgeProxyOverloaded", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_epoch_changes_total{instance="a"}
        values: 0x10 1 2 3x18
      - series: sigedge_epoch_changes_total{instance="b"}
        values: 0x10 1x20
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgeProxyEpochChanging", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_sip_deliveries_total{instance="a", result="unreachable"}
        values: 0+10x30
      - series: sigedge_sip_deliveries_total{instance="b", result="unreachable"}
        values: 0+1x30
      - series: sigedge_sip_deliveries_total{instance="b", result="delivered"}
        values: 0+99x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgeCoreDeliveryFailing", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_flow_sends_total{result="timed_out"}
        values: 0+10x19 200+30x20
      - series: sigedge_flow_sends_total{result="acknowledged"}
        values: 0+70x40
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - expr: *firing
        eval_time: 40m
        exp_samples: [{labels: '{alertname="SigedgePhonesUnreachable"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_store_writable{instance="a"}
        values: 0x30
      - series: sigedge_store_writable{instance="b"}
        values: 1x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgeStoreNotWritable", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_store_copy_lag_seconds{instance="a"}
        values: 0+60x30
      - series: sigedge_store_copy_lag_seconds{instance="b"}
        values: 1x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgeCopyLag", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_gateway_unreachable_cells{instance="a"}
        values: 1x30
      - series: sigedge_gateway_unreachable_cells{instance="b"}
        values: 0x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgeCellUnreachable", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_state_writable{instance="a"}
        values: 0x30
      - series: sigedge_state_writable{instance="b"}
        values: 1x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgeStateNotWritable", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_store_quarantines_total{instance="a"}
        values: _x10 1x20
      - series: sigedge_store_quarantines_total{instance="b"}
        values: 0 1x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgeStoreCorrupt", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_store_writes_total
        values: 0+18000x40
      - series: sigedge_store_repeated_writes_total
        values: 0x19 0+12000x20
      - series: sigedge_handshakes_total{result="established"}
        values: 0+6000x40
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - expr: *firing
        eval_time: 40m
        exp_samples: [{labels: '{alertname="SigedgeStoreWritesExceedChurn"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_store_clock_offset_seconds{instance="a"}
        values: -3600x30
      - series: sigedge_store_clock_offset_seconds{instance="b"}
        values: 1x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgeClockOffset", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_control_connected{instance="a"}
        values: 0x30
      - series: sigedge_control_connected{instance="b"}
        values: 1x17 0x3
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgeEtcdUnreachable", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_certificate_expiry_timestamp_seconds{instance="a"}
        values: 1200000x30
      - series: sigedge_certificate_expiry_timestamp_seconds{instance="b"}
        values: 1300000x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgeCertificateExpiring", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_phone_crl_expiry_timestamp_seconds{instance="a"}
        values: 600x30
      - series: sigedge_phone_crl_expiry_timestamp_seconds{instance="b"}
        values: 6000x30
      - series: sigedge_phone_crl_expiry_timestamp_seconds{instance="c"}
        values: 0x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgePhoneCrlOutdated", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_last_reload_successful{instance="a"}
        values: 0x30
      - series: sigedge_last_reload_successful{instance="b"}
        values: 1x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SigedgeReloadFailed", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_gateway_core_reachable{instance="a"}
        values: 0x30
      - series: sigedge_gateway_core_reachable{instance="b"}
        values: 1x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SigedgeCoreUnreachable", instance="a"}', value: 1}

  - interval: 1m
    input_series:
      - series: sigedge_gateway_core_nodes{instance="a", state="silent"}
        values: 1x30
      - series: sigedge_gateway_core_nodes{instance="b", state="available"}
        values: 2x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SigedgeCoreNodeDown", instance="a"}', value: 1}

  - interval: 1m
    input_series:
      - series: sigedge_gateway_frames_dropped_total{instance="a", reason="rejected"}
        values: 0+600x30
      - series: sigedge_gateway_frames_dropped_total{instance="b", reason="duplicate"}
        values: 0+600x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SigedgeGatewayDroppingFragments", instance="a"}', value: 1}

  - interval: 1m
    input_series:
      - series: sigedge_overloaded_workers{instance="a"}
        values: 1x30
      - series: sigedge_overloaded_workers{instance="b"}
        values: 0x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SigedgeProxyShedding", instance="a"}', value: 1}

  - interval: 1m
    input_series:
      - series: sigedge_name_conflicts_total{instance="a"}
        values: 0+1x30
      - series: sigedge_name_conflicts_total{instance="b"}
        values: 1x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SigedgeNameConflict", instance="a"}', value: 1}

  - interval: 1m
    input_series:
      - series: sigedge_admin_records_digest{instance="a"}
        values: 7x40
      - series: sigedge_admin_records_digest{instance="b"}
        values: 7x20 9x20
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - expr: *firing
        eval_time: 30m
        exp_samples: [{labels: '{alertname="SigedgeRevocationsDiffer"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_expiring_phone_certificates_total{instance="a"}
        values: 0x20 1x20
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - expr: *firing
        eval_time: 30m
        exp_samples: [{labels: '{alertname="SigedgePhoneCertificatesExpiring"}', value: 1}]

  - interval: 1m
    input_series:
      - series: sigedge_listener_trunks{instance="a"}
        values: 0x30
      - series: sigedge_listener_trunks{instance="b"}
        values: 2x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SigedgeListenerHasNoTrunk", instance="a"}', value: 1}

  - interval: 1m
    input_series:
      - series: sigedge_listener_closed_connections_total{instance="a", reason="refused"}
        values: 0+20x30
      - series: sigedge_listener_handshakes_total{instance="a", kind="full"}
        values: 0+100x30
      - series: sigedge_listener_closed_connections_total{instance="b", reason="refused"}
        values: 0+5x30
      - series: sigedge_listener_handshakes_total{instance="b", kind="full"}
        values: 0+100x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SigedgeListenerRefusing", instance="a"}', value: 1}

  - interval: 1m
    input_series:
      - series: sigedge_listener_certificate_expiry_timestamp_seconds{instance="a"}
        values: 1000000x30
      - series: sigedge_listener_certificate_expiry_timestamp_seconds{instance="b"}
        values: 2000000x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SigedgeListenerCertificateExpiring", instance="a"}', value: 1}
