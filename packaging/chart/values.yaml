# Where you have pushed what scripts/image builds, with its tag.
image: ""
imagePullSecrets: []

# A Secret of yours with the keys "secret" and "password". Without one, the chart makes both at random.
existingSecret: ""
clusterDomain: cluster.local

# Server connections that all proxies together may hold.
backends: 100

agents:
  replicas: 3
  # "required" puts each on a host of its own, and evenly into zones. "preferred" is for a trial on fewer hosts, or without zones.
  spread: required
  cpu: 1
  # The server takes a quarter as shared_buffers.
  memory: 2Gi
  storage: 20Gi
  storageClass: ""
  # A rolling restart waits this long after each pod, so that DNS caches have its new address.
  minReadySeconds: 35
  # Server settings, as in agent.settings.
  settings: {}
  # Who else may connect to the servers, as for a backup. Each entry is a peer of a NetworkPolicy.
  directFrom: []
  # Lines for agent.hba. Without them the servers admit only the proxies, base backups and monitoring.
  hba: []
  nodeSelector: {}
  tolerations: []

proxies:
  replicas: 2
  cpu: 1
  memory: 1Gi
  serviceType: ClusterIP
  # A Secret of the type kubernetes.io/tls, for clients. Without one, the chart makes a self-signed certificate.
  tlsSecret: ""
  # A Secret whose key "credential" has what 'holdfast credential' prints in an agent's pod. A trial of a backup needs one.
  credentialSecret: ""
  # Who may connect, as peers of a NetworkPolicy. If there are none, anybody may.
  clientsFrom: []
  # Who may read the status page and the metrics, which have no login. If there are none, nobody may.
  statusFrom: []
  # Rules in the form of pg_hba.conf.
  hba: ""
  # How long a proxy that is stopping lets transactions finish.
  drainSeconds: 30
  nodeSelector: {}
  tolerations: []
