"""Runs the published vectors, of every kind that the library checks."""

import base64
import json
import unittest
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import shardroot
from shardroot._library import JSON, Handle

KINDS = {"key", "keys", "range", "signed_root", "receipt"}


def vectors() -> Iterator[tuple[str, bytes, JSON, JSON | None]]:
    """Yields each one's name, config, request and wanted reply."""
    for path in sorted(Path(__file__).parents[2].glob("testdata/vectors/*.json")):
        file = json.loads(path.read_text())
        for v in file["vectors"]:
            config = {
                "version": 1,
                "registry_key": base64.b64encode(bytes.fromhex(v.pop("registry_key", file["registry_key"]))).decode(),
                "witnesses": {"keys": v.pop("witnesses", []), "need": v.pop("need_witnesses", 0)},
                "history": v.pop("history", []),
            }
            name, want = v.pop("name"), v.pop("want")
            if v["kind"] in KINDS:
                yield name, json.dumps(config).encode(), v, want


def without_question(reply: JSON) -> JSON:
    for name in "key", "start", "end", "limit", "keys_only", "descending":
        reply.pop(name, None)
    for answer in reply.get("answers", []):
        del answer["key"]
    if "epoch" not in reply:
        del reply["root"]
    return reply


class Vectors(unittest.TestCase):
    def test_library(self) -> None:
        seen: Counter[tuple[str, bool]] = Counter()
        for name, config, request, want in vectors():
            seen[request["kind"], want is None] += 1
            with self.subTest(name):
                handle = Handle(config)
                if want is None:
                    self.assertRaises((shardroot.BadProof, shardroot.BadInput), handle.check, **request)
                else:
                    self.assertEqual(without_question(handle.check(**request)), want)
        self.assertEqual(len(seen), 2 * len(KINDS))

    def test_receipts(self) -> None:
        seen = set()
        for name, config, request, want in vectors():
            if request["kind"] != "receipt":
                continue
            with self.subTest(name), shardroot.Registry(config) as registry:
                data = bytes.fromhex(request.get("data", ""))
                root = bytes.fromhex(request["root"]) if "root" in request else None
                epoch = request.get("epoch")
                if want is None:
                    with self.assertRaises((shardroot.BadProof, shardroot.BadInput)):
                        registry.check_receipt(data, root, epoch)
                    continue
                claim = registry.check_receipt(data, root, epoch)
                seen.add(type(claim))
                self.assertEqual((claim.epoch, claim.receipt), (want.get("epoch"), data))
                self.assertEqual(claim.lost, want.get("lost", False))
                if isinstance(claim, shardroot.Answer):
                    self.assertEqual(claim.value, bytes.fromhex(want.get("value", "")) if want["present"] else None)
                elif isinstance(claim, shardroot.Range):
                    self.assertEqual([r.key.hex() for r in claim.records], [r["key"] for r in want.get("records", [])])
        self.assertEqual(seen, {shardroot.Answer, shardroot.Many, shardroot.Range})
