#!/usr/bin/env bash
# The package is built first, since the script's own network reaches no registry.
if [ -z "${JS:-}" ]; then
	. "$(dirname "$0")/../lib/node.sh"
	. "$HERE/../lib/package.sh" "$WORK"
	bash "$0"
	exit
fi
. "$(dirname "$0")/../lib/names.sh"
show
