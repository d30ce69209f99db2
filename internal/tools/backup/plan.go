package backup

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/verify"
)

// This file says what a hand-over would keep and lose, before anything is signed (B13).

// A RecoveryPlan is that, for the base that a Recovery has replayed.
type RecoveryPlan struct {
	Base            uint64
	BaseTime        time.Time
	Shards, Records int
	// Log is the root log that the hand-over would end.
	Log uint64
	// Revocations are all that were made up to the epoch RevokedBy.
	Revocations int
	RevokedBy   uint64
	// Unsigned counts the permissions to write unsigned.
	Unsigned int
	// Reached is the last epoch that any object shows, or the base.
	Reached uint64
	// Lacks say why the backup of the base is not whole. Doubts say why a better one may exist. Either needs the operator's word.
	Lacks, Doubts []error
}

// Plan needs Replay and WriteRoots to have succeeded.
func (r *Recovery) Plan(ctx context.Context) (*RecoveryPlan, error) {
	base, all, at := r.Base.Signed, r.stock.newest, r.Base.findings
	p := &RecoveryPlan{Base: base.Epoch, BaseTime: base.Time.UTC(), Shards: len(r.Base.Shards), Revocations: len(r.Charter.Revoked), Unsigned: len(r.Charter.Unsigned), Reached: base.Epoch, Log: r.Key.Log()}
	for _, part := range r.Base.replayed.parts {
		p.Records += part.Records
	}
	if r.Key.EpochsBetween(base.Epoch, all.Reach) > 0 {
		p.Reached = all.Reach - 1
	}
	for _, epochs := range r.lackedRoots {
		p.Lacks = append(p.Lacks, fmt.Errorf("the backup lacks the roots of epochs %d to %d, so a reader whose saved root is among those must drop it", epochs.First, epochs.End-1))
	}
	// An archive stores its charter again every CharterEpochs, so an older one is not the last that it had.
	if signed := all.Charter.Epoch; base.Epoch > signed+objects.CharterEpochs+r.stock.lead() || base.Epoch >= at.CharterEnd {
		stale := fmt.Errorf("the backup has the records of epoch %d, but the revocations only up to epoch %d: whoever was revoked in between gets their rights back", base.Epoch, signed)
		if base.Epoch >= at.CharterEnd {
			p.Lacks = append(p.Lacks, stale)
		} else {
			p.Doubts = append(p.Doubts, stale)
		}
	}
	if fault := charterFault(all); fault != nil {
		p.Doubts = append(p.Doubts, fault)
	}
	if all.RecordsEnd > base.Epoch+1 {
		p.Doubts = append(p.Doubts, fmt.Errorf("the backup has every record of the later epoch %d", all.RecordsEnd-1))
	}
	shown := all.RecordsEnd
	for _, run := range all.Beyond {
		if shown = max(shown, run.End); r.stock.isFarBeyond(base.Epoch, run.End-1) {
			p.Doubts = append(p.Doubts, fmt.Errorf("%v has its keys up to epoch %d, well past the base; another archive may still have the rest on its disk", run.Run, run.End-1))
		}
	}
	logged, changed, err := r.lastRoot(ctx)
	if err != nil {
		return nil, err
	}
	// Roots that stay the same lose nothing, and archives of release 17d23150 keep such epochs back for a minute. A charter shows no root.
	if all.Reach > shown && (changed && r.stock.isFarBeyond(base.Epoch, logged) || r.stock.isFarBeyond(logged+objects.CharterEpochs, p.Reached)) {
		p.Doubts = append(p.Doubts, fmt.Errorf("the backup shows that the registry reached epoch %d, well past the base; it may have lost objects, or an archive may still have them on its disk", p.Reached))
	}
	p.RevokedBy, err = r.charterEpoch(ctx)
	return p, err
}

// lastRoot returns the last epoch in the blocks of the root log, or the base if that is later, and whether its root may be another than the base's.
func (r *Recovery) lastRoot(ctx context.Context) (epoch uint64, changed bool, _ error) {
	var last string
	epoch = r.Base.Signed.Epoch
	for name, epochs := range r.blocks {
		if end := rootlog.Lost(r.Key.Lost()).Clip(epochs.First, epochs.End); end > epoch+1 {
			last, epoch = name, end-1
		}
	}
	if last == "" {
		return epoch, false, nil
	}
	block, err := objects.ReadBlock(ctx, r.place, r.Key.ID(), last)
	if isDamage(err) {
		return epoch, true, nil
	} else if err != nil {
		return 0, false, err
	}
	if i := epoch - r.blocks[last].First; i > 0 && i <= uint64(len(block.Rest)) {
		return epoch, verify.Root(block.Rest[i-1].Root) != r.Base.Signed.Root, nil
	}
	first, err := r.Key.CheckSignedRoot(block.First)
	return epoch, err != nil || first.Epoch != epoch || first.Root != r.Base.Signed.Root, nil
}

// charterEpoch returns the epoch up to which the Charter has every revocation.
// A log's first charter only repeats an earlier one's, so that one's epoch counts while the backup still has it.
func (r *Recovery) charterEpoch(ctx context.Context) (epoch uint64, _ error) {
	own := r.stock.newest.Charter.Epoch
	if !isFirstCharter(r.stock.newest.Charter) {
		return own, nil
	}
	for _, shelf := range r.stock.shelves {
		signed, err := shelf.Charter(ctx, r.Key)
		if isDamage(err) {
			continue
		} else if err != nil {
			return 0, err
		}
		// The list only grows. A longer one is of an archive that went on after that restore.
		if earlier, _ := signed.Check(r.Key); len(earlier.Revoked) <= len(r.Charter.Revoked) { // It has just passed.
			epoch = max(epoch, signed.Epoch)
		}
	}
	return cmp.Or(epoch, own), nil
}
