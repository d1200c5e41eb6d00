# docs/kubernetes.md has the steps.

# Where you have pushed the release's image, such as registry.bank1.example/tidewater:0.6.0.
image: ""
imagePullSecrets: []
# An image with sh and tar, for the mode "setup".
setupImage: busybox:1.37

node:
  # setup: a shell with the node's volumes, and no node. run: the node. none: neither, and the volumes stay.
  mode: run
  port: 7400
  metricsPort: 9400
  # The other members must reach the port by TCP and by UDP.
  service: {type: LoadBalancer, annotations: {}}
  # Both need a class that honours fsync. Never snapshot or restore the platform's volume.
  data: {size: 200Gi, storageClass: ""}
  platform: {size: 1Gi, storageClass: ""}
  # A limit on the processor would stall commits, so there is none.
  resources: {requests: {cpu: "4", memory: 3Gi}, limits: {memory: 3Gi}}
  # A Secret whose keys become environment variables, such as a bucket's credentials.
  envSecret: ""
  # Lets a drain stop the node. Turn it on only for a stop that the other operators have agreed to.
  evictable: false
  nodeSelector: {}
  tolerations: []

gateway:
  mode: run
  # Each has a profile of its own. With two, a restart interrupts no service.
  replicas: 1
  port: 8080
  service: {type: ClusterIP, annotations: {}}
  profile: {size: 20Gi, storageClass: ""}
  resources: {requests: {cpu: "1", memory: 2Gi}, limits: {memory: 2Gi}}
  # A Secret of the type kubernetes.io/tls. A renewed certificate needs no restart.
  tlsSecret: ""
  # Serves plain HTTP instead. Only a proxy that ends TLS may then reach the pods.
  behindProxy: false
  # DNS names by which callers reach it, besides those of its Service.
  hosts: []
  # More flags, such as --sign-in with a file on the profile's volume.
  args: []
  envSecret: ""
  nodeSelector: {}
  tolerations: []
