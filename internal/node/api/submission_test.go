package api

import (
	"crypto/x509"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// A silentWriter decides only what its test does.
type silentWriter struct{ decided func(int, wire.Result) }

func (w *silentWriter) Submit(_ []wire.Write, decided func(int, wire.Result)) { w.decided = decided }
func (w *silentWriter) AppealParts([]wire.Txn, func(int, wire.Result))        {}
func (w *silentWriter) Appeal([]wire.Write, func(int, wire.Result))           {}
func (w *silentWriter) SubmitParts([]wire.Txn, func(int, wire.Result))        {}
func (w *silentWriter) Rest() time.Duration                                   { return 0 }
func (w *silentWriter) Leeway() time.Duration                                 { return 0 }
func (w *silentWriter) Credit() *pace.Credit                                  { return nil }

func TestAWriteThatIsNeverDecidedTimesOutAndReturnsItsCreditOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := new(silentWriter)
		s, pool := &Server{cfg: Config{Writer: node}, senders: new(senders)}, pace.NewCredit(func() int64 { return 1 << 20 })
		p := &publisher{credential: &credential{id: pki.Identity{Role: pki.Publisher}, cert: new(x509.Certificate), unsigned: signing.Unsigned(nil)}}
		writes := &httpwire.Writes{Writes: []wire.Write{readstest.Put("a", "1"), readstest.Put("b", "2"), readstest.Put("c", "3")}}
		sub := &submission{account: pool.Open(""), ready: func(*submission) {}}
		sub.account.TryTake(sizeOf(writes))
		s.submit(sub, p, writes, time.Second)
		sealed := wire.Result{Outcome: wire.Sealed, Epoch: 3}
		node.decided(0, sealed)
		time.Sleep(2 * time.Second)
		node.decided(1, sealed)
		want := []httpwire.Run{{Count: 1, Result: sealed}, {First: 1, Count: 2, Result: timedOut}}
		var results report
		undecided := sub.collect(&results)
		if got := results.runs; !slices.Equal(got, want) || undecided != 0 || pool.Held() != 0 {
			t.Errorf("got %+v, with %d undecided and %d bytes held; want %+v", got, undecided, pool.Held(), want)
		}
	})
}
