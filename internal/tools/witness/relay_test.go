package witness

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

// cosignedAt runs a relay with one witness that always takes so long, from some epoch on, and returns when each size was cosigned.
func cosignedAt(t *testing.T, takes time.Duration, first, last uint64) map[uint64]time.Duration {
	at := map[uint64]time.Duration{}
	takes += time.Microsecond // No cosignature comes at the same instant as a root, so each run is the same.
	synctest.Test(t, func(t *testing.T) {
		began, r := time.Now(), NewRelay(nil, ed25519.PrivateKey{}, nil)
		r.state.feeds = make([]feed, 1)
		go func() {
			var cosigned uint64
			for s := r.awaitOffer(t.Context(), 0, 0, 0); s != nil && wait.For(t.Context(), takes); s = r.awaitOffer(t.Context(), cosigned, 0, takes) {
				cosigned, at[s.Checkpoint.Size] = s.Checkpoint.Size, time.Since(began)
				r.update(func(p *progress) { p.feeds[0].cosigned = cosigned })
			}
		}()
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
		a := cosignedAt(t, one, 1, last)
		for _, other := range speeds {
			for first := uint64(1); first <= 5; first++ {
				b := cosignedAt(t, other, first, last)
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

func TestAWitnessThatCosignsForAnotherRelayIsAtWork(t *testing.T) {
	keyHashes := [][4]byte{{0}, {1}, {2}}
	p := progress{feeds: []feed{{keyHash: keyHashes[0]}, {keyHash: keyHashes[1], failing: true, overtaken: true}, {keyHash: keyHashes[2], failing: true}}}
	if n := p.working(keyHashes); n != 2 {
		t.Errorf("%d witnesses count as working, want 2", n)
	}
}

func TestAClientThatPoolsGetsTheOldestCheckpoint(t *testing.T) {
	keyHashes := [][4]byte{{0}, {1}}
	p := progress{feeds: []feed{{overtaken: true}}}
	for size := range uint64(5) {
		p.roots = append(p.roots, &verify.SignedRoot{Checkpoint: verify.Checkpoint{Size: size + 1}, Cosignatures: []verify.Cosignature{{}}})
	}
	for want, asked := range map[uint64]httpwire.CosignedRequest{2: {MinSize: 2, Need: 1, KeyHashes: keyHashes}, 5: {MinSize: 2, Need: 1, KeyHashes: keyHashes[:1]}} {
		if got := p.answer(&asked).Checkpoint.Size; got != want {
			t.Errorf("%+v: got size %d, want %d", asked, got, want)
		}
		if got := (&progress{roots: p.roots}).answer(&asked).Checkpoint.Size; got != 5 {
			t.Errorf("%+v, with no other relay: got size %d, want 5", asked, got)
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
