{{/* A pod's name is its node's, which has at most 50 characters. */}}
{{- define "holdfast.agents" -}}
{{- if not (regexMatch "^[a-z][a-z0-9-]{0,41}$" .Release.Name) }}
{{- fail "the release's name must be a lower-case letter, and then up to 41 letters, digits or hyphens" }}
{{- end -}}
{{ .Release.Name }}-db
{{- end }}

{{/* These two take the chart's context and a component. */}}
{{- define "holdfast.labels" -}}
app.kubernetes.io/name: holdfast
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "holdfast.pod" -}}
{{- $values := (first .).Values -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
nodeSelector: {{ toJson (get $values (last .)).nodeSelector }}
tolerations: {{ toJson (get $values (last .)).tolerations }}
dnsConfig:
  options: [{name: ndots, value: "1"}] # the nodes' names are complete
securityContext:
  runAsNonRoot: true
  runAsUser: 999
  runAsGroup: 999
  fsGroup: 999
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "holdfast.container" -}}
image: {{ quote .Values.image }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "holdfast.volumes" -}}
- name: config
  configMap: {name: {{ quote .Release.Name }}}
- name: secret
  secret: {secretName: {{ .Values.existingSecret | default .Release.Name | quote }}, defaultMode: 0440}
- name: tmp
  emptyDir: {}
{{- end }}

{{- define "holdfast.nodes" -}}
{{- $agents := include "holdfast.agents" . }}
{{- range until (int .Values.agents.replicas) }}
{{- $host := printf "%s-%d.%s.%s.svc.%s" $agents . $agents $.Release.Namespace $.Values.clusterDomain }}

[[node]]
name = "{{ $agents }}-{{ . }}"
sql = "{{ $host }}:5432"
agent = "{{ $host }}:7432"
etcd_peer = "{{ $host }}:7380"
etcd_client = "{{ $host }}:7379"
{{- end }}
{{- end }}

{{- define "holdfast.agentConfig" -}}
secret = "file:/run/holdfast/secret/secret"
backends = {{ int .Values.backends }}

[agent]
dir = "/var/lib/holdfast/node"
listen_host = "0.0.0.0"
superuser_password = "file:/run/holdfast/secret/password"
{{- with .Values.agents.hba }}
hba = {{ toJson . }}
{{- end }}

[agent.settings]
{{- range $name, $value := .Values.agents.settings }}
{{ toJson $name }} = {{ toJson $value }}
{{- end }}
{{- include "holdfast.nodes" . }}
{{- end }}

{{- define "holdfast.proxyConfig" -}}
[proxy]
listen = "0.0.0.0:6432"
http = "0.0.0.0:6480"
credential = "file:/run/holdfast/credential/proxy"
drain_timeout = "{{ int .Values.proxies.drainSeconds }}s"
limits.memory = "{{ .Values.proxies.memory }}B"
{{- if .Values.proxies.hba }}
hba_file = "pg_hba.conf"
{{- end }}
tls.cert_file = "/run/holdfast/tls/tls.crt"
tls.key_file = "/run/holdfast/tls/tls.key"
{{- include "holdfast.nodes" . }}
{{- end }}
