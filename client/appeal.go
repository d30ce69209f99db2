package client

import (
	"bytes"
	"context"
	"math"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/client/outcomes"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/http1"
)

// This file brings a write or a transaction that is about to fail to its shards' backups, which make the primaries
// order it or have them replaced (R21, R22). One is enough for that, so few take this way.

const (
	// appealGap is the least time from the end of a client's appeal to its next.
	appealGap = time.Second
	// A backup that is down delays a refusal by at most appealDialTimeout.
	appealDialTimeout = time.Second
	appealTimeout     = httpwire.DefaultTxnWait + 2*time.Second
	// Backups that have not refused a part after appealHeldAfter are taken to hold it.
	appealHeldAfter = appealDialTimeout * 3 / 2
)

// startAppeal takes over a write whose last attempt has failed, or the part that speaks for such a
// transaction, and reports whether it did. The key is of the shard that it has failed at.
func (w *writer) startAppeal(p *pending, key []byte, why Reason) bool {
	var live bool
	p.withTerm(func(t *term) { live = t.live })
	// Backups that have turned the credential away would do so again, and a write that they were sent could not be refused at once.
	if p.attempts == 0 || why == Forbidden && !live || w.client.options.WritePatience <= 0 || !w.statements.Date().Fresh {
		return false
	}
	routes, due := w.client.router.Table(), w.appealAt.Load()
	failed := routes.Find(key)
	if at := remote.Now(); int64(at) < due || len(failed.Backups) == 0 || !w.appealAt.CompareAndSwap(due, math.MaxInt64) {
		return false
	}
	go func() {
		w.appeal(p, routes, failed, live)
		w.appealAt.Store(int64(remote.Now() + appealGap))
		w.finish([]*pending{p})
	}()
	return true
}

// pleas has what each backup is sent, by its URL.
type pleas map[string]httpwire.Writes

// pleasOf signs p anew, and returns it for the backups of the failed shard. In earnest, it gets a deadline that
// outlasts a censor, and the rest of its transaction goes to the other shards' backups.
func (w *writer) pleasOf(p *pending, routes *routing.Table, failed *routing.Route, earnest bool) pleas {
	all, date := pleas{}, w.statements.Date()
	var id wire.RequestID
	var deadline uint64
	p.withTerm(func(t *term) {
		if id = p.id(); earnest {
			t.extend(id, date, outcomes.MostSpans)
		}
		deadline = t.leave(id, date, true, false)
	})
	if !p.isPart() {
		w.signer.SignUntil(deadline, []*wire.Write{&p.Write})
		for _, url := range failed.Backups {
			all[url] = httpwire.Writes{Writes: []wire.Write{p.Write}}
		}
		return all
	}
	t := p.part.of
	signed := t.bare
	signed.ID = id
	w.signer.SignTxnsUntil(deadline, []*wire.Txn{&signed})
	for next := 0; next < len(t.whole.Ops); {
		route := routes.Find(t.whole.Ops[next].Key)
		part := t.cut(route).Txn
		part.ID, part.Proof, next = signed.ID, signed.Proof, len(part.Ops)-int(part.After)
		for _, url := range route.Backups {
			if earnest || route == failed {
				all[url] = httpwire.Writes{Parts: append(all[url].Parts, part)}
			}
		}
	}
	return all
}

// A hearing is how a backup has dealt with an appeal.
type hearing struct {
	reached bool // it may have seen the signature
	taken   bool // it has not refused everything
	expired bool // it would take a later deadline
	proof   *outcomes.Proof
}

// appeal gives p a decision, if a backup proves one. It first goes only to the failed shard and keeps its
// deadline, so it costs no time and no other shard's work if those backups refuse at once, as they do while it is down.
func (w *writer) appeal(p *pending, routes *routing.Table, failed *routing.Route, live bool) {
	ctx, cancel := context.WithTimeout(p.from.ctx, p.appealWait(w.client.options.WritePatience))
	defer cancel()
	defer context.AfterFunc(w.client.lifetime, cancel)()
	hearings, open, earnest := make(chan hearing), 0, false
	post := func() {
		for url, plea := range w.pleasOf(p, routes, failed, earnest) {
			open++
			plea.OmitKeys()
			body := codec.Append(nil, &plea)
			go func() { hearings <- w.postAppeal(ctx, url, body, plea.Len()) }()
		}
	}
	post()
	for held := time.After(appealHeldAfter); open > 0; {
		h := hearing{expired: true}
		select {
		case <-held:
		case h = <-hearings:
			open--
		}
		live, p.inDoubt = live || h.reached, p.inDoubt || h.taken
		if v := p.provenBy(h.proof); v.proven && !p.decided() {
			p.last = v
			p.attempts++
			cancel()
		}
		if h.expired && !earnest && ctx.Err() == nil {
			earnest = true
			post()
		}
	}
	p.withTerm(func(t *term) { t.live = live })
}

// postAppeal returns once a backup has claimed a decision on one of so many writes or parts, or has refused them all.
func (w *writer) postAppeal(ctx context.Context, url string, body []byte, count int) (h hearing) {
	ctx, cancel := context.WithTimeout(ctx, appealTimeout)
	defer cancel()
	var connected atomic.Bool
	late := time.AfterFunc(appealDialTimeout, cancel)
	defer late.Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		connected.Store(true)
		late.Stop()
	}})
	target := url + httpwire.PathAppeals + "?" + (&httpwire.Query{Proof: true}).Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target, bytes.NewReader(body))
	if err != nil || request.URL.Scheme != "https" {
		return h
	}
	request.Header.Set("User-Agent", http1.UserAgent)
	reply, err := w.dialer.roundTrip(request)
	if h.reached = connected.Load(); err != nil {
		h.taken = h.reached
		return h
	}
	defer reply.Body.Close()
	for count > 0 && reply.StatusCode == http.StatusOK {
		results, err := httpwire.ReadProvenResults(reply.Body)
		if err != nil {
			h.taken = true
			return h
		}
		for _, d := range results.Decided {
			v := verdictOf(d.Result)
			if count, h.taken, h.expired = count-1, h.taken || v.outcome != Refused, h.expired || v.reason == Expired; v.claims() {
				h.taken, h.proof = true, w.open(url, results.Proven)
				return h
			}
		}
	}
	return h
}
