{{- $node := .Values.node }}
{{- $own := dict "top" . "part" "node" }}
{{- if ne $node.mode "none" }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-node
  labels: {{- include "tidewater.labels" $own | nindent 4 }}
spec:
  # A second pod would be a node with no keys. Another node is another release.
  replicas: 1
  serviceName: {{ .Release.Name }}-node
  # Otherwise a node that is not ready, as without a majority, could not be upgraded.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "tidewater.labels" $own | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tidewater.labels" $own | nindent 8 }}
    spec:
      # On SIGTERM a leader passes the lead on, and then the state store is saved.
      terminationGracePeriodSeconds: 30
      volumes: [{name: tmp, emptyDir: {}}]
      {{- include "tidewater.pod" $own | nindent 6 }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidewater}
            - {name: platform, mountPath: /var/lib/tidewater-platform}
            - {name: tmp, mountPath: /tmp}
          {{- if eq $node.mode "run" }}
          args: [node, run, /var/lib/tidewater/node, --json]
          ports:
            - {name: tcp, containerPort: {{ $node.port }}}
            - {name: udp, containerPort: {{ $node.port }}, protocol: UDP}
            - {name: metrics, containerPort: {{ $node.metricsPort }}}
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            timeoutSeconds: 5
            periodSeconds: 5
          {{- end }}
  volumeClaimTemplates:
    - {{- include "tidewater.claim" (list "data" $node.data) | nindent 6 }}
    - {{- include "tidewater.claim" (list "platform" $node.platform) | nindent 6 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-node
  labels: {{- include "tidewater.labels" $own | nindent 4 }}
  annotations: {{ toJson $node.service.annotations }}
spec:
  type: {{ $node.service.type }}
  # A node becomes ready only by talking to the others.
  publishNotReadyAddresses: true
  {{- if ne $node.service.type "ClusterIP" }}
  # A node shares out its connections by the caller's address, so it must see that.
  externalTrafficPolicy: Local
  {{- end }}
  selector: {{- include "tidewater.labels" $own | nindent 4 }}
  ports:
    - {name: tcp, port: {{ $node.port }}, targetPort: tcp}
    - {name: udp, port: {{ $node.port }}, targetPort: udp, protocol: UDP}
{{- end }}
{{- if and (eq $node.mode "run") (not $node.evictable) }}
---
# Kubernetes cannot see the other members' nodes, so it cannot know when this one may stop.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-node
  labels: {{- include "tidewater.labels" $own | nindent 4 }}
spec:
  maxUnavailable: 0
  selector:
    matchLabels: {{- include "tidewater.labels" $own | nindent 6 }}
{{- end }}
