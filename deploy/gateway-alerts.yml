# Example Prometheus alerts for one member's gateways, scraped as job "tidewater-gateway" with the read token.
groups:
  - name: tidewater-gateway
    rules:
      - alert: TidewaterGatewayDown
        expr: up{job="tidewater-gateway"} == 0
        for: 1m
        annotations:
          summary: The gateway does not answer.
      - alert: TidewaterGatewayMissing
        expr: absent(up{job="tidewater-gateway"})
        for: 1m
        annotations:
          summary: No gateway is among the targets. Its pod or its machine may be gone.
      - alert: TidewaterGatewayCertificateStuck
        expr: tidewater_gateway_certificate_stuck == 1
        for: 5m
        annotations:
          summary: The gateway cannot load its certificate's files, and serves the last good pair until that expires. Its log says why.
      - alert: TidewaterGatewayRestarting
        expr: changes(process_start_time_seconds{job="tidewater-gateway"}[15m]) > 2
        annotations:
          summary: The gateway keeps restarting. Its log, or the kernel's, says why.
      - alert: TidewaterGatewayFailing
        expr: >
          sum by (instance, operation) (rate(tidewater_gateway_requests_total{result=~"not now|unknown"}[1m]))
          > 0.1 * sum by (instance, operation) (rate(tidewater_gateway_requests_total[1m]))
        for: 2m
        annotations:
          summary: Over a tenth of the requests to {{ $labels.operation }} get no verdict. /v1/status shows how the nodes are.
