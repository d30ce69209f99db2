"""Reads a registry, and checks receipts."""

import os
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from . import claims
from ._library import JSON, Handle
from .claims import Answer, Many, Range, Record, SignedRoot

Key = bytes | str
"""A str stands for its UTF-8."""

# These bound one step of a scan.
_SCAN_RECORDS = 8192
_SCAN_BYTES = 4 << 20


@dataclass(frozen=True, kw_only=True)
class At:
    """When a read looks: at exactly epoch, or at the latest if that is at least min_epoch.

    With a root beside the epoch, the read trusts that root and consults no signature.
    """

    epoch: int | None = None
    min_epoch: int | None = None
    root: bytes | None = None


def _hex(key: Key) -> str:
    return (key.encode() if isinstance(key, str) else key).hex()


def _when(at: At) -> JSON:
    return {"epoch": at.epoch, "min_epoch": at.min_epoch, "root": None if at.root is None else at.root.hex()}


class Registry:
    """A registry whose nodes are not trusted. Threads may share it, and one is enough for a process."""

    def __init__(self, config: bytes) -> None:
        """Takes the content of a client.json or reader.json."""
        self._handle = Handle(config)

    @classmethod
    def open(cls, path: str | os.PathLike[str]) -> "Registry":
        """Takes the path of a client.json or reader.json."""
        return cls(Path(path).read_bytes())

    def close(self) -> None:
        """Ends the reads that are under way, and closes connections."""
        self._handle.close()

    def __enter__(self) -> "Registry":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def root(self, at: At = At()) -> SignedRoot:
        """Fetches a signed root."""
        return claims.signed_root_of(self._handle.fetch(kind="signed_root", **_when(at)))

    def get(self, key: Key, at: At = At()) -> Answer:
        """Proves a key's record, or its absence."""
        return claims.answer_of(self._handle.fetch(kind="key", key=_hex(key), receipt=True, **_when(at)))

    def get_many(self, keys: Iterable[Key], at: At = At()) -> Many:
        """Proves at least one key, all under one root."""
        if isinstance(keys, (str, bytes)):
            raise TypeError("get_many takes a list of keys, and not one key")
        return claims.many_of(self._handle.fetch(kind="keys", keys=[_hex(k) for k in keys], receipt=True, **_when(at)))

    def range(
        self, start: Key = b"", end: Key = b"", *, prefix: Key = b"", limit: int = 0,
        keys_only: bool = False, descending: bool = False, at: At = At(),
    ) -> Range:
        """Proves the records from start to before end that have the prefix. A limit of 0 means all of them."""
        return claims.range_of(self._handle.fetch(
            kind="range", start=_hex(start), end=_hex(end), prefix=_hex(prefix), limit=limit,
            keys_only=keys_only, descending=descending, receipt=True, **_when(at),
        ))

    def scan(
        self, start: Key = b"", end: Key = b"", *, prefix: Key = b"",
        keys_only: bool = False, descending: bool = False, at: At = At(),
    ) -> Iterator[Record]:
        """Is range for more records than fit in memory. All are of one epoch."""
        while True:
            part = claims.range_of(self._handle.fetch(
                kind="range", start=_hex(start), end=_hex(end), prefix=_hex(prefix), limit=_SCAN_RECORDS,
                max_bytes=_SCAN_BYTES, keys_only=keys_only, descending=descending, **_when(at),
            ))
            yield from part.records
            if part.next is None:
                return
            start, end = (start, part.next) if descending else (part.next, end)
            at = at if part.epoch is None else At(epoch=part.epoch, root=part.root)

    def check_signed_root(self, data: bytes) -> SignedRoot:
        """Checks a saved root offline. An old root stays valid for ever, so look at its epoch or time."""
        return claims.signed_root_of(self._handle.check(kind="signed_root", data=data.hex()), data)

    def check_receipt(
        self, receipt: bytes, root: bytes | None = None, epoch: int | None = None,
    ) -> Answer | Many | Range:
        """Checks a receipt offline, under its own signed root or the one given.

        A receipt chooses its own question, so look at the keys or bounds of the result. A listing of a kept
        prefix that was read under a given root also needs that root's epoch.
        """
        reply = self._handle.check(kind="receipt", data=receipt.hex(), **_when(At(epoch=epoch, root=root)))
        if "present" in reply:
            return claims.answer_of(reply, receipt)
        return claims.many_of(reply, receipt) if "answers" in reply else claims.range_of(reply, receipt)
