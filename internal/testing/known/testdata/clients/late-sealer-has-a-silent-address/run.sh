#!/usr/bin/env bash
. "$(dirname "$0")/../lib/names.sh"
# The set-up fails if the late sealer wins the first election, as it does more often than not.
for _ in {1..12}; do
	(show) && exit 0
	[ $? = 2 ] || exit 1
	rm -rf "$WORK/reg" "$WORK"/*.log
done
exit 2
