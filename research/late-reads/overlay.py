#!/usr/bin/env python3
"""Writes a build overlay that logs each step of each read, to a file for each process in $STEPS or /tmp/steps. Run it in the checkout's root:

    research/late-reads/overlay.py FOLDER && go build -overlay FOLDER/overlay.json ./cmd/shardroot
"""
import json
import os
import sys

LOGGER = """package steps

import (
	"bufio"
	"cmp"
	"fmt"
	"os"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
)

var mu sync.Mutex
var left = 4_000_000 // lines

var out = sync.OnceValue(func() *bufio.Writer {
	dir := cmp.Or(os.Getenv("STEPS"), "/tmp/steps")
	os.MkdirAll(dir, 0o755)
	f, _ := os.Create(fmt.Sprintf("%s/%d", dir, os.Getpid()))
	w := bufio.NewWriterSize(f, 8<<20)
	go func() {
		for range time.Tick(time.Second) {
			mu.Lock()
			w.Flush()
			mu.Unlock()
		}
	}()
	return w
})

func init() {
	if os.Getenv("STEPS") != "" {
		go beat()
	}
}

// beat logs each tenth of a second: the latest timer, the CPU time outside and inside the kernel, all in ms, and the collections.
func beat() {
	var before, now syscall.Rusage
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	for {
		began, latest := time.Now(), time.Duration(0)
		for at := began; at.Sub(began) < 100*time.Millisecond; at = time.Now() {
			time.Sleep(10 * time.Millisecond)
			latest = max(latest, time.Since(at)-10*time.Millisecond)
		}
		syscall.Getrusage(0, &now)
		metrics.Read(cycles)
		Log("beat", nil, began, latest.Milliseconds(), (now.Utime.Nano()-before.Utime.Nano())/1e6, (now.Stime.Nano()-before.Stime.Nano())/1e6, cycles[0].Value.Uint64())
		before = now
	}
}

func Log(kind string, key []byte, began time.Time, more ...any) {
	now, w := time.Now(), out()
	mu.Lock()
	defer mu.Unlock()
	if left--; left < 0 {
		return
	}
	fmt.Fprintf(w, "%s k%x %d %d ", kind, key[max(0, len(key)-6):], began.UnixMicro(), now.UnixMicro())
	fmt.Fprintln(w, more...)
}
"""
# Each text is put before the first place where its anchor stands.
EDITS = {
    "internal/tools/bench/read.go": [
        ("	r.crowd.nextReader().StartGet(", "	started := time.Now()\n"),
        ("		var check func() *Evidence\n", '		steps.Log("read", op.Key, r.start.Add(op.At), started.UnixMicro(), timing)\n'),
    ],
    "internal/client/remote/readqueue.go": [
        ("	answer, err := FetchBinary[httpwire.Answer](ctx, n, httpwire.PathKey", "	began := time.Now()\n"),
        ("	read.Deliver(Reply[httpwire.Answer]{n, answer, err})", '	steps.Log("request", read.Query.Key, began, n.URL, read.Query.MinEpoch, cmp.Or(answer, &httpwire.Answer{}).Epoch, CodeOf(err))\n'),
    ],
    "internal/node/api/shortcut.go": [
        ("	lookups := g.lookups[:n]\n", "	began := time.Now()\n"),
        ("		if r.Gather = errors.Is(err, reads.ErrSoon)", '		steps.Log("round", x.q.Key, began, haste, n, err == nil)\n'),
    ],
    "internal/node/api/read.go": [
        ("	epoch, err := s.epoch(x, x.q.Key)\n",
         '	defer func(at time.Time, behind bool) { steps.Log("alone", x.q.Key, at, behind) }(time.Now(), max(x.q.MinEpoch, x.q.Epoch.N) > s.prover.Newest().Epoch)\n'),
    ],
    "internal/client/routing/order.go": [
        ("			order[0], order[i] = order[i], order[0]\n",
         '			steps.Log("left", key, time.Now(), order[0].Refusing(at), isOverrun(order[0], order[i], at), order[0].GivesWayTo(order[i]))\n'),
    ],
    "internal/client/asking/ask.go": [
        ("	s.asked = true\n", '	if s.next > 1 || s.round > 0 {\n steps.Log("again", nil, time.Now(), s.round > 0, len(s.waiting) > 1, len(s.passed) > 0, remote.CodeOf(s.failure()))\n}\n'),
    ],
    "client/roots.go": [
        ("	if s.Epoch > c.log.floor() {", '	defer steps.Log("root", nil, time.Now(), s.Epoch)\n'),
    ],
    "internal/node/reads/open.go": [
        ("		s.slowOpenings.Add(1)\n",
         '		defer steps.Log("derive", nil, time.Now(), s.backsUp(src.holding), min(s.view.Load().epoch-src.epoch, 4), src.prover.Holds(src.seq), src.prover.Ready(true))\n'),
    ],
    "internal/node/reads/publish.go": [
        ("	v, err := s.extend(old, n, versions)\n", '	defer steps.Log("publish", nil, time.Now(), n.Epoch)\n'),
    ],
}


def main(folder: str) -> None:
    replace = {}
    os.makedirs(folder, exist_ok=True)

    def put(path: str, text: str) -> None:
        replace[os.path.abspath(path)] = os.path.join(folder, path.replace("/", "_"))
        with open(replace[os.path.abspath(path)], "w") as f:
            f.write(text)

    put("internal/sys/steps/steps.go", LOGGER)
    for path, edits in EDITS.items():
        with open(path) as f:
            text = f.read()
        for anchor, added in edits:
            assert anchor in text, (path, anchor)
            text = text.replace(anchor, added + anchor, 1)
        imports = '"github.com/shardroot/shardroot/internal/sys/steps"\n' + ("" if '\t"time"\n' in text else '"time"\n')
        put(path, text.replace("import (\n", "import (\n" + imports, 1))
    with open(os.path.join(folder, "overlay.json"), "w") as f:
        json.dump({"Replace": replace}, f)


if __name__ == "__main__":
    main(os.path.abspath(sys.argv[1]))
