#!/usr/bin/env bash
# Restarts the pods that a `helm upgrade` or `helm rollback` has outdated, and waits until all are ready.
# It evicts them, so the disruption budget lets one go only while every other is ready. It can be repeated safely.
# A pod whose node cannot start is deleted instead, or two of those would wait for each other.
set -euo pipefail
release=${1:?usage: roll.sh RELEASE [KUBECTL FLAG...]}
flags=("${@:2}")

kube() { kubectl ${flags[@]+"${flags[@]}"} "$@"; }

evict() {
	printf '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s"}}' "$1" |
		kube create --raw "/api/v1/namespaces/$namespace/pods/$1/eviction" -f -
}

pods() { kube get pods -l "app.kubernetes.io/name=shardroot,app.kubernetes.io/instance=$release$1" -o "jsonpath=$2"; }

reach_node() { kube exec "$1" -c shardroot -- bash -c ': </dev/tcp/$HOSTNAME/7400' 2>&1; }

# sealer_of prints none, down, unready or ready. It prints nothing if the pod cannot be asked.
sealer_of() {
	kube exec "$1" -c shardroot -- bash -c '
		if ! compgen -G "machine/sealer-*" >/dev/null; then echo none
		elif ! exec 3<>/dev/tcp/$HOSTNAME/7403; then echo down
		elif printf "GET /readyz HTTP/1.0\r\n\r\n" >&3 && read -rt 3 _ code _ <&3 && [ "$code" = 200 ]; then echo ready
		else echo unready
		fi' 2>/dev/null
}

# can_spare_sealer succeeds if a pod runs no sealer, or if all other sealers, or most of all, are as fit as its own.
# Asking for more would wait for ever where the sealers cannot get ready without this pod's node.
can_spare_sealer() {
	local own all other fit=0 unfit=0
	own=$(sealer_of "$1") && all=$(pods "" '{.items[*].metadata.name}') || return
	[[ $own != none && $own != down ]] || return 0
	for other in $all; do
		[ "$other" != "$1" ] || continue
		case $(sealer_of "$other") in
		none) ;;
		ready | "$own") fit=$((fit + 1)) ;;
		*) unfit=$((unfit + 1)) ;;
		esac
	done
	((unfit == 0 || fit > unfit + 1))
}

# is_next_without_node succeeds if a pod's node does not listen. Its sealer may, so each pod that went before it must be back.
is_next_without_node() {
	local leaving replaced other
	[[ $(reach_node "$1") == *"connect: Connection refused"* ]] &&
		leaving=$(pods "" '{.items[*].metadata.deletionTimestamp}') && [ -z "$leaving" ] &&
		[ "$(pods "" '{.items[*].metadata.name}' | wc -w)" -ge "$wanted" ] &&
		replaced=$(pods ",controller-revision-hash=$revision" '{.items[*].metadata.name}') || return
	for other in $replaced; do
		reach_node "$other" >/dev/null || return
	done
	can_spare_sealer "$1"
}

fields='{.metadata.namespace},{.metadata.generation},{.status.observedGeneration},{.status.updateRevision}'
fields+=',{.spec.replicas},{.status.updatedReplicas},{.status.readyReplicas}'
pod_fields='{.metadata.name},{.status.conditions[?(@.type=="Ready")].status},{.status.containerStatuses[*].state.running.startedAt}'
shown=
while :; do
	state=$(kube get statefulset "$release" -o "jsonpath=$fields")
	IFS=, read -r namespace generation observed revision wanted updated ready <<<"$state"
	if [ "$generation" = "$observed" ]; then
		progress="${updated:-0} of $wanted pods are up to date, and ${ready:-0} are ready"
		[ "$progress" = "$shown" ] || echo "$progress"
		shown=$progress
		[ "$updated,$ready" != "$wanted,$wanted" ] || exit 0
		outdated=$(pods ",controller-revision-hash!=$revision" "{range .items[*]}$pod_fields {end}")
		for each in $outdated; do
			IFS=, read -r pod is_ready running <<<"$each"
			if [ "$is_ready" != True ] && { [ -z "$running" ] || is_next_without_node "$pod"; }; then
				kube delete pod "$pod" --wait=false --ignore-not-found >/dev/null
			elif ! answer=$(evict "$pod" 2>&1) && ! [[ $answer =~ TooManyRequests|NotFound|Conflict ]]; then
				echo "$answer" >&2
				exit 1
			fi
		done
	fi
	sleep 2
done
