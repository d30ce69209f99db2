package client

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/http1"
)

// This file brings a write that is about to fail to its shard's backups, which make the primary
// order it or have the primary replaced (R21). One write is enough for that, so few take this way.

const (
	// appealGap is the least time from the end of a client's appeal to its next.
	appealGap = time.Second
	// A backup that is down delays a refusal by at most appealDialTimeout.
	appealDialTimeout = time.Second
	appealTimeout     = httpwire.DefaultTxnWait + 2*time.Second
)

// startAppeal takes over a write whose last attempt has failed, and reports whether it did.
func (w *writer) startAppeal(p *pending, t *routing.Table) bool {
	if p.decided() || p.appealed || p.isPart() || w.client.options.WritePatience <= 0 || w.abandoned(p) {
		return false
	}
	backups, due := p.routeIn(t).Backups, w.appealAt.Load()
	if at := remote.Now(); int64(at) < due || len(backups) == 0 || !w.appealAt.CompareAndSwap(due, int64(at+appealTimeout)) {
		return false
	}
	p.appealed, p.left = true, true
	go func() {
		w.appeal(p, backups)
		w.appealAt.Store(int64(remote.Now() + appealGap))
		w.conclude([]*pending{p}, nil)
	}()
	return true
}

// appeal gives p the first decision of a backup. If both refuse, p ends as it would have without them.
func (w *writer) appeal(p *pending, backups []string) {
	ctx, cancel := context.WithTimeout(p.from.ctx, appealTimeout)
	defer cancel()
	defer context.AfterFunc(w.client.lifetime, cancel)()
	w.signer.Sign([]*wire.Write{&p.Write})
	body := codec.Append(nil, &httpwire.Writes{Writes: []wire.Write{p.Write}})
	verdicts := make(chan verdict, len(backups))
	for _, url := range backups {
		go func() { verdicts <- w.postAppeal(ctx, url, body) }()
	}
	for range backups {
		if v := <-verdicts; v.decides() {
			p.last, p.inDoubt = v, true // It stays in doubt unless a root bears the decision out.
			p.attempts++
			return
		} else if v.outcome != Refused {
			p.inDoubt = true
		}
	}
}

func (w *writer) postAppeal(ctx context.Context, url string, body []byte) verdict {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var connected atomic.Bool
	late := time.AfterFunc(appealDialTimeout, cancel)
	defer late.Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		connected.Store(true)
		late.Stop()
	}})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+httpwire.PathAppeals, bytes.NewReader(body))
	if err != nil || request.URL.Scheme != "https" {
		return verdict{outcome: Refused}
	}
	request.Header.Set("User-Agent", http1.UserAgent)
	reply, err := w.dialer.transportFor(request).RoundTrip(request)
	if err != nil {
		if !connected.Load() || refusalOfStream(url, err).reason == Forbidden {
			return verdict{outcome: Refused}
		}
		return verdict{}
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK { // A node sends an error only before it has taken anything.
		return verdict{outcome: Refused}
	}
	var results httpwire.Results
	if httpwire.ReadFrame(reply.Body, remote.MaxErrorBytes, &results) != nil || len(results.Decided) != 1 {
		return verdict{}
	}
	return verdictOf(results.Decided[0].Result)
}
