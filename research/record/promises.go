package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// promises has each promise that is checked, in the manual's own words without their markup, and the kinds of violation that break it.
// A kind that ends in an underscore stands for all that begin so, unless an earlier row has them.
var promises = []struct{ page, quote, kinds string }{
	{"README.md", "A write acknowledged with epoch E is on two of three disks, and in the root of epoch E", "lost_write order one_copy"},
	{"README.md", "Each root is exactly the sum of all shard commitments at its epoch", "wrong_sum"},
	{"docs/protocol.md", "Epochs count up without gaps", "gap"},
	{"docs/protocol.md", "One epoch never has two", "fork"},
	{"README.md", "carries its last commitment forward, never a guessed one, and refuses writes until it has two again", "guessed not_no_quorum"},
	{"README.md", "Every proof served verifies against the named epoch's root and matches that epoch's data", "bad_proof invented two_answers wrong_epoch bad_range"},
	{"README.md", "A proof that you have saved verifies for ever", "bad_receipt"},
	{"README.md", "A new root is sealed every 2 seconds, or every second while writes wait", "root_gap_calm no_offbeats"},
	{"README.md", "Each write waits for a root. That takes under 2 s, or up to 3 s if it just misses a root", "slow_write_calm failed_write_calm"},
	{"README.md", "Nodes prove only the last five minutes", "failed_read_calm"},
	{"docs/writes.md", "The write was not applied, and never will be", "refused_appeared applied_refused"},
	{"docs/writes.md", "A later write to the same key landed in the same epoch", "two_winners superseded_by_nothing"},
	{"docs/writes.md", "The key did not meet your condition in that epoch", "condition"},
	{"docs/writes.md", "The two writes are applied at most once, and the retry reports the outcome of both", "applied_twice txn_failed_in_two_epochs"},
	{"docs/request-ids.md", "is good for two minutes from then", "id_forgotten short_ids"},
	{"docs/writes.md", "all attempts end within 54 s. A write that is still undecided then waits for its proof, which comes 18 s after the last attempt, or 42 s after an appeal", "write_hangs"},
	{"docs/cli.md", "If all its conditions hold, one root shows all its writes. Otherwise no root shows any", "half_txn txn_condition"},
	{"docs/cli.md", "A key takes one transaction in each epoch", "txn_shares_key"},
	{"docs/cli.md", "It is never superseded", "txn_superseded"},
	{"docs/protocol.md", "Transactions so land while fsyncs take under a second", "txns_starved"},
	{"docs/cli.md", "It lists the range at an epoch that is sealed after it began, which costs one write that changes nothing, and deletes each of those records", "stray_delete"},
	{"docs/protocol.md", "the window, pins, leases, bans and deadlines all count beats", "too_many_seals fast_beats short_window"},
	{"docs/protocol.md", "which is four beats and at least 8 s back, and never falls", "statement_went_back"},
	{"docs/protocol.md", "The window's epochs, the interim seals among them, and pinned epochs stay provable across restarts", "window_lost window_lost_after_disks pin_lost pin_lost_after_disks pin_forgotten held_but_refused"},
	{"docs/copies.md", "Every epoch of the window is kept in two failure domains, and no step that the commands allow takes a last copy", "window_one_copy past_gone"},
	{"docs/backups.md", "The nodes get back the newest state, and the pinned epochs that an archive still has", "pin_not_back"},
	{"docs/go-client.md", "a read of the latest epoch is never older than any of these", "went_back"},
	{"docs/go-client.md", "One read, with its retries and its wait for a root", "slow_read"},
	{"docs/go-client.md", "Each call earns 0.3 of a retry, and a client that makes few calls gets eight retries a second", "over_budget"},
	{"docs/http-api.md", "| Status | outcome |", "wrong_status"},
	{"docs/history.md", "the registry keeps every value that a key ever had, and the newest root proves that none is hidden", "bad_history split_versions echo"},
	{"docs/monitoring.md", "a watch passes over an epoch only if the sealers have signed that it is gone", "watch_skipped replay_stuck"},
	{"docs/archives.md", "copies every epoch, and proves it for 30 days", "archived_but_refused archive_gap"},
	{"docs/buckets.md", "The objects alone bring back an archive that has lost its disk, or a registry that has lost everything", "bad_objects"},
	{"docs/buckets.md", "the archive lists the bucket to find the newest whole epoch, as a recovery would", "backup_short"},
	{"docs/recovery.md", "bring it back under the same registry key. Readers keep their configs and receipts, and publishers their credentials", "not_recovered"},
	{"docs/recovery.md", "Whatever was sealed after the backup's last epoch is lost, and every client is told so", "loss_untold lost_served"},
	{"docs/recovery.md", "Reports it as unknown. It is never applied later", "old_write_applied"},
	{"docs/faults.md", "Faults that need no operator", "no_progress unproven crash no_resume slow_recovery few_members honest_called_faulty"},
	{"docs/faults.md", "Reads go on, even from nodes that restart", "failed_read_headless dark_read"},
	{"docs/faults.md", "Its shards get new primaries, and clients send their writes again", "slow_write_ failed_write_ failed_read_"},
	{"docs/faults.md", "Another leads within about a second", "root_gap_"},
	{"docs/faults.md", "Roots go on where most sealers and keepers are. So do the shards that have a quorum there", "side_stopped"},
	{"docs/faults.md", "The third serves proofs", "third_serves_nothing"},
	{"docs/faults.md", "A root is dated by the median of the sealers' clocks", "misdated"},
}

func promiseOf(kind string) string {
	for _, p := range promises {
		if slices.ContainsFunc(strings.Fields(p.kinds), func(k string) bool { return k == kind || strings.HasSuffix(k, "_") && strings.HasPrefix(kind, k) }) {
			return p.page + ": " + p.quote
		}
	}
	return "no promise is listed"
}

// withdrawn counts the promises that the manual in a checkout no longer makes in those words. Someone must then see whether it promises less.
func withdrawn(checkout string) (n int) {
	markup := regexp.MustCompile("\\]\\([^)]*\\)|[[*`]")
	for _, p := range promises {
		text, err := os.ReadFile(filepath.Join(checkout, p.page))
		must(err)
		if !strings.Contains(strings.Join(strings.Fields(markup.ReplaceAllString(string(text), "")), " "), p.quote) {
			fmt.Printf("WITHDRAWN from %s: %s\n", p.page, p.quote)
			n++
		}
	}
	return n
}
