package cli

import (
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
)

// An override is the operator's word to sealers that cannot start by themselves (R14), and to archives that get no lease.
type override struct {
	lost []wire.Peer
}

const lostUsage = "as a last resort, count these `names` that status or an archive waits for, such as node-3, as gone for good"

func (o *override) add(flags *pflag.FlagSet) { addPeersFlag(flags, &o.lost, "lost", lostUsage) }

// addPeersFlag adds a flag that takes names with commas between them, and may be repeated.
func addPeersFlag(flags *pflag.FlagSet, peers *[]wire.Peer, name, usage string) {
	flags.Func(name, usage, func(list string) error {
		for name := range strings.SplitSeq(list, ",") {
			p, err := wire.ParsePeer(strings.TrimSpace(name))
			if err != nil {
				return err
			}
			if !slices.Contains(*peers, p) {
				*peers = append(*peers, p)
			}
		}
		return nil
	})
}

// check refuses a word that is for none of the processes, or that their sealers cannot take.
func (o *override) check(folders ...*registry.Process) error {
	heeded := len(o.args()) == 0
	for _, folder := range folders {
		if heeded = heeded || folder.Self.ID.IsArchive(); folder.Role() != pki.Sealer {
			continue
		}
		if heeded = true; folder.Absent != nil {
			continue // The sealer checks the word itself, once its folder is there.
		}
		for _, p := range o.lost {
			seated := slices.ContainsFunc(folder.Settings.Sealers, func(seat wire.PeerInfo) bool { return seat.ID == p })
			if p == folder.Self.ID {
				return usageErrorf("%v is called lost, but is the sealer that starts here", p)
			} else if p.IsSealer() && !seated {
				return usageErrorf("%v is called lost, but is not one of this registry's sealers", p)
			}
		}
		seats := folder.Settings.Sealers
		left := slices.DeleteFunc(slices.Clone(seats), func(p wire.PeerInfo) bool { return slices.Contains(o.lost, p.ID) })
		if len(left) <= len(seats)/2 {
			return usageErrorf("only %d of %d sealers are not called lost, and a root needs most of them", len(left), len(seats))
		}
	}
	if !heeded {
		return usageErrorf("--lost is for a machine with a sealer or an archive, and this one has neither")
	}
	return nil
}

// args returns the flags that pass the word on.
func (o *override) args() (args []string) {
	if len(o.lost) > 0 {
		args = append(args, "--lost="+wire.Names(o.lost))
	}
	return args
}
