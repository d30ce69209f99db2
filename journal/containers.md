# A chart for Kubernetes

People who tried the registry wanted to run it in containers, and there was nothing. A plain StatefulSet fails in three ways: it starts
pods in turn, while none is ready until most are up; a pod has no name in DNS until it is ready; and a sealer's folder holds its share of the
opening key, which is far over a Secret's 1 MiB. `podManagementPolicy: Parallel` and `publishNotReadyAddresses` answer the first two.

| Question | Chosen | Rejected |
|---|---|---|
| What a pod is | A machine, run by `serve`, so the manual holds as it is | A StatefulSet for each role, which doubles the pods and volumes of a small registry |
| How it gets its folder | An init container waits, and the operator pipes it through `kubectl exec`, or runs `join` there | A Job that runs `init` leaves the authority's key in the cluster, needs rights to write Secrets, and could found a second registry over lost volumes. Secrets for the small files still leave the opening key to be sent |
| What paces an update | `shardroot ready` as the startup probe, and then `/readyz` | `/readyz` alone knows nothing of the pod's sealer, or of the copies of pins. `ready` as the readiness probe would take every pod out of service whenever sealing stops, though reads go on |
| How publishers get in | A load balancer for each pod | Clients go to each shard's primary with their own certificate, so an Ingress that ends TLS cannot serve them. Routing by SNI would leave out the plain port, and sealers use that field for something else |

The startup probe has a price: a pod that restarts while sealing is stopped stays out of the Service for reads. The chart has no archives, and no sites.

## What was checked

No container engine was at hand. The tests run the manual's commands, the rendered containers and the probes in network namespaces, as the chart's user and on a
read-only root. They include a pod that returns at a new address, a join, and load balancers made of NAT. The Dockerfile's build step is run outside any image.
The rendered objects were once decoded strictly into the types of `k8s.io/api` v0.37.1, which found no unknown field. `kubectl wait`, `kubectl rollout`, the scheduler's rules,
the seccomp profile and the base images' tags were not tried.
