package archivist

import (
	"context"
	"errors"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// watchForHandover tells the process, again and again, once a restore has ended this archive's root log (B12). It
// looks in every beat, since whatever the cluster acknowledges meanwhile is lost.
func (a *Archive) watchForHandover(ctx context.Context) {
	// The backup may have missed a succession, and then its hand-over follows an earlier one.
	log, founding := a.key.Load().Log(), rootlog.Founding(a.key.Load())
	for warnings := newWarnings(); a.cfg.HandedOver != nil; {
		if _, later, err := objects.Handover(ctx, a.shelf.Home(), founding, log); err == nil {
			warnings.Do(func() {
				a.cfg.Log.Error("the registry has been restored elsewhere, and all that this cluster seals is lost: stop it", "log", later.Log())
			})
			a.cfg.HandedOver(later)
		} else if errors.Is(err, objects.ErrDamaged) {
			warnings.Do(func() { a.cfg.Log.Error("the backup has a hand-over that this archive cannot follow", "err", err) })
		}
		if !wait.For(ctx, a.cfg.Settings.EpochInterval) {
			return
		}
	}
}
