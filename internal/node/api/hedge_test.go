package api_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

func TestABusyBackupLeavesOnlyDearHedgesToThePrimary(t *testing.T) {
	s := newSite(t)
	const led, backedUp, hedge = "a/1", "u", "&attempt=1"
	value := 0
	// Each read is of a new state, for which the backup has no terms.
	read := func(key, query string) reply {
		value++
		s.Seal(readstest.Put(key, strconv.Itoa(value)))
		return s.get("/v1/key?format=bin&local=1&key=" + key + query)
	}
	answered := func(key, query string) {
		t.Helper()
		var got httpwire.Answer
		read(key, query).binary(&got)
		check(t, s.Verifier.CheckRecord(s.Root(got.Epoch), []byte(key), []byte(strconv.Itoa(value)), got.Proof))
	}
	for range 4 { // The later ones come in rounds.
		answered(backedUp, hedge)
	}

	s.Nodes[0].Waits.Store(int64(125 * time.Microsecond))
	for range 4 { // A few get in though they wait.
		answered(backedUp, hedge)
	}
	for range 4 {
		read(backedUp, hedge).refused(httpwire.Unavailable)
		answered(backedUp, "")
		answered(led, hedge)
	}
	if refused := s.Nodes[0].Reads.Counts().HedgesRefused; refused != 4 {
		t.Errorf("%d hedges are counted as refused, want 4", refused)
	}

	// With terms from its primary, the backup takes more.
	sent := func() reply {
		value++
		s.Seal(readstest.Put(backedUp, strconv.Itoa(value)))
		const shard = 3
		terms, _ := s.Nodes[3].Prover(shard).WholeCopy(s.Nodes[3].Heads[shard].Seq())
		s.Nodes[0].Prover(shard).Receive(&terms)
		return s.get("/v1/key?format=bin&local=1&key=" + backedUp + hedge)
	}
	s.Nodes[0].Waits.Store(int64(2 * time.Millisecond))
	for range 4 {
		sent().binary(new(httpwire.Answer))
	}
	sent().refused(httpwire.Unavailable)

	s.Nodes[0].Waits.Store(0)
	s.Wait(time.Second / 4)
	answered(backedUp, hedge)
	answered(backedUp, hedge)
}
