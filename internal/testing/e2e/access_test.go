package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/transport"
)

func (c *Cluster) credential(t *testing.T, keyPair []byte) *pki.Credential {
	t.Helper()
	credential, err := pki.NewCredential([]byte(c.Nodes[0].Folder.Authority), keyPair)
	Check(t, err)
	return credential
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	Check(t, err)
	return data
}

func mint(t *testing.T, authority *pki.Authority, id pki.Identity) []byte {
	t.Helper()
	pair, err := authority.Issue(id, pki.DefaultLifetime)
	Check(t, err)
	return pair.PEM()
}

func TestOnlyAnOperatorChangesTheRegistry(t *testing.T) {
	t.Parallel()
	c := Start(t)
	foreign, err := pki.NewAuthority()
	Check(t, err)
	stranger, err := pki.ParseAuthority(foreign.PEM())
	Check(t, err)
	operator := pki.Identity{Role: pki.Operator, Name: "founder"}
	visit := func(sealer *devcluster.Process, keyPair []byte, request wire.Message) error {
		config := pki.KnownServer(nil, sealer.Folder.Self.Key)
		if keyPair != nil {
			cert, err := tls.X509KeyPair(keyPair, keyPair)
			Check(t, err)
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &cert, nil }
		}
		_, err := transport.Visit(t.Context(), sealer.Folder.Self.Addr, config, request)
		return err
	}
	pin := &wire.Amendment{Pin: []uint64{1}}
	for name, keyPair := range map[string][]byte{
		"no certificate":               nil,
		"another registry's operator":  mint(t, stranger, operator),
		"a publisher":                  readFile(t, filepath.Join(c.RegistryDir(), registry.PublisherFile)),
		"a node":                       readFile(t, c.Nodes[0].Folder.Path(registry.IdentityFile)),
		"a sealer":                     readFile(t, c.Sealers[0].Folder.Path(registry.IdentityFile)),
		"an operator made by a sealer": mint(t, readAuthority(t, c.Sealers[0].Folder.Path(registry.DeputyFile)), operator),
	} {
		requests := []wire.Message{
			pin, &wire.Amendment{Drain: wire.Node(1)}, &wire.Amendment{Revoke: []wire.Hash{operator.Fingerprint()}},
			&wire.Amendment{Invite: &wire.Invite{}}, &wire.RosterRequest{}, &wire.JoinRequest{}, &wire.TableRequest{}, &wire.ManifestRequest{},
		}
		if name != "a node" && name != "a sealer" {
			requests = append(requests, &wire.RenewRequest{})
		}
		for _, sealer := range c.Sealers {
			for _, request := range requests {
				if visit(sealer, keyPair, request) == nil {
					t.Errorf("%s answered a %T from %s", sealer.Name, request, name)
				}
			}
		}
	}
	c.Run(t, "", "pin").want(t, 0, "no epoch is pinned")
	if members(t, c.ConfigPath())["node-1"].Draining {
		t.Error("node-1 is draining")
	}

	credential := readFile(t, filepath.Join(c.Dir, registry.OperatorFile))
	for _, sealer := range c.Sealers {
		Check(t, visit(sealer, credential, pin))
	}
	if visit(c.Nodes[0], credential, pin) == nil {
		t.Error("a node took a visit")
	}
	if visit(c.Sealers[0], credential, &wire.Amendment{Nodes: []wire.PeerInfo{{ID: 1}}}) == nil {
		t.Error("a node's key was changed without an invitation")
	}
	c.Run(t, "", "members", "--operator", filepath.Join(c.RegistryDir(), registry.PublisherFile)).want(t, 1, "not of an operator")
}

// A standIn speaks on the peer ports with a credential that the test chooses.
type standIn struct {
	*transport.Transport
	boot atomic.Pointer[wire.BootIs]
}

func (c *Cluster) standIn(t *testing.T, keyPair []byte) *standIn {
	s := new(standIn)
	s.boot.Store(&wire.BootIs{})
	s.Transport = transport.New(t.Context(), transport.Config{Credential: c.credential(t, keyPair), Handler: s, Log: slog.New(slog.DiscardHandler)})
	for _, p := range c.Processes() {
		s.Learn([]wire.PeerInfo{p.Folder.Self})
	}
	return s
}

func (s *standIn) PeerDown(wire.Peer) {}

func (s *standIn) Answer(wire.Peer, wire.Message) (wire.Message, error) {
	return nil, errors.ErrUnsupported
}

func (s *standIn) Receive(_ wire.Peer, m wire.Message, _ int) {
	if boot, ok := m.(*wire.BootIs); ok {
		s.boot.Store(boot)
	}
}

// answeredBy returns the processes that give s the manifest, which every peer may have.
func (s *standIn) answeredBy(processes []*devcluster.Process) (names []string) {
	for _, p := range processes {
		if _, err := s.Call(p.Folder.Self.ID, &wire.ManifestRequest{}); err == nil {
			names = append(names, p.Name)
		}
	}
	return names
}

func TestARemovedNodeAndAForgedKeyAreRefused(t *testing.T) {
	t.Parallel()
	c := Start(t)
	records := seal(t, c.Client, 0, 200)
	removed, rest := c.Nodes[0], c.Processes()[1:]
	old := c.standIn(t, readFile(t, removed.Folder.Path(registry.IdentityFile)))
	if got := old.answeredBy(rest); len(got) != len(rest) {
		t.Fatalf("before its removal only %v answer the node", got)
	}
	// Whoever has a retired sealer's disk can certify any name, for a key of its own.
	deputy := readAuthority(t, c.Sealers[0].Folder.Path(registry.DeputyFile))
	for peer, askers := range map[wire.Peer][]*devcluster.Process{wire.Node(2): c.Sealers, wire.Sealer(2): rest, wire.Sealer(9): rest} {
		if got := c.standIn(t, mint(t, deputy, pki.PeerIdentity(peer))).answeredBy(askers); got != nil {
			t.Errorf("%v answer %v under another key", got, peer)
		}
	}

	c.Nodes[1].Kill()
	Eventually(t, func() error {
		status, err := c.Nodes[2].Status(t.Context())
		if err == nil && status.ShardsUnderReplicated == 0 {
			err = errors.New("the death is not yet noticed")
		}
		return err
	})
	var holders []*devcluster.Process
	for _, w := range records {
		if _, holders = c.Holders(t, w.Key); slices.Contains(holders, c.Nodes[1]) {
			break
		}
	}
	needed := holders[slices.IndexFunc(holders, func(p *devcluster.Process) bool { return p != c.Nodes[1] })]
	c.Run(t, "", "remove", "--force", needed.Name).want(t, exitRefused, "two healthy replicas")
	c.Restart(t, c.Nodes[1])

	Eventually(t, func() error {
		if out := c.Run(t, "", "remove", "--force", removed.Name); out.Code != 0 {
			return errors.New(out.Stderr)
		}
		return nil
	})
	Eventually(t, func() error {
		if got := old.answeredBy(rest); got != nil {
			return fmt.Errorf("%v answer the removed node", got)
		}
		if removed.Running() || !strings.Contains(removed.LogTail(), "was removed") {
			return errors.New("the removed node has not stopped and said why")
		}
		status, err := c.Nodes[1].Status(t.Context())
		if err == nil && status.ShardsUnderReplicated > 0 {
			err = fmt.Errorf("%d shards lack a replica", status.ShardsUnderReplicated)
		}
		return err
	})
	Run(t, "", "renew", c.Spec.MachineDir(c.RegistryDir(), 0)).want(t, exitRefused, "revoked")
	for _, w := range append(records, seal(t, c.Client, 200, 400)...) {
		Check(t, prove(t, c.Client, w))
	}
}

// TestNodesSpeakOnlyForTheirOwnShards has two nodes agree on a made-up state for
// two shards. It is sealed for the one that they hold, which shows that nothing
// but membership protects the other.
func TestNodesSpeakOnlyForTheirOwnShards(t *testing.T) {
	t.Parallel()
	c := Start(t)
	home := c.Sealers[0].Folder
	asker := c.standIn(t, readFile(t, c.Nodes[0].Folder.Path(registry.IdentityFile)))
	shards := func() (epoch uint64, _ []wire.SealedShard) {
		epoch = newestEpoch(t, c.Client)
		var reply *wire.EpochReply
		Eventually(t, func() (err error) {
			reply, err = wire.As[*wire.EpochReply](asker.Call(home.Self.ID, &wire.EpochRequest{Epoch: epoch, All: true}))
			return err
		})
		return epoch, reply.Shards
	}
	awaitEpoch(t, c.Client, newestEpoch(t, c.Client)+1)
	_, before := shards()
	own, foreign := -1, -1
	var liars []*devcluster.Process
	for i := 0; i < len(before) && own < 0; i++ {
		foreign, liars = i, slices.DeleteFunc(slices.Clone(c.Nodes), func(p *devcluster.Process) bool { return before[i].Follows(p.Folder.Self.ID) })
		own = slices.IndexFunc(before, func(s wire.SealedShard) bool {
			return s.Follows(liars[0].Folder.Self.ID) && s.Follows(liars[1].Folder.Self.ID)
		})
	}
	if own < 0 {
		t.Fatal("no two nodes share one shard and both lack another")
	}

	manifest, err := setup.ReadManifest(vfs.Default, home.Path(registry.KeyDir))
	Check(t, err)
	forged := map[int]wire.Commitment{}
	for _, i := range []int{own, foreign} {
		slice, err := setup.NewFolder(vfs.Default, home.Path(registry.KeyDir), manifest, nil).Slice(before[i].Shard)
		Check(t, err)
		change := commitment.Change{Slot: 1}
		change.Value.SetUint64(7)
		prover := commitment.NewProver(slice, commitment.NewBudget(math.MaxInt32))
		reports, err := commitment.Prepare([]commitment.Job{{Prover: prover, Values: commitment.Vector{}.With([]commitment.Change{change})}})
		Check(t, err)
		forged[i] = wire.Commitment(reports[0])
	}
	const boot, furtherEpochs = 42, 6
	var voices []*standIn
	for _, p := range liars {
		p.Kill()
		voices = append(voices, c.standIn(t, readFile(t, p.Folder.Path(registry.IdentityFile))))
	}
	until := uint64(math.MaxUint64)
	Eventually(t, func() error {
		epoch, now := shards()
		report := &wire.Report{Boot: boot, Epoch: epoch}
		for i, lie := range forged {
			s := &now[i]
			if !slices.ContainsFunc(liars, func(p *devcluster.Process) bool { return p.Folder.Self.ID == s.Primary }) || s.PrimaryBoot != boot {
				report.Complaints = append(report.Complaints, wire.Complaint{Shard: s.Shard, Generation: s.Generation, Able: true, Holds: s.Cut})
			}
			report.Attestations = append(report.Attestations, wire.Attestation{
				Shard: s.Shard, Generation: s.Generation, Base: s.Cut, Head: wire.Position{Seq: s.Cut.Seq + 1}, Commitment: lie,
			})
		}
		for _, voice := range voices {
			if current := voice.boot.Load().Boot; current != boot {
				voice.Send(home.Self.ID, &wire.Hello{Boot: boot, Replaces: current})
			} else {
				voice.Send(home.Self.ID, report)
			}
		}
		if s := now[foreign]; s.Data != before[foreign].Data || s.PrimaryBoot == boot {
			t.Fatalf("%s and %s changed shard %d, which they do not hold", liars[0].Name, liars[1].Name, s.Shard)
		}
		if now[own].Data == forged[own].Data {
			until = min(until, epoch+furtherEpochs)
		}
		if epoch < until {
			return fmt.Errorf("at epoch %d; shard %d has generation %d", epoch, now[own].Shard, now[own].Generation)
		}
		return nil
	})
}
