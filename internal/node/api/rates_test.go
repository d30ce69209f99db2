package api

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
)

// taken offers a write of each sender in turn, at the sender's own time, and counts those let through.
func taken(rounds int, senders ...*publisher) (count int) {
	for range rounds {
		for _, p := range senders {
			if p.objection(&wire.Write{Key: []byte("k")}) == wire.NoReason {
				count++
			}
		}
	}
	return count
}

func TestANameKeepsItsRateHoweverItConnects(t *testing.T) {
	authority, start := pkitest.NewAuthority(t), time.Now()
	ps := publishers{time: time.Now}
	connect := func(name string, rate uint32) *publisher {
		pair, errIssue := authority.Issue(pki.Identity{Role: pki.Publisher, Name: name, WritesPerSecond: rate}, time.Hour)
		cert, errParse := pki.ParseCertificate(pair.PEM())
		p, err := ps.admit(&http.Request{TLS: &tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert}}})
		if errIssue != nil || errParse != nil || err != nil {
			t.Fatal(errIssue, errParse, err)
		}
		p.now = start
		return p
	}

	// Two messages are judged at once, and the second read the clock later.
	early, late := connect("busy", 100), connect("busy", 100)
	late.now = start.Add(time.Second / 10)
	if got := taken(1000, early, late); got < 200 || got > 210 {
		t.Errorf("two connections got %d writes through in a tenth of a second, want the burst of 200 and at most 10 more", got)
	}

	old, renewed := connect("renewed", 100), connect("renewed", 50)
	if got, want := taken(1000, old), 200; got != want {
		t.Errorf("the burst has %d writes, want %d", got, want)
	}
	if got := taken(1000, renewed); got != 0 {
		t.Errorf("a second rate added %d writes to the burst", got)
	}
	renewed.now = start.Add(time.Second)
	if got, want := taken(1000, renewed), 50; got != want {
		t.Errorf("the lower rate alone got %d writes in a second, want %d", got, want)
	}
}
