#!/usr/bin/env bash
# Restarts the pods that a `helm upgrade` or `helm rollback` has outdated, and waits until all are ready.
# It evicts them, so the disruption budget lets one go only while every other is ready. It can be repeated safely.
set -euo pipefail
release=${1:?usage: roll.sh RELEASE [KUBECTL FLAG...]}
flags=("${@:2}")

kube() { kubectl ${flags[@]+"${flags[@]}"} "$@"; }

evict() {
	printf '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s"}}' "$1" |
		kube create --raw "/api/v1/namespaces/$namespace/pods/$1/eviction" -f -
}

fields='{.metadata.namespace},{.metadata.generation},{.status.observedGeneration},{.status.updateRevision}'
fields+=',{.spec.replicas},{.status.updatedReplicas},{.status.readyReplicas}'
shown=
while :; do
	state=$(kube get statefulset "$release" -o "jsonpath=$fields")
	IFS=, read -r namespace generation observed revision wanted updated ready <<<"$state"
	if [ "$generation" = "$observed" ]; then
		progress="${updated:-0} of $wanted pods are up to date, and ${ready:-0} are ready"
		[ "$progress" = "$shown" ] || echo "$progress"
		shown=$progress
		[ "$updated,$ready" != "$wanted,$wanted" ] || exit 0
		outdated=$(kube get pods -o 'jsonpath={.items[*].metadata.name}' \
			-l "app.kubernetes.io/name=shardroot,app.kubernetes.io/instance=$release,controller-revision-hash!=$revision")
		for pod in $outdated; do
			answer=$(evict "$pod" 2>&1) || [[ $answer =~ TooManyRequests|NotFound|Conflict ]] || {
				echo "$answer" >&2
				exit 1
			}
		done
	fi
	sleep 2
done
