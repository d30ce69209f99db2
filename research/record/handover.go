package main

// This file is -handover. After the other rounds every disk is lost under load, and the drill of docs/recovery.md
// brings the registry back. The clients, their configs and their credentials stay the same throughout.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

var watchedThroughHandover = []string{"pkg/", "log/", keptPrefix}

func (r *run) appointRecoveryKeys() error {
	sh("cd %s; mkdir kept; for k in 1 2 3; do %s recovery-key new kept/k$k; done", r.dir, *bin)
	if out, ok := r.insist(time.Minute, "recovery-key", "appoint", r.dir+"/kept/k1.pub", r.dir+"/kept/k2.pub", r.dir+"/kept/k3.pub"); !ok {
		return errors.New(out)
	}
	sh("cd %s; cp reg/reader.json reg/authority.pem kept", r.dir)
	return nil
}

// handOver returns whether the recovered registry is whole after some more rounds.
func (r *run) handOver(rng *rand.Rand) bool {
	r.loaders.Go(func() { r.drive(*rate, *seed+1<<32, &r.loaders) })
	for _, prefix := range watchedThroughHandover {
		r.loaders.Go(func() { r.watch(prefix, r.seen.Load()) })
	}
	for _, load := range []func(){r.transact, r.chronicle, r.statements, r.noteStalls} {
		r.loaders.Go(load)
	}
	sleep(r.load, between(rng, 6, 9))

	began := r.now()
	claimed, from := r.loseEverything(rng)
	lastSeen := r.seen.Load()
	out, err := exec.Command(*bin, "--config", r.dir+"/kept/reader.json", "init", "--json", "--dir", r.dir+"/reg", "--machines", r.dir+"/machines.csv", "--port", fmt.Sprint(*port),
		"--from", from, "--recovery-key", r.dir+"/kept/k1", "--recovery-key", r.dir+"/kept/k3", "--replace-after", "12s", "--mirror-reads", "150").CombinedOutput()
	var restored struct {
		Base  uint64 `json:"base_epoch"`
		First uint64 `json:"first_epoch"`
	}
	if err != nil || json.Unmarshal([]byte(lastLine(string(out))), &restored) != nil {
		r.problem("not_recovered", "%v: %.600s", err, out)
		r.add(event{Kind: "round", T0: began, Reason: "handover"})
		return false
	}
	r.base.Store(restored.Base)
	r.pins, r.draining, r.procs = nil, nil, append(r.nodes[:len(r.nodes):len(r.nodes)], r.sealers...)
	for _, p := range r.procs {
		names, _ := filepath.Glob(filepath.Dir(p.Dir) + "/" + p.Role + "-*")
		p.Dir, p.Name, p.Data, p.copies = names[0], filepath.Base(names[0]), names[0]+"/data", nil
		r.ownDisk(p)
	}
	r.add(event{Kind: "handover", T0: began, Epoch: restored.Base, Floor: restored.First, Asked: claimed, Seen: lastSeen})
	r.start(r.procs...)
	if !r.rootAfter(restored.First, *patience) || !r.whole("the hand-over") {
		r.problem("not_recovered", "no client has seen a root of the new log, or it is not whole")
		return false
	}
	if err := r.scan(r.load, 3, verify.Question{}, restored.First); err != nil {
		r.problem("not_recovered", "the records of the first epoch: %v", err)
	}
	sh("rm -r %s/reg/machines/*/node-*/restore", r.dir)
	r.askOfTheLost(restored.Base, lastSeen)
	writable, joined := r.writable(*patience), r.seen.Load()
	for _, p := range r.archives {
		sh("mkdir -p %s", filepath.Dir(p.Dir))
		if r.ownDisk(p); !r.rejoin(p, r.archiveFlags(p)...) {
			return false
		}
		r.procs = append(r.procs, p)
	}
	r.add(event{Kind: "archived", Epoch: joined})
	ok := writable >= 0 && r.whole("the new archives")
	r.add(event{Kind: "round", T0: began, Reason: "handover", Millis: int64(writable * 1000)})
	fmt.Printf("%13.0f s handover writable=%.1f whole=%.1f base=%d claimed=%d seen=%d\n", began, writable, r.now()-began, restored.Base, claimed, lastSeen)
	if !ok {
		r.problem("not_recovered", "some shard takes no write, or the archives are not ready")
		return false
	}
	defer r.archivedAnew.Store(joined)
	r.keepCopies()
	for kind := range strings.SplitSeq(*roundsAfter, ",") {
		ok = ok && r.round(rng, kind)
	}
	return ok
}

// loseEverything holds the backup up for a while, so that some epochs are lost, and destroys every disk.
// It returns the last epoch that the backup was said to have, and where that is.
func (r *run) loseEverything(rng *rand.Rand) (claimed uint64, from string) {
	if r.bucket != nil {
		r.bucket.trouble.Store(pick(rng, []string{"bucket-refuses", "bucket-flaky", "bucket-forgets"}))
		defer r.bucket.trouble.Store("")
		time.Sleep(between(rng, 1, 5))
	}
	send(syscall.SIGSTOP, r.archives...)
	time.Sleep(between(rng, 3, 6))
	if s, err := r.clients[0].Status(r.load); err == nil {
		for _, a := range s.Archives {
			if a.Backup.Epoch != nil && a.LoHex+a.HiHex == "" && (r.bucket != nil || a.Name == r.archives[0].Name) {
				claimed = max(claimed, *a.Backup.Epoch)
			}
		}
	}
	if a := r.get(r.load, 3, []byte("hot/0"), 0, ""); a != nil {
		r.keepReceipt(a.Receipt())
	}
	r.powerCut(r.procs...)
	if from = r.objectsOf(r.archives[0]); r.bucket == nil {
		sh("cp -a %s %s/kept/objects", from, r.dir)
		from = r.dir + "/kept/objects"
	}
	if *power {
		sh("umount %s/reg/machines/*; rm /run/*.img", r.dir)
	}
	sh("rm -r %s/reg %[1]s/copy-* || true", r.dir)
	return claimed, from
}

// askOfTheLost asks a client that knows of the hand-over about the epochs around the base.
func (r *run) askOfTheLost(base, lastSeen uint64) {
	ctx, cancel := context.WithTimeout(r.load, 20*time.Second)
	defer cancel()
	for epoch := base - 2; epoch <= max(base, lastSeen)+2; epoch++ {
		e := event{Kind: "lost", Asked: epoch, Outcome: fmt.Sprint(r.clients[3].Key().IsLost(epoch)), Note: "IsLost"}
		r.add(e)
		if epoch > base {
			_, err := r.read(ctx, 3, []byte("hot/0"), epoch, "")
			e.Outcome, e.Note = fmt.Sprint(errors.Is(err, client.ErrLost)), fmt.Sprint("a read ended with ", err)
			r.add(e)
		}
	}
}

// refusedAsLost reports whether a read that named an epoch failed because a hand-over has undone that. The checker requires that one has.
func (r *run) refusedAsLost(epoch uint64, err error) bool {
	lost := r.base.Load() != 0 && errors.Is(err, client.ErrLost) && errors.Is(err, client.ErrOutsideWindow) && epoch != 0
	if lost {
		r.add(event{Kind: "lost", Asked: epoch, Outcome: "true", Note: err.Error()})
	}
	return lost
}

// checkReceipts checks each saved proof with the first config. After a hand-over, the new one must mark those of lost epochs.
func (r *run) checkReceipts() {
	offline, err := r.config.Verifier()
	must(err)
	for _, receipt := range r.receipts {
		if r.add(event{Kind: "op", Reason: "receipt"}); second(offline.CheckReceipt(receipt)) != nil {
			r.problem("bad_receipt", "of %q", receipt.Key)
		}
	}
	if r.base.Load() == 0 {
		return
	}
	config, err := client.LoadConfig(r.dir + "/reg/reader.json")
	must(err)
	offline, err = config.Verifier()
	must(err)
	for _, receipt := range r.receipts {
		if claim, err := offline.CheckReceipt(receipt); err != nil {
			r.problem("bad_receipt", "of %q, with the new config: %v", receipt.Key, err)
		} else {
			r.add(event{Kind: "lost", Asked: claim.Signed.Epoch, Outcome: fmt.Sprint(claim.Signed.Lost), Note: "a receipt"})
		}
	}
}

// epochSince draws an epoch from the given one up to the latest. After a hand-over, few of those are lost ones.
func (r *run) epochSince(rng *rand.Rand, from uint64) uint64 {
	seen := r.seen.Load()
	first := verify.LogStart(seen)
	if from >= first {
		return from + rng.Uint64N(seen-from+1)
	} else if rng.IntN(2) == 0 {
		return first + rng.Uint64N(seen-first+1)
	}
	return from + rng.Uint64N(r.base.Load()+5-from)
}

// nextEpoch skips those that a hand-over has left out.
func (r *run) nextEpoch(epoch uint64) uint64 {
	if first := verify.LogStart(r.seen.Load()); epoch < first && epoch >= r.base.Load() {
		return first
	}
	return epoch + 1
}
