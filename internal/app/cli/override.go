package cli

import (
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sealer/consensus"
)

// An override is the operator's word to sealers that cannot start by themselves (R14).
type override struct {
	lost      []wire.Peer
	trustDisk bool
}

func (o *override) add(flags *pflag.FlagSet) {
	flags.Func("lost", "do not wait for these `names`, such as node-3,sealer-3, which are gone for good; what only they hold is lost", func(list string) error {
		for name := range strings.SplitSeq(list, ",") {
			p, err := wire.ParsePeer(strings.TrimSpace(name))
			if err != nil {
				return err
			}
			if !slices.Contains(o.lost, p) {
				o.lost = append(o.lost, p)
			}
		}
		return nil
	})
	flags.BoolVar(&o.trustDisk, "trust-disk", false,
		"let a sealer that has lost its log vote, once all the others have answered; what none of them holds is lost")
}

// check refuses a word that is for none of the processes, or that their sealers cannot take.
func (o *override) check(folders ...*registry.Process) error {
	heeded := len(o.args()) == 0
	for _, folder := range folders {
		if folder.Role() != pki.Sealer {
			continue
		}
		heeded = true
		config := consensus.Config{Self: folder.Self.ID, Lost: o.lost}
		for _, p := range folder.Settings.Sealers {
			config.Sealers = append(config.Sealers, p.ID)
		}
		if err := config.Check(); err != nil {
			return usageErrorf("%v", err)
		}
	}
	if !heeded {
		return usageErrorf("--lost and --trust-disk are for a machine with a sealer, and this one has none")
	}
	return nil
}

// args returns the flags that pass the word on.
func (o *override) args() (args []string) {
	if len(o.lost) > 0 {
		args = append(args, "--lost="+wire.Names(o.lost))
	}
	if o.trustDisk {
		args = append(args, "--trust-disk")
	}
	return args
}
