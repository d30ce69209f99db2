package store

import (
	"github.com/shardroot/shardroot/internal/node/store/pages"
	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/node/store/versions"
)

// This file names what the methods of a Store take and return, so that its callers need not know which part defines it.

// A Version is the state of one shard after one batch.
type Version = state.Version

// These belong to pages in memory.
type (
	// Aids are what a replica is given to apply a batch with.
	Aids = pages.Aids
	// An Excerpt is what a proof about one key needs of a page.
	Excerpt = pages.Excerpt
	// A Lookup asks for one key of one version.
	Lookup = pages.Lookup
	// A PageRoom is the memory of some pages and their trees.
	PageRoom = pages.PageRoom
	// A Trial works out what the parts of transactions would do.
	Trial = pages.Trial
	// Held has the pages that a trial will need.
	Held = pages.Held
	// A Move is how far one of them changes a slot.
	Move = pages.Move
)

// These belong to versions on disk.
type (
	// A Change is a key with its value, or its deletion.
	Change = versions.Change
	// A Link says how a version edit came after the one before it.
	Link = versions.Link
	// A NoteName stands for a note's content.
	NoteName = versions.NoteName
	// A Rebuild brings a shard to a version of which only the page list is known.
	Rebuild = versions.Rebuild
	// A RestoredEdit is a VersionEdit from another store.
	RestoredEdit = versions.RestoredEdit
	// A ShelvedNote is a note that belongs to no shard.
	ShelvedNote = versions.ShelvedNote
	// A VersionEdit brings a shard's stored state to a sealed version.
	VersionEdit = versions.VersionEdit
)

// Applied is the Link of a version edit whose batches were applied to the version edit before.
const Applied = versions.Applied

// The errors of all three.
var (
	ErrNotFound   = state.ErrNotFound
	ErrNotKept    = state.ErrNotKept
	ErrDamaged    = state.ErrDamaged
	ErrDiskFull   = state.ErrDiskFull
	ErrOnDisk     = pages.ErrOnDisk
	ErrNotYet     = versions.ErrNotYet
	ErrCompacting = versions.ErrCompacting
)
