package api

import (
	"net/http"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// This file holds an archive's API, which is the part of a node's that serves proofs, and what nodes say of archives.

// NewArchive returns the Server of the archive p. replies is as in Config.
func NewArchive(p Process, prover Prover, replies *memory.Claim) *Server {
	s := newServer(Config{Self: p.Self, Replies: replies}, prover)
	s.meters = newMeters(p.Metrics)
	s.addRoutes(map[string]*route{
		httpwire.PathStats: {jsonOnly: true, get: func(x *exchange) error { return x.sendJSON(http.StatusOK, processStats(p.Self, p.Epoch())) }},
		httpwire.PathReady: {get: func(x *exchange) error {
			if err := p.Ready(); err != nil {
				return err
			}
			live(x.w, x.r)
			return nil
		}},
	})
	return s
}

// DescribeArchives returns what a Status says of the archives, in a registry with a window of windowEpochs.
func DescribeArchives(d *wire.Archives, windowEpochs uint64) httpwire.Archiving {
	runs := func(set wire.EpochSet) []httpwire.EpochRun {
		all := []httpwire.EpochRun{}
		for _, e := range set {
			all = append(all, httpwire.EpochRun{First: e.First, Last: e.End - 1})
		}
		return all
	}
	out := httpwire.Archiving{Archives: []httpwire.Archive{}, ThinRanges: []httpwire.ThinRange{}}
	for i := range d.All {
		a := &d.All[i]
		backup := httpwire.Backup{InBucket: a.Backup.InBucket, AgeSeconds: d.BackupAge(a).Seconds(), Trouble: a.Backup.Trouble.String()}
		if a.Backup.End > 0 {
			backup.Epoch = new(a.Backup.End - 1)
		}
		out.Archives = append(out.Archives, httpwire.Archive{
			Node: httpwire.NodeOf(a.PeerInfo), Lo: a.Keys.Lo, Hi: a.Keys.Hi, Up: d.Up(a), Epochs: runs(a.Complete()), LagEpochs: d.Lag(a),
			HoldsWindow: d.HoldsWindow(a, windowEpochs),
			Gaps:        runs(d.Gaps(a)), Bytes: a.Bytes, DamagedVolumes: int(a.DamagedVolumes), DiskFull: a.Full, OverBudget: a.OverBudget, Backup: backup,
		})
	}
	for _, piece := range d.Pieces(wire.KeyRange{}) {
		if copies := d.Copies(piece.Lo); copies < 2 && len(d.All) > 0 {
			out.ThinRanges = append(out.ThinRanges, httpwire.ThinRange{Lo: piece.Lo, Hi: piece.Hi, Copies: copies})
		}
	}
	return out
}
