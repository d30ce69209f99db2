#!/usr/bin/env bash
# Restarts the pods that a `helm upgrade` or `helm rollback` has outdated, and waits until all are ready.
# It evicts them, so the disruption budget lets one go only while every other is ready. It can be repeated safely.
# A pod whose node cannot start is deleted instead, or two of those would wait for each other.
set -euo pipefail
release=${1:?usage: roll.sh RELEASE [KUBECTL FLAG...]}
flags=("${@:2}")
selector=app.kubernetes.io/name=shardroot,app.kubernetes.io/instance=$release

kube() { kubectl ${flags[@]+"${flags[@]}"} "$@"; }

evict() {
	printf '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s"}}' "$1" |
		kube create --raw "/api/v1/namespaces/$namespace/pods/$1/eviction" -f -
}

pods() { kube get pods -l "$selector$1" -o "jsonpath=$2"; }

reach_node() { kube exec "$1" -c shardroot -- bash -c ': </dev/tcp/$HOSTNAME/7400' 2>&1; }

# sealer_of prints none, or else down, unready or ready, and then the seat that the pod has a folder for.
# It prints nothing if the pod cannot be asked.
sealer_of() {
	kube exec "$1" -c shardroot -- bash -c '
		cd machine && seat=$(compgen -G "sealer-[0-9]" | paste -sd +)
		if [ -z "$seat" ]; then echo none
		elif ! exec 3<>/dev/tcp/$HOSTNAME/7403; then echo down $seat
		elif printf "GET /readyz HTTP/1.0\r\n\r\n" >&3 && read -rt 3 _ code _ <&3 && [ "$code" = 200 ]; then echo ready $seat
		else echo unready $seat
		fi' 2>/dev/null
}

# can_spare_sealer succeeds if a pod runs no sealer, or if all other seats, or most of all, are as fit as its own.
# Asking for more would wait for ever where the sealers cannot get ready without this pod's node.
# A replaced sealer's folder may be left beside its successor's, so a seat is as fit as the best of its pods.
can_spare_sealer() {
	local own own_seat all other state seat seats='' fit='' unfit=''
	read -r own own_seat < <(sealer_of "$1") && all=$(pods "" '{.items[*].metadata.name}') || return
	[[ $own != none && $own != down ]] || return 0
	for other in $all; do
		[ "$other" != "$1" ] || continue
		read -r state seat < <(sealer_of "$other") || seat=$other
		[[ $state != none && $seat != "$own_seat" ]] || continue
		[[ "$seats " == *" $seat "* ]] || seats+=" $seat"
		[[ $state != ready && $state != "$own" || "$fit " == *" $seat "* ]] || fit+=" $seat"
	done
	for seat in $seats; do
		[[ "$fit " == *" $seat "* ]] || unfit+=" $seat"
	done
	if [[ $unfit && $(wc -w <<<"$fit") -le $(($(wc -w <<<"$unfit") + 1)) ]]; then
		waiting+="$1 stays until these are back:$unfit"$'\n'
		return 1
	fi
}

# needs_full_stop succeeds if a pod waits because it cannot work with the release of the others.
needs_full_stop() {
	[[ $(kube exec "$1" -c shardroot -- bash -c '
		exec 3<>/dev/tcp/$HOSTNAME/7400 && printf "GET /readyz HTTP/1.0\r\n\r\n" >&3 && timeout 3 cat <&3' 2>/dev/null) == *Shardroot-Full-Stop:* ]]
}

# refuse_mixed_releases ends the script if a pod that is up to date cannot work with the outdated ones.
refuse_mixed_releases() {
	local each pod is_ready
	for each in $(pods ",controller-revision-hash=$revision" "{range .items[*]}$pod_fields {end}"); do
		IFS=, read -r pod is_ready _ <<<"$each"
		if [ "$is_ready" != True ] && needs_full_stop "$pod"; then
			cat >&2 <<-END
				This upgrade cannot go one pod at a time. The folder of $pod is unchanged, and the other pods go on.
				To upgrade, stop all pods at once, and then run this script again:
				  kubectl delete pods --namespace $namespace -l $selector
				To go back, run helm rollback $release, and then this script.
			END
			exit 1
		fi
	done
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
pod_fields='{.metadata.name},{.status.conditions[?(@.type=="Ready")].status}'
pod_fields+=',{.status.containerStatuses[?(@.name=="shardroot")].state.running.startedAt}' # A pod may have sidecars.
shown=
waited=
while :; do
	state=$(kube get statefulset "$release" -o "jsonpath=$fields")
	IFS=, read -r namespace generation observed revision wanted updated ready <<<"$state"
	if [ "$generation" = "$observed" ]; then
		progress="${updated:-0} of $wanted pods are up to date, and ${ready:-0} are ready"
		[ "$progress" = "$shown" ] || echo "$progress"
		shown=$progress
		[ "$updated,$ready" != "$wanted,$wanted" ] || exit 0
		outdated=$(pods ",controller-revision-hash!=$revision" "{range .items[*]}$pod_fields {end}")
		[ -z "$outdated" ] || refuse_mixed_releases
		waiting=
		for each in $outdated; do
			IFS=, read -r pod is_ready running <<<"$each"
			if [ "$is_ready" != True ] && { [ -z "$running" ] || is_next_without_node "$pod"; }; then
				kube delete pod "$pod" --wait=false --ignore-not-found >/dev/null
			elif ! answer=$(evict "$pod" 2>&1) && ! [[ $answer =~ TooManyRequests|NotFound|Conflict ]]; then
				echo "$answer" >&2
				exit 1
			fi
		done
		[ "$waiting" = "$waited" ] || printf %s "$waiting"
		waited=$waiting
	fi
	sleep 2
done
