package reads

import (
	"bytes"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// A Root is an epoch's header with its signed form. It must not be changed.
type Root struct {
	verify.Header
	LogSize uint64 // of the checkpoint in Signed
	logHash tlog.Hash
	Signed  []byte
}

// parseRoot parses the signed root of epoch, or with wire.NoEpoch of any. It
// came from an authenticated sealer, so its signatures are left to clients.
func parseRoot(signed []byte, epoch uint64) (*Root, error) {
	parsed, err := verify.ParseSignedRoot(signed)
	if err != nil {
		return nil, err
	}
	return rootOf(parsed, signed, epoch)
}

func rootOf(parsed *verify.SignedRoot, signed []byte, epoch uint64) (*Root, error) {
	if epoch != wire.NoEpoch && parsed.Epoch != epoch {
		return nil, fmt.Errorf("got the root of epoch %d, want %d", parsed.Epoch, epoch)
	}
	// The copy lets the rest of the message go.
	return &Root{Header: parsed.Header, LogSize: parsed.Checkpoint.Size, logHash: parsed.Checkpoint.Hash, Signed: bytes.Clone(signed)}, nil
}

// learnRoot checks a Notice's root, and extends the log and the registry key by it.
func (s *Service) learnRoot(signed []byte, epoch uint64) (*Root, error) {
	key := s.key.Load()
	checked, err := key.CheckSignedRoot(signed)
	if err != nil {
		return nil, err
	}
	root, err := rootOf(checked, signed, epoch)
	if err != nil {
		return nil, err
	}
	if key, err = key.Follow(checked.Successions); err != nil {
		return nil, err
	}
	s.key.Store(key)
	s.tail.Add(checked)
	return root, nil
}

func (s *Service) keepRoot(root *Root) { s.oldRoots.put(root.Epoch, root, int64(len(root.Signed))+256) }

func (s *Service) askRoot(epoch uint64) (*Root, error) {
	reply, err := ask[*wire.RootReply](s, &wire.RootRequest{Epoch: epoch})
	if err != nil {
		return nil, err
	}
	root, err := parseRoot(reply.SignedRoot, epoch)
	if err != nil {
		return nil, httpwire.Errorf(httpwire.Unavailable, "a sealer's root: %v", err)
	}
	return root, nil
}

// Root returns the root of any epoch that was ever sealed.
func (s *Service) Root(epoch uint64) (*Root, error) {
	if state := s.view.Load().state(epoch); state != nil {
		return state.root, nil
	}
	if root, ok := s.oldRoots.get(epoch); ok {
		return root, nil
	}
	root, _, err := s.storedEpoch(epoch, func(*wire.SealedShard) bool { return false })
	if err != nil {
		root, err = s.askRoot(epoch)
	}
	if err == nil {
		s.keepRoot(root)
	}
	return root, err
}

// A consistency is kept because, just after a seal, every reader asks for the same one.
type consistency struct {
	oldSize, newSize uint64
	proof            []tlog.Hash
}

// Consistency proves that the root log at newSize extends the log at oldSize,
// where 1 <= oldSize <= newSize. The caller must not change the proof.
func (s *Service) Consistency(oldSize, newSize uint64) ([]tlog.Hash, error) {
	if oldSize == newSize {
		return nil, nil
	}
	if last := s.lastConsistency.Load(); last != nil && last.oldSize == oldSize && last.newSize == newSize {
		return last.proof, nil
	}
	proof, err := s.tail.Consistency(oldSize, newSize)
	if err != nil {
		proof, err = s.storedConsistency(oldSize, newSize)
	}
	if err == nil {
		s.lastConsistency.Store(&consistency{oldSize, newSize, proof})
		return proof, nil
	}
	reply, err := ask[*wire.RootReply](s, &wire.RootRequest{Epoch: newSize - 1, OldSize: oldSize, NewSize: newSize})
	if err != nil {
		return nil, err
	}
	return reply.Consistency, nil
}
