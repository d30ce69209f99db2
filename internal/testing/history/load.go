package history

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

const (
	driveInterval                       = 10 * time.Millisecond
	maxWritesUnderWay, maxReadsUnderWay = 8192, 512

	minValueBytes, usualValueBytes, maxValueBytes = 12, 100, 20_000
	// maxRetries is how often a write in doubt is sent again.
	maxRetries = 3
	// maxReplayDelay bounds the wait before a settled write is sent again.
	maxReplayDelay = 10 * time.Second
	// maxHastyWait bounds how long the hasty client waits for an outcome.
	maxHastyWait    = 3 * time.Second
	maxEpochsBehind = 100
	maxRangeRecords = 12
)

// drive starts so many calls a second, open loop, until ctx ends. It leaves
// out those for which there is no room, and waits for the rest.
func (r *Recorder) drive(ctx context.Context, rate float64, limit int, do func(context.Context)) {
	var running sync.WaitGroup
	defer running.Wait()
	room := make(chan struct{}, limit)
	for started, done := time.Now(), 0; wait.For(ctx, driveInterval); {
		for due := int(time.Since(started).Seconds() * rate); done < due; done++ {
			select {
			case room <- struct{}{}:
				running.Go(func() {
					do(ctx)
					<-room
				})
			default:
			}
		}
	}
}

func oneIn(n int) bool { return mathrand.N(n) == 0 }

func randomValue() []byte {
	size := minValueBytes + mathrand.N(usualValueBytes)
	if oneIn(500) {
		size = pick([]int{0, maxValueBytes})
	}
	value := make([]byte, size)
	_, _ = rand.Read(value)
	return value
}

func (r *Recorder) randomWrite(ctx context.Context) {
	if !r.unproven.full() {
		r.begin(r.drawWrite()).persist(ctx)
	}
}

func (r *Recorder) drawWrite() (*key, client.Write) {
	k, valueHash := r.keys.forWrite(r.layout.Load())
	w := client.Write{Key: k.bytes, Delete: oneIn(8)}
	if !w.Delete {
		w.Value = randomValue()
	}
	if oneIn(3) {
		if w.IfAbsent = valueHash == nil || oneIn(8); !w.IfAbsent {
			w.IfValueHash = valueHash
		}
	}
	return k, w
}

// An op is one write or transaction, however often it is sent.
type op struct {
	r      *Recorder
	number int
	keys   []*key // of each of writes
	writes []client.Write
	// These are of a transaction.
	isTxn, contended bool
	checks           []client.Check

	id      client.RequestID
	last    client.Result
	settled bool
}

func (r *Recorder) begin(k *key, w client.Write) *op {
	return (&op{r: r, keys: []*key{k}, writes: []client.Write{w}}).begin()
}

func sentOf(w client.Write) Sent {
	sent := Sent{Key: w.Key, Value: w.Value, Delete: w.Delete, IfAbsent: w.IfAbsent}
	if w.IfValueHash != nil {
		sent.IfValueHash = w.IfValueHash[:]
	}
	return sent
}

// begin records o, and returns it.
func (o *op) begin() *op {
	r := o.r
	o.number = int(r.ops.Add(1))
	r.keys.update(func() {
		for _, k := range o.keys {
			k.writes, k.open = k.writes+1, k.open+1
		}
	})
	if !o.isTxn {
		sent := sentOf(o.writes[0])
		sent.Op = o.number
		r.log.add(Event{Sent: &sent})
		return o
	}
	sent := &SentTxn{Op: o.number, Contended: o.contended}
	for _, w := range o.writes {
		sent.Writes = append(sent.Writes, sentOf(w))
	}
	for _, c := range o.checks {
		sent.Checks = append(sent.Checks, sentOf(client.Write{Key: c.Key, IfAbsent: c.ValueHash == nil, IfValueHash: c.ValueHash}))
	}
	r.log.add(Event{Txn: sent})
	return o
}

// persist sends o as a publisher would, and now and then hastily, or once too often.
func (o *op) persist(ctx context.Context) {
	r := o.r
	if oneIn(5) {
		brief, cancel := context.WithTimeout(ctx, mathrand.N(maxHastyWait))
		o.send(brief, r.hasty)
		cancel()
	} else {
		o.send(ctx, r.patient)
	}
	for try := 0; try < maxRetries && o.last.Outcome == client.Unknown && wait.For(ctx, retryInterval); try++ {
		o.send(ctx, r.patient)
	}
	// A duplicate that arrives after other writes to the key must change nothing.
	if o.last.Epoch != 0 && oneIn(10) && wait.For(ctx, mathrand.N(maxReplayDelay)) {
		o.send(ctx, r.patient)
	}
}

func (o *op) attempt(ctx context.Context, c *client.Client) (client.Result, error) {
	if o.isTxn {
		return c.Commit(ctx, client.Txn{Writes: o.writes, Checks: o.checks, RetryOf: o.id})
	}
	w := o.writes[0]
	w.RetryOf = o.id
	results, err := c.Write(ctx, w)
	if err != nil {
		return client.Result{}, err
	}
	return results[0], nil
}

// send sends o, under its request id if it has one, and records the result.
func (o *op) send(ctx context.Context, c *client.Client) client.Outcome {
	r := o.r
	result, err := o.attempt(ctx, c)
	switch {
	case err == nil:
		o.last, o.id = result, result.ID
	case o.id == client.RequestID{}:
		o.last = client.Result{Outcome: client.Refused, Reason: "not_sent"}
	default:
		return client.Unknown
	}
	r.roots.need(o.last.Epoch)
	r.log.add(Event{Result: &Result{
		Op: o.number, Outcome: o.last.Outcome.String(), Reason: o.last.Reason, Epoch: o.last.Epoch,
		GaveUp: o.last.Epoch == 0 && c == r.patient && ctx.Err() == nil,
	}})
	if o.settled || o.last.Outcome == client.Unknown {
		return o.last.Outcome
	}
	o.settled = true
	for i, k := range o.keys {
		r.keys.update(func() { k.settle(o.writes[i], o.last, c == r.patient) })
		if o.last.Outcome == client.Sealed {
			r.unproven.add(&want{key: k.bytes, epoch: o.last.Epoch, exactly: true})
		}
	}
	return o.last.Outcome
}

func (k *key) settle(w client.Write, result client.Result, patient bool) {
	if k.open--; result.Outcome != client.Sealed || result.Epoch < k.acknowledged {
		return
	}
	k.acknowledged, k.valueHash = result.Epoch, new(sha256.Sum256(w.Value))
	if w.Delete {
		k.valueHash = nil
	}
	if patient {
		k.patientSaw = max(k.patientSaw, result.Epoch)
	}
}

// randomRead asks the Go client, or else one node directly, so that the history
// also has the answers that a client would have passed over.
func (r *Recorder) randomRead(ctx context.Context) {
	layout := r.layout.Load()
	k, state := r.keys.forRead(layout)
	if state.writes > 0 && r.keys.isKept(k.bytes) && oneIn(2) {
		r.readVersions(ctx, k.bytes)
		return
	}
	read := &Read{Key: k.bytes}
	if oneIn(4) {
		read.At = new(r.roots.recent(maxEpochsBehind))
	}
	if oneIn(40) {
		r.readMany(ctx, read.At, state.patientSaw, k.bytes)
		return
	}
	if oneIn(3) {
		read.MinEpoch = state.patientSaw
		r.readByClient(ctx, read)
		if read.At == nil {
			r.keys.update(func() { k.patientSaw = max(k.patientSaw, read.Epoch) })
		}
		return
	}
	path, query := httpwire.PathKey, httpwire.Query{Key: k.bytes}
	if oneIn(8) {
		q := verify.Question{Start: k.bytes[:1+mathrand.N(len(k.bytes))], Limit: 1 + mathrand.N(maxRangeRecords), KeysOnly: oneIn(2)}
		if oneIn(2) {
			q.Start, q.End, q.Descending = nil, append(slices.Clone(k.bytes), 0), true
		}
		read.Key, read.Range, path = nil, &q, httpwire.PathRange
		query = httpwire.Query{Start: q.Start, End: q.End, Limit: uint64(q.Limit), KeysOnly: q.KeysOnly, Descending: q.Descending}
	}
	if read.At != nil {
		query.Epoch = httpwire.Some(*read.At)
	} else if oneIn(2) {
		query.MinEpoch, read.MinEpoch = state.acknowledged, state.acknowledged
	}
	read.Node, read.Local = pick(layout.Nodes).URL, true
	if nodes := holders(layout, k.bytes); len(nodes) > 0 && !oneIn(20) {
		read.Node = pick(nodes)
	}
	var answer httpwire.Answer
	if err := r.ask(ctx, read.Node, path, query, nil, &answer); err != nil {
		read.Refusal = err.Error()
	} else {
		read.Epoch, read.Proof = answer.Epoch, answer.Proof
	}
	r.addRead(read)
}

// readByClient answers read through the patient client. It does not pass MinEpoch
// on: that client must see its own writes, and never go back, by itself.
func (r *Recorder) readByClient(ctx context.Context, read *Read) {
	var options []client.ReadOption
	if read.At != nil {
		read.MinEpoch, options = 0, append(options, client.AtEpoch(*read.At))
	}
	asked := time.Now()
	if answer, err := r.patient.Get(ctx, read.Key, options...); err != nil {
		read.fail(ctx, asked, err)
	} else {
		read.Node, read.Epoch, read.Proof = answer.Node, answer.Epoch, answer.Proof
	}
	r.addRead(read)
}

// readMany is proveMany for first and some other keys.
func (r *Recorder) readMany(ctx context.Context, at *uint64, minEpoch uint64, first []byte) {
	keys := [][]byte{first}
	for range 1 + mathrand.N(maxRangeRecords) {
		k, _ := r.keys.forRead(r.layout.Load())
		keys = append(keys, k.bytes)
	}
	r.proveMany(ctx, at, minEpoch, keys)
}

// proveMany has the patient client prove keys under one root, which is that of at, or else
// no older than minEpoch. Each node's part is one Read. It returns nil if that fails.
func (r *Recorder) proveMany(ctx context.Context, at *uint64, minEpoch uint64, keys [][]byte) *client.Many {
	var options []client.ReadOption
	if at != nil {
		minEpoch, options = 0, append(options, client.AtEpoch(*at))
	}
	asked := time.Now()
	many, err := r.patient.GetMany(ctx, keys, options...)
	if err != nil {
		read := &Read{Key: keys[0], At: at}
		read.fail(ctx, asked, err)
		r.addRead(read)
		return nil
	}
	for _, part := range many.Parts {
		read := &Read{At: at, MinEpoch: minEpoch, Epoch: many.Epoch, Proof: part.Proof}
		for _, key := range part.Of(many.Keys) {
			read.Keys = append(read.Keys, key)
		}
		r.addRead(read)
	}
	return many
}

// fail notes the patient client's error.
func (read *Read) fail(ctx context.Context, asked time.Time, err error) {
	_, hurried := ctx.Deadline()
	read.Refusal, read.TookMs = err.Error(), time.Since(asked).Milliseconds()
	read.GaveUp = ctx.Err() == nil && !hurried
}

func (r *Recorder) addRead(read *Read) {
	if read.Refusal == "" {
		r.roots.need(read.Epoch)
	}
	r.log.add(Event{Read: read})
}
