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

func TestATransactionFitsAnyRateAndPaysOnceForEachKey(t *testing.T) {
	var q quota
	start := time.Now()
	parts := func(nonce byte, after time.Duration) (taken int) {
		txn := wire.Txn{ID: wire.RequestID{Nonce: [16]byte{nonce}}}
		for key := range byte(100) {
			txn.Ops = append(txn.Ops, wire.Op{Key: []byte{key}})
		}
		for lo := byte(0); lo < 100; lo += 25 {
			if q.takePart(start.Add(after), 1, new(txn.Part([]byte{lo}, []byte{lo + 25}))) {
				taken++
			}
		}
		return taken
	}
	for send := range passSends {
		if got := parts(1, time.Duration(send)*time.Second); got != 4 {
			t.Fatalf("send %d: %d of 4 parts were taken", send, got)
		}
	}
	if again, other := parts(1, 20*time.Second), parts(2, 98*time.Second); again+other > 0 {
		t.Errorf("in debt, %d parts were taken again and %d of another transaction", again, other)
	}
	if got := parts(2, 99*time.Second); got != 4 {
		t.Errorf("once 100 keys were paid for, %d of 4 parts were taken", got)
	}
	if got := parts(2, 99*time.Second+3*passTime); got > 0 {
		t.Errorf("%d parts were taken on an old pass", got)
	}
}

// Each transaction buys its pass with a part of one key. The rest comes in pieces, at once or after passes were saved up.
func TestPassesTogetherOverdrawByOneTransaction(t *testing.T) {
	const rate, count = 20, 40
	for _, gap := range []time.Duration{0, time.Second / 2} {
		for _, piece := range []byte{1, 16, 127} {
			var q quota
			now, txns := time.Now(), make([]wire.Txn, count)
			for i := range txns {
				txns[i].ID.Nonce[0] = byte(i)
				for key := range byte(wire.MaxTxnKeys) {
					txns[i].Ops = append(txns[i].Ops, wire.Op{Key: []byte{key}})
				}
				if now = now.Add(gap); !q.takePart(now, rate, new(txns[i].Part(nil, []byte{1}))) {
					t.Fatalf("the first part of transaction %d was refused", i)
				}
			}
			keys, refused := 0, map[int]bool{}
			for lo := byte(1); lo < wire.MaxTxnKeys; lo += piece {
				for i := range txns {
					if part := txns[i].Part([]byte{lo}, []byte{lo + piece}); q.takePart(now, rate, &part) {
						keys += len(part.Own())
					} else {
						refused[i] = true
					}
				}
			}
			if most := 2*rate + wire.MaxTxnKeys; keys > most || len(refused) == count {
				t.Errorf("passes %v apart, pieces of %d: %d keys and %d whole transactions were taken at once, want at most %d keys and some transaction",
					gap, piece, keys, count-len(refused), most)
			}
		}
	}
}
