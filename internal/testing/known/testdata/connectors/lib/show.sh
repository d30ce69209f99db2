#!/usr/bin/env bash
# show.sh FOLDER runs that folder's show.mjs, with Node.js 20.19 or later.
# OWN_NETWORK=1 puts it in a network namespace of its own, which needs root and nftables.
${OWN_NETWORK:+unshare --net} node "$1/show.mjs"
code=$?
# lib.mjs ends with 10 or 11, so that a crash of the script is never taken for a verdict.
case $code in
10) exit 0 ;;
11) exit 1 ;;
2) exit 2 ;;
esac
echo "set-up failed: the script ended with $code"
exit 2
