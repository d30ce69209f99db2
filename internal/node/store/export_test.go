package store

import (
	"github.com/shardroot/shardroot/internal/node/store/budget"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/pages"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
)

const Label = label

var IsStores = isStores

func (s *Store) Budget() *budget.Budget               { return s.budget }
func (s *Store) Cache(shard uint32) *pages.ShardCache { return s.memory.Shard(shard) }
func (s *Store) DB() *rows.DB                         { return s.db }
func (s *Store) Folder() *disk.Dir                    { return s.dir }
func (s *Store) Gather(v *Version) gather.Gatherer    { return s.disk.Source().Gather(v) }
func (s *Store) Set(shard uint32) *rows.Set           { return s.disk.Set(shard) }
func (s *Store) Edits() *seglog.Log                   { return s.edits }

func (s *Store) Epoch() uint64 {
	epoch, _ := s.disk.Window()
	return epoch
}

// PutRows stores rows that no batch has written.
func (s *Store) PutRows(shard uint32, changes []rows.Change) error {
	return s.db.Put([]rows.Run{{Set: s.Set(shard), Changes: changes}})
}
