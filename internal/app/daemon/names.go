package daemon

import (
	"context"
	"encoding/json"
	"net"
	"os"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/dial"
	"github.com/shardroot/shardroot/internal/sys/userfile"
)

// This file gives a process its peers' addresses while DNS is down. Each process looks up the peers that it has been
// told of before it needs them, and keeps the answers in its folder. Sealers do so for every host, and tell the others.

const (
	// namesFile is only a cache, so a process starts without one that it cannot read.
	namesFile = "addresses.json"
	// The next sealer is asked about a name beside one that has been silent for nameAskGap.
	nameAskGap = 300 * time.Millisecond
	// nameAskTimeout is the wait that follows the question to the last of them.
	nameAskTimeout = 2 * time.Second
	// sealerRefreshGap is a sealer's dial.Scout.RefreshGap. It is short, since all others rely on its answers.
	sealerRefreshGap = 100 * time.Millisecond
)

// RecallNames lets this program dial the addresses that a process has noted in its folder, if their names do not resolve.
func RecallNames(folder *registry.Process) {
	var answers map[string][]string
	if data, err := os.ReadFile(folder.Path(namesFile)); err == nil && json.Unmarshal(data, &answers) == nil {
		dial.Recall(answers)
	}
}

// keepNames is called before the process dials anyone.
func (p *process) keepNames(ctx context.Context) {
	RecallNames(p.Process)
	dial.SetInformant(p.env.askSealers)
	if p.Self.ID.IsSealer() {
		p.env.scout.RefreshGap = sealerRefreshGap
	}
	p.env.expect(p.Self)
	go func() {
		var saved uint64
		for p.nextChores(ctx) {
			if state := p.gate.ledger(); state != nil {
				for _, n := range state.Nodes {
					if n != nil {
						p.env.expect(n.PeerInfo)
					}
				}
				for _, a := range state.Archives {
					p.env.expect(a.PeerInfo)
				}
			}
			answers, version := dial.LastAnswers(saved)
			if delete(answers, "localhost"); len(answers) == 0 {
				continue
			}
			// A disk that refuses this is reported by those who need it, and the next pass tries again.
			if data, err := json.Marshal(answers); err == nil && userfile.Replace(p.Path(namesFile), data, 0o600) == nil {
				saved = version
			}
		}
	}()
}

func hostOf(p wire.PeerInfo) string {
	host, _, _ := net.SplitHostPort(p.Addr) // A removed node has none.
	return host
}

func (e *env) expect(peers ...wire.PeerInfo) {
	for _, p := range peers {
		e.scout.Expect(e.ctx, hostOf(p))
	}
}

// askSealers returns the first addresses that a sealer gives for a name.
func (e *env) askSealers(host string) []string {
	// A call to a sealer whose own address is unknown would lead to another such question.
	seats := slices.DeleteFunc(slices.Clone(e.gate.seats.Seats()), func(s wire.PeerInfo) bool {
		return s.ID == e.self || net.ParseIP(hostOf(s)) == nil && len(dial.LastAnswer(hostOf(s))) == 0
	})
	answers, waiting := make(chan []string, len(seats)), 0
	for i := 0; i < len(seats) || waiting > 0; i++ {
		patience := nameAskTimeout
		if i < len(seats) {
			patience, waiting = nameAskGap, waiting+1
			go func(seat wire.PeerInfo) { answers <- e.askSealer(seat, host) }(seats[i])
		}
		select {
		case ips := <-answers:
			if waiting--; len(ips) > 0 {
				return ips
			}
		case <-time.After(patience):
			if i >= len(seats) {
				return nil
			}
		}
	}
	return nil
}

func (e *env) askSealer(seat wire.PeerInfo, host string) []string {
	reply, err := wire.As[*wire.NameReply](e.Call(seat.ID, &wire.NameRequest{Host: host}))
	if err != nil {
		return nil
	}
	if IsLoopback(hostOf(seat)) || slices.ContainsFunc(dial.LastAnswer(hostOf(seat)), IsLoopback) {
		return reply.Addresses
	}
	// Some systems give a machine's own name a loopback address, which is of no use to another.
	return slices.DeleteFunc(reply.Addresses, IsLoopback)
}
