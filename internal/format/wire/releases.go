package wire

import (
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
)

func init() { register(140, &ReleasesRequest{}, &Releases{}) }

// A ReleasesRequest asks what the processes run. A sealer tells an operator of all, and
// another sealer of itself and of those that are connected to it.
type ReleasesRequest struct{}

// Walk implements codec.Walker.
func (*ReleasesRequest) Walk(*codec.C) {}

// Releases answers a ReleasesRequest.
type Releases struct {
	Format    release.Format // the registry's
	Processes []Running
}

// Walk implements codec.Walker.
func (r *Releases) Walk(c *codec.C) {
	codec.Uint(c, &r.Format)
	codec.List(c, &r.Processes)
}

// Running is what one process has said of itself.
type Running struct {
	Peer    Peer
	Program release.Program
	Format  release.Format
}

// Heard reports whether a sealer has a connection to the process. Otherwise only Peer is set.
func (r Running) Heard() bool { return r.Program.Newest != 0 }

// Walk implements codec.Walker.
func (r *Running) Walk(c *codec.C) {
	codec.Uint(c, &r.Peer)
	r.Program.Walk(c)
	codec.Uint(c, &r.Format)
}
