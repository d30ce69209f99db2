package cli

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

func init() { register(groupOperate, firstStartCommand) }

func firstStartCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "first-start FOLDER",
		Short: "Let a registry that has never had a root start, when its right to that is gone",
		Long: "Give the sealers in one machine's FOLDER the right to start the registry for a day, as init did.\n" +
			"Run it on each machine, whether or not that is serving.\n\n" +
			"It is your word that this registry has NEVER had a root. If it has had one, and lost its disks, it\n" +
			"would sign a second log under the key that clients have pinned. Restore a backup into a new\n" +
			"registry instead. If in doubt, run init again.",
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			folders, err := registry.ReadMachine(args[0])
			if err != nil {
				return err
			}
			for _, p := range folders {
				if p.Role() != pki.Sealer {
					continue
				}
				if err := p.AllowFirstStart(time.Now()); errors.Is(err, registry.ErrStarted) {
					return withCode(exitRefused, err)
				} else if err != nil {
					return err
				}
				if p.MustClaim() {
					a.warn("%v must still claim the first start in the backup that %s names", p.Self.ID, p.Path(registry.ClaimFile))
				}
				if err := a.print(map[string]any{"name": p.Self.ID.String(), "first_start": true}, "%v may start the registry", p.Self.ID); err != nil {
					return err
				}
			}
			return nil
		},
	}
}

// rootLookout is how long a command that has ended waits for its lookout.
const rootLookout = 2 * time.Second

// A lookout asks for a root beside a command's own work, if the folders that init wrote lie beside the
// config and may still start the registry. Once there is one, it ends that right in them.
type lookout struct {
	once sync.Once
	stop context.CancelFunc
	done chan error
}

// lookOutForRoot starts the lookout of a command that is about to reach the registry of config.
func (a *app) lookOutForRoot(config client.Config) {
	if a.lookout == nil {
		return
	}
	a.lookout.once.Do(func() {
		path, err := a.configPath()
		if err != nil || !registry.MayKeepFirstStart(filepath.Dir(path)) {
			return
		}
		ctx, stop := context.WithCancel(context.Background())
		a.lookout.stop, a.lookout.done = stop, make(chan error, 1)
		go func() { a.lookout.done <- endFirstStarts(ctx, filepath.Dir(path), config) }()
	})
}

// endFirstStarts returns no error if it sees no root. The command itself says what is wrong with the registry.
func endFirstStarts(ctx context.Context, dir string, config client.Config) error {
	key, err := verify.ParseRegistryKey(config.RegistryKey)
	if err != nil {
		return nil
	}
	// Any root that the sealers have signed will do, however old, and whoever has witnessed it.
	config.Witnesses = client.Witnesses{}
	c, err := client.New(config, client.Options{MaxRootAge: -1})
	if err != nil {
		return nil
	}
	defer c.Close()
	for {
		if _, err := c.Root(ctx, client.MinEpoch(key.Log()*verify.LogEpochs+1)); err == nil {
			return registry.EndFirstStarts(dir, key)
		} else if !wait.For(ctx, rootLookout/4) {
			return nil
		}
	}
}

// awaitLookout gives the lookout, if there is one, a little longer to end.
func (a *app) awaitLookout() {
	if a.lookout.done == nil {
		return
	}
	defer time.AfterFunc(rootLookout, a.lookout.stop).Stop()
	if err := <-a.lookout.done; err != nil {
		a.warn("shardroot: the kept folders could still start this registry a second time, for up to a day after init: %v", err)
	}
}
