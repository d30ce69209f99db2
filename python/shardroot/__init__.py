"""Fetches and checks the proofs of a Shardroot registry. Start with Registry.open."""

from .claims import Answer, Claim, Many, Range, Record, SignedRoot
from .errors import BadInput, BadProof, Error, FutureEpoch, OutsideWindow, Stale, Unavailable
from .registry import At, Key, Registry

__all__ = [
    "Answer", "At", "BadInput", "BadProof", "Claim", "Error", "FutureEpoch", "Key", "Many",
    "OutsideWindow", "Range", "Record", "Registry", "SignedRoot", "Stale", "Unavailable",
]
