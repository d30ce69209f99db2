package pipeline

import (
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// curveWork is a list of commitments to compute in two batched calls.
type curveWork struct {
	budget    *commitment.Budget
	moves     []commitment.Move
	moved     []movedData
	legacies  []commitment.Legacy
	jobs      []commitment.Job
	prepared  []*replica.Computed
	temporary []*commitment.Prover
}

type movedData struct{ before, result *replica.Computed }

// move computes result's data from before's, which may be an earlier move's
// result. A nil before is the empty vector.
func (w *curveWork) move(slice *commitment.Slice, before, result *replica.Computed, beforeKnown bool) {
	m := commitment.Move{Slice: slice, To: result.Version.Values()}
	if before != nil {
		m.From, m.Budget = before.Version.Values(), w.budget
	}
	if beforeKnown {
		m.Data, before = before.Data, nil
	}
	w.moves, w.moved = append(w.moves, m), append(w.moved, movedData{before, result})
}

func (w *curveWork) prepare(p *commitment.Prover, result *replica.Computed, report bool) {
	w.jobs = append(w.jobs, commitment.Job{
		Prover: p, Seq: result.Version.Seq(), Values: result.Version.Values(), ForReads: !report, CheckLater: true,
	})
	w.prepared = append(w.prepared, result)
}

func (w *curveWork) prepareOnce(p *commitment.Prover, result *replica.Computed) {
	w.prepare(p, result, true)
	w.temporary = append(w.temporary, p)
}

func (w *curveWork) run() error {
	sums, err := commitment.MoveData(w.moves)
	if err != nil {
		return err
	}
	for i, m := range w.moved {
		if m.result.Data = sums[i]; m.before != nil {
			m.result.Data.Add(&sums[i], &m.before.Data)
		}
	}
	commitment.Inherit(w.legacies)
	reports, err := commitment.Prepare(w.jobs)
	if err != nil {
		return err
	}
	for i, result := range w.prepared {
		result.Commitment = wire.Commitment(reports[i])
	}
	return nil
}

func (w *curveWork) close() {
	for _, p := range w.temporary {
		p.Close()
	}
}
