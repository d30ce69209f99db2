package history

import (
	"fmt"
	"io"
	"time"

	"github.com/shardroot/shardroot/verify"
)

// A checker holds what all histories of one registry share.
type checker struct {
	Report
	key      *verify.RegistryKey
	verifier *verify.Verifier
	roots    rootLog
	started  time.Time // the earliest history
}

// Check judges histories of one registry. An error means that one could not be
// read, and says nothing about the registry.
func Check(histories ...io.Reader) (*Report, error) {
	c := &checker{roots: newRootLog()}
	for i, history := range histories {
		if err := c.checkRun(history); err != nil {
			return nil, fmt.Errorf("history %d: %w", i+1, err)
		}
	}
	c.checkRootLog()
	return &c.Report, nil
}

// A run is what is known of one history so far.
type run struct {
	*checker
	line        int
	first, last uint64 // epochs: the oldest that has a root here, and the newest seen in any way
	writes      map[int]*write
	keys        map[string]*story
	txns        []*txn
	bank        bank
	ranges      []provenRange
	unverified  []pendingRead
	verifyAt    int // how many reads are unverified when the next batch is checked
	audits      auditState
	dates       dates
	demands     []*demand
	service     service
	ended       bool

	keptVerifier *verify.Verifier // knows the prefixes of the Start
}

func (c *checker) checkRun(history io.Reader) error {
	r := &run{checker: c, writes: map[int]*write{}, keys: map[string]*story{}, verifyAt: verifyBatch}
	for e, err := range events(history) {
		if r.line++; err != nil {
			return err
		}
		if err := r.take(e); err != nil {
			return fmt.Errorf("line %d: %w", r.line, err)
		}
	}
	if c.started.IsZero() || r.dates.started.Before(c.started) {
		c.started = r.dates.started
	}
	r.verifyReads()
	r.verifyAudits()
	r.checkKeys()
	r.checkDemands()
	r.checkDates()
	r.checkService()
	// A recording that was cut short has not fetched all its evidence.
	if !r.ended {
		r.violatef(NoProgress, "the recording did not reach its end, so only its safety was checked")
		return nil
	}
	r.checkGaps()
	r.checkAcknowledged()
	return nil
}

func (r *run) take(e *Event) error {
	switch {
	case e.Start != nil:
		return r.start(e.Start)
	case e.Sent != nil:
		return r.takeSent(e.Sent, e.Ms)
	case e.Txn != nil:
		return r.takeTxn(e.Txn, e.Ms)
	case e.Bank != nil:
		r.takeBank(e.Bank)
	case e.Result != nil:
		return r.takeResult(e.Result, e.Ms)
	case e.Read != nil:
		r.takeRead(e.Read, e.Ms)
	case e.Versions != nil:
		r.takeVersions(e.Versions)
	case e.Root != nil:
		r.takeRoot(e.Root)
		r.dates.seen(e.Root.Epoch, e.Ms)
	case e.Audit != nil:
		r.takeAudit(e.Audit)
	case e.Pages != nil:
		return r.takePages(e.Pages)
	case e.Demand != nil:
		r.demands = append(r.demands, &demand{Demand: e.Demand, span: span{fromMs: e.Ms}, from: r.line, floor: r.last})
	case e.Release != nil:
		r.release(e.Release, e.Ms)
	case e.StallMs > 0:
		r.service.stalls = append(r.service.stalls, span{e.Ms - e.StallMs, e.Ms + aftermath.Milliseconds()})
	case e.Lie != "":
		r.violatef(BadProof, "line %d: %s", r.line, e.Lie)
	case e.Failure != "":
		r.violatef(NoProgress, "line %d: %s", r.line, e.Failure)
	case e.Unarchived != "":
		r.violatef(Unarchived, "line %d: %s", r.line, e.Unarchived)
	case e.End:
		r.ended = true
	}
	return nil
}

func (r *run) start(s *Start) error {
	r.dates = dates{s.Time, map[uint64]int64{}, map[uint64]int64{}}
	r.service = service{interval: time.Duration(s.EpochMs) * time.Millisecond, window: s.WindowEpochs}
	key, err := verify.ParseRegistryKey(s.RegistryKey)
	switch {
	case err != nil:
		return err
	case r.key == nil:
		r.key, r.verifier = key, verify.NewVerifier(key)
	case r.key.ID() != key.ID():
		return fmt.Errorf("it is of registry %x, and the first is of %x", key.ID(), r.key.ID())
	}
	r.keptVerifier, err = r.verifier.WithHistory(s.Kept)
	return err
}
