package sim_test

import (
	"crypto/sha256"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// In these scenarios every member that has a sealed cut is damaged, each in another place.

// A blemish is damage to one record on one disk.
type blemish struct {
	name   string
	ofRow  bool // and so of its block, or else of its value
	change func(found []byte, failReads func(error))
}

var blemishes = []blemish{
	{"bit", false, func(found []byte, _ func(error)) { found[0] ^= 1 }},
	{"zeros", false, func(found []byte, _ func(error)) { clear(found) }},
	{"block", true, func(found []byte, _ func(error)) { clear(found) }},
	{"sector", false, func(_ []byte, failReads func(error)) { failReads(syscall.EIO) }},
}

func (c *cluster) mar(p *process, b blemish, key int) {
	c.t.Helper()
	text := c.epochs[c.epoch()].records[string(keyName(key))]
	if b.ofRow {
		text = new(sha256.Sum256(text))[:]
	}
	c.failCalls([]*process{p}, lapses[0], "", 0)
	if p.harmedAt, c.rotten[p.ID] = c.Now(), true; p.Disk.Files.Spoil(node.StoreDir, text, b.change) == 0 {
		c.t.Fatalf("%v has not stored %s", p.ID, keyName(key))
	}
}

// tabled returns a cluster whose nodes have compacted all but the first few records into tables.
func tabled(t *testing.T, shards int) *reshaper { return tabledIn(t, checkpointing(), shards) }

func tabledIn(t *testing.T, l layout, shards int) *reshaper {
	r := &reshaper{want: shards}
	l.shards, l.window, l.merges, l.idLife = shards, 8, true, time.Minute/10
	l.nodes = 7 // Roots go on without the members.
	l.planner = func(*cluster) sealer.Planner { return plannerFunc(r.plan) }
	r.cluster = seededScenario(t, *firstSeed, l)
	for range 12 {
		r.put(keys(0, 16)...)
	}
	return r
}

// scarred returns the key that the i'th node has damaged. They lie in different pages of the upper half.
func scarred(i int) int { return keyCount - 2 - 14*i }

// besideScars rewrites a key in each of those pages, and returns as soon as that is sealed.
func (r *reshaper) besideScars() {
	shard := shardOf(r.current, keyName(scarred(0)))
	var writes []*write
	for i := range r.nodes[:3] {
		writes = append(writes, r.newWrite(append(keyName(scarred(i)), '+')))
		r.submit(shard.Primary, writes[i])
	}
	r.await("the seal", func() bool { return writes[0].fate.Epoch*writes[1].fate.Epoch*writes[2].fate.Epoch != 0 })
}

func (r *reshaper) become(shards int) {
	r.want = shards
	r.await("the new shape", func() bool { return len(r.current) == shards })
}

func TestMembersWithDamageInDifferentPlacesMendEachOther(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]struct {
		shards int
		seal   func(*reshaper)
		offset int // of the damaged keys
	}{
		"writes": {1, (*reshaper).besideScars, 0},
		"split":  {1, func(r *reshaper) { r.become(2) }, 0},
		"merge":  {2, func(r *reshaper) { r.become(1) }, -keyCount / 2},
	} {
		for _, b := range blemishes {
			for third, cases := range map[string][]int{"damaged": {0}, "behind": {0}, "wiped": {0, 1}} {
				for _, stored := range cases {
					t.Run(fmt.Sprintf("%s/%s/third %s/stored by %d", name, b.name, third, stored), func(t *testing.T) {
						t.Parallel()
						r := tabled(t, cut.shards)
						members := r.nodes[:3]
						if third != "damaged" {
							members = members[:2]
							r.nodes[2].stop()
							r.put(keyName(0), keyName(keyCount/2))
						}
						cut.seal(r)
						for _, p := range members[stored:] {
							p.stop()
						}
						r.seals(2)
						for i, p := range members {
							p.stop()
							r.mar(p, b, scarred(i)+cut.offset)
						}
						if third == "wiped" {
							r.replaceDisk(r.nodes[2], sim.NewFiles())
						}
						r.seals(3 * r.window)
						r.finish()
					})
				}
			}
		}
	}
}

// No process is killed, though each may end itself.
func TestASplitMeetsDamageOnEveryMember(t *testing.T) {
	t.Parallel()
	for _, b := range blemishes {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			r := tabled(t, 1)
			for i, p := range r.nodes[:3] {
				r.mar(p, b, scarred(i))
			}
			r.become(2)
			r.finish()
		})
	}
}

// Node 2 has attested writes to the upper half, and stored neither those nor the split. Only it can make node 1's page.
func TestAHalfIsMendedFromAMemberThatHasYetToStoreTheSplit(t *testing.T) {
	t.Parallel()
	r := tabled(t, 1)
	r.nodes[2].stop()
	r.seals(2)
	r.nodes[1].slowStore(time.Hour)
	r.put(keyName(0))
	r.become(2)
	r.put(keyName(keyCount / 2))
	r.besideScars()
	r.seals(2)
	for i, p := range r.nodes[:2] {
		p.stop()
		r.mar(p, blemishes[2], scarred(i))
	}
	r.replaceDisk(r.nodes[2], sim.NewFiles())
	r.finish()
}

func TestEachRecordIsSoundOnOneDiskOnly(t *testing.T) {
	t.Parallel()
	for _, b := range blemishes[1:] {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			r := tabled(t, 1)
			for i, p := range r.nodes[:3] {
				p.stop()
				r.mar(p, b, scarred(i))
				r.mar(p, b, scarred((i+1)%3))
			}
			r.finish()
		})
	}
}

// The lower half still has the rows that it gave away, and no scrub reads those.
func TestAMergeGetsPastDamagedGarbage(t *testing.T) {
	t.Parallel()
	r := tabled(t, 1)
	pin := r.pin(r.epoch())
	r.seals(2)
	r.become(2)
	r.seals(2 * r.window)
	for i, p := range r.nodes[:3] {
		hash, found, s := sha256.Sum256(r.epochs[pin].records[string(keyName(scarred(i)))]), 0, r.openStore(p.Disk.Files.Clone())
		for _, table := range s.Files(0) {
			found += p.Disk.Files.Spoil(table, hash[:], blemishes[2].change)
		}
		r.must(s.Close())
		if p.harmedAt, r.rotten[p.ID] = r.Now(), true; found == 0 {
			t.Fatalf("%v has no such garbage", p.ID)
		}
	}
	r.leadingSealer().sealer().Amend(wire.Amendment{Unpin: []uint64{pin}})
	r.reshape(1)
	r.finish()
}

// Node 2 has two pages' last writes only in its WAL. It has lost the one page, and node 1 the other.
func mendRewrittenPages(t *testing.T, laterWrites int) error {
	r := tabled(t, 1)
	ahead, behind := r.nodes[0], r.nodes[1]
	behind.slowStore(time.Hour)
	r.besideScars()
	behind.stop()
	for range laterWrites {
		r.put(keys(0, 16)...)
	}
	r.seals(2)
	r.nodes[2].stop()
	for i, p := range r.nodes[:2] {
		p.stop()
		r.mar(p, blemishes[2], scarred(i))
	}
	r.replaceDisk(r.nodes[2], sim.NewFiles())
	r.heal()
	r.Run(patience)
	return r.ask(ahead, r.recount(r.epoch()-2, r.shard()))
}

func TestMembersMendEachOtherAfterOldRowsAreFreed(t *testing.T) {
	t.Parallel()
	if err := mendRewrittenPages(t, 0); err != nil {
		t.Errorf("while the old rows are there: %v", err)
	}
	if err := mendRewrittenPages(t, 40); err != nil {
		t.Errorf("once they are freed: %v", err)
	}
}
