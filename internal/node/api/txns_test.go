package api_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/signing"
)

func (w writer) SubmitParts(parts []wire.Txn, decided func(int, wire.Result)) {
	w.site.mu.Lock()
	defer w.site.mu.Unlock()
	w.site.parts = append(w.site.parts, parts...)
	for i := range parts {
		decided(i, wire.Result{Outcome: wire.Refused, Reason: wire.Conflict})
	}
}

// signingAs returns a client that shows id's certificate, and the signer of that certificate.
func (s *site) signingAs(id pki.Identity) (*http.Client, *signing.Signer) {
	pair, err := s.authority.Issue(id, time.Hour)
	check(s.t, err)
	signer, err := signing.NewSigner(s.authority.Certificate(), pair.PEM())
	check(s.t, err)
	certificate, err := tls.X509KeyPair(pair.PEM(), pair.PEM())
	check(s.t, err)
	client := s.as(id)
	settings := client.Transport.(*http.Transport).TLSClientConfig
	settings.Certificates, settings.GetClientCertificate = []tls.Certificate{certificate}, nil
	return client, signer
}

func TestOnlyGoodPartsReachTheNode(t *testing.T) {
	s := newSite(t)
	id := pki.Identity{Role: pki.Publisher, Name: "slow", Prefixes: [][]byte{[]byte("a/")}, WritesPerSecond: 1}
	client, signer := s.signingAs(id)
	_, other := s.signingAs(acme)
	part := func(by *signing.Signer, keys ...string) wire.Txn {
		txn := new(wire.Txn)
		for _, key := range keys {
			txn.Ops = append(txn.Ops, wire.Op{Key: []byte(key)})
		}
		by.SignTxns([]*wire.Txn{txn})
		return txn.Part(nil, []byte("b"))
	}
	unsigned := part(signer, "a/1")
	unsigned.Proof = signing.Unsigned(unsigned.Proof.Group.Signer.Certificate)
	var batch httpwire.Writes
	var want []wire.Reason
	add := func(part wire.Txn, reason wire.Reason) {
		batch.Parts, want = append(batch.Parts, part), append(want, reason)
	}
	add(part(signer, "a/1", "z"), wire.Forbidden)
	add(part(other, "a/1"), wire.Forbidden)
	add(unsigned, wire.Forbidden)
	add(part(signer, "a/1", "a/1"), wire.BadInput)
	add(part(signer, "a/1", "a/2", "a/3"), wire.Conflict) // This is the node's answer.
	add(part(signer, "a/4"), wire.RateLimited)

	body, url := codec.Append(nil, &batch), s.write[0].URL
	s.do(client, http.MethodPost, url+httpwire.PathWrites, body).refused(httpwire.BadInput)
	s.do(client, http.MethodPost, url+httpwire.PathTxns, batchOf("a/1")).refused(httpwire.BadInput)
	s.do(client, http.MethodPost, url+httpwire.PathTxns, body[:len(body)-1]).refused(httpwire.BadInput)
	s.do(http.DefaultClient, http.MethodPost, s.public[0].URL+httpwire.PathTxns, body).refused(httpwire.Forbidden)
	got := reasons(t, bytes.NewReader(s.do(client, http.MethodPost, url+httpwire.PathTxns, body).body), len(want))
	for i, want := range want {
		if got[uint32(i)] != want {
			t.Errorf("part %d: got %q, want %q", i, got[uint32(i)], want)
		}
	}
	if len(s.parts) != 1 || len(s.parts[0].Ops) != 3 || len(s.taken) > 0 {
		t.Errorf("the node took %+v and %+v", s.parts, s.taken)
	}
}

func (w writer) Appeal(writes []wire.Write, decided func(int, wire.Result)) {
	w.Submit(writes, decided)
}

func (w writer) AppealParts(parts []wire.Txn, decided func(int, wire.Result)) {
	w.SubmitParts(parts, decided)
}

func TestTheWidestAppealFitsInOneRequest(t *testing.T) {
	s := newSite(t)
	client, signer := s.signingAs(pki.Identity{Role: pki.Publisher, Name: "wide", Prefixes: [][]byte{[]byte("0")}})
	whole := new(wire.Txn)
	for i := range wire.MaxTxnKeys {
		key := fmt.Appendf(nil, "%0*d", wire.MaxKeyBytes, i)
		whole.Ops = append(whole.Ops, wire.Op{Key: key, Value: make([]byte, wire.MaxTxnBytes/wire.MaxTxnKeys-len(key)), Condition: wire.IfValueHash})
	}
	signer.SignTxns([]*wire.Txn{whole})
	var appeal httpwire.Writes
	bare := whole.Bare()
	for _, op := range whole.Ops {
		part := bare.Part(op.Key, append(bytes.Clone(op.Key), 0))
		part.Own()[0] = op
		appeal.Parts = append(appeal.Parts, part)
	}
	appeal.OmitKeys()
	s.do(client, http.MethodPost, s.write[0].URL+httpwire.PathAppeals, codec.Append(nil, &appeal))
	if digest := whole.Digest(); len(s.parts) != wire.MaxTxnKeys || slices.ContainsFunc(s.parts, func(p wire.Txn) bool { return p.Digest() != digest }) {
		t.Errorf("the node took %d parts, want %d with the whole's digest", len(s.parts), wire.MaxTxnKeys)
	}
	s.do(client, http.MethodPost, s.write[0].URL+httpwire.PathAppeals, make([]byte, httpwire.MaxBodyBytes+1)).refused(httpwire.TooLarge)
}
