package rows

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/node/store/disk"
)

// A table that has given trouble is compacted, and so leaves its sectors. No compaction reads an overflow file, so this file copies those.

// renewOverflows copies the suspect overflow files, unless it has tried of late.
func (db *DB) renewOverflows() error {
	now := db.options.Now()
	if int64(now) < db.renewAt.Load() || !db.renewalDue.Swap(false) {
		return nil
	}
	for _, s := range db.Sets() {
		s.mu.RLock()
		overflows := slices.Clone(s.overflows)
		s.mu.RUnlock()
		for _, t := range overflows {
			if !t.suspect.Swap(false) {
				continue
			}
			db.renewAt.Store(int64(now + compactionRetry))
			if err := s.renew(t); err != nil {
				if db.suspect(t); !disk.IsFailedRead(err) {
					return err
				}
			}
		}
	}
	return nil
}

// renew puts a copy in the place of an overflow file. One that is damaged stays as it is, and a repair stores its rows again.
// A crash leaves both, which say the same.
func (s *Set) renew(old *table) error {
	data, err := s.readOverflow(old)
	if data == nil {
		return err
	}
	t := new(table)
	if err := codec.Decode(codec.Append(nil, old), t); err != nil {
		return err
	}
	f := compaction{db: s.db, compactionScratch: new(compactionScratch)}
	if f.begin(t); f.err != nil {
		return f.err
	}
	t.rank, t.blocks[0].at = old.rank, f.writer.Offset()
	f.writer.Write(data)
	f.publish(fmt.Sprintf(rankFormat, t.rank) + OverflowSuffix)
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.err != nil || !slices.Contains(s.overflows, old) {
		s.db.dir.Retire(t.file)
		return f.err
	}
	s.dropOverflows(func(t *table) bool { return t == old })
	s.addOverflow(t)
	return nil
}

// readOverflow returns the block of an overflow file, or nil if that has gone, or some row or value is damaged.
func (s *Set) readOverflow(t *table) ([]byte, error) {
	defer s.db.dir.Leave(s.db.dir.Visit())
	s.mu.RLock()
	kept := slices.Contains(s.overflows, t)
	if s.mu.RUnlock(); !kept {
		return nil, nil
	}
	b, reads := &t.blocks[0], disk.NewReadGroup()
	defer reads.Release()
	ticket := reads.Add(t.file, b.at, int(b.bytes()))
	if err := reads.Run(); err != nil {
		return nil, err
	}
	data := slices.Clone(reads.Bytes(ticket))
	if data == nil || !disk.Mend(data[:b.pastBytes], b.pastSum) {
		return nil, reads.Failure()
	}
	for rows, values := Row(data[:b.pastBytes]), data[b.pastBytes:]; len(rows) > 0; rows = rows[rows.Size():] {
		if !rows.sound(0) || rows.ValueBytes() > len(values) || !rows.Deleted() && sha256.Sum256(values[:rows.ValueBytes()]) != *rows.Hash() {
			return nil, nil
		}
		values = values[rows.ValueBytes():]
	}
	return data, nil
}
