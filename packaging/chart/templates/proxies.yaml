{{- $labels := include "holdfast.labels" (list . "proxy") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  type: {{ .Values.proxies.serviceType }}
  selector: {{- $labels | nindent 4 }}
  ports: [{name: postgres, port: 5432, targetPort: postgres}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-proxy
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-proxy
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ .Values.proxies.replicas }}
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations:
        checksum/config: {{ print (include "holdfast.proxyConfig" .) .Values.proxies.hba | sha256sum }}
    spec:
      {{- include "holdfast.pod" (list . "proxies") | nindent 6 }}
      terminationGracePeriodSeconds: {{ add .Values.proxies.drainSeconds 25 }} # proxy.drain_delay comes first, and the outcomes of commits last
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          matchLabelKeys: [pod-template-hash]
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
        {{- end }}
      {{- if not .Values.proxies.credentialSecret }}
      initContainers:
        # Only this container sees the cluster's secret.
        - name: credential
          {{- include "holdfast.container" . | nindent 10 }}
          command: [sh, -c, "umask 077 && holdfast credential >/run/holdfast/credential/proxy"]
          resources:
            limits: {cpu: {{ quote .Values.proxies.cpu }}, memory: {{ .Values.proxies.memory }}}
          volumeMounts:
            - {name: config, mountPath: /etc/holdfast}
            - {name: secret, mountPath: /run/holdfast/secret}
            - {name: credential, mountPath: /run/holdfast/credential}
      {{- end }}
      containers:
        - name: proxy
          {{- include "holdfast.container" . | nindent 10 }}
          args: [proxy, --config, /etc/holdfast/proxy.toml]
          env: [{name: STATE_DIRECTORY, value: /tmp}]
          ports:
            - {name: postgres, containerPort: 6432}
            - {name: http, containerPort: 6480}
          readinessProbe:
            httpGet: {path: /readyz, port: 6480}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: 6480}
            timeoutSeconds: 5
            failureThreshold: 6
          resources:
            requests: {cpu: {{ quote .Values.proxies.cpu }}}
            limits: {memory: {{ .Values.proxies.memory }}}
          volumeMounts:
            - {name: config, mountPath: /etc/holdfast}
            - {name: credential, mountPath: /run/holdfast/credential, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            - {name: tls, mountPath: /run/holdfast/tls}
      volumes:
        {{- include "holdfast.volumes" . | nindent 8 }}
        - name: credential
          {{- with .Values.proxies.credentialSecret }}
          secret: {secretName: {{ quote . }}, items: [{key: credential, path: proxy}], defaultMode: 0440}
          {{- else }}
          emptyDir: {medium: Memory}
          {{- end }}
        - name: tls
          secret: {secretName: {{ .Values.proxies.tlsSecret | default (print .Release.Name "-self-signed") | quote }}, defaultMode: 0440}
