{{- /* Each takes a dict of "top", the chart's context, and "part", which is node or gateway. */ -}}

{{- define "tidewater.labels" -}}
app.kubernetes.io/name: tidewater
app.kubernetes.io/instance: {{ .top.Release.Name | quote }}
app.kubernetes.io/component: {{ .part }}
{{- end }}

{{- /* What both kinds of pod have. It ends within the one container. */ -}}
{{- define "tidewater.pod" -}}
{{- $own := get .top.Values .part -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .top.Values.imagePullSecrets }}
nodeSelector: {{ toJson $own.nodeSelector }}
tolerations: {{ toJson $own.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
containers:
  - name: {{ .part }}
    securityContext:
      allowPrivilegeEscalation: false
      readOnlyRootFilesystem: true
      capabilities: {drop: [ALL]}
    resources: {{ toJson $own.resources }}
    {{- with $own.envSecret }}
    envFrom: [{secretRef: {name: {{ quote . }}}}]
    {{- end }}
    {{- if eq $own.mode "setup" }}
    image: {{ quote .top.Values.setupImage }}
    command: [sh, -c, "trap exit TERM; sleep 2147483647 & wait"]
    {{- else }}
    image: {{ required "set image to where you have pushed the release's image" .top.Values.image | quote }}
    {{- end }}
{{- end }}

{{- /* Takes a name and the values of a volume. Only one pod at a time can mount it, so no key is ever used twice. */ -}}
{{- define "tidewater.claim" -}}
metadata: {name: {{ index . 0 }}}
spec:
  accessModes: [ReadWriteOncePod]
  resources: {requests: {storage: {{ (index . 1).size | quote }}}}
  {{- with (index . 1).storageClass }}
  storageClassName: {{ quote . }}
  {{- end }}
{{- end }}
