package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/transport"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file asks the sealers whether a machine can go.

func refusedAs(code wire.FailureCode, err error) (reason string, ok bool) {
	if failure, answered := errors.AsType[*wire.Failure](err); answered && failure.Code == code {
		return failure.Detail, true
	}
	return "", false
}

// NextMayGo returns why some failure domain other than that of p cannot be stopped now. If
// each can, it returns the epoch of the oldest report that this rests on.
func NextMayGo(ctx context.Context, p *registry.Process) (epoch uint64, _ error) {
	credential, err := credentialOf(p)
	if err != nil {
		return 0, err
	}
	var doors []transport.Door
	for _, sealer := range p.Settings.Sealers {
		doors = append(doors, transport.Door{Addr: sealer.Addr, TLS: byKey(credential)(sealer)})
	}
	var silence, answer error
	for len(doors) > 0 {
		i, reply, err := transport.VisitFirst(ctx, doors, &wire.ReadinessRequest{})
		doors = slices.Concat(doors[i+1:], doors[:i])
		done, err := wire.As[*wire.Done](reply, err)
		switch failure, answered := errors.AsType[*wire.Failure](err); {
		case err == nil:
			return done.Epoch, nil
		case !answered:
			silence = fmt.Errorf("no sealer answers: %w", err)
		case failure.Code == wire.Waiting:
			return 0, errors.New(failure.Detail)
		default:
			answer = err
		}
	}
	return 0, cmp.Or(answer, silence)
}

// Window asks another sealer, for the sealer p, which epochs are provable.
func Window(ctx context.Context, p *registry.Process, other wire.PeerInfo) (*wire.Window, error) {
	credential, err := credentialOf(p)
	if err != nil {
		return nil, err
	}
	return wire.As[*wire.Window](transport.Visit(ctx, other.Addr, byKey(credential)(other), &wire.WindowRequest{}))
}

// AwaitDrained waits until a draining node has no duty left. Meanwhile it reports what the node
// still holds, with the registry's pins, and after that what else it is needed for.
func (o *Operator) AwaitDrained(ctx context.Context, node wire.Peer, holds func(wire.Member, []wire.Pin), needed func(reason string)) error {
	for ; ctx.Err() == nil; wait.For(ctx, drainPoll) {
		roster, err := o.Roster(ctx, node)
		switch {
		case err != nil:
			return err
		case len(roster.Nodes) != 1 || !roster.Nodes[0].Draining:
			return fmt.Errorf("%v is no longer draining", node)
		case roster.Nodes[0].Follows+roster.Nodes[0].Leaving > 0:
			holds(roster.Nodes[0], roster.Pins)
			continue
		}
		_, err = ask[*wire.Done](ctx, o, &wire.ExpendableRequest{Node: node})
		reason, waits := refusedAs(wire.Waiting, err)
		if !waits {
			return err
		}
		needed(reason)
	}
	return ctx.Err()
}

// Remove takes a node or an archive out for good. It waits for as long as other archives
// are reading their copies, and reports that.
func (o *Operator) Remove(ctx context.Context, p wire.Peer, force bool, waiting func(reason string)) error {
	asked, err := o.Roster(ctx, 0)
	for err == nil {
		_, err = o.Amend(ctx, wire.Amendment{Remove: p, Force: force, Unchecked: asked.Epoch + 1})
		reason, waits := refusedAs(wire.Waiting, err)
		if !waits {
			break
		}
		waiting(reason)
		err = ctx.Err()
	}
	return err
}
