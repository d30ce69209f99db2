# shellcheck shell=bash
# Sourced by each run.sh. `show [js]` runs the folder's show.mjs; with `js` it first builds the TypeScript package of $REPO.
set -u
: "${SR:?give the shardroot program}" "${PORT:=26000}"
HERE=$(cd "$(dirname "$0")" && pwd)
WORK=$(mktemp -d) || exit 2
export SR PORT WORK
trap 'rm -rf "$WORK"' EXIT

show() {
  [ "${1:-}" != js ] || . "$HERE/../lib/package.sh" "$WORK"
  node "$HERE/show.mjs"
  code=$?
  # lib.mjs ends with 10 or 11, so that a crash of the script is never taken for a verdict.
  case $code in 10) exit 0 ;; 11) exit 1 ;; 2) exit 2 ;; esac
  echo "set-up failed: the script ended with $code"
  exit 2
}
