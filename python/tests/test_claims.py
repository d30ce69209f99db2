"""What makes two claims equal."""

import unittest
from dataclasses import replace

from shardroot import Answer


class Claims(unittest.TestCase):
    def test_an_earlier_loss_is_no_part_of_a_claim(self) -> None:
        """A fetch says what the Registry has lost, and the check of its receipt does not."""
        checked = Answer(b"root", 1 << 40, None, b"receipt", b"key", b"value")
        self.assertEqual(replace(checked, lost_after=30), checked)
        self.assertNotEqual(replace(checked, lost=True), checked)
