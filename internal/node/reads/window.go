package reads

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/node/cache"
)

// This file remembers the window (R16) in little memory. Only the last few
// epochs hold Versions. An older one is packed into bytes, and one that no
// longer fits the budget, or precedes this boot, is read from the disk.

// recentEpochs is how many epochs stay unpacked.
const recentEpochs = 3

// An epochState is one epoch as the node's Notice showed it. It has cuts while
// it is recent and packed afterwards.
type epochState struct {
	root   *Root
	tops   *topsCheck
	layout layout
	cuts   []cut  // one for each span
	packed []byte // for each span: seq, then data, B and the A's
	// cached has the cuts of the shards that the node cached then.
	cached []cache.Cut
}

const wholePointBytes, compressedPointBytes = bn254.SizeOfG1AffineUncompressed, bn254.SizeOfG1AffineCompressed

func (e *epochState) packedCut(i int) []byte {
	size := len(e.packed) / len(e.layout)
	return e.packed[i*size:][:size]
}

func (s *Service) mostWindowBytes() int64 { return s.cfg.MemoryBytes / 16 * windowShare }

// pack compresses the points only if the window needs that to fit well, since each reader
// must then take their square roots.
func (s *Service) pack(state *epochState) *epochState {
	sizeWith := func(pointBytes int) int { return len(state.cuts) * (8 + pointBytes*(2+len(s.params.Top))) }
	size := sizeWith(wholePointBytes)
	whole := int64(size)*int64(s.cfg.Settings.EpochsFor(s.cfg.Settings.WindowEpochs)) <= s.mostWindowBytes()/2
	if !whole {
		size = sizeWith(compressedPointBytes)
	}
	packed := make([]byte, 0, size)
	add := func(p *commitment.Point) {
		if whole {
			packed = append(packed, new(p.RawBytes())[:]...)
		} else {
			packed = append(packed, new(p.Bytes())[:]...)
		}
	}
	for i := range state.cuts {
		c := &state.cuts[i]
		packed = binary.BigEndian.AppendUint64(packed, c.seq)
		add(&c.data)
		add(&c.top.B)
		for j := range c.top.A {
			add(&c.top.A[j])
		}
	}
	return &epochState{root: state.root, tops: state.tops, layout: state.layout, packed: packed, cached: state.cached}
}

// AtHand reports whether a read of key at epoch will probably be quick: whether it needs
// no sealer, and no terms derived.
func (s *Service) AtHand(epoch uint64, key []byte) bool {
	state, i := s.view.Load().spanOf(epoch, key)
	if i < 0 {
		return s.cachedAtHand(epoch, key)
	}
	prover := s.cfg.Replica(state.layout[i].shard)
	return prover != nil && prover.Holds(state.seqOf(i))
}

// spanOf returns an epoch, and the place in its layout of key's cut. That is -1 if v lacks the cut.
func (v *view) spanOf(epoch uint64, key []byte) (*epochState, int) {
	state := v.state(epoch)
	if state == nil || state.tops.failed.Load() {
		return nil, -1
	}
	return state, state.layout.find(key)
}

func (e *epochState) seqOf(i int) uint64 {
	if e.cuts != nil {
		return e.cuts[i].seq
	}
	return binary.BigEndian.Uint64(e.packedCut(i))
}

func (s *Service) unpack(state *epochState, i int, h *holding) (*cut, error) {
	packed, points := state.packedCut(i), make([]commitment.Point, 2+len(s.params.Top))
	if !decodePoints(points, packed[8:]) {
		return nil, fmt.Errorf("the record of epoch %d is damaged", state.root.Epoch)
	}
	return &cut{
		shardRange: state.layout[i], epoch: state.root.Epoch, holding: h, seq: binary.BigEndian.Uint64(packed),
		data: points[0], top: commitment.Opening{B: points[1], A: points[2:]},
	}, nil
}

// decodePoints fills points from their encodings, whole or compressed, and reports whether all are on the curve.
func decodePoints(points []commitment.Point, data []byte) bool {
	if len(data) == len(points)*wholePointBytes {
		for j := range points {
			if n, err := points[j].SetBytes(data[j*wholePointBytes:][:wholePointBytes]); err != nil || n != wholePointBytes {
				return false
			}
		}
		return true
	}
	encoded := make([]curve.Compressed, len(points))
	for j := range encoded {
		encoded[j] = curve.Compressed(data[j*compressedPointBytes:])
	}
	return curve.Decompress(points, encoded)
}

// remember gives v the newest epoch, and as many earlier ones as the window and
// the budget allow.
func (s *Service) remember(v *view, earlier []*epochState, newest *epochState) {
	const rootOverheadBytes, spanOverheadBytes = 256, 96
	v.epochs = append(make([]*epochState, 0, len(earlier)+1), newest)
	for _, state := range slices.Backward(earlier) {
		if len(v.epochs) >= recentEpochs {
			if state.cuts != nil {
				state = s.pack(state)
			}
			size := len(state.packed) + len(state.root.Signed) + rootOverheadBytes + cutBytes*len(state.cached)
			if after := v.epochs[len(v.epochs)-1].layout; len(state.layout) > 0 && (len(after) == 0 || &after[0] != &state.layout[0]) {
				size += len(state.layout) * spanOverheadBytes
			}
			if v.windowBytes+int64(size) > s.mostWindowBytes() {
				break
			}
			v.windowBytes += int64(size)
		}
		if state.root.Epoch < v.windowStart {
			break
		}
		v.epochs = append(v.epochs, state)
	}
	slices.Reverse(v.epochs)
}

// provable returns nil if epoch is the newest, one of the window's before it, or pinned.
func (s *Service) provable(v *view, epoch uint64) error {
	switch {
	case v.empty() || epoch > v.epoch:
		return futureEpoch(epoch)
	case epoch < v.windowStart && !slices.Contains(v.pins, epoch):
		return httpwire.Errorf(httpwire.OutsideWindow, "epoch %d has left the window, which starts at %d", epoch, v.windowStart)
	}
	return nil
}
