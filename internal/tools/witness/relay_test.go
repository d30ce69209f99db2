package witness

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

// cosignedAt runs a relay from some epoch on, and returns when a witness that always takes so long cosigned each size.
// Another relay has moved that witness on to the size seen, and always overtakes this one at a second witness.
func cosignedAt(t *testing.T, takes time.Duration, seen, first, last uint64) map[uint64]time.Duration {
	at := map[uint64]time.Duration{}
	takes += time.Microsecond // No cosignature comes at the same instant as a root, so each run is the same.
	synctest.Test(t, func(t *testing.T) {
		began, r := time.Now(), NewRelay(nil, ed25519.PrivateKey{}, slog.New(slog.DiscardHandler))
		r.state.feeds = []feed{{}, {failing: true, overtaken: true}}
		go r.feed(t.Context(), 0, verify.Witness{}, func(s *verify.SignedRoot, _ func()) (verify.Cosignature, error) {
			if !wait.For(t.Context(), takes) || s.Checkpoint.Size < seen {
				return verify.Cosignature{}, errOvertaken
			}
			at[s.Checkpoint.Size] = time.Since(began)
			return verify.Cosignature{}, nil
		})
		for size := first; size <= last; size++ {
			time.Sleep(time.Until(began.Add(time.Duration(size) * longestEpoch)))
			s := &verify.SignedRoot{Header: verify.Header{Time: time.Now()}, Checkpoint: verify.Checkpoint{Size: size}}
			r.update(func(p *progress) { p.add(s) })
		}
		time.Sleep(time.Minute)
	})
	return at
}

func TestRelaysThatShareSlowWitnessesOfferTheSameCheckpoint(t *testing.T) {
	const last, patience = 98, 26 * time.Second // A client has 30 s for all of a read.
	speeds := []time.Duration{100 * time.Millisecond, 3 * time.Second, 4100 * time.Millisecond, 7 * time.Second, 9 * time.Second, 9900 * time.Millisecond}
	for _, one := range speeds {
		a := cosignedAt(t, one, 0, 1, last)
		for _, other := range speeds {
			for first := uint64(1); first <= 5; first++ {
				b := cosignedAt(t, other, 0, first, last)
				// Once sealing stands, both cosign the last.
				met := max(a[last], b[last])
				if a[last] == 0 || b[last] == 0 {
					t.Fatalf("witnesses of %v and %v: the last checkpoint was not cosigned", one, other)
				}
				for size := uint64(last - 1); size >= first; size-- {
					if a[size] > 0 && b[size] > 0 {
						met = max(a[size], b[size])
					}
					if waited := met - time.Duration(size)*longestEpoch; waited > patience {
						t.Fatalf("witnesses of %v and %v, the second from size %d: a reader of size %d waits for %v", one, other, first, size, waited)
					}
				}
			}
		}
	}
}

// A new Go client waits for any cosigned root, which takes time if the relay is new too, and then for its answer's.
func TestAFirstReadOutlastsTheSlowestWitness(t *testing.T) {
	const last, patience = 40, 30 * time.Second
	at := cosignedAt(t, 9*time.Second, 0, 4, last)
	witnessed := func(asked time.Duration) time.Duration {
		size := uint64(asked / longestEpoch)
		for size < last && at[size] == 0 {
			size++
		}
		return at[size]
	}
	for began := 8 * time.Second; began < 30*time.Second; began += time.Second {
		if waited := witnessed(max(began, witnessed(0))) - began; waited > patience {
			t.Errorf("a read that begins at %v waits for %v", began, waited)
		}
	}
}

func TestAWitnessThatCosignsForAnotherRelayIsAtWork(t *testing.T) {
	keyHashes := [][4]byte{{0}, {1}, {2}}
	p := progress{feeds: []feed{{keyHash: keyHashes[0]}, {keyHash: keyHashes[1], failing: true, overtaken: true}, {keyHash: keyHashes[2], failing: true}}}
	if n := p.working(keyHashes); n != 2 {
		t.Errorf("%d witnesses count as working, want 2", n)
	}
}

func TestAWitnessThatHasPassedAMilestoneIsOfferedTheNewestCheckpoint(t *testing.T) {
	const seen = 7 // The milestones are 5 and 10.
	if at := cosignedAt(t, 100*time.Millisecond, seen, 1, 9); at[seen] == 0 {
		t.Errorf("size %d was not cosigned, only %v", seen, at)
	}
}

func TestALateWitnessSkipsAnOldMilestone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRelay(nil, ed25519.PrivateKey{}, nil)
		r.update(func(p *progress) { p.roots, p.grewAt = rootsUpTo(14), time.Now() })
		time.AfterFunc(longestEpoch, func() { r.update(func(p *progress) { p.roots = rootsUpTo(15) }) })
		if s := r.awaitOffer(t.Context(), 5, 0, 18*time.Second); s.Checkpoint.Size != 15 {
			t.Errorf("got size %d, want 15", s.Checkpoint.Size)
		}
	})
}

// rootsUpTo returns roots with one cosignature each. Every fifth is a milestone.
func rootsUpTo(last uint64) (roots []*verify.SignedRoot) {
	for size := uint64(1); size <= last; size++ {
		header := verify.Header{Time: time.Unix(0, 0).Add(time.Duration(size) * longestEpoch)}
		roots = append(roots, &verify.SignedRoot{Header: header, Checkpoint: verify.Checkpoint{Size: size}, Cosignatures: []verify.Cosignature{{}}})
	}
	return roots
}

// An old checkpoint would let the answer of a node that is cut off pass.
func TestAnOldRootGetsARecentCheckpoint(t *testing.T) {
	keyHashes := [][4]byte{{0}, {1}}
	for _, c := range []struct {
		shared      bool
		witnesses   int
		least, want uint64
	}{{true, 2, 2, 10}, {true, 2, 11, 13}, {true, 2, 0, 13}, {true, 1, 2, 13}, {false, 2, 2, 13}} {
		p := progress{roots: rootsUpTo(13), feeds: []feed{{overtaken: c.shared}}}
		if got := p.answer(&httpwire.CosignedRequest{MinSize: c.least, Need: 1, KeyHashes: keyHashes[:c.witnesses]}); got.Checkpoint.Size != c.want {
			t.Errorf("%+v: got size %d", c, got.Checkpoint.Size)
		}
	}
}

func TestAWitnessThatIsAheadCountsAsOvertaken(t *testing.T) {
	for seenSize, want := range map[int]bool{6: true, 5: false} {
		offer, _ := offerer(t, seenSize)
		if err := offer(); errors.Is(err, errOvertaken) != want {
			t.Errorf("at size %d: got %v", seenSize, err)
		}
	}
}
