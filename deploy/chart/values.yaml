# The image that you built from the Dockerfile, with its tag.
image: shardroot:latest
imagePullPolicy: IfNotPresent
imagePullSecrets: []

# Each pod is a machine with one node, and the first five also have a sealer. Drain and remove a node before you lower this,
# and never go below the number of sealers.
machines: 5

# Each pod is a failure domain, so no two run where this label is the same. Empty it for a trial on one host.
topologyKey: kubernetes.io/hostname
nodeSelector: {}
tolerations: []
podAnnotations: {}

volume:
  size: 50Gi
  # It needs a local or block device with ext4 or XFS. Empty is the cluster's default.
  storageClass: ""

# A pod's processes divide half of its memory limit, unless flags has --memory.
resources:
  requests: {cpu: "1", memory: 4Gi}
  limits: {memory: 4Gi}

# More flags for `shardroot serve`.
flags: []

# One address for readers, as their `front`, or for an Ingress or a CDN.
reads:
  type: ClusterIP
  annotations: {}

# Publishers and operators connect to each machine by its name, with TLS of their own, so no Ingress can carry them.
# With a domain, each pod gets a load balancer, whose name in DNS must be POD.DOMAIN.
external:
  domain: ""
  annotations: {}
  # If any are given, include the addresses that the pods' own connections come from.
  sourceRanges: []
