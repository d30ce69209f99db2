package steps

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/signing"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// Answer gives the signed list of steps back, without which a client of release 3a833e14 must read every header to
// search by time. state is the newest that the sealer has shown. It blocks while it asks others for their signatures.
func Answer(env machine.Env, signer signing.Signer, state *ledger.State, others []wire.Peer, r *wire.StepsBackRequest) (*wire.StepsBack, error) {
	if r.Through != 0 {
		return sign(signer, state, r.Through)
	}
	// The others may not show the newest epoch yet.
	reply, err := sign(signer, state, max(2, state.Epoch)-1)
	if err != nil {
		return nil, err
	}
	majority := len(signer.Key().Sealers(reply.Through))/2 + 1
	for i := 0; i < len(others) && len(reply.Signatures) < majority; i++ {
		other, err := wire.As[*wire.StepsBack](env.Call(others[i], &wire.StepsBackRequest{Through: reply.Through}))
		if err == nil && slices.Equal(other.Epochs, reply.Epochs) {
			reply.Signatures = append(reply.Signatures, other.Signatures...)
		}
	}
	if len(reply.Signatures) < majority {
		return nil, wire.Failf(wire.Unavailable, "too few sealers can sign where the roots' times have stepped back")
	}
	return reply, nil
}

func sign(signer signing.Signer, state *ledger.State, through uint64) (*wire.StepsBack, error) {
	if through > state.Epoch {
		return nil, wire.Failf(wire.TooNew, "epoch %d is not sealed; the newest is %d", through, state.Epoch)
	} else if state.StepsFrom != 0 || state.Format < release.Six {
		return nil, wire.Failf(wire.Unavailable, "the steps of the clocks are not listed back to the first epoch")
	}
	list := rootlog.StepsBack{Through: through}
	for _, step := range state.Steps {
		if step.Epoch <= through && step.After.Before(step.Before) {
			list.Epochs = append(list.Epochs, step.Epoch)
		}
	}
	signature, err := list.Sign(signer.Key(), signer.Private)
	if err != nil {
		return nil, wire.Failf(wire.Unavailable, "this sealer did not seal epoch %d", through)
	}
	return &wire.StepsBack{Through: through, Epochs: list.Epochs, Signatures: []wire.Signature{wire.Signature(signature)}}, nil
}
