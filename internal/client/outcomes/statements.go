package outcomes

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

const (
	// freshTime is for how long a statement shows that roots are coming. Beats are never over two seconds apart.
	freshTime = 10 * time.Second
	// pollTimeout bounds how long a write waits for a newer statement than one that it could use.
	pollTimeout = 2 * time.Second
)

// Config is what the package needs of a client.
type Config struct {
	Asker *asking.Asker
	// Check returns a statement if the present sealers have signed it. One by retired sealers fails with remote.ErrStale.
	Check func(signed []byte) (*verify.SignedStatement, error)
	// AnyNodes returns first, and then some nodes to ask a question that each of them can answer.
	AnyNodes func(first ...*remote.Node) []*remote.Node
	// Changed is called after each newer statement. It must not block.
	Changed func()
}

// Statements keeps the newest statement that a client has seen. It asks for one only when it is told to. It is safe for concurrent use.
type Statements struct {
	Config
	polls     singleflight.Group // by the least epoch that they take
	following atomic.Bool

	mu     sync.Mutex
	newest *verify.SignedStatement // nil until the first
	// It came at learnedAt, and nodes were last asked for a newer one at askedAt.
	learnedAt, askedAt time.Duration
	// skew is how old the last statement that was seen to follow another seemed on arrival. So a wrong clock stops no write.
	skew  time.Duration
	leaps uint64
}

// Date returns the registry's time.
func (s *Statements) Date() Date {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.date()
}

func (s *Statements) date() Date {
	if s.newest == nil {
		return Date{}
	}
	d := Date{Epoch: s.newest.Epoch, Beat: s.newest.Beat, JudgedFromBeat: s.newest.JudgedFromBeat, OldestID: s.newest.OldestID, Leaps: s.leaps}
	held, dated := remote.Now()-s.learnedAt, time.Since(s.newest.Time)
	age, beatTime := max(held, min(dated.Abs(), (dated-s.skew).Abs())), d.beatTime()
	d.Fresh, d.Passed, d.MayHavePassed = age <= freshTime, uint64(held/beatTime), uint64(age/beatTime)+1
	return d
}

// take checks a statement, and keeps it if it is the newest. If it was awaited, it has probably just been signed.
func (s *Statements) take(signed []byte, awaited bool) (*verify.SignedStatement, error) {
	statement, err := s.Check(signed)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	last, at := s.newest, remote.Now()
	newer := last == nil || statement.Epoch > last.Epoch
	if newer {
		if awaited && last != nil && at-s.askedAt <= freshTime && statement.Time.Sub(last.Time).Abs() <= freshTime {
			s.skew = time.Since(statement.Time)
		}
		if last != nil && statement.Time.Sub(last.Time) > at-s.learnedAt+freshTime {
			s.leaps++
		}
		s.newest, s.learnedAt, s.askedAt = statement, at, at
	}
	s.mu.Unlock()
	if newer {
		s.Changed()
	}
	return statement, nil
}

// Open returns what a node's proof shows, or nil if it is empty or stale.
func (s *Statements) Open(p httpwire.Proven) (*Proof, error) {
	if len(p.Proof) == 0 {
		return nil, nil
	}
	statement, err := s.take(p.Statement, true)
	if errors.Is(err, remote.ErrStale) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	shown, err := statement.CheckOutcomes(p.Proof)
	if err != nil {
		return nil, err
	}
	return &Proof{statement.Epoch, shown}, nil
}

// A Proof is a proof of outcomes that has been checked. A nil one shows nothing.
type Proof struct {
	epoch uint64
	shown *verify.Outcomes
}

// Verdict returns what p shows of a request.
func (p *Proof) Verdict(r verify.Request) verify.Verdict {
	// Sealers that have retired without the client's knowing can sign anything for their own epochs.
	if p == nil || p.epoch < r.IDEpoch {
		return verify.Verdict{}
	}
	return p.shown.Verdict(r)
}

func (s *Statements) isDue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.newest == nil || remote.Now()-s.askedAt >= maxGuessedBeats*s.date().beatTime()
}

// Update asks for the newest statement, unless that has been done lately. It fails only if the client still has none.
func (s *Statements) Update(ctx context.Context) error {
	if !s.isDue() {
		return nil
	}
	select {
	case polled := <-s.poll(0, nil):
		if s.has(0) {
			return nil
		} else if remote.CodeOf(polled.Err) == httpwire.NotFound {
			return fmt.Errorf("the registry signs no statements, and must be upgraded before this client can write to it: %w", polled.Err)
		}
		return polled.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// UpdateSoon is Update in the background.
func (s *Statements) UpdateSoon() {
	if s.isDue() {
		s.poll(0, nil)
	}
}

// Seek returns nil once there is a statement of that epoch or later. It asks first of those nodes.
func (s *Statements) Seek(epoch uint64, first []*remote.Node) error {
	return (<-s.poll(epoch, first)).Err
}

// Follow asks for the next statement in the background, unless that is being done.
func (s *Statements) Follow() {
	if s.following.Swap(true) {
		return
	}
	go func() {
		defer s.following.Store(false)
		s.mu.Lock()
		// Nodes hold the request until the statement comes, and each wait of a hedge's length would cost another.
		d, since := s.date(), remote.Now()-s.askedAt
		pause := d.beatTime()/2 - since
		s.mu.Unlock()
		if wait.For(s.Asker.Lifetime, pause) && !s.has(d.Epoch+1) {
			_ = s.Seek(d.Epoch+1, nil) // Whoever still waits asks again.
		}
	}()
}

func (s *Statements) has(epoch uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.newest != nil && s.newest.Epoch >= epoch
}

// poll joins or starts a search for a fresh statement of that epoch or later. Callers share it, so no caller's context ends it.
func (s *Statements) poll(epoch uint64, first []*remote.Node) <-chan singleflight.Result {
	return s.polls.DoChan(strconv.FormatUint(epoch, 10), func() (any, error) {
		ctx := s.Asker.Lifetime
		if epoch == 0 && s.has(0) {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, pollTimeout)
			defer cancel()
		}
		err := s.ask(ctx, epoch, first)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.askedAt = remote.Now()
		return nil, err
	})
}

func (s *Statements) ask(ctx context.Context, epoch uint64, first []*remote.Node) error {
	a := asking.Ask[[]byte]{
		Pace: s.Asker.RootPace, Background: true, Vital: true,
		Nodes: func(int) []*remote.Node {
			nodes := s.AnyNodes(first...)
			if !s.Asker.BehindFront() {
				remote.SortByDistance(nodes, remote.Now()) // A statement reaches a near node no later than a far one's word of it.
			}
			return nodes
		},
		Fetch: func(ctx context.Context, n *remote.Node) (*[]byte, error) {
			signed, err := n.Fetch(ctx, httpwire.PathStatement, &httpwire.Query{MinEpoch: epoch, Binary: true, Local: true}, nil)
			return &signed, err
		},
		Accept: func(_ context.Context, n *remote.Node, signed *[]byte) error {
			statement, err := s.take(*signed, epoch > 0)
			if errors.Is(err, remote.ErrStale) {
				return fmt.Errorf("%s: %w", n.URL, err)
			} else if err != nil {
				return remote.BadProof(n, err)
			}
			// A node that is cut off goes on serving its last, so others are asked too.
			if statement.Epoch < epoch || !s.Date().Fresh {
				return &remote.Refusal{Node: n.URL, Code: string(httpwire.FutureEpoch)}
			}
			return nil
		},
	}
	if epoch > 0 {
		a.Pace, a.Blameless = s.Asker.SlowPace, true
	}
	return a.Run(ctx, s.Asker)
}
