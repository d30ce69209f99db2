package ledger

import (
	"fmt"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// Try returns a copy of the ledger, with encoded entries applied until it is done.
func (l *Ledger) Try(entries [][]byte, done func(*State) bool) (*Ledger, error) {
	trial, err := Restore(l.params, codec.Append(nil, &l.State))
	if err != nil {
		return nil, err
	}
	for ; len(entries) > 0 && !done(&trial.State); entries = entries[1:] {
		var entry Entry
		if err := codec.Decode(entries[0], &entry); err != nil {
			return nil, fmt.Errorf("ledger: %w", err)
		}
		trial.Apply(&entry)
	}
	return trial, nil
}
