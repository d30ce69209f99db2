package client_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// replaceSealer hands the log to a new sealer from the next epoch on.
func (f *fake) replaceSealer() {
	f.mu.Lock()
	defer f.mu.Unlock()
	public, heir, _ := ed25519.GenerateKey(nil)
	next := verify.Succession{Epoch: uint64(len(f.states)), Sealers: []ed25519.PublicKey{public}}
	next.Signatures = []verify.Signature{{Bytes: [64]byte(ed25519.Sign(f.sealer, f.key.SuccessionText(next.Epoch, next.Sealers)))}}
	f.key, f.sealer = must(f.key.Succeed(next)), heir
}

// underNewest returns an epoch's root under the checkpoint of the whole log.
func (h *history) underNewest(epoch uint64) *verify.SignedRoot {
	newest := h.states[len(h.states)-1].signed
	return rootlog.Move(h.states[epoch].signed, newest, h.consistency(epoch+1, newest.Checkpoint.Size))
}

func TestReceiptsVerifyUnderTheFoundingKeyWhateverSuccessionsANodeSends(t *testing.T) {
	for name, spoil := range map[string]func([]verify.Succession) []verify.Succession{
		"none":      func([]verify.Succession) []verify.Succession { return nil },
		"the first": func(all []verify.Succession) []verify.Succession { return all[:1] },
		"unsigned": func(all []verify.Succession) []verify.Succession {
			all[0].Signatures = nil
			return all
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFake(t, fruit)
			for range 2 {
				f.replaceSealer()
				f.put(nil)
			}
			c := f.client(client.Options{})
			wantValue(t, c, "apple", "red")
			f.put(nil)
			f.setAll(faults{doctor: func(a *httpwire.Answer) {
				if len(a.SignedRoot) == 0 {
					return // It answers a late request of the first read, which knew its root.
				}
				s := must(verify.ParseSignedRoot(a.SignedRoot))
				s.Successions = spoil(s.Successions)
				a.SignedRoot = s.Bytes()
			}})
			if _, err := must(f.config.Verifier()).CheckReceipt(wantValue(t, c, "apple", "red").Receipt()); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestConsistencyProofsAreChecked(t *testing.T) {
	f := newFake(t, fruit)
	fork := newHistory(t)
	for range 11 {
		f.put(nil)
	}
	for epoch, s := range f.states {
		fork.seal(t, verify.Header{Time: f.clock()}, f.shards.Routes, nil)
		s.signed = f.underNewest(uint64(epoch))
	}
	c := f.client(client.Options{})
	size := uint64(len(f.states))
	for newer := uint64(1); newer <= size; newer++ {
		for older := uint64(1); older <= newer; older++ {
			proof, err := c.Consistency(t.Context(), older, newer)
			if err = errors.Join(err, verify.CheckConsistency(must(rootlog.Head(older, f.log)), must(rootlog.Head(newer, f.log)), proof)); err != nil {
				t.Fatalf("from %d to %d: %v", older, newer, err)
			}
		}
	}
	f.setAll(faults{history: fork})
	if _, err := c.Consistency(t.Context(), 4, size); !errors.Is(err, client.ErrBadProof) {
		t.Errorf("from liars alone: got %v, want ErrBadProof", err)
	}
	f.nodes[3].set(faults{})
	if _, err := c.Consistency(t.Context(), 4, size); err != nil {
		t.Errorf("with one honest node: %v", err)
	}
}

func TestNoOptionIsDropped(t *testing.T) {
	f := newFake(t, fruit)
	c := f.client(client.Options{})
	first, second := f.states[0].signed.Root, f.states[1].signed.Root
	for name, options := range map[string][]client.ReadOption{
		"no node":                  {client.FromNode("")},
		"an epoch under the least": {client.AtEpoch(0), client.MinEpoch(1)},
		"two epochs":               {client.AtEpoch(0), client.AtEpoch(1)},
		"a root of another epoch":  {client.AtRoot(0, second), client.AtEpoch(1)},
		"two roots":                {client.AtRoot(1, first), client.AtRoot(1, second)},
	} {
		if a, err := c.Get(t.Context(), []byte("apple"), options...); err == nil {
			t.Errorf("%s: got an answer at epoch %d", name, a.Epoch)
		}
	}
	wantValue(t, c, "apple", "red", client.AtRoot(1, second), client.AtEpoch(1), client.MinEpoch(1))
	if _, err := c.Root(t.Context(), client.AtRoot(1, first)); !errors.Is(err, client.ErrBadProof) {
		t.Errorf("Root under another root: got %v, want ErrBadProof", err)
	}
	w := client.Write{Key: []byte("k"), RetryOf: client.RequestID{Epoch: 1}, ResendOf: client.RequestID{Nonce: [16]byte{1}}}
	if got := must(c.Write(t.Context(), w))[0]; got.Outcome != client.Unknown || got.Reason != client.BadInput {
		t.Errorf("two ids: got %+v, want unknown for bad input", got)
	}
	if _, err := client.New(f.config, client.Options{MaxCreditWait: -1}); err == nil {
		t.Error("a negative MaxCreditWait was taken")
	}
	if (client.Witnesses{Relays: []string{"http://relay.example"}}).Check(f.key, f.states[1].signed) == nil {
		t.Error("relays without keys required no witness")
	}
	for _, need := range []int{0, -1} {
		if f.key.CheckWitnesses(f.states[1].signed, []verify.Witness{{}}, need) == nil {
			t.Errorf("a need of %d required no witness", need)
		}
	}
}

func TestAnAnswerKeepsItsKey(t *testing.T) {
	key := []byte("apple")
	a := must(newFake(t, fruit).client(client.Options{}).Get(t.Context(), key))
	if copy(key, "other"); !bytes.Equal(a.Receipt().Key, []byte("apple")) {
		t.Errorf("the receipt is about %q", a.Receipt().Key)
	}
}
