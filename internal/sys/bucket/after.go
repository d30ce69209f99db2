package bucket

import (
	"context"
	"slices"
)

// ListAfter is a Store's List for the names that sort after one.
func ListAfter(ctx context.Context, s Store, folder, after string) ([]Entry, error) {
	entries, err := s.List(ctx, folder)
	return slices.DeleteFunc(entries, func(e Entry) bool { return e.Name <= after }), err
}
