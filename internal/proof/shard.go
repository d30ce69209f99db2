package proof

import (
	"github.com/shardroot/shardroot/internal/codec"
	"github.com/shardroot/shardroot/internal/scheme"
)

// AppendShard appends a shard's opening of the top levels to dst. One such proof
// shows nothing (condition 9). Two, under two roots, show that the shard is the
// same in both.
func AppendShard(dst []byte, topA []scheme.Point, topB scheme.Point) []byte {
	return codec.Append(dst, walkShard(&scheme.Opening{A: topA, B: topB}, len(topA)))
}

// ParseShard parses the output of AppendShard.
func ParseShard(data []byte, shape scheme.Shape) (scheme.Opening, error) {
	var top scheme.Opening
	err := decode(data, walkShard(&top, len(shape.Top)))
	return top, err
}

func walkShard(top *scheme.Opening, levels int) walker {
	return func(c *codec.C) {
		c.Version(formatShard)
		walkOpening(c, top, levels, nil)
	}
}
