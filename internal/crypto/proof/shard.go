package proof

import (
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
)

// AppendShard appends a shard's opening of the top levels to dst. One such proof
// shows nothing (condition 9). Two, under two roots, show that the shard is the
// same in both.
func AppendShard(dst []byte, topA []scheme.Point, topB scheme.Point) []byte {
	top := Compress(scheme.Opening{A: topA, B: topB})
	return codec.Append(dst, walkShard(&top, len(topA)))
}

// ParseShard parses the output of AppendShard.
func ParseShard(data []byte, shape scheme.Shape) (Opening, error) {
	var top Opening
	err := decode(data, walkShard(&top, len(shape.Top)))
	return top, err
}

func walkShard(top *Opening, levels int) codec.Func {
	return func(c *codec.C) {
		c.Version(formatShard)
		top.walk(c, levels, nil)
	}
}
