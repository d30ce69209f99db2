#!/usr/bin/env bash
# Builds a commit's program with counters, which it prints to standard error once a second:
# "counted SECOND REQUESTS DIALS WRITES FILES RESIDENT_KIB". A write that is sent again counts again.
#
#   research/retries/counting.sh COMMIT PROGRAM
set -euo pipefail
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
git archive "$1" client cmd internal verify go.mod go.sum | tar -x -C "$tree"
mkdir "$tree/internal/counted"
cat >"$tree/internal/counted/counted.go" <<'GO'
package counted

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

var Requests, Dials, Writes atomic.Int64

func init() {
	go func() {
		for now := range time.Tick(time.Second) {
			files, _ := os.ReadDir("/proc/self/fd")
			statm, _ := os.ReadFile("/proc/self/statm")
			var size, pages int
			fmt.Sscan(string(statm), &size, &pages)
			fmt.Fprintln(os.Stderr, "counted", now.Unix(), Requests.Swap(0), Dials.Swap(0), Writes.Swap(0), len(files), 4*pages)
		}
	}()
}
GO
count() {
	grep -q "$2" "$tree/$1"
	sed -i -e '/^import (/a "github.com/shardroot/shardroot/internal/counted"' -e "/$2/a counted.$3" "$tree/$1"
}
count internal/net/http1/host.go '^func (h \*Host) send(' 'Requests.Add(1)'
count internal/net/dial/dial.go '^func Through(' 'Dials.Add(1)'
count client/stream.go '^func (w \*writer) launch(' 'Writes.Add(int64(len(writes)))'
CGO_ENABLED=0 go build -C "$tree" -o "$2" ./cmd/shardroot
