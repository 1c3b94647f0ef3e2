"""The checks, on records that are made up."""

import faulthandler
import unittest

import promises
from history import History

TIME_S_MAX = 180


def fencing_violations(author: str, epochs: tuple[int, int]) -> list[str]:
    """Id 1 is published between a status from the leader `a` and one from `b`, which lead in these epochs."""
    history = History([{"event": "run", "key": "0x00"}])
    bodies = [{"epoch": epochs[n], "leader": "ab"[n], "last_published": n} for n in range(2)]
    history.statuses = [{"began": 0, "body": body} for body in bodies]
    history.outcomes, history.versions = {1: {"stats": {"leader": author}}}, {1: [None]}
    return [text for _, _, text in promises.deposed_leaders_do_nothing(history)]


class Fencing(unittest.TestCase):
    def test_only_a_leader_of_the_time_may_publish(self):
        self.assertEqual(fencing_violations("a", (5, 6)) + fencing_violations("b", (5, 6)), [])
        self.assertEqual(fencing_violations("c", (5, 6)), ["c published id 1 while ['a', 'b'] led"])

    def test_anyone_may_have_led_in_an_epoch_that_no_client_saw(self):
        self.assertEqual(fencing_violations("c", (5, 7)), [])

    def test_the_epochs_that_a_restore_skips_are_not_walked_through(self):
        self.assertEqual(fencing_violations("b", (5, 1_799_420_919_919)), [])


if __name__ == "__main__":
    faulthandler.dump_traceback_later(TIME_S_MAX, exit=True)
    unittest.main()
