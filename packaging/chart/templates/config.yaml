apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "holdfast.labels" (list . "config") | nindent 4 }}
data:
  holdfast.toml: | {{- include "holdfast.agentConfig" . | nindent 4 }}
  proxy.toml: | {{- include "holdfast.proxyConfig" . | nindent 4 }}
  pg_hba.conf: {{ toJson .Values.proxies.hba }}
{{- if not .Values.existingSecret }}
{{- $kept := (lookup "v1" "Secret" .Release.Namespace .Release.Name).data | default dict }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "holdfast.labels" (list . "config") | nindent 4 }}
  annotations:
    helm.sh/resource-policy: keep # as the volumes are
immutable: true # a tool that renders the chart without the cluster would replace it
data:
  secret: {{ $kept.secret | default (randAlphaNum 48 | b64enc) }}
  password: {{ $kept.password | default (randAlphaNum 24 | b64enc) }}
{{- end }}
{{- if not .Values.proxies.tlsSecret }}
{{- $name := print .Release.Name "-self-signed" }}
{{- $kept := (lookup "v1" "Secret" .Release.Namespace $name).data | default dict }}
{{- $host := print .Release.Name "." .Release.Namespace }}
{{- $hosts := list .Release.Name $host (print $host ".svc") (print $host ".svc." .Values.clusterDomain) }}
{{- $made := genSelfSignedCertWithKey .Release.Name nil $hosts 3650 (genPrivateKey "ecdsa") }}
---
apiVersion: v1
kind: Secret
type: kubernetes.io/tls
metadata:
  name: {{ $name }}
  labels: {{- include "holdfast.labels" (list . "config") | nindent 4 }}
data:
  tls.crt: {{ get $kept "tls.crt" | default (b64enc $made.Cert) }}
  tls.key: {{ get $kept "tls.key" | default (b64enc $made.Key) }}
{{- end }}
