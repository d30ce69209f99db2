#!/usr/bin/env bash
# `get` of a value of 500 KB over a link of 600 kbit/s, which carries it in 7 s of the 10 that a read has.
# The control asks for the same key with --keys-from.
OWN_NETWORK=1
. "$(dirname "$0")/../lib/cluster.sh"
cluster "1,1 1,1 1,1 1,0 1,0"
far_machine
head -c "${SIZE:-500000}" /dev/urandom >"$W/value"
"$SR" put large --value-file "$W/value" >/dev/null || broken put
tc qdisc add dev near root tbf rate "${RATE:-600kbit}" burst 4kb latency 100ms || broken tc
echo large >"$W/keys"
what=(large)
[ -z "$CONTROL" ] || what=(--keys-from "$W/keys")
failed=0
for _ in 1 2 3; do
	began=$SECONDS
	far "$SR" get "${what[@]}" >/dev/null 2>"$W/err"; code=$?
	say "exit $code after $((SECONDS - began)) s: $(cat "$W/err")"
	[ $code = 0 ] || failed=$((failed + 1))
	sleep 2
done
[ $failed = 0 ] && fine "the value was read three times"
bug "$failed of 3 reads failed, on a link that carries the value in 7 s"
