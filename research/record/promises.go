package main

import (
	"slices"
	"strings"
)

// promises has each promise of the manual that is checked, and the kinds of violation that break it.
// A kind that ends in an underscore stands for all that begin so.
var promises = []struct{ source, text, kinds string }{
	{"README.md, promise 1", "A write acknowledged with epoch E is in the root of E, and on two disks", "lost_write order one_copy"},
	{"README.md, promise 2", "Each root is the sum of the commitments, and epochs strictly increase", "wrong_sum fork gap"},
	{"README.md, promise 3", "A shard without a quorum carries its commitment forward, and refuses writes", "guessed not_no_quorum"},
	{"README.md, promises 4 and 5", "Every proof verifies and matches its epoch's data", "bad_proof invented two_answers wrong_epoch bad_range"},
	{"README.md, limits", "A saved proof verifies offline", "bad_receipt"},
	{"README.md", "A transaction appears whole in one root or in none", "half_txn txn_condition"},
	{"README.md", "A root comes every 2 s, and a write waits up to 3 s", "root_gap_calm slow_write_calm failed_write_calm failed_read_calm"},
	{"docs/outcome-proofs.md", "A refused write is never applied, and an outcome is final", "refused_appeared applied_refused txn_failed_in_two_epochs"},
	{"docs/request-ids.md", "For two minutes a retry is applied at most once, and gets the first outcome", "applied_twice id_forgotten short_ids"},
	{"docs/protocol.md, a write", "One write wins a key in an epoch, and conditions hold", "two_winners superseded_by_nothing condition echo"},
	{"docs/protocol.md, when seals come", "A busy registry has a root each second, and only beats count as time", "no_offbeats too_many_seals fast_beats short_window"},
	{"docs/protocol.md, R16", "The window and the pins stay provable", "window_ pin_ past_gone held_but_refused"},
	{"docs/formats.md, statements", "The judged-from beat and the window's start never fall", "statement_went_back"},
	{"docs/cli.md, txn", "A key takes one transaction an epoch, and none is superseded", "txn_shares_key txn_superseded"},
	{"docs/cli.md, put and delete", "A bulk delete keeps to its range", "stray_delete"},
	{"docs/go-client.md, reads", "A read of the latest epoch never goes back", "went_back"},
	{"docs/go-client.md, options", "Calls end within their limits, and retries keep to the budget", "write_hangs slow_read over_budget"},
	{"docs/http-api.md, writes", "Each outcome has its status", "wrong_status"},
	{"docs/history.md", "The newest root proves every version, and no shard starts among a key's", "bad_history split_versions"},
	{"docs/monitoring.md", "A watch passes over an epoch only if that is gone", "watch_skipped replay_stuck"},
	{"docs/archives.md", "An archive proves every epoch of its retention", "archived_but_refused archive_gap"},
	{"docs/buckets.md", "The objects alone give all the records", "bad_objects"},
	{"docs/faults.md", "These faults need no operator", "no_progress unproven crash no_resume slow_recovery few_members honest_called_faulty"},
	{"docs/faults.md", "Service goes on beside one fault", "root_gap_ slow_write_ failed_write_ failed_read_"},
	{"docs/faults.md", "The larger side, a third member and nodes without sealers go on", "side_stopped third_serves_nothing dark_read"},
	{"docs/faults.md, clocks", "A root is dated by the sealers' clocks", "misdated"},
}

func promiseOf(kind string) string {
	for _, p := range promises {
		if slices.ContainsFunc(strings.Fields(p.kinds), func(k string) bool { return k == kind || strings.HasSuffix(k, "_") && strings.HasPrefix(kind, k) }) {
			return p.source + ": " + p.text
		}
	}
	return "no promise is listed"
}
