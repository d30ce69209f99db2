package reads

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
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

func (r *Root) checkpoint() verify.Checkpoint {
	return verify.Checkpoint{Size: r.LogSize, Hash: r.logHash}
}

func rootOf(signed *verify.SignedRoot) *Root {
	return &Root{Header: signed.Header, LogSize: signed.Checkpoint.Size, logHash: signed.Checkpoint.Hash, Signed: signed.Bytes()}
}

// checkSigned checks the root of epoch, or with wire.NoEpoch of any, as a sealer makes it. Clients
// blame the node for what it passes on, so nothing is left in the result that no signature covers.
func (s *Service) checkSigned(data []byte, epoch uint64) (*verify.SignedRoot, error) {
	signed, err := s.key.Load().CheckSignedRoot(data)
	switch {
	case err != nil:
		return nil, err
	case epoch != wire.NoEpoch && signed.Epoch != epoch:
		return nil, fmt.Errorf("got the root of epoch %d, want %d", signed.Epoch, epoch)
	case signed.Checkpoint.Size != signed.Epoch+1:
		return nil, fmt.Errorf("the root of epoch %d is under a later checkpoint", signed.Epoch)
	}
	signed.Cosignatures = nil
	return signed, nil
}

func (s *Service) checkRoot(data []byte, epoch uint64) (*Root, error) {
	signed, err := s.checkSigned(data, epoch)
	if err != nil {
		return nil, err
	}
	return rootOf(signed), nil
}

// learnRoot checks a Notice's root, and extends the log and the registry key by it.
func (s *Service) learnRoot(data []byte, epoch uint64) (*Root, error) {
	signed, err := s.checkSigned(data, epoch)
	if err != nil {
		return nil, err
	}
	key, err := s.key.Load().Follow(signed.Successions)
	if err != nil {
		return nil, err
	}
	s.key.Store(key)
	s.tail.Add(signed)
	return rootOf(signed), nil
}

func (s *Service) keepRoot(root *Root) { s.oldRoots.put(root.Epoch, root, int64(len(root.Signed))+256) }

func (s *Service) askRoot(epoch uint64) (*Root, error) {
	reply, err := ask[*wire.RootReply](s, &wire.RootRequest{Epoch: epoch})
	if err != nil {
		return nil, err
	}
	root, err := s.checkRoot(reply.SignedRoot, epoch)
	if err != nil {
		return nil, errBadSealer("root", err)
	}
	return root, nil
}

// Root returns the root of any epoch that was ever sealed. If the epoch is no longer
// provable and no sealer answers, the root comes under the newest checkpoint.
func (s *Service) Root(epoch uint64) (*Root, error) {
	root, err := s.originalRoot(epoch)
	if err != nil {
		if logged, e := s.loggedRoot(epoch); e == nil {
			return logged, nil
		}
	}
	return root, err
}

// originalRoot returns a root under the checkpoint that ends with it.
func (s *Service) originalRoot(epoch uint64) (*Root, error) {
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
	proof, ok := s.recallConsistency(oldSize, newSize)
	if ok {
		return proof, nil
	}
	var err error
	if v := s.view.Load(); !v.empty() && newSize <= v.latest().root.LogSize {
		proof, err = readStoredLog(s, v.latest().root, func(log tlog.HashReader) ([]tlog.Hash, error) {
			return rootlog.ProveConsistency(oldSize, newSize, log)
		})
		ok = err == nil
	}
	if !ok {
		proof, err = s.askConsistency(oldSize, newSize)
	}
	if err != nil {
		return nil, err
	}
	s.lastConsistency.Store(&consistency{oldSize, newSize, proof})
	return proof, nil
}

// recallConsistency is Consistency from memory alone.
func (s *Service) recallConsistency(oldSize, newSize uint64) (_ []tlog.Hash, ok bool) {
	if oldSize == newSize {
		return nil, true
	}
	if last := s.lastConsistency.Load(); last != nil && last.oldSize == oldSize && last.newSize == newSize {
		return last.proof, true
	}
	proof, err := s.tail.Consistency(oldSize, newSize)
	if err == nil {
		s.lastConsistency.Store(&consistency{oldSize, newSize, proof})
	}
	return proof, err == nil
}

// askConsistency gets a proof from a sealer, and checks it between the two checkpoints.
func (s *Service) askConsistency(oldSize, newSize uint64) ([]tlog.Hash, error) {
	reply, err := ask[*wire.RootReply](s, &wire.RootRequest{Epoch: newSize - 1, OldSize: oldSize, NewSize: newSize})
	if err != nil {
		return nil, err
	}
	newer, err := s.checkRoot(reply.SignedRoot, newSize-1)
	if err != nil {
		return nil, errBadSealer("root", err)
	}
	var older verify.Checkpoint
	if root, err := s.originalRoot(oldSize - 1); err == nil {
		older = root.checkpoint()
	} else if older, err = rootlog.Head(oldSize, s.sealersLog(newer)); err != nil { // The signatures may be lost.
		return nil, errBadSealer("root log", err)
	}
	if err := verify.CheckConsistency(older, newer.checkpoint(), reply.Consistency); err != nil {
		return nil, errBadSealer("consistency proof", err)
	}
	return reply.Consistency, nil
}
