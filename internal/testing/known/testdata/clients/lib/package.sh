# shellcheck shell=bash
# `. package.sh FOLDER` builds the TypeScript package of $REPO in FOLDER, and exports its dist folder as JS, unless that is set.
if [ -z "${JS:-}" ]; then
	mkdir "$1/js" && tar -C "${REPO:?give a checkout}/js" --exclude node_modules --exclude dist -c . | tar -x -C "$1/js" &&
		(cd "$1/js" && npm ci --no-audit --no-fund && node scripts/build.js) >"$1/build.log" 2>&1 ||
		{ tail -5 "$1/build.log"; echo "set-up failed: the TypeScript package does not build"; exit 2; }
	export JS=$1/js/dist
fi
