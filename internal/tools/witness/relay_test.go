package witness

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// Each of two relays has one witness, and is overtaken at the other. An epoch passes at each step.
func TestRelaysThatShareSlowWitnessesOfferTheSameCheckpoint(t *testing.T) {
	keyHashes := [][4]byte{{0}, {1}}
	for steps := uint64(2); steps <= 4; steps++ { // that a witness takes
		for delay := uint64(1); delay < steps; delay++ { // by which the second starts later
			var relays [2]*Relay
			var offered [2]*verify.SignedRoot
			for i := range relays {
				relays[i] = NewRelay(nil, ed25519.PrivateKey{}, nil)
				relays[i].state.feeds = []feed{{keyHash: keyHashes[i]}, {keyHash: keyHashes[1-i], failing: true, overtaken: true}}
			}
			var asked []uint64 // the least sizes that readers still wait for
			for size := uint64(1); size < 200; size++ {
				asked = append(asked, size)
				for i, r := range relays {
					r.update(func(p *progress) {
						p.roots = append(p.roots, &verify.SignedRoot{Checkpoint: verify.Checkpoint{Size: size}})
					})
					if (size+uint64(i)*delay)%steps != 0 {
						continue
					}
					if s := offered[i]; s != nil {
						s.Cosignatures = []verify.Cosignature{{KeyHash: keyHashes[i]}}
						r.update(func(p *progress) { p.feeds[0].cosigned = s.Checkpoint.Size })
					}
					offered[i] = r.state.next(r.state.feeds[0].cosigned)
				}
				asked = slices.DeleteFunc(asked, func(least uint64) bool {
					request := &httpwire.CosignedRequest{MinSize: least, Need: 1, KeyHashes: keyHashes}
					a, b := relays[0].state.answer(request), relays[1].state.answer(request)
					return a != nil && b != nil && a.Checkpoint == b.Checkpoint
				})
				// A client waits for 30 s, which are 15 epochs.
				if len(asked) > 0 && size-asked[0] >= 15 {
					t.Fatalf("witnesses of %d epochs, %d apart: at size %d the relays still differ for size %d", steps, delay, size, asked[0])
				}
			}
			if n := relays[0].state.working(keyHashes); n != 2 {
				t.Fatalf("%d witnesses count as working, want 2", n)
			}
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
