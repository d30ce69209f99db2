package httpwire

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// everyPath holds the parameters that mean the same on every path.
var everyPath = []string{"registry", "local", "tried", "format"}

func with(names ...string) []string { return slices.Concat(names, everyPath) }

// reading adds the parameters of every read.
func reading(names ...string) []string { return with(append(names, "forward", "attempt")...) }

// withHead adds the parameters of a reply that has a Head.
func withHead(names ...string) []string {
	return reading(append(names, "epoch", "min_epoch", "have", "signed")...)
}

var (
	// pathParameters lists what each path takes. A name also stands for its _hex form.
	pathParameters = map[string][]string{
		PathKey:         withHead("key"),
		PathKeys:        withHead("shared", "packed", "at_hand"),
		PathRange:       withHead("start", "end", "prefix", "limit", "keys_only", "descending"),
		PathRoot:        withHead(),
		PathStatement:   reading("min_epoch"),
		PathAnnex:       reading("min_epoch"),
		PathConsistency: reading("old_size", "new_size"),
		PathRegistryKey: reading(),
		PathMap:         reading("since"),
		PathStrips:      reading("key"),
		PathCommitments: withHead(),
		PathShard:       withHead("shard"),
		PathChanges:     withHead("shard", "since"),
		PathDiff:        withHead("since", "keys_only"),
		PathWatch:       withHead("keys_only"),
		PathPages:       withHead("shard", "start", "keys_only"),
		PathStatus:      reading("detail"),
		PathSteps:       reading(),
		PathTiles:       reading(),
		PathStats:       with(),
		PathOutcomes:    reading("min_epoch"),
		PathWrites:      with("wait_ms", "proof"),
		PathAppeals:     with("wait_ms", "proof"),
		PathTxns:        with("wait_ms", "proof"),
		PathHandover:    with(),
		PathReady:       with(),
	}
	// writeParameters replaces the list of PathKey for a PUT or DELETE.
	writeParameters = with("key", "if_absent", "if_value_hash", "id", "wait_ms")
)

// CheckParameters returns an error if a URL's query has a parameter that this
// request would not act on, or has one twice. Either would be a request whose
// sender expects something that does not happen, such as a condition on a batch.
func CheckParameters(method, path, raw string) error {
	taken := pathParameters[path]
	if path == PathKey && (method == http.MethodPut || method == http.MethodDelete) {
		taken = writeParameters
	} else if IsTilePath(path) {
		taken = pathParameters[PathTiles]
	}
	var given uint64
	for pair := range strings.SplitSeq(raw, "&") {
		if pair == "" {
			continue
		}
		name, _, _ := strings.Cut(pair, "=")
		i := slices.Index(taken, strings.TrimSuffix(name, "_hex"))
		switch {
		case i < 0:
			return fmt.Errorf("parameter %.40q: %s %s takes only %s", name, method, path, strings.Join(taken, ", "))
		case given&(1<<i) != 0 && name != "tried":
			return fmt.Errorf("parameter %.40q: given twice", name)
		}
		given |= 1 << i
	}
	return nil
}

// IsTilePath reports whether path is below PathTiles, or below that after /v1, which is all that a front must pass.
func IsTilePath(path string) bool {
	return strings.HasPrefix(strings.TrimPrefix(path, "/v1"), PathTiles)
}
