package history

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

const (
	// copiesPromised is on how many replicas an acknowledged write must be.
	copiesPromised = 2
	// maxUnproven is how many acknowledged writes may wait for their proofs before the load waits.
	maxUnproven  = 50_000
	keysPerAsk   = 64
	maxFarProofs = 32 // in one round, through the client
)

// A want is a key for which proofs from two nodes' own replicas are still to be
// fetched, at epoch or later.
type want struct {
	key     []byte
	epoch   uint64
	exactly bool // a proof at just that epoch is needed too
	rounds  int
	nodes   []string // that have given one
}

func (w *want) met() bool { return !w.exactly && len(w.nodes) >= copiesPromised }

// A backlog holds the acknowledged writes that are not proven yet.
type backlog struct {
	mu      sync.Mutex
	waiting []*want
	taken   int
}

func (b *backlog) add(w *want) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting = append(b.waiting, w)
}

func (b *backlog) size() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.waiting) + b.taken
}

func (b *backlog) full() bool  { return b.size() >= maxUnproven }
func (b *backlog) empty() bool { return b.size() == 0 }

func (r *Recorder) proveAcknowledged() {
	b := &r.unproven
	b.mu.Lock()
	wants := b.waiting
	b.waiting, b.taken = nil, len(wants)
	b.mu.Unlock()
	wants = r.gather(r.ctx, wants)
	b.mu.Lock()
	b.waiting, b.taken = append(wants, b.waiting...), 0
	b.mu.Unlock()
}

// gather asks the holders once, and returns the wants that are still not met.
func (r *Recorder) gather(ctx context.Context, wants []*want) []*want {
	layout := r.layout.Load()
	reads, far := map[string][]*Read{}, 0
	asked := map[*Read]*want{}
	var asking sync.WaitGroup
	for _, w := range wants {
		var at *uint64
		nodes := holders(layout, w.key)
		if w.exactly {
			if at = &w.epoch; w.rounds == 0 {
				nodes = sample(nodes, copiesPromised)
			} else if far++; far <= maxFarProofs {
				// After a move, only a former holder may have that epoch. The client finds it.
				read := &Read{Key: w.key, At: at}
				asked[read] = w
				asking.Go(func() {
					brief, cancel := context.WithTimeout(ctx, askTimeout)
					defer cancel()
					r.readByClient(brief, read)
				})
			}
		}
		w.rounds++
		for _, node := range nodes {
			if !slices.Contains(w.nodes, node) {
				read := &Read{Key: w.key, At: at, Node: node, Local: true}
				reads[node], asked[read] = append(reads[node], read), w
			}
		}
	}
	for node, reads := range reads {
		asking.Go(func() {
			for batch := range slices.Chunk(reads, keysPerAsk) {
				if r.askForKeys(ctx, node, batch) != nil {
					return
				}
			}
		})
	}
	asking.Wait()
	for read, w := range asked {
		proven := read.Proof != nil && read.Epoch >= w.epoch
		if proven && read.Local {
			w.nodes = append(w.nodes, read.Node)
		}
		if proven || read.Refusal == string(httpwire.OutsideWindow) {
			w.exactly = false
		}
	}
	return slices.DeleteFunc(wants, (*want).met)
}

// askForKeys answers reads with one request, and records them if the node replied.
func (r *Recorder) askForKeys(ctx context.Context, node string, reads []*Read) error {
	var questions httpwire.Questions
	for _, read := range reads {
		q := httpwire.Question{Key: read.Key}
		if read.At != nil {
			q.Epoch = httpwire.Some(*read.At)
		}
		questions.Items = append(questions.Items, q)
	}
	var answers httpwire.Answers
	err := r.ask(ctx, node, httpwire.PathKeys, httpwire.Query{}, &questions, &answers)
	if err == nil && len(answers.Items) != len(reads) {
		err = fmt.Errorf("%s gave %d answers to %d questions", node, len(answers.Items), len(reads))
		r.log.add(Event{Lie: err.Error()})
	}
	if err != nil {
		return err
	}
	for i, read := range reads {
		if read.Refusal = string(answers.Items[i].Code); read.Refusal == "" {
			if read.Epoch, read.Proof = answers.Epoch, answers.Items[i].Proof; read.At != nil {
				read.Epoch = *read.At
			}
		}
		r.addRead(read)
	}
	return nil
}
