package cli

import (
	"fmt"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/crypto/ceremony"
	"github.com/shardroot/shardroot/internal/format/wire"
)

const shardNumbersHelp = "shards that the opening key has room for, for good (default: 1.5 to 8 times --shards)"

// specFlags are the choices for a new registry that init and dev share.
type specFlags struct {
	registry.Spec
	samplePath, keyDir string
	noMerges           bool
}

func (s *specFlags) add(flags *pflag.FlagSet, defaults registry.Spec) {
	flags.IntVar(&s.Shards, "shards", defaults.Shards, "shards at the start; the opening key has room for more")
	flags.IntVar(&s.ShardNumbers, "shard-numbers", 0, shardNumbersHelp)
	flags.IntVar(&s.Slots, "slots", defaults.Slots, "pages that one shard can have")
	flags.IntVar(&s.PageRecords, "page-records", defaults.PageRecords, "records in a page before it splits")
	flags.Uint64Var(&s.WindowEpochs, "window", defaults.WindowEpochs, "for how many `beats`, of 2 seconds each, past epochs stay provable")
	flags.IntVar(&s.Scaling.MaxShards, "max-shards", 0, "split no further than this many shards (default: all that the opening key has room for)")
	flags.IntVar(&s.Scaling.SplitWrites, "split-writes", defaults.Scaling.SplitWrites, "writes a second at which a shard splits")
	flags.BoolVar(&s.noMerges, "no-merges", false, "keep small shards apart, until allow-merges is run")
	flags.IntVar(&s.Scaling.MirrorReads, "mirror-reads", defaults.Scaling.MirrorReads, "reads a second, for each core of a shard's holders, at which it gets caches")
	flags.DurationVar(&s.Scaling.ReplaceAfter, "replace-after", defaults.Scaling.ReplaceAfter, "how long a node is down before it is given up")
	flags.StringVar(&s.samplePath, "sample", "", "a `file` of typical keys, one a line, from which to draw the shards' ranges")
	flags.StringVar(&s.keyDir, "key", "", "use the opening key in this `folder`, which a ceremony made")
	flags.DurationVar(&s.EpochInterval, "epoch-interval", defaults.EpochInterval, "the time between beats, for tests")
	flags.Lookup("epoch-interval").Hidden = true
}

// read completes the Spec from the files that the flags name.
func (s *specFlags) read(a *app, flags *pflag.FlagSet) (err error) {
	s.Merges = !s.noMerges
	if s.keyDir != "" {
		if s.Key, err = ceremony.Open(vfs.Default, s.keyDir); err != nil {
			return err
		}
		if !flags.Changed("slots") {
			s.Slots = s.Key.Manifest.Params.Slots()
		}
	}
	if s.samplePath != "" {
		return s.readSample(a)
	}
	return nil
}

func (s *specFlags) readSample(a *app) error {
	lines, err := a.readLines(s.samplePath)
	if err != nil {
		return err
	}
	s.Sample = [][]byte{}
	for i, line := range lines {
		key, err := a.key(line)
		if err == nil && len(key) > wire.MaxKeyBytes {
			err = fmt.Errorf("a key has at most %d bytes", wire.MaxKeyBytes)
		}
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", s.samplePath, i+1, err)
		}
		if len(key) > 0 {
			s.Sample = append(s.Sample, key)
		}
	}
	return nil
}

// addResourceFlags adds the flags that limit each process.
func addDiskFlag(flags *pflag.FlagSet, r *daemon.Resources) {
	flags.Func("disk", "the most disk that each node takes, a `size` such as 20GiB (default: all that is free)", func(text string) error {
		size, err := humanize.ParseBytes(text)
		if r.DiskBytes = int64(size); err == nil && r.DiskBytes < daemon.MinDiskBytes {
			err = fmt.Errorf("a node needs at least %s", humanize.IBytes(daemon.MinDiskBytes))
		}
		return err
	})
}

func addResourceFlags(flags *pflag.FlagSet, r *daemon.Resources) {
	flags.Func("memory", "each process's memory budget, a `size` such as 2GiB (default: a share of half the machine's)", func(text string) error {
		size, err := humanize.ParseBytes(text)
		if r.MemoryBytes = int64(size); err == nil && r.MemoryBytes < daemon.MinMemoryBytes {
			err = fmt.Errorf("a process needs at least %s", humanize.IBytes(daemon.MinMemoryBytes))
		}
		return err
	})
	flags.Func("cores", "the `number` of cores that each process computes on (default: a share of the machine's)", func(text string) error {
		cores, err := strconv.ParseUint(text, 10, 10)
		r.Cores = int(cores)
		return err
	})
}
