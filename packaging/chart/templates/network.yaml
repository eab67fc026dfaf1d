{{- $agents := include "holdfast.labels" (list . "agent") }}
{{- $proxies := include "holdfast.labels" (list . "proxy") }}
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ include "holdfast.agents" . }}
  labels: {{- $agents | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- $agents | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - from: [{podSelector: {matchLabels: {{ fromYaml $agents | toJson }}}}]
    - from: [{podSelector: {matchLabels: {{ fromYaml $proxies | toJson }}}}]
      ports: [{port: 5432}, {port: 7432}]
    {{- with .Values.agents.directFrom }}
    - from: {{ toJson . }}
      ports: [{port: 5432}]
    {{- end }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}-proxy
  labels: {{- $proxies | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- $proxies | nindent 6 }}
  policyTypes: [Ingress]
  ingress: # a pod's own host, which sends the probes, needs no rule
    - ports: [{port: 6432}]
      {{- with .Values.proxies.clientsFrom }}
      from: {{ toJson . }}
      {{- end }}
    {{- with .Values.proxies.statusFrom }}
    - from: {{ toJson . }}
      ports: [{port: 6480}]
    {{- end }}
