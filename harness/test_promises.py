"""The checks, on records that are made up."""

import faulthandler
import unittest

import disk_promises
import fleet_promises
import operation_promises
import promises
import readiness
from api import Answer
from history import History, digest_of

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


def broken(check, *events, **run) -> list[str]:
    """The promises that a record of these events breaks. Event `n` is at `n` seconds, unless it says otherwise."""
    record = [{"event": "run", "key": "0x00"} | run, *events]
    history = History([{"line": n, "began": n, "at": n} | event for n, event in enumerate(record)])
    return [promise for promise, _, _ in check(history)]


def answer(path: str, **body) -> dict:
    return {"event": "http", "path": path, "status": 200, "body": {"circuit": {"params": {}}} | body}


def upload(batch: str, status: int | None, body: dict | None = None, **notes) -> dict:
    call = {"event": "http", "path": "/v1/batches", "batch": batch, "key": None, "sent": True, "to": 0}
    return call | {"status": status, "body": body, "phase": "rolling restart"} | notes


class NamedIds(unittest.TestCase):
    def test_a_put_may_repeat_only_an_id_that_its_lost_post_could_have_taken(self):
        def judge(*events):
            put = upload("b", 202, {"batch_id": 1}, named=1, may_repeat=True)
            return broken(promises.an_id_names_one_submission, *events, put)

        lost, shown = upload("b", None), answer("/v1/status", last_accepted=1)
        self.assertEqual(judge(lost, shown) + judge(upload("b", 202, {"batch_id": 1})), [])
        self.assertEqual(judge(shown, lost), ["ids"])
        self.assertEqual(judge(lost, upload("a", 202, {"batch_id": 1})), ["P1"])

    def test_the_chain_is_no_excuse_for_refusing_a_batch_that_fits(self):
        def judge(start=1, next_id=2, state="published", earlier=()):
            return broken(
                promises.planned_restarts_refuse_nothing,
                {"event": "pace", "every_s": 1},
                {"event": "batch", "name": "b", "kind": "valid", "public_inputs": [start, start, 2, 2]},
                upload("a", 202, {"batch_id": 1}),
                *earlier,
                upload("b", 429, {"detail": "it is not at the end of the chain"}),
                upload("b", 202, {"batch_id": next_id}, named=next_id),
                {"event": "outcome", "outcome": {"batch_id": 1, "state": state, "public_inputs": [0, 0, 1, 1]}},
                backlog_max=9,
            )

        self.assertEqual(judge(), ["restarts"])
        self.assertEqual(judge(start=0) + judge(next_id=3) + judge(state="failed") + judge(earlier=[upload("b", None)]), [])


class Fleet(unittest.TestCase):
    def test_a_worker_exits_well_and_within_its_notice(self):
        for took_s, code, expected in [(10.2, 0, []), (12, 0, ["leaving"]), (1, -15, ["leaving"])]:
            notice = {"event": "notice", "node": "w", "began": 0, "at": took_s, "code": code}
            self.assertEqual(broken(fleet_promises.a_notice_is_enough, notice), expected)

    def test_only_a_later_mention_of_the_very_name_is_a_trace(self):
        check, gone = fleet_promises.a_forgotten_worker_leaves_no_trace, {"event": "forgotten", "nodes": ["w-1"]}
        mention = answer("/v1/status", problems=["gone: w-1, w-2"])
        self.assertEqual(broken(check, mention, gone, answer("/v1/cluster", workers=[{"name": "w-12"}])), [])
        self.assertEqual(broken(check, gone, mention), ["leaving"])

    def test_a_withdrawn_token_shuts_out_its_workers(self):
        revoked = {"event": "revoked", "node": "join-token-0", "workers": ["w-1"]}
        for name, expected in [("w-2", []), ("w-1", ["revocation"])]:
            view = answer("/v1/cluster", workers=[{"name": name, "state": "idle"}])
            self.assertEqual(broken(operation_promises.a_revoked_name_stays_out, revoked, view), expected)

    def test_the_signal_is_never_under_the_floor(self):
        check = fleet_promises.the_signal_asks_for_enough_workers_to_admit
        statuses = (answer("/v1/status", workers={"wanted": wanted}) for wanted in (3, 2))
        self.assertEqual(broken(check, *statuses, workers_needed=3), ["signal"])


class Restores(unittest.TestCase):
    def test_only_the_skipped_ids_may_show_as_lost_and_only_afterwards(self):
        def judge(batch_id, at):
            restore = {"event": "restore", "at": 10, "snapshot_at": 5, "last_safe": 3, "last_id": 6}
            lost = {"event": "outcome", "at": at, "outcome": {"batch_id": batch_id, "lost": True}}
            events = disk_promises.without_what_was_given_up([restore, lost])
            return broken(disk_promises.no_outcome_is_forgotten, *events)

        self.assertEqual(judge(4, at=11) + judge(6, at=11), [])
        self.assertEqual(judge(3, at=11) + judge(7, at=11) + judge(4, at=9), ["P1"] * 3)

    def test_only_the_stats_of_a_cancelled_batch_may_change_and_only_once(self):
        def judge(batch_id, *times, code="cancelled", **changed):
            restore = {"event": "restore", "at": 10, "snapshot_at": 5, "last_safe": 3, "last_id": 6}
            outcome = {"batch_id": batch_id, "state": "failed", "code": code}
            outcomes = [outcome | {"stats": at} | (changed if at > 10 else {}) for at in times]
            shown = [{"event": "outcome", "at": outcome["stats"], "outcome": outcome} for outcome in outcomes]
            events = disk_promises.without_what_was_given_up([restore, *shown])
            return broken(promises.outcomes_are_ordered_and_final, *events)

        self.assertEqual(judge(4, 9, 11), [])
        wrong = [judge(3, 9, 11), judge(4, 8, 9), judge(4, 11, 12), judge(4, 9, 11, 12)]
        wrong += [judge(4, 9, 11, code="invalid"), judge(4, 9, 11, reason="another"), judge(4, 9, 11, state="published")]
        self.assertEqual(wrong, [["P3"]] * 7)

    def test_the_outcomes_may_go_back_only_to_a_cancelled_batch_and_only_once(self):
        def judge(*done, code="cancelled"):
            restore = {"event": "restore", "at": 10, "snapshot_at": 5, "last_safe": 3, "last_id": 9}
            failed = {"event": "outcome", "at": 20, "outcome": {"batch_id": 6, "code": code}}
            statuses = [answer("/v1/status", last_accepted=9, last_published=last, epoch=1, leader="a") for last in (8, *done)]
            statuses = [status | {"began": 9 + 2 * n, "at": 9.5 + 2 * n} for n, status in enumerate(statuses)]
            events = disk_promises.without_what_was_given_up([restore, failed, *statuses])
            return broken(disk_promises.on_each_side_of_a_restore, *events)

        self.assertEqual(judge(5, 9), [])
        self.assertEqual([judge(4), judge(5, code="invalid"), judge(9, 5)], [["stale"]] * 3)

    def test_an_outcome_is_held_against_the_leaders_on_its_own_side(self):
        def judge(author, at):
            restore = {"event": "restore", "at": 10, "snapshot_at": 5, "last_safe": 3, "last_id": 9}
            failed = {"event": "outcome", "at": at, "outcome": {"batch_id": 6, "code": "cancelled", "stats": {"leader": author}}}
            again = failed | {"at": 20, "outcome": failed["outcome"] | {"stats": {"leader": "b", "total_ms": 1}}}
            statuses = [
                answer("/v1/status", last_accepted=9, last_published=last, epoch=epoch, leader=leader) | {"began": began, "at": began + 0.5}
                for began, last, epoch, leader in [(6, 5, 1, "a"), (8, 8, 1, "a"), (11, 5, 99, "b"), (13, 9, 99, "b")]
            ]
            events = disk_promises.without_what_was_given_up([restore, failed, again, *statuses])
            return broken(disk_promises.on_each_side_of_a_restore, *events)

        self.assertEqual(judge("a", at=7) + judge("b", at=12), [])
        self.assertEqual([judge("b", at=7), judge("a", at=12)], [["fencing"]] * 2)


class Readiness(unittest.TestCase):
    def test_only_claims_that_fit_the_upload_are_true(self):
        def true_claims(status, detail=""):
            claims = (readiness.Claim(ready, admitting) for ready in (False, True) for admitting in (False, True))
            return [claim[:2] for claim in claims if readiness.is_true(claim, Answer(status, {"detail": detail}))]

        self.assertEqual(true_claims(202), [(True, True)])
        self.assertEqual(true_claims(429), [(True, False)])
        self.assertEqual(true_claims(None), [(False, False)])
        self.assertEqual(true_claims(503, "the archive fails"), [(False, False)])
        self.assertEqual(true_claims(503, "too few workers"), [(False, False), (True, False)])


class Sizes(unittest.TestCase):
    def test_an_outcome_is_judged_by_the_key_of_its_size(self):
        history = History([{"event": "run", "key": "0x01\n0x02"}])
        keys = [history.key_set_of({"key": digest_of(key)}).get("key") for key in ("0x01", "0x02", "0x03")]
        self.assertEqual(keys, ["0x01", "0x02", None])
        self.assertEqual(history.first_keys["key"], "0x02")

    def test_failures_name_a_cut_trees_slices_in_order(self):
        def judge(*places):
            outcomes = ({"batch_id": 1, "reason": f"slice {index}: payment {slot}"} for index, slot in places)
            status = answer("/v1/status", circuit={"params": {"cut": {"height": 21}, "per_slice": 2}})
            events = ({"event": "outcome", "outcome": outcome} for outcome in outcomes)
            return broken(promises.hash_slices_are_in_order, status, *events)

        self.assertEqual(judge((3, 0), (6, 4), (3, 1)), [])
        self.assertEqual(judge((3, 0), (4, 1)) + judge((3, 0), (3, 2)), ["failures"] * 2)


if __name__ == "__main__":
    faulthandler.dump_traceback_later(TIME_S_MAX, exit=True)
    unittest.main()
