package sealer_test

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file checks the premises of journal/look-alikes.md. Each test plays two histories from one seed. It shows that
// what some processes have is the same in both, byte for byte, and that what is right in one is wrong in the other.

// contents returns the bytes of all files below a folder.
func (w *world) contents(fs vfs.FS, dir string) map[string]string {
	check := func(err error) {
		if err != nil {
			w.Fatal(err)
		}
	}
	all := map[string]string{}
	names, err := fs.List(dir)
	check(err)
	for _, name := range names {
		name = fs.PathJoin(dir, name)
		info, err := fs.Stat(name)
		if check(err); info.IsDir() {
			maps.Copy(all, w.contents(fs, name))
			continue
		}
		f, err := fs.Open(name)
		check(err)
		data, err := io.ReadAll(f)
		check(errors.Join(err, f.Close()))
		all[name] = string(data)
	}
	return all
}

// wantSameDisks compares the disks of a sealer and a node with those of their namesakes in another world.
func (w *world) wantSameDisks(other *world, p *process, n *standIn) {
	w.Helper()
	if own := w.contents(p.fs(), dataDir); len(own) == 0 || !maps.Equal(own, w.contents(other.sealers[p.ID.Number()-1].fs(), dataDir)) {
		w.Fatalf("the disks of %v differ", p.ID)
	}
	twin := other.nodes[n.id.Number()-1]
	if !bytes.Equal(codec.Append(nil, &n.register), codec.Append(nil, &twin.register)) || !bytes.Equal(n.newestRoot, twin.newestRoot) {
		w.Fatalf("the disks of %v differ", n.id)
	}
}

func TestAPowerCutAndOldSealersLeaveTheSameDisks(t *testing.T) {
	t.Parallel()
	cut, old := agreeingOf(t, 3, 3, 1), agreeingOf(t, 3, 3, 1)
	cut.run(interval / 2)
	old.run(interval / 2)

	copies := old.copyDisks()
	stopNodes(old.nodes[1:]...)
	old.seals(5)
	killAll(old.sealers...)
	for i, p := range old.sealers {
		p.Disk.Files = copies[i]
	}
	old.nodes[0].empty()
	cut.nodes[0].empty()
	for i, p := range cut.sealers {
		cut.wantSameDisks(old, p, cut.nodes[i])
	}

	cut.startBesideAnEmptiedNode(cut.copyDisks())
	cut.waitsFor(operatorsWord)
	cut.giveTheWord()
	cut.seals(3)
	if theirs, sealed := old.roots[cut.newest]; !sealed || bytes.Equal(theirs, cut.roots[cut.newest]) {
		t.Errorf("epoch %d has one root in the two histories", cut.newest)
	}
}

// machine returns the names of a sealer and of the node beside it.
func (p *process) machine() []wire.Peer { return []wire.Peer{p.ID, p.neighbour().id} }

func (p *process) neighbour() *standIn { return p.nodes[p.ID.Number()-1] }

func TestARestartAndAnOldMachineLookTheSameBesideADeadOne(t *testing.T) {
	t.Parallel()
	restarted, old := agreeingOf(t, 3, 3, 1), agreeingOf(t, 3, 3, 1)
	for _, w := range []*world{restarted, old} {
		w.isolate(w.followers()[1].machine()...)
		w.seals(4)
		w.run(interval / 4)
	}
	first, second := old.leader(), old.followers()[0]
	disk, register, newestRoot := second.Disk.Files.Clone(), second.neighbour().register, second.neighbour().newestRoot
	before := old.newest
	old.isolate(first.machine()...)
	old.seals(3)
	second.kill()
	second.Disk.Files, second.neighbour().register, second.neighbour().newestRoot = disk, register, newestRoot
	restarted.wantSameDisks(old, restarted.followers()[0], restarted.followers()[0].neighbour())

	// The first machine has heard nothing of the later epochs, just as if the second had been off.
	if root := old.sawRoot(first.neighbour().newestRoot); root.Epoch != before || first.State().Epoch != before {
		t.Errorf("the first machine knows of an epoch after %d", before)
	}
}
