# Example Prometheus alerts for one member's gateways, scraped as job "tidewater-gateway" with the read token.
groups:
  - name: tidewater-gateway
    rules:
      - alert: TidewaterGatewayDown
        expr: up{job="tidewater-gateway"} == 0
        for: 1m
        annotations:
          summary: The gateway does not answer.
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
