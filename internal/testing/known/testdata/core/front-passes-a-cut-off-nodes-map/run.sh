#!/bin/bash
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
if ! (cd "$work" && tar -C "$REPO/js" --exclude node_modules --exclude dist -c . | tar -x && npm ci --no-audit --no-fund && node scripts/build.js); then
	echo "set-up failed: the TypeScript package does not build"
	exit 2
fi
JS=$work/dist PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../store/lib" python3 "$here/find.py"
