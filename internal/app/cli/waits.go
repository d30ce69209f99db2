package cli

import (
	"sync"
	"time"

	"github.com/shardroot/shardroot/client"
)

// This file tells a person why a write takes long. A refusal must be proven, which takes some seconds more than a node's word of it.

// waitLogDelay keeps a split or a quick failover from being mentioned.
const waitLogDelay = time.Second

// A waitLog prints each reason for which attempts at writes fail, once.
type waitLog struct {
	app *app
	// sparing leaves out the reasons that any bulk load meets.
	sparing bool

	mu    sync.Mutex
	seen  map[client.Reason]bool
	ended bool
}

// note serves as client.Options.OnWait.
func (l *waitLog) note(why client.Reason, detail string) {
	if _, passes := (client.Write{}).Again(client.Result{Reason: why}); passes && l.sparing {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.seen[why] {
		return
	} else if l.seen == nil {
		l.seen = map[client.Reason]bool{}
	}
	l.seen[why] = true
	if detail != "" {
		detail = ": " + inline([]byte(detail))
	}
	time.AfterFunc(waitLogDelay, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !l.ended {
			l.app.warn("waiting for a proven outcome; an attempt has ended as %s%s", inline([]byte(why)), detail)
		}
	})
}

// end keeps anything more from being printed.
func (l *waitLog) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = true
}

// bulkOptions returns the options of a client that writes many records.
func (a *app) bulkOptions() client.Options {
	return client.Options{WritePatience: importPatience, OnWait: (&waitLog{app: a, sparing: true}).note}
}
