package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

// Probe makes each kind of request, with an object of its own that it deletes. It fails if the store cannot hold a backup.
// Conditional puts are not among them, since a server may lack those.
func Probe(ctx context.Context, s Store) error {
	name := "probe-" + rand.Text()
	if _, err := s.List(ctx, ""); err != nil {
		return err
	}
	if _, err := Get(ctx, s, name, 0); MayPass(err) {
		return err
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%v does not say when an object is missing", s)
	}
	if err := s.Put(ctx, name, strings.NewReader(name)); err != nil {
		return err
	}
	return cmp.Or(probeWith(ctx, s, name), s.Delete(ctx, name))
}

// probeWith is given an object that holds its own name.
func probeWith(ctx context.Context, s Store, name string) error {
	data, err := Get(ctx, s, name, int64(len(name)))
	if !MayPass(err) && string(data) != name { // It may have been damaged only on its way.
		data, err = Get(ctx, s, name, int64(len(name)))
	}
	if MayPass(err) {
		return err
	} else if string(data) != name {
		return fmt.Errorf("%v does not give back what it is given", s)
	}
	entries, err := s.List(ctx, "")
	if err == nil && !slices.ContainsFunc(entries, func(e Entry) bool { return e.Name == name }) {
		return fmt.Errorf("%v does not list an object that it has just stored", s)
	}
	return err
}
