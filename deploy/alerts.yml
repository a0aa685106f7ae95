# Prometheus alert rules. docs/monitoring.md describes the metrics.
groups:
  - name: bexley
    rules:
      # `or vector(0)` covers the case in which no node is up, or none has made a block since its start.
      - alert: BexleySettlementStalled
        expr: (sum(increase(bexley_settlement_blocks_total[30s])) or vector(0)) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No node has finalized a settlement block for 30 s"
          description: "The validators have no quorum. Restore validators or their network."

      - alert: BexleyOrderLogStalled
        expr: (sum(increase(bexley_order_log_blocks_total[30s])) or vector(0)) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No node has finalized an order log block for 30 s"
          description: "Trading has stopped. Restore matchers, or close the epoch by force."

      # A node that lags also reports 0, so only the greatest value counts.
      - alert: BexleyLedgerLeaseExpired
        expr: max(bexley_ledger_lease_remaining_seconds) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "The ledger lease has expired, so the matchers take only cancels"
          description: "No recent batch has come back in a settlement block. Check both committees' quorums, the links between them, and settlement latency."

      - alert: BexleyReceiptRejected
        expr: max(increase(bexley_receipts_rejected_total[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "The ledger rejected a certified receipt"
          description: "Honest matchers never certify one. Audit the chain, and treat the matcher set as faulty."

      - alert: BexleyReceiptExpired
        expr: max(increase(bexley_receipts_expired_total[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "A certified receipt expired before it settled"
          description: "Its fills are void. Check the links from matchers to validators."

      - alert: BexleyVoteLogRolledBack
        expr: bexley_missing_votes_total > 0
        labels: { severity: critical }
        annotations:
          summary: "A peer holds a vote of {{ $labels.instance }} that its vote log lacks"
          description: "Its disk was restored from a copy or lost synced writes, or its key runs twice. Find which. Until it votes again, it counts as a faulty member."

      # `for` restarts when the cause changes, which a member that is recovering does.
      - alert: BexleyMemberNotVoting
        expr: bexley_voting_obstacle > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is a member and does not vote: {{ $labels.cause }}"
          description: "It counts as a faulty member, so stop no other. Read voting_obstacle in its /health, and follow 'A member does not vote' in docs/operations.md."

      # Each voting matcher counts for itself. One that is cut off counts 0, so the median decides.
      - alert: BexleyFewSpareMatchers
        expr: quantile(0.5, bexley_spare_matchers and bexley_matcher_fault_limit > 0) < max(bexley_matcher_fault_limit)
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Only {{ $value }} more matchers may fail before trading pauses"
          description: "The others are down, do not vote, or execute over 1 s late. Stop no matcher. Find the slow ones by BexleyNodeLagging or the log line 'a matcher lags'."

      - alert: BexleyOrdersThrottled
        expr: max(max_over_time(bexley_orders_throttled[30s])) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The matchers slow orders, because one of them or settlement does not keep up"
          description: "With BexleyFewSpareMatchers, give the slow matcher a faster core, or stop it to end the limit. Otherwise check settlement latency."

      - alert: BexleyNodeRestarting
        expr: changes(process_start_time_seconds{job="bexley"}[15m]) > 2
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has started three times or more in 15 minutes"
          description: "Read the end of its log before each start."

      - alert: BexleyVoteLogHung
        expr: bexley_vote_log_pending_sync_seconds > 10
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has not finished a sync of its vote log for over 10 s"
          description: "It cannot vote, so it counts as a faulty member. Stop no other member until its disk works."

      - alert: BexleyClockStepped
        expr: bexley_ignored_clock_step_seconds > 2
        labels: { severity: critical }
        annotations:
          summary: "The system clock of {{ $labels.instance }} has jumped, and the node ignores the jump for now"
          description: "If the new time is wrong, correct it, and do not restart the node before that."

      - alert: BexleyDiskAlmostFull
        expr: bexley_disk_available_bytes < 5e9 or predict_linear(bexley_disk_available_bytes[30m], 4 * 3600) < 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has under 5 GB or 4 hours of disk space"
          description: "A full disk stops the node. Add space, or unblock pruning."

      - alert: BexleySettlementBacklog
        expr: max(bexley_unresolved_receipts) > 500000
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Over 500,000 receipts are unresolved"
          description: "New orders are refused at max_unresolved_receipts. Check settlement latency."

      - alert: BexleyRegionContradicted
        expr: bexley_distant_region_peers > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} validators that declare the region of {{ $labels.instance }} are over 30 ms away from it"
          description: "If they are most of region_peers, this node's region is false; otherwise its log names them. Finality is slower until governance corrects the region. See 'Regions' in docs/validators.md."

      - alert: BexleyOldRules
        # A node that is down, or runs a release before 0.4.0, exports no newest version.
        expr: >-
          max(bexley_rules_version) < min(bexley_newest_rules_version)
          unless on () (up{job="bexley"} unless on (instance) bexley_newest_rules_version)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The network runs rules version {{ $value }}, although every monitored node has newer rules"
          description: "It keeps the bugs that the newer rules fix. Upgrade the client libraries, and pass activate-rules."

      - alert: BexleyNodeDown
        expr: up{job="bexley"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is unreachable"
          description: "Read its log, and restart it."

      - alert: BexleyNodeSyncing
        expr: bexley_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not caught up for 5 minutes"
          description: "Read unready_causes in its /health, and check its peer connections and its clock."

      # The range spans the moments in which an overloaded gateway catches up.
      - alert: BexleyGatewayBehind
        expr: max_over_time(bexley_unready{cause=~".+_behind"}[30s]) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The gateway {{ $labels.instance }} does not keep up: {{ $labels.cause }}"
          description: "Give it more cores or bandwidth, or for index_behind a faster disk, or move clients to other gateways."

      - alert: BexleyNodeLagging
        expr: histogram_quantile(0.99, rate(bexley_apply_lag_seconds_bucket[1m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} applies blocks over 1 s late at p99"
          description: "Check its CPU, network and clock."

      - alert: BexleyPruningBlocked
        expr: bexley_pruning_blocked > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot prune"
          description: "Fewer than required_archive_count archives hold its old blocks. Restore archives."

      - alert: BexleyViewsSkipped
        expr: max(rate(bexley_settlement_views_skipped_total[5m])) > 0.5 or max(rate(bexley_order_log_views_skipped_total[5m])) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Views keep ending without a block"
          description: "Look for slow leaders and clock skew."

      - alert: BexleySlowVoteLog
        expr: histogram_quantile(0.99, rate(bexley_vote_log_sync_seconds_bucket[5m])) > 0.02
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} syncs its vote log in over 20 ms at p99"
          description: "Every vote waits for this sync. Move data_directory to a faster disk."

      - alert: BexleyReplicaSaturated
        expr: rate(bexley_loop_busy_seconds_total[1m]) > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The replica thread of {{ $labels.instance }} is over 80% busy"
          description: "Give the node a faster or less contended core."

      - alert: BexleyClientsRefused
        expr: rate(bexley_queries_overloaded_total[1m]) + rate(bexley_requests_refused_total[1m]) > 100
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses over 100 calls a second"
          description: "Look for a backlog, a saturated replica thread or one abusive client."

      - alert: BexleyClientsDropped
        expr: sum without (reason) (rate(bexley_client_connections_dropped_total[1m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} drops over 1 client connection a second"
          description: "Read the metric's reason label, and look for a flood or a full max_client_connections."

      - alert: BexleyHistoryStoreFailing
        expr: increase(bexley_history_failures_total[10m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps failing to write, list or check its history store"
          description: "Its own disk fills meanwhile. Check the store and its credentials."

      - alert: BexleyHistoryDamaged
        expr: bexley_history_damaged_objects > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The history store of {{ $labels.instance }} has absent or wrong objects"
          description: "It repairs them from other archives. Keep those running until the count is 0."

      - alert: BexleyBatchesRefused
        expr: rate(bexley_batches_refused_total[5m]) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps receiving invalid receipt batches"
          description: "None can settle. Find the sender if CPU use rises."
