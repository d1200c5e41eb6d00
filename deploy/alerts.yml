# Example Prometheus alerts for the nodes that one member runs, scraped as job "tidewater".
# Scrape at least every 15 s. To check a change: promtool test rules alerts_test.yml
# The label "severity" is critical (wake someone), warning (act in working hours) or info.
groups:
  - name: tidewater
    rules:
      - alert: TidewaterNodeDown
        expr: up{job="tidewater"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The node does not answer. Its log says why it stopped.
      - alert: TidewaterNodeMissing
        expr: absent(up{job="tidewater"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No node is among the targets. Its pod or its machine may be gone.
      - alert: TidewaterRestarting
        expr: changes(process_start_time_seconds{job="tidewater"}[15m]) > 2
        labels: { severity: critical }
        annotations:
          summary: The node keeps restarting. Its log, or the kernel's, says why.
      - alert: TidewaterCannotCommit
        expr: tidewater_trouble{cause=~"commit-stalled|disk-stalled|state-stalled|stuck|refusing|old-disk|lost-counter|awaits-volume"} == 1
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: The node cannot commit ({{ $labels.cause }}). Its /readyz says what to do.
      - alert: TidewaterNotWorking
        expr: max by (instance) (tidewater_trouble{level="halted"}) == 1 and on(instance) tidewater_info{role=~"voter|observer"}
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The node has been out of work for five minutes. Its /readyz says why.
      - alert: TidewaterUnsteady
        expr: changes(tidewater_ready[15m]) > 6
        labels: { severity: warning }
        annotations:
          summary: The node keeps falling out of work. Its log says why.
      - alert: TidewaterNeedsAttention
        expr: tidewater_trouble{level="warning"} == 1
        labels: { severity: warning }
        annotations:
          summary: The node reports {{ $labels.cause }}. Its /readyz says what to do.
      - alert: TidewaterNoLeader
        expr: tidewater_has_leader == 0 and on(instance) tidewater_info{role="voter"}
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: This voter is cut off, or no majority is up.
      - alert: TidewaterUnconfirmed
        expr: tidewater_confirmed == 0 and on(instance) tidewater_info{role="voter"}
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: This voter does not count yet. It is catching up, or its disk is old and the others cannot commit.
      - alert: TidewaterElections
        expr: changes(tidewater_term[10m]) > 3
        labels: { severity: warning }
        annotations:
          summary: The lead keeps changing. Look for a slow disk or a bad link.
      - alert: TidewaterPeerBehind
        expr: (tidewater_peer_up == 0 or tidewater_peer_lag_entries > 100000) and on(instance) tidewater_leads == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.peer }} is down, stalled or far behind, so the network survives one failure fewer.
      - alert: TidewaterLinkTooNarrow
        expr: rate(tidewater_link_full_seconds_total[5m]) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The link to {{ $labels.peer }} is too narrow for the load, or that node cannot keep up.
      - alert: TidewaterPeerUnsteady
        expr: changes(tidewater_peer_up[15m]) > 6
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.peer }} keeps coming and going.
      - alert: TidewaterSlowWrites
        expr: histogram_quantile(0.99, rate(tidewater_write_wait_seconds_bucket[5m])) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: One request in a hundred waits more than half a second at this node.
      - alert: TidewaterSlowDisk
        expr: histogram_quantile(0.99, rate(tidewater_sync_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: One sync in a hundred takes more than 50 ms.
      - alert: TidewaterHistoryIncomplete
        expr: tidewater_history_whole == 0
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: The node has not finished filling in or repairing its history.
      - alert: TidewaterHistoryScarce
        expr: >-
          (2 * tidewater_history_copies <= tidewater_history_voters or 2 * tidewater_history_disks < tidewater_history_voters)
          and on(instance) tidewater_has_leader == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Too few voters have some of the history on their disks. Wipe and retire no node; 'tidewater status' names the holders.
      - alert: TidewaterHistoryNotDropped
        expr: tidewater_bucket_disk_bytes > 1.1 * (tidewater_bucket_keep_bytes > 0) + 1e9
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The node has more history on its disk than keep_bytes. Its bucket fails, or less than half of the voters are keepers that are up.
      - alert: TidewaterDiskFilling
        # Parts that share a disk raise one alert. The platform's folder does not grow, and needs little room.
        expr: >-
          min without (part) (
            predict_linear(tidewater_disk_free_bytes[6h], 7 * 86400) < 0
            or tidewater_disk_free_bytes{part!="platform"} < 20e9 or tidewater_disk_free_bytes < 1e6
            or predict_linear(tidewater_disk_free_inodes[6h], 7 * 86400) < 0 or tidewater_disk_free_inodes < 1000)
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: A volume of the node will run out of space or inodes within a week; the metrics' label "part" says which. A node stops when it does.
