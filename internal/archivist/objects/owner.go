package objects

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/verify"
)

// CheckOwner refuses a store that has another registry's backup under key's id, and none of its own. Registries from
// one ceremony have one id, and each one's archives would delete the other's objects as damaged.
func CheckOwner(ctx context.Context, store bucket.Store, key *verify.RegistryKey) (other error) {
	logs, _, err := Logs(ctx, store, key.ID())
	if err != nil {
		return err
	}
	for _, log := range logs {
		shelves, err := Shelves(ctx, store, Log{Registry: key.ID(), Number: log})
		if err != nil {
			return err
		}
		for _, shelf := range shelves {
			switch _, err := shelf.Charter(ctx, key); {
			case err == nil:
				return nil
			case errors.Is(err, wire.ErrOtherCharter):
				other = fmt.Errorf("%v/%s has the backup of another registry with the same opening key, which this one's archives would delete: "+
					"name another prefix", store, registryPrefix(key.ID()))
			case !errors.Is(err, ErrDamaged) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, bucket.ErrUnreadable):
				return err
			}
		}
	}
	return other
}
