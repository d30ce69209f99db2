package client_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// configPath is the config of the registry that the examples use.
var configPath string

// outside stands in for a test, since examples have none.
type outside struct {
	testing.TB
	cleanups []func()
}

func (*outside) Helper()                      {}
func (*outside) Fatal(args ...any)            { panic(args) }
func (*outside) Errorf(text string, _ ...any) { panic(text) }
func (o *outside) Cleanup(f func())           { o.cleanups = append(o.cleanups, f) }

func TestMain(m *testing.M) {
	dir := must(os.MkdirTemp("", "shardroot-client-"))
	defer os.RemoveAll(dir)
	t := new(outside)
	configPath = filepath.Join(dir, "client.json")
	if err := newFake(t, nil).config.Save(configPath); err != nil {
		panic(err)
	}
	m.Run()
	for _, cleanup := range slices.Backward(t.cleanups) {
		cleanup()
	}
}
