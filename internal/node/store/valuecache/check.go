package valuecache

import (
	"crypto/sha256"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

const checkedAtOnce = 128

// A valueCheck is the memory of one DropWrong.
type valueCheck struct {
	sums     [checkedAtOnce][sha256.Size]byte
	messages [checkedAtOnce]page.Message
}

var valueChecks spare.List[valueCheck]

// DropWrong replaces with nil the values that are not those of their records. It hashes them side by side.
func DropWrong(values [][]byte, records []page.Record) {
	check := valueChecks.Get()
	defer valueChecks.Put(check)
	for some := range slices.Chunk(values, checkedAtOnce) {
		messages := check.messages[:0]
		for i, value := range some {
			if value != nil {
				messages = append(messages, page.Message{Data: value, Sum: &check.sums[i]})
			}
		}
		page.SumAll(messages)
		clear(messages)
		for i := range some {
			if check.sums[i] != records[i].ValueHash {
				some[i] = nil
			}
		}
		records = records[len(some):]
	}
}
