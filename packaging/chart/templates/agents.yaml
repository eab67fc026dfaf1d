{{- $name := include "holdfast.agents" . }}
{{- $labels := include "holdfast.labels" (list . "agent") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # no pod is ready until they have found each other
  selector: {{- $labels | nindent 4 }}
  ports: [{name: postgres, port: 5432}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ .Values.agents.replicas }}
  podManagementPolicy: Parallel
  minReadySeconds: {{ .Values.agents.minReadySeconds }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations:
        checksum/config: {{ include "holdfast.agentConfig" . | sha256sum }}
    spec:
      {{- include "holdfast.pod" (list . "agents") | nindent 6 }}
      terminationGracePeriodSeconds: 90 # for a switchover
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: {{ eq .Values.agents.spread "required" | ternary "DoNotSchedule" "ScheduleAnyway" }}
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      affinity:
        podAntiAffinity:
          {{- $apart := dict "topologyKey" "kubernetes.io/hostname" "labelSelector" (dict "matchLabels" (fromYaml $labels)) | toJson }}
          {{- if eq .Values.agents.spread "required" }}
          requiredDuringSchedulingIgnoredDuringExecution: [{{ $apart }}]
          {{- else }}
          preferredDuringSchedulingIgnoredDuringExecution: [{weight: 100, podAffinityTerm: {{ $apart }}}]
          {{- end }}
      initContainers:
        # Some volume drivers make every file writable by the group at each mount, which PostgreSQL refuses.
        - name: permissions
          {{- include "holdfast.container" . | nindent 10 }}
          command: [find, /var/lib/holdfast, -maxdepth, "1", -name, node, -perm, -g+w, -exec, chmod, -R, g-rwx, "{}", +]
          resources:
            limits: {cpu: {{ quote .Values.agents.cpu }}, memory: {{ .Values.agents.memory }}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/holdfast}
      containers:
        # It has no liveness probe: the other agents replace a primary that hangs, and a restart would only cut a recovery short.
        - name: agent
          {{- include "holdfast.container" . | nindent 10 }}
          args: [agent]
          ports:
            - {name: postgres, containerPort: 5432}
            - {name: agent, containerPort: 7432}
            - {name: etcd-client, containerPort: 7379}
            - {name: etcd-peer, containerPort: 7380}
          readinessProbe:
            exec: {command: [holdfast, ready]}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 2
          resources:
            requests: {cpu: {{ quote .Values.agents.cpu }}} # a limit would pause the agent with a busy server
            limits: {memory: {{ .Values.agents.memory }}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/holdfast}
            - {name: config, mountPath: /etc/holdfast}
            - {name: secret, mountPath: /run/holdfast/secret}
            - {name: tmp, mountPath: /tmp}
            - {name: shm, mountPath: /dev/shm}
      volumes:
        {{- include "holdfast.volumes" . | nindent 8 }}
        - name: shm
          emptyDir: {medium: Memory}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.agents.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.agents.storage }}}
