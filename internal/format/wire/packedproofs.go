package wire

import (
	"encoding/binary"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// PackedProofs are the proofs of one batch on their way to its backups. The primary packs them
// once, and a backup unpacks them only for the moment of its check.
type PackedProofs struct {
	Runs []ProofRun
	// Steps has for each proof its index in two bytes, how many bytes end its path as they did the
	// one before, how many others it has, and those.
	Steps []byte
}

// A ProofRun says that the next Count proofs are of one group.
type ProofRun struct {
	Group *Group
	Count uint32
}

const stepHeadBytes = 4

// Pack packs proofs, whose paths are no longer than a group is deep.
func Pack(proofs []WriteProof) PackedProofs {
	return PackFunc(len(proofs), func(i int) *WriteProof { return &proofs[i] })
}

var stepRooms spare.List[[]byte]

// PackFunc is Pack for count proofs that lie apart.
func PackFunc(count int, proof func(i int) *WriteProof) PackedProofs {
	room := stepRooms.Get()
	defer stepRooms.Put(room)
	var runRoom [64]ProofRun
	steps, runs, previous := (*room)[:0], runRoom[:0], []byte(nil)
	for i := range count {
		p := proof(i)
		if len(runs) == 0 || runs[len(runs)-1].Group != p.Group {
			runs, previous = append(runs, ProofRun{Group: p.Group}), nil
		}
		runs[len(runs)-1].Count++
		own := len(p.Path)
		for len(previous) == len(p.Path) && own >= GroupHashBytes &&
			[GroupHashBytes]byte(p.Path[own-GroupHashBytes:]) == [GroupHashBytes]byte(previous[own-GroupHashBytes:]) {
			own -= GroupHashBytes
		}
		steps = append(binary.BigEndian.AppendUint16(steps, p.Index), byte(len(p.Path)-own), byte(own))
		steps, previous = append(steps, p.Path[:own]...), p.Path
	}
	*room = steps
	return PackedProofs{append([]ProofRun(nil), runs...), append([]byte(nil), steps...)}
}

// Unpack sets count proofs, and reports whether p is exactly so many. It appends their paths to room.
func (p *PackedProofs) Unpack(room *[]byte, count int, proof func(i int) *WriteProof) bool {
	steps, paths, previous, i := p.Steps, *room, []byte(nil), 0
	for _, run := range p.Runs {
		for range run.Count {
			if i == count || len(steps) < stepHeadBytes {
				return false
			}
			index, kept, own, start := binary.BigEndian.Uint16(steps), int(steps[2]), int(steps[3]), len(paths)
			if steps = steps[stepHeadBytes:]; kept > len(previous) || own > len(steps) || kept+own > maxPathBytes {
				return false
			}
			if start+own+kept > cap(paths) { // The earlier paths stay where they are.
				paths, start = make([]byte, 0, 2*cap(paths)+(count-i)*(own+kept)), 0
			}
			paths = append(append(paths, steps[:own]...), previous[len(previous)-kept:]...)
			steps, previous = steps[own:], paths[start:len(paths):len(paths)]
			*proof(i), i = WriteProof{run.Group, index, previous}, i+1
		}
	}
	*room = paths
	return i == count && len(steps) == 0
}

// WalkPacked walks the proofs of the message's next batch.
func (pc *ProofCodec) WalkPacked(c *codec.C, p *PackedProofs) {
	codec.Each(c, &p.Runs, func(c *codec.C, run *ProofRun) {
		pc.walkGroup(c, &run.Group)
		codec.Uint(c, &run.Count)
	})
	c.Bytes(&p.Steps)
}
