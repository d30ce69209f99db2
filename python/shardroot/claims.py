"""What proofs show. Each of these has been checked before a caller sees it."""

from dataclasses import dataclass, field
from datetime import datetime, timedelta, timezone
from typing import NamedTuple

from ._library import JSON


@dataclass(frozen=True, kw_only=True)
class Standing:
    """What a restore of the registry from its backup means for an answer."""

    lost: bool = False
    """The answer was true, but a restore has undone its epoch. Only a Registry that has seen that restore can tell."""
    lost_after: int | None = field(default=None, compare=False)
    """Unless None, a restore has undone the epochs after this one, and earlier calls had seen some of those."""


@dataclass(frozen=True)
class SignedRoot(Standing):
    """An epoch's root, which most sealers have signed."""

    root: bytes
    epoch: int
    time: datetime
    data: bytes = field(repr=False)
    """What Registry.check_signed_root takes."""


@dataclass(frozen=True)
class Claim(Standing):
    """Something that is true under a root. It has no epoch or time if the caller gave that root."""

    root: bytes
    epoch: int | None
    time: datetime | None
    receipt: bytes = field(repr=False)
    """What Registry.check_receipt and `shardroot verify` take."""


@dataclass(frozen=True)
class Answer(Claim):
    """A key's value, which is None if the key has no record."""

    key: bytes
    value: bytes | None


@dataclass(frozen=True)
class Many(Claim):
    """The values of several keys, with None for each that has no record."""

    values: dict[bytes, bytes | None]


class Record(NamedTuple):
    """A record of a range. Its value is None if only keys were asked for."""

    key: bytes
    value: bytes | None
    value_hash: bytes


@dataclass(frozen=True)
class Range(Claim):
    """All the records from start to before end. An empty end is no bound."""

    start: bytes
    end: bytes
    descending: bool
    records: list[Record]
    next: bytes | None
    """Where the limit stopped the range, or None if it is complete."""


def _bytes(reply: JSON, name: str) -> bytes:
    return bytes.fromhex(reply.get(name, ""))


def _value(reply: JSON) -> bytes | None:
    return _bytes(reply, "value") if reply["present"] else None


def _time(reply: JSON) -> datetime:
    return datetime(1970, 1, 1, tzinfo=timezone.utc) + timedelta(milliseconds=reply["time_ms"])


def _basis(reply: JSON, receipt: bytes) -> tuple[bytes, int | None, datetime | None, bytes]:
    time = _time(reply) if "time_ms" in reply else None
    return _bytes(reply, "root"), reply.get("epoch"), time, receipt or _bytes(reply, "data")


def _standing(reply: JSON) -> JSON:
    return {"lost": reply.get("lost", False), "lost_after": reply.get("lost_after")}


def signed_root_of(reply: JSON, data: bytes = b"") -> SignedRoot:
    data = data or _bytes(reply, "data")
    return SignedRoot(_bytes(reply, "root"), reply["epoch"], _time(reply), data, **_standing(reply))


def answer_of(reply: JSON, receipt: bytes = b"") -> Answer:
    return Answer(*_basis(reply, receipt), _bytes(reply, "key"), _value(reply), **_standing(reply))


def many_of(reply: JSON, receipt: bytes = b"") -> Many:
    return Many(*_basis(reply, receipt), {_bytes(a, "key"): _value(a) for a in reply["answers"]}, **_standing(reply))


def range_of(reply: JSON, receipt: bytes = b"") -> Range:
    unhex, keys_only = bytes.fromhex, reply.get("keys_only")
    records = [
        Record(unhex(r["key"]), None if keys_only else unhex(r.get("value", "")), unhex(r["value_hash"]))
        for r in reply.get("records", [])
    ]
    stop = None if reply["complete"] else _bytes(reply, "next")
    start, end = _bytes(reply, "start"), _bytes(reply, "end")
    return Range(*_basis(reply, receipt), start, end, reply.get("descending", False), records, stop, **_standing(reply))
