# For `promtool test rules`. Each rule needs a series here with which it fires.
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: no alert on a healthy cluster
    interval: 10s
    input_series:
      - { series: 'bexley_settlement_blocks_total', values: 0+100x120 }
      - { series: 'bexley_order_log_blocks_total', values: 0+100x120 }
      - { series: 'bexley_receipts_rejected_total', values: 0x120 }
      - { series: 'bexley_receipts_expired_total', values: 0x120 }
      - { series: 'bexley_missing_votes_total', values: 0x120 }
      - { series: 'bexley_vote_log_pending_sync_seconds', values: 0x120 }
      - { series: 'bexley_ignored_clock_step_seconds', values: 0x120 }
      - { series: 'bexley_disk_available_bytes', values: 90000000000x120 }
      - { series: 'bexley_unresolved_receipts', values: 3000x120 }
      - { series: 'bexley_ledger_lease_remaining_seconds{instance="current"}', values: 9x120 }
      - { series: 'bexley_ledger_lease_remaining_seconds{instance="lagging"}', values: 0x120 }
      - { series: 'bexley_spare_matchers{instance="a"}', values: 3x120 }
      - { series: 'bexley_spare_matchers{instance="b"}', values: 3x120 }
      - { series: 'bexley_spare_matchers{instance="standby"}', values: 0x120 }
      - { series: 'bexley_spare_matchers{instance="gateway"}', values: 0x120 }
      - { series: 'bexley_matcher_fault_limit{instance="a"}', values: 3x120 }
      - { series: 'bexley_matcher_fault_limit{instance="b"}', values: 3x120 }
      - { series: 'bexley_matcher_fault_limit{instance="standby"}', values: 0x120 }
      - { series: 'bexley_matcher_fault_limit{instance="gateway"}', values: 0x120 }
      - { series: 'bexley_orders_throttled', values: 0x50 1x2 0x70 }
      - { series: 'bexley_rules_version', values: 4x120 }
      - { series: 'bexley_newest_rules_version{instance="old"}', values: 4x120 }
      - { series: 'bexley_newest_rules_version{instance="upgraded"}', values: 5x120 }
      - { series: 'up{job="bexley"}', values: 1x120 }
      - { series: 'bexley_ready', values: 1x120 }
      - { series: 'bexley_voting_obstacle{cause="awaiting_quorum"}', values: _x50 1x3 stale }
      - { series: 'process_start_time_seconds{job="bexley"}', values: 1x110 2x10 }
      - { series: 'bexley_apply_lag_seconds_bucket{le="0.5"}', values: 0+100x120 }
      - { series: 'bexley_apply_lag_seconds_bucket{le="2"}', values: 0+100x120 }
      - { series: 'bexley_apply_lag_seconds_bucket{le="+Inf"}', values: 0+100x120 }
      - { series: 'bexley_pruning_blocked', values: 0x120 }
      - { series: 'bexley_settlement_views_skipped_total', values: 0x120 }
      - { series: 'bexley_vote_log_sync_seconds_bucket{le="0.01"}', values: 0+100x120 }
      - { series: 'bexley_vote_log_sync_seconds_bucket{le="0.1"}', values: 0+100x120 }
      - { series: 'bexley_vote_log_sync_seconds_bucket{le="+Inf"}', values: 0+100x120 }
      - { series: 'bexley_loop_busy_seconds_total', values: 0+3x120 }
      - { series: 'bexley_queries_overloaded_total', values: 0x120 }
      - { series: 'bexley_requests_refused_total', values: 0x120 }
      - { series: 'bexley_batches_refused_total', values: 0x120 }
      - { series: 'bexley_client_connections_dropped_total{reason="connection_limit"}', values: 0+1x120 }
      - { series: 'bexley_history_failures_total', values: 0x10 1x110 }
      - { series: 'bexley_history_damaged_objects', values: 0x120 }
    promql_expr_test:
      - expr: count(ALERTS) or vector(0)
        eval_time: 20m
        exp_samples: [{ value: 0 }]
  - name: one upgraded node does not advise the activation
    interval: 10s
    input_series:
      - { series: 'up{job="bexley",instance="old"}', values: 1x120 }
      - { series: 'up{job="bexley",instance="upgraded"}', values: 1x120 }
      - { series: 'bexley_rules_version{instance="upgraded"}', values: 3x120 }
      - { series: 'bexley_newest_rules_version{instance="upgraded"}', values: 5x120 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="BexleyOldRules"}) or vector(0)
        eval_time: 20m
        exp_samples: [{ value: 0 }]
  - name: every alert fires on its fault
    interval: 10s
    input_series:
      - { series: 'bexley_settlement_blocks_total', values: 0+100x10 1000x110 }
      - { series: 'bexley_order_log_blocks_total', values: 0+100x10 stale }
      - { series: 'bexley_receipts_rejected_total', values: 0x110 1x10 }
      - { series: 'bexley_receipts_expired_total', values: 0x110 1x10 }
      - { series: 'bexley_missing_votes_total', values: 0x110 1x10 }
      - { series: 'bexley_vote_log_pending_sync_seconds', values: 0+10x120 }
      - { series: 'bexley_ignored_clock_step_seconds', values: 0x110 3600x10 }
      - { series: 'bexley_disk_available_bytes', values: 90000000000-100000000x120 }
      - { series: 'bexley_unresolved_receipts', values: 600000x120 }
      - { series: 'bexley_ledger_lease_remaining_seconds', values: 9x100 0x20 }
      - { series: 'bexley_spare_matchers', values: 2x120 }
      - { series: 'bexley_matcher_fault_limit', values: 3x120 }
      - { series: 'bexley_orders_throttled', values: 1x120 }
      - { series: 'bexley_distant_region_peers', values: 1x120 }
      - { series: 'bexley_rules_version', values: 3x120 }
      - { series: 'bexley_newest_rules_version', values: 4x120 }
      - { series: 'up{job="bexley"}', values: 0x120 }
      - { series: 'bexley_ready', values: 0x120 }
      - { series: 'bexley_voting_obstacle{cause="missing_key"}', values: 1x120 }
      - { series: 'process_start_time_seconds{job="bexley"}', values: 0+1x120 }
      - { series: 'bexley_unready{cause="order_log_behind"}', values: 1x120 }
      - { series: 'bexley_apply_lag_seconds_bucket{le="0.5"}', values: 0+90x120 }
      - { series: 'bexley_apply_lag_seconds_bucket{le="2"}', values: 0+100x120 }
      - { series: 'bexley_apply_lag_seconds_bucket{le="+Inf"}', values: 0+100x120 }
      - { series: 'bexley_pruning_blocked', values: 1x120 }
      - { series: 'bexley_settlement_views_skipped_total', values: 0+10x120 }
      - { series: 'bexley_vote_log_sync_seconds_bucket{le="0.01"}', values: 0+90x120 }
      - { series: 'bexley_vote_log_sync_seconds_bucket{le="0.1"}', values: 0+100x120 }
      - { series: 'bexley_vote_log_sync_seconds_bucket{le="+Inf"}', values: 0+100x120 }
      - { series: 'bexley_loop_busy_seconds_total', values: 0+9x120 }
      - { series: 'bexley_queries_overloaded_total', values: 0x120 }
      - { series: 'bexley_requests_refused_total', values: 0+2000x120 }
      - { series: 'bexley_batches_refused_total', values: 0+20x120 }
      - { series: 'bexley_client_connections_dropped_total{reason="connection_limit"}', values: 0+20x120 }
      - { series: 'bexley_history_failures_total', values: 0+1x120 }
      - { series: 'bexley_history_damaged_objects', values: 1x120 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{ value: 29 }]
