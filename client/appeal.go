package client

import (
	"bytes"
	"context"
	"math"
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
	// disputeTime is for how long no primary's objection is final, once backups have not upheld one.
	disputeTime = time.Minute
)

// isObjection reports whether an honest node that gives this reason would give it again.
func (r Reason) isObjection() bool { return r == Forbidden || r == BadInput }

// disputes reports whether objections are retried as other refusals are. That spares the writes that cannot be appealed
// meanwhile. It also gives a primary its turn before the next appeal, for which backups would otherwise wait.
func (w *writer) disputes() bool { return int64(remote.Now()) < w.disputeUntil.Load() }

// startAppeal takes over a write whose last attempt has failed, or the last part of such a
// transaction, and reports whether it did. The key is of the shard that it has failed at.
func (w *writer) startAppeal(p *pending, key []byte, why Reason) bool {
	if p.decided() || p.appealed || w.client.options.WritePatience <= 0 || w.abandoned(p) {
		return false
	}
	routes, due := w.client.router.Table(), w.appealAt.Load()
	failed := routes.Find(key)
	if at := remote.Now(); int64(at) < due || len(failed.Backups) == 0 || !w.appealAt.CompareAndSwap(due, math.MaxInt64) {
		return false
	}
	p.appealed, p.left = true, true
	disputeUntil := w.disputeUntil.Load()
	if why.isObjection() {
		w.disputeUntil.Store(math.MaxInt64)
	}
	go func() {
		if taken := w.appeal(p, routes, failed); taken && why.isObjection() {
			disputeUntil = int64(remote.Now() + disputeTime)
		}
		w.disputeUntil.Store(disputeUntil)
		w.appealAt.Store(int64(remote.Now() + appealGap))
		w.conclude([]*pending{p}, nil)
	}()
	return true
}

// pleas has what each backup is sent, by its URL.
type pleas map[string]httpwire.Writes

// pleasOf signs p anew, and returns it for the backups of the failed shard, and the rest of its transaction for the others'.
func (w *writer) pleasOf(p *pending, routes *routing.Table, failed *routing.Route) (first, rest pleas) {
	first, rest = pleas{}, pleas{}
	if !p.isPart() {
		w.signer.Sign([]*wire.Write{&p.Write})
		for _, url := range failed.Backups {
			first[url] = httpwire.Writes{Writes: []wire.Write{p.Write}}
		}
		return first, rest
	}
	t := p.part.of
	signed := t.bare
	signed.ID = t.id
	w.signer.SignTxns([]*wire.Txn{&signed})
	for next := 0; next < len(t.whole.Ops); {
		route, to := routes.Find(t.whole.Ops[next].Key), rest
		if route == failed {
			to = first
		}
		part := t.cut(route).Txn
		part.ID, part.Proof, next = signed.ID, signed.Proof, len(part.Ops)-int(part.After)
		for _, url := range route.Backups {
			to[url] = httpwire.Writes{Parts: append(to[url].Parts, part)}
		}
	}
	return first, rest
}

// appeal gives p the first decision of a backup. If all refuse, it reports false, and p ends as it would have without them.
// The other shards are spared if the failed one's refuse at once, as they do while it is down.
func (w *writer) appeal(p *pending, routes *routing.Table, failed *routing.Route) (taken bool) {
	ctx, cancel := context.WithTimeout(p.from.ctx, p.appealWait(w.client.options.WritePatience))
	defer cancel()
	defer context.AfterFunc(w.client.lifetime, cancel)()
	first, rest := w.pleasOf(p, routes, failed)
	verdicts, open := make(chan verdict, len(first)+len(rest)), 0
	post := func(all pleas) {
		for url, plea := range all {
			open++
			plea.OmitKeys()
			body, judge := codec.Append(nil, &plea), p.plead(plea.Parts)
			go func() { verdicts <- w.postAppeal(ctx, url, body, plea.Len(), judge) }()
		}
	}
	post(first)
	for held := time.After(appealHeldAfter); open > 0 && !p.decided(); {
		select {
		case <-held:
			post(rest)
		case v := <-verdicts:
			if open--; v.decides() {
				p.last = v
				p.attempts++
			}
			taken = taken || v.decides() || v.outcome != Refused
		}
	}
	p.inDoubt = p.inDoubt || taken // A decision leaves it so unless a root bears it out.
	return taken
}

// postAppeal returns a backup's first decision on so many writes or parts, or else whether it has refused them all.
func (w *writer) postAppeal(ctx context.Context, url string, body []byte, count int, judge func(i int, v verdict) verdict) verdict {
	ctx, cancel := context.WithTimeout(ctx, appealTimeout)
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
	reply, err := w.dialer.roundTrip(request)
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
	for count > 0 {
		results, err := httpwire.ReadResults(reply.Body)
		if err != nil {
			return verdict{}
		}
		for _, d := range results.Decided {
			if v := judge(int(d.Index), verdictOf(d.Result)); v.decides() {
				return v
			} else if v.outcome == Refused {
				count--
			}
		}
	}
	return verdict{outcome: Refused}
}
