{{- $gateway := .Values.gateway }}
{{- $own := dict "top" . "part" "gateway" }}
{{- $name := printf "%s-gateway" .Release.Name }}
{{- $runs := eq $gateway.mode "run" }}
{{- $tls := and $runs $gateway.tlsSecret }}
{{- if and $runs (eq (empty $gateway.tlsSecret) (not $gateway.behindProxy)) }}
{{- fail "set either gateway.tlsSecret or gateway.behindProxy" }}
{{- end }}
{{- if ne $gateway.mode "none" }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "tidewater.labels" $own | nindent 4 }}
spec:
  replicas: {{ $gateway.replicas }}
  serviceName: {{ $name }}
  # They start together. An upgrade still replaces one at a time, and waits until it is ready.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "tidewater.labels" $own | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tidewater.labels" $own | nindent 8 }}
    spec:
      # On SIGTERM it answers what is in flight, which takes 125 s at most.
      terminationGracePeriodSeconds: 140
      volumes:
        - {name: tmp, emptyDir: {}}
        {{- if $tls }}
        - {name: tls, secret: {secretName: {{ quote $tls }}}}
        {{- end }}
      {{- include "tidewater.pod" $own | nindent 6 }}
          volumeMounts:
            - {name: profile, mountPath: /var/lib/tidewater-gateway}
            - {name: tmp, mountPath: /tmp}
            {{- if $tls }}
            - {name: tls, mountPath: /etc/tidewater/tls, readOnly: true}
            {{- end }}
          env: [{name: TIDEWATER_AS, value: /var/lib/tidewater-gateway/profile}]
          {{- if $runs }}
          args:
            - gateway
            - --listen=:{{ $gateway.port }}
            {{- if $tls }}
            - --tls-cert=/etc/tidewater/tls/tls.crt
            - --tls-key=/etc/tidewater/tls/tls.key
            {{- else }}
            - --behind-proxy
            {{- end }}
            {{- $full := printf "%s.%s" $name .Release.Namespace }}
            {{- range concat (list $name $full (print $full ".svc") (print $full ".svc.cluster.local")) $gateway.hosts }}
            - {{ print "--host=" . | quote }}
            {{- end }}
            {{- range $gateway.args }}
            - {{ quote . }}
            {{- end }}
          ports: [{name: http, containerPort: {{ $gateway.port }}}]
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: {{ if $tls }}HTTPS{{ else }}HTTP{{ end }}}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: {{ if $tls }}HTTPS{{ else }}HTTP{{ end }}}
            timeoutSeconds: 5
            periodSeconds: 5
          # The Service needs a moment to stop sending it new callers.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          {{- end }}
  volumeClaimTemplates:
    - {{- include "tidewater.claim" (list "profile" $gateway.profile) | nindent 6 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "tidewater.labels" $own | nindent 4 }}
  annotations: {{ toJson $gateway.service.annotations }}
spec:
  type: {{ $gateway.service.type }}
  selector: {{- include "tidewater.labels" $own | nindent 4 }}
  ports: [{name: http, port: {{ $gateway.port }}, targetPort: http}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- include "tidewater.labels" $own | nindent 4 }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "tidewater.labels" $own | nindent 6 }}
{{- end }}
