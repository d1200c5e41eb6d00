# promtool test rules alerts_test.yml
rule_files: [alerts.yml, gateway-alerts.yml]
evaluation_interval: 15s
tests:
  - name: a voter that dies every 15 s, and is well at every scrape
    interval: 15s
    input_series:
      - { series: 'up{job="tidewater-gateway",instance="g"}', values: 1x2000 }
      - { series: 'up{job="tidewater",instance="n1"}', values: 1x20 }
      - { series: 'process_start_time_seconds{job="tidewater",instance="n1"}', values: 0+15x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{ labels: '{alertname="TidewaterRestarting"}', value: 1 }]
  - name: a voter that is out of work at every other scrape
    interval: 15s
    input_series:
      - { series: 'up{job="tidewater",instance="n1"}', values: 1x2000 }
      - { series: 'up{job="tidewater-gateway",instance="g"}', values: 1x2000 }
      - { series: 'tidewater_ready{instance="n1"}', values: 1 0 1 0 1 0 1 0 1 }
      - { series: 'tidewater_peer_up{instance="n2",peer="n1"}', values: 1 0 1 0 1 0 1 0 1 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TidewaterUnsteady"}', value: 1 }
          - { labels: '{alertname="TidewaterPeerUnsteady"}', value: 1 }
  - name: a leader whose followers' syncs stall, and its gateway
    interval: 15s
    input_series:
      - { series: 'up{job="tidewater",instance="n1"}', values: 1x2000 }
      - { series: 'up{job="tidewater-gateway",instance="g"}', values: 1x2000 }
      - { series: 'tidewater_info{instance="n1",role="voter"}', values: 1x40 }
      - { series: 'tidewater_trouble{instance="n1",cause="commit-stalled",level="halted"}', values: 0 1x40 }
      - { series: 'tidewater_gateway_requests_total{instance="g",operation="putRecord",result="unknown"}', values: 0+3x40 }
      - { series: 'tidewater_gateway_requests_total{instance="g",operation="status",result="ok"}', values: 0+900x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples: [{ labels: '{alertname="TidewaterCannotCommit"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="TidewaterCannotCommit"}', value: 1 }
          - { labels: '{alertname="TidewaterNotWorking"}', value: 1 }
          - { labels: '{alertname="TidewaterGatewayFailing"}', value: 1 }
  - name: a twin, and history that one voter of three holds
    interval: 15s
    input_series:
      - { series: 'up{job="tidewater",instance="n1"}', values: 1x2000 }
      - { series: 'up{job="tidewater-gateway",instance="g"}', values: 1x2000 }
      - { series: 'tidewater_trouble{instance="n1",cause="twin",level="warning"}', values: 1x40 }
      - { series: 'tidewater_has_leader{instance="n1"}', values: 1x40 }
      - { series: 'tidewater_history_copies{instance="n1"}', values: 1x40 }
      - { series: 'tidewater_history_voters{instance="n1"}', values: 3x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="TidewaterNeedsAttention"}', value: 1 }
          - { labels: '{alertname="TidewaterHistoryScarce"}', value: 1 }
  - name: history that two voters of five have on their disks, and the others in buckets
    interval: 15s
    input_series:
      - { series: 'up{job="tidewater",instance="n1"}', values: 1x2000 }
      - { series: 'up{job="tidewater-gateway",instance="g"}', values: 1x2000 }
      - { series: 'tidewater_has_leader{instance="n1"}', values: 1x40 }
      - { series: 'tidewater_history_copies{instance="n1"}', values: 3x40 }
      - { series: 'tidewater_history_disks{instance="n1"}', values: 2x40 }
      - { series: 'tidewater_history_voters{instance="n1"}', values: 5x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="TidewaterHistoryScarce"}', value: 1 }
  - name: one planned restart, and a retired node, wake nobody
    interval: 15s
    input_series:
      - { series: 'up{job="tidewater-gateway",instance="g"}', values: 1x2000 }
      - { series: 'up{job="tidewater",instance="n1"}', values: 1 0 1x40 }
      - { series: 'process_start_time_seconds{job="tidewater",instance="n1"}', values: 0 stale 20x40 }
      - { series: 'tidewater_info{instance="n1",role="voter"}', values: 1 stale 1x40 }
      - { series: 'tidewater_ready{instance="n1"}', values: 1 stale 0 0 1x40 }
      - { series: 'tidewater_trouble{instance="n1",cause="unconfirmed",level="halted"}', values: 0 stale 1 1 0x40 }
      - { series: 'tidewater_info{instance="n4",role="retired"}', values: 1x40 }
      - { series: 'tidewater_trouble{instance="n4",cause="retired",level="halted"}', values: 1x40 }
    promql_expr_test:
      - expr: max_over_time(ALERTS{alertstate="firing"}[10m])
        eval_time: 10m
        exp_samples: []
  - name: a full archive, a state with no inodes, and a small platform volume that is no trouble
    interval: 1m
    input_series:
      - { series: 'up{job="tidewater",instance="n1"}', values: 1x2000 }
      - { series: 'up{job="tidewater-gateway",instance="g"}', values: 1x2000 }
      - { series: 'tidewater_disk_free_bytes{instance="n1",part="data"}', values: 100000000000x40 }
      - { series: 'tidewater_disk_free_bytes{instance="n1",part="data/ledger/archive"}', values: 1000000000x40 }
      - { series: 'tidewater_disk_free_inodes{instance="n2",part="data/state"}', values: 10x40 }
      - { series: 'tidewater_disk_free_bytes{instance="n3",part="platform"}', values: 1000000000x40 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterDiskFilling",alertstate="firing"})
        eval_time: 35m
        exp_samples: [{ labels: '{instance="n1"}', value: 1 }, { labels: '{instance="n2"}', value: 1 }]
  - name: a node that leaves the targets, and a gateway whose renewal has failed before it leaves too
    interval: 15s
    input_series:
      - { series: 'up{job="tidewater",instance="n1"}', values: 1x4 stale }
      - { series: 'up{job="tidewater-gateway",instance="g"}', values: 1x24 stale }
      - { series: 'tidewater_gateway_certificate_stuck{instance="g"}', values: 1x24 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="TidewaterNodeMissing"}', value: 1 }
          - { labels: '{alertname="TidewaterGatewayCertificateStuck"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="TidewaterNodeMissing"}', value: 1 }
          - { labels: '{alertname="TidewaterGatewayMissing"}', value: 1 }
  - name: a network that loses its voters one by one, beside a small one that is whole
    interval: 1m
    input_series:
      - { series: 'tidewater_gateway_voters_may_fail{instance="large"}', values: 2 1x14 0x4 -1x4 }
      - { series: 'tidewater_gateway_voters_may_fail{instance="small"}', values: 1x30 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing",instance!=""})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="TidewaterOneVoterMayFail",severity="warning"}', value: 1 }]
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing",instance!=""})
        eval_time: 19m
        exp_samples: [{ labels: '{alertname="TidewaterNoVoterMayFail",severity="critical"}', value: 1 }]
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing",instance!=""})
        eval_time: 23m
        exp_samples: [{ labels: '{alertname="TidewaterNoMajority",severity="critical"}', value: 1 }]
  - name: a vote and a certificate whose last days begin after ten minutes, and a gateway that hears from nobody
    interval: 1m
    input_series:
      - { series: 'tidewater_gateway_vote_deadline_seconds{instance="g",proposal="bank2/x"}', values: 87000x20 }
      - { series: 'tidewater_gateway_certificate_expiry_seconds{instance="g"}', values: 173400x20 }
      - { series: 'tidewater_gateway_proposals_unread{instance="g"}', values: 1x20 }
      - { series: 'tidewater_gateway_identity_provider_failing{instance="g"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (severity) (ALERTS{alertstate="firing",instance="g"})
        eval_time: 1m
        exp_samples: [{ labels: '{severity="info"}', value: 1 }, { labels: '{severity="warning"}', value: 1 }]
      - expr: count by (severity) (ALERTS{alertstate="firing",instance="g"})
        eval_time: 16m
        exp_samples: [{ labels: '{severity="info"}', value: 1 }, { labels: '{severity="warning"}', value: 4 }, { labels: '{severity="critical"}', value: 1 }]
