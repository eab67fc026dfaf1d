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
