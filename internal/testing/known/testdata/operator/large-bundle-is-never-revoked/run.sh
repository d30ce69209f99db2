#!/bin/bash
# One file has 2,100 publishers' certificates. revoke must end them all, or say that the file has too many.
# In the control it has 2,000.
# shellcheck source=/dev/null
. "$(dirname "$0")/../../commands/lib/cluster.sh"

create "1,1 1,1 1,1" --shards 4 --slots 16
launch 1 2 3
count=2100
! control || count=2000
seq $count | xargs -P4 -I{} "$SR" issue publisher p{} --all-keys --out "$W/p/{}" >/dev/null || broken "issue"
cat "$W"/p/*/publisher.pem >"$W/bundle.pem"
# As if they were issued elsewhere. Beside their records, revoke first takes minutes to read those again for each key.
mv "$W/reg/issued" "$W/issued"
say "issued"

"$SR" revoke --file "$W/bundle.pem" >/dev/null 2>"$W/err"
code=$?
[ $code != 2 ] && [ $code != 4 ] || behaves "refused: $(cat "$W/err")"
"$SR" --config "$W/p/1/client.json" put a b >/dev/null 2>&1
case $? in
4) [ $code = 0 ] && behaves "all $count are revoked" ;;
0) bug "a publisher of the file still writes, and revoke exited with $code: $(cat "$W/err")" ;;
esac
broken "revoke exited with $code: $(cat "$W/err")"
