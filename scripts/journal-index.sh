#!/usr/bin/env bash
# Writes journal/README.md, the index of the journal, from the first lines of its files.
set -euo pipefail
cd "$(dirname "$0")/../journal"
export LC_ALL=C

link() { echo "- [$(sed -n '1s/^# //p' "$1")]($1)"; }

{
	cat <<'TEXT'
# Journal

Design decisions and bugs, with the options, numbers and wrong guesses that the manual leaves out.
The testers named here were models. `scripts/journal-index.sh` writes this page.
TEXT
	for state in open limit 'not reproduced' fixed; do
		mapfile -t files < <(grep -lx "State: $state" bugs/*.md)
		[ ${#files[@]} -gt 0 ] || continue
		printf '\n## Bugs: %s (%d)\n' "$state" ${#files[@]}
		for kind in 'lost data' 'wrong answer' security crash hang 'broken promise'; do
			mapfile -t of_kind < <(grep -l "^Kind: $kind" "${files[@]}")
			[ ${#of_kind[@]} -eq 0 ] || printf '\n### %s\n\n' "${kind^}"
			for file in "${of_kind[@]}"; do link "$file"; done
		done
	done
	printf '\n## Design\n\n'
	for file in *.md; do [ "$file" = README.md ] || link "$file"; done
} >README.md
