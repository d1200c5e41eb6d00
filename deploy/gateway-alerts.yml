# Example Prometheus alerts for one member's gateways, scraped as job "tidewater-gateway" with the read token.
# The label "severity" is critical (wake someone), warning (act in working hours) or info.
groups:
  - name: tidewater-gateway
    rules:
      - alert: TidewaterGatewayDown
        expr: up{job="tidewater-gateway"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The gateway does not answer.
      - alert: TidewaterGatewayMissing
        expr: absent(up{job="tidewater-gateway"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No gateway is among the targets. Its pod or its machine may be gone.
      - alert: TidewaterGatewayCertificateStuck
        expr: tidewater_gateway_certificate_stuck == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The gateway cannot load its certificate's files, and serves the last good pair until that expires. Its log says why.
      - alert: TidewaterGatewayRestarting
        expr: changes(process_start_time_seconds{job="tidewater-gateway"}[15m]) > 2
        labels: { severity: critical }
        annotations:
          summary: The gateway keeps restarting. Its log, or the kernel's, says why.
      - alert: TidewaterGatewayFailing
        expr: >
          sum by (instance, operation) (rate(tidewater_gateway_requests_total{result=~"not now|unknown"}[1m]))
          > 0.1 * sum by (instance, operation) (rate(tidewater_gateway_requests_total[1m]))
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Over a tenth of the requests to {{ $labels.operation }} get no verdict. /v1/status shows how the nodes are.
      - alert: TidewaterNoMajority
        expr: tidewater_gateway_voters_may_fail < 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The gateway finds no majority of voters that can commit. 'tidewater status' shows which are out.
      - alert: TidewaterNoVoterMayFail
        expr: tidewater_gateway_voters_may_fail == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Writes stop if one more voter fails. Restart no node; 'tidewater status' shows which are out.
      - alert: TidewaterOneVoterMayFail
        # A small network has no more to spare when all is well, so this needs a better day to compare with.
        expr: tidewater_gateway_voters_may_fail == 1 and max_over_time(tidewater_gateway_voters_may_fail[7d]) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Only one more voter may fail. 'tidewater status' shows which are out.
      - alert: TidewaterVoteAwaited
        expr: tidewater_gateway_vote_deadline_seconds
        labels: { severity: info }
        annotations:
          summary: Proposal {{ $labels.proposal }} awaits this member's vote. 'tidewater proposal show' says what it does.
      - alert: TidewaterVoteDue
        expr: tidewater_gateway_vote_deadline_seconds - time() < 86400
        labels: { severity: warning }
        annotations:
          summary: Proposal {{ $labels.proposal }} lapses within a day, and this member has not voted.
      - alert: TidewaterProposalsUnread
        expr: tidewater_gateway_proposals_unread == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The gateway cannot read the proposals, so a new one would raise no alert.
      - alert: TidewaterGatewayCertificateAgeing
        expr: tidewater_gateway_certificate_expiry_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: The gateway's certificate expires within two weeks. Replace its files; that needs no restart.
      - alert: TidewaterGatewayCertificateExpiring
        expr: tidewater_gateway_certificate_expiry_seconds - time() < 2 * 86400
        labels: { severity: critical }
        annotations:
          summary: The gateway's certificate expires within two days, or has expired. Replace its files now.
      - alert: TidewaterIdentityProviderFailing
        expr: tidewater_gateway_identity_provider_failing == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The identity provider does not answer the gateway, so staff cannot sign in. The gateway's log says why.
