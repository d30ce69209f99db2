"""Reads a real cluster. `go test ./internal/testing/e2e -run OtherLanguages` starts and fills it, and runs this."""

import hashlib
import json
import os
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import shardroot
from shardroot import At
from shardroot._library import JSON, Handle

NUMBERED = [(b"n/%04d" % i, b"%d" % i) for i in range(3000)]


class Cluster(unittest.TestCase):
    def setUp(self) -> None:
        self.config = Path(os.environ["SHARDROOT_CONFIG"])
        self.registry = shardroot.Registry.open(self.config)
        self.addCleanup(self.registry.close)
        self.filled = self.registry.root(At(min_epoch=int(os.environ["FILLED_EPOCH"])))

    def test_an_empty_value_is_no_absence(self) -> None:
        many = self.registry.get_many(["empty/é", b"\x00\xff", "n/0007"])
        self.assertEqual(many.values, {"empty/é".encode(): b"", b"\x00\xff": None, b"n/0007": b"7"})
        for key, value in many.values.items():
            self.assertEqual(self.registry.get(key).value, value)

    def test_ranges(self) -> None:
        self.assertEqual([(r.key, r.value) for r in self.registry.range(prefix="n/").records], NUMBERED)
        self.assertEqual([(r.key, r.value) for r in self.registry.scan(prefix="n/")], NUMBERED)
        backward = self.registry.scan("n/0010", "n/2000", descending=True, keys_only=True)
        want = [shardroot.Record(k, None, hashlib.sha256(v).digest()) for k, v in NUMBERED[10:2000]]
        self.assertEqual(list(backward), want[::-1])
        first = self.registry.range(prefix="n/", limit=2)
        self.assertEqual((len(first.records), first.next is None), (2, False))

    def test_a_scans_steps_stay_small_when_values_grow(self) -> None:
        fetch, sizes = Handle.fetch, []

        def measured(handle: Handle, **request: object) -> JSON:
            reply = fetch(handle, **request)
            sizes.append(sum(len(r["value"]) // 2 for r in reply["records"]))
            return reply

        with mock.patch.object(Handle, "fetch", measured):
            self.assertEqual(sum(1 for _ in self.registry.scan(prefix="n")), len(NUMBERED) + 40)
        self.assertLess(max(sizes), 6 << 20)

    def test_receipts_pass_here_and_on_the_command_line(self) -> None:
        r = self.registry
        for claim in r.get("n/0001"), r.get("none"), r.get_many(["n/0001", "none"]), r.range(prefix="pkg/", limit=1):
            self.assertEqual(r.check_receipt(claim.receipt), claim)
            ran = subprocess.run(["shardroot", "verify", "-"], input=claim.receipt, stdout=subprocess.DEVNULL)
            self.assertEqual(ran.returncode, 3 if isinstance(claim, shardroot.Answer) and claim.value is None else 0)
            self.assertRaises(shardroot.BadProof, r.check_receipt, claim.receipt, r.root(At(epoch=0)).root)

    def test_epochs_and_roots(self) -> None:
        r, filled = self.registry, self.filled
        self.assertEqual(r.check_signed_root(filled.data), filled)
        self.assertEqual(r.get("n/0001", At(epoch=filled.epoch)).time, filled.time)
        self.assertEqual(r.get("n/0001", At(epoch=filled.epoch, root=filled.root)).value, b"1")
        self.assertRaises(shardroot.BadProof, r.get, "n/0001", At(epoch=filled.epoch, root=r.root(At(epoch=0)).root))
        self.assertRaises(shardroot.FutureEpoch, r.get, "n/0001", At(epoch=10**9))

    def test_bad_input(self) -> None:
        r = self.registry
        self.assertRaises(shardroot.BadInput, r.get, "")
        self.assertRaises(shardroot.BadInput, r.get, "k", At(epoch=-1))
        self.assertRaises(shardroot.BadInput, r.get, "k", At(root=self.filled.root))
        self.assertRaises(shardroot.BadInput, r.get_many, [])
        self.assertRaises(TypeError, r.get_many, "key")
        misspelt = json.dumps(json.loads(self.config.read_text()) | {"witneses": {}}).encode()
        self.assertRaisesRegex(shardroot.BadInput, "witneses", shardroot.Registry, misspelt)
        r.close()
        self.assertRaisesRegex(shardroot.BadInput, "closed", r.get, "k")

    def test_threads_share_a_registry(self) -> None:
        with ThreadPoolExecutor(16) as pool:
            got = [(a.key, a.value) for a in pool.map(self.registry.get, [k for k, _ in NUMBERED[:200]])]
        self.assertEqual(got, NUMBERED[:200])

    def test_a_forked_child_is_refused_and_does_not_hang(self) -> None:
        if (child := os.fork()) == 0:
            try:
                self.registry.get("k")
            except shardroot.Error as error:
                os._exit(0 if "fork" in str(error) else 1)
            os._exit(1)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
