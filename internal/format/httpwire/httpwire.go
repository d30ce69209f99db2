// Package httpwire defines the HTTP API that nodes serve and clients use: its
// paths, query parameters, bodies and error codes. docs/http-api.md is the
// reference for people.
//
// Replies are JSON unless the query has format=bin. A binary body is one of
// this package's codec.Walker types, and starts with Version.
package httpwire

import (
	"time"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// Version is the format version of every binary body.
const Version = 1

// The paths, with their binary and JSON replies. All are GET unless noted.
const (
	PathKey         = "/v1/key"          // Answer, KeyJSON; also PUT and DELETE, with WriteJSON
	PathKeys        = "/v1/keys"         // POST Questions, for Answers; or POST Keys, for Parts or PartsJSON
	PathRange       = "/v1/range"        // Answer, RangeJSON
	PathRoot        = "/v1/root"         // Answer without a proof, RootJSON
	PathStatement   = "/v1/statement"    // the bytes of a verify.SignedStatement, StatementJSON
	PathAnnex       = "/v1/annex"        // Annexed, AnnexJSON
	PathConsistency = "/v1/consistency"  // Consistency, ConsistencyJSON
	PathRegistryKey = "/v1/registry-key" // the bytes of a verify.RegistryKey, RegistryKeyJSON
	PathMap         = "/v1/map"          // Map, MapJSON
	PathStrips      = "/v1/strips"       // Strips, StripsJSON
	PathCommitments = "/v1/commitments"  // Commitments, CommitmentsJSON
	PathShard       = "/v1/shard"        // Answer with a shard proof, ShardJSON
	PathChanges     = "/v1/changes"      // Answer with a proof of changes, ShardJSON
	PathDiff        = "/v1/diff"         // POST Spans; Answer with a diff, ShardJSON
	PathWatch       = "/v1/watch"        // POST Watched; Survey, in binary only
	PathPages       = "/v1/pages"        // Pages, PagesJSON
	PathStatus      = "/v1/status"       // Status, in JSON only
	PathStats       = "/v1/stats"        // Stats, in JSON only; sealers serve it too
	PathSteps       = "/v1/steps-back"   // StepsBack, in JSON only
	PathWrites      = "/v1/writes"       // POST Writes to a node's WriteURL; frames of Results
	PathTxns        = "/v1/txns"         // the same, for Writes that has Parts
	PathAppeals     = "/v1/appeals"      // the same, to a backup, for one signed write or parts of one transaction
	PathHandover    = "/v1/handover"     // POST the bytes of a verify.RegistryKey that ends the node's root log
	PathTiles       = "/tile/"           // and all below it, as c2sp.org/tlog-tiles says; also after /v1
	PathLive        = "/livez"
	PathReady       = "/readyz"
	PathMetrics     = "/metrics"
)

// Content types.
const (
	TypeBinary = "application/octet-stream"
	TypeJSON   = "application/json"
)

// Limits on one request or reply.
const (
	MaxBatchKeys   = proof.MaxManyKeys
	MaxBatchWrites = 16384
	MaxBodyBytes   = 8 << 20 // of a request
	// MaxReplyBytes is what a client must be ready to read. Replies that can be
	// continued stop far short of it.
	MaxReplyBytes = wire.MaxMessageBytes

	DefaultRangeRecords = 100
	MaxRangeRecords     = 10000

	// DefaultWait and MaxWait bound how long a write waits for its seal.
	DefaultWait = 10 * time.Second
	MaxWait     = 30 * time.Second
	// DefaultTxnWait is DefaultWait for a part, which its shard may offer for four epochs, and for an appeal.
	DefaultTxnWait = 2 * DefaultWait
)
