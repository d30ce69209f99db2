package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/signing"
)

// An oldSigner writes as docs/signed-writes.md had it before deadlines.
type oldSigner struct {
	*oldSite
	signer *signing.Signer
	http   *http.Client
}

func (s *oldSite) oldSigner() *oldSigner {
	config, err := client.LoadConfig(s.config)
	Check(s.t, err)
	authority, pair := []byte(config.CA), []byte(config.Certificate+config.Key)
	signer, err := signing.NewSigner(authority, pair)
	Check(s.t, err)
	credential, err := pki.NewCredential(authority, pair)
	Check(s.t, err)
	transport := &http.Transport{TLSClientConfig: credential.ClientConfig(func(pki.Identity) bool { return true }), DisableKeepAlives: true}
	return &oldSigner{s, signer, &http.Client{Transport: transport}}
}

// decide sends writes to node after node, until a cut has decided each.
func (s *oldSigner) decide(writes []wire.Write) []wire.Result {
	s.t.Helper()
	var signed []*wire.Write
	for i := range writes {
		signed = append(signed, &writes[i])
	}
	s.signer.Sign(signed)
	body, results := codec.Append(nil, &httpwire.Writes{Writes: writes}), make([]wire.Result, len(writes))
	Eventually(s.t, func() error {
		for _, m := range s.machines {
			for _, p := range m.processes() {
				if p.Self.WriteURL != "" {
					s.attempt(p.Self.WriteURL, body, results)
				}
			}
		}
		if i := slices.IndexFunc(results, func(r wire.Result) bool { return r.Epoch == 0 }); i >= 0 {
			return fmt.Errorf("%s is not decided", writes[i].Key)
		}
		return nil
	})
	return results
}

func (s *oldSigner) attempt(url string, body []byte, results []wire.Result) {
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, url+httpwire.PathWrites, bytes.NewReader(body))
	Check(s.t, err)
	reply, err := s.http.Do(request)
	if err != nil {
		return
	}
	defer reply.Body.Close()
	for frame, err := httpwire.ReadResults(reply.Body); err == nil; frame, err = httpwire.ReadResults(reply.Body) {
		for _, d := range frame.Decided {
			if d.Epoch != 0 {
				results[d.Index] = d.Result
			}
		}
	}
}

// The first rounds are in the stores, and the last only in the WALs. Each has plain writes,
// a failed condition and a write that goes as a part, so its cuts have both tables.
func TestIDsOfAnEarlierFormatApplyAtMostOnceAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	s := startOldSite(t, FifthRelease).oldSigner()
	s.run("", "keep-history", "kept/")
	var writes []wire.Write
	var want []wire.Result
	for round := range 8 {
		var more []wire.Write
		for i, key := range []string{"kept/a", "kept/b", "pkg/a", "pkg/b", "pkg/c", "pkg/d", "pkg/none"} {
			w := wire.Write{ID: wire.RequestID{Nonce: [16]byte{byte(round), byte(i)}}, Key: []byte(key), Value: []byte{byte('0' + round)}}
			if key == "pkg/none" {
				w.Condition = wire.IfValueHash
			}
			more = append(more, w)
		}
		epoch := s.epoch()
		for i := range more {
			more[i].ID.Epoch = epoch
		}
		writes, want = append(writes, more...), append(want, s.decide(more)...)
	}
	cutPower(t, s.machines)
	for range 2 { // The second start reads what the first has stored.
		for _, m := range s.machines {
			m.restart(Binary(t))
		}
		awaitMachines(t, s.folders...)
		if got := s.decide(writes); !slices.Equal(got, want) {
			t.Fatalf("the retries got %v, want %v", got, want)
		}
		cutPower(t, s.machines)
	}
}
