package wire

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file names the transactions that the leading sealer has no time for (T11).

// A Shed is a share of some transactions, in parts of ShedParts, that is refused. It goes by
// their fingerprints, so all shards refuse the same ones, and the others stay whole.
type Shed uint16

// ShedParts is what a Shed of everything would be.
const ShedParts = 1 << 16

// Has reports whether a transaction is among them.
func (s Shed) Has(f Fingerprint) bool { return Shed(binary.BigEndian.Uint16(f[len(f)-2:])) < s }

// A Queue has the senders whose transactions are shed together. There are few enough for a list of all to be short.
type Queue uint16

// Queues is how many there are.
const Queues = 1 << 10

// QueueOf returns that of a WaitingPart's Sender.
func QueueOf(sender uint64) Queue { return Queue(sender % Queues) }

// A QueueShed is what is refused of one queue.
type QueueShed struct {
	Queue Queue
	Share Shed
	// Salt, unless zero, changes which fingerprints are in the share. It is under SaltLimit.
	Salt uint32
}

// SaltLimit leaves two bits of a word for its kind.
const SaltLimit = 1 << 30

// Sheds ascend by their queues. Nothing is refused of any other.
type Sheds []QueueShed

// Has reports whether a sender's transaction is refused.
func (s Sheds) Has(sender uint64, f Fingerprint) bool {
	i, ok := slices.BinarySearchFunc(s, QueueOf(sender), func(q QueueShed, queue Queue) int { return cmp.Compare(q.Queue, queue) })
	if !ok || s[i].Salt == 0 {
		return ok && s[i].Share.Has(f)
	}
	const spread = 0x9e3779b97f4a7c15
	return Shed(binary.BigEndian.Uint64(f[len(f)-8:])*(uint64(s[i].Salt)*spread|1)>>48) < s[i].Share
}

// Sheds travel at the end of a list of shards, as numbers that no shard has. A release that knows nothing of them passes over those.
const shareWord, saltWord = 2 << 30, 3 << 30

func walkShardsAndSheds(c *codec.C, shards *[]uint32, sheds *Sheds) {
	words := slices.Clip(*shards)
	for _, s := range *sheds {
		if words = append(words, shareWord|uint32(s.Queue)<<16|uint32(s.Share)); s.Salt != 0 {
			words = append(words, saltWord|s.Salt)
		}
	}
	if codec.Each(c, &words, codec.Uint[uint32]); !c.Decoding() {
		return
	}
	*shards, *sheds = nil, nil
	for _, word := range words {
		last, queue := len(*sheds)-1, Queue(word%SaltLimit>>16)
		switch {
		case word < shareWord && last < 0:
			*shards = append(*shards, word)
		case word >= shareWord && word < saltWord && (last < 0 || (*sheds)[last].Queue < queue):
			*sheds = append(*sheds, QueueShed{Queue: queue, Share: Shed(word)})
		case word > saltWord && last >= 0 && (*sheds)[last].Salt == 0:
			(*sheds)[last].Salt = word % SaltLimit
		default:
			c.Fail("the shares that are shed are out of order")
			return
		}
	}
}
