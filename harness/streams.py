"""Uploads that stay open: sent slowly, cut off, abandoned, and sent again, the same or not.

A body that differs from the one before it under its key differs in one bit of one payment. So a proof from stale work
would publish an invalid batch, or fail a valid one.
"""

import itertools
import threading
import time

from clients import RECOVERY_S_MAX, SENDERS_MAX
from cluster import kill, start

# A client streams once in about this many batches.
STREAMING_GAP = 3
PIECES_MAX = 12
HOARD = 100


def slowly(body, seconds, random):
    """The body in pieces of any size, at an uneven rate."""
    cuts = sorted(random.randrange(len(body) + 1) for _ in range(random.randrange(PIECES_MAX)))
    for begin, end in itertools.pairwise([0, *cuts, len(body)]):
        yield body[begin:end]
        time.sleep(random.uniform(0, 2 * seconds / (len(cuts) + 1)))


def and_silence(body, until):
    """The body, and then nothing until an event is set."""
    yield body
    while not until.wait(0.05):
        yield b""


def keep_streaming(clients):
    random = clients.random()
    while not clients.stopped.wait(clients.every_s * STREAMING_GAP * random.uniform(0.2, 1.8)):
        if clients.sending.is_set() and clients.keyed and clients.busy() < SENDERS_MAX:
            clients.senders.append(clients.spawn(stream_one, clients, clients.random()))


def two_versions(clients, random):
    """A batch as it is sent first, and as it is sent again. Either may be spoilt."""
    valid = clients.supply.valid()
    spoilt = clients.supply.invalid(random, valid)
    return random.choice([(valid, valid), (valid, valid), (spoilt, valid), (valid, spoilt), (spoilt, spoilt)])


def stream_one(clients, random):
    api, key, at = clients.api, clients.new_key(), random.randrange(len(clients.api.urls))
    (first, last), seconds = two_versions(clients, random), clients.every_s * random.uniform(0.2, 1.5)
    match random.randrange(5):
        case 0:  # Cut off.
            part = first.body[: random.randrange(len(first.body))]
            api.stream(at, first, key, True, slowly(part, seconds, random), seals=False)
        case 1:  # Whole, but for the seal.
            api.stream(at, first, key, True, slowly(first.body, seconds, random), seals=False)
        case 2:  # Still open while it is sent again, as when a client's link has died without a word.
            over = threading.Event()
            clients.spawn(api.stream, at, first, key, True, and_silence(first.body, over), False)
            time.sleep(seconds)
            send_until_saved(clients, last, key, at + 1, random)
            return over.set()
        case 3:  # Malformed, and then mended.
            bad, length = clients.supply.refusable(random)
            if not length:
                api.stream(at, bad, key, True, slowly(bad.body, seconds, random))
    send_until_saved(clients, last, key, at + 1, random)


def send_until_saved(clients, batch, key, at, random):
    """Streams a batch with a rewind until it has an id, and waits for its outcome."""
    while not clients.stopped.is_set():
        pieces = slowly(batch.body, clients.every_s * random.uniform(0, 1), random)
        answer = clients.api.stream(at := at + 1, batch, key, True, pieces)
        if answer.status == 202:
            clients.note_saved(answer.body["batch_id"], batch, key, True)
            return clients.await_outcome(answer.body["batch_id"], at)
        if answer.status not in (None, 408, 429, 503):
            return
        clients.stopped.wait(answer.pause_s())


def interrupt(choose, dealer):
    """On a quiet queue, all of a batch but its seal has been sent when nodes die. Its client sends it again."""
    with dealer.workers_lock:  # A worker's fault waits for proofs, and a quiet queue would give it none.
        for _ in range(3):
            interrupt_once(choose, dealer)
        dealer.clients.sending.set()


def interrupt_once(choose, dealer):
    clients, random = dealer.clients, dealer.clients.random()
    clients.quiesce()
    (first, last), key, over = two_versions(clients, random), clients.new_key(), threading.Event()
    upload = clients.spawn(clients.api.stream, random.randrange(3), first, key, True, and_silence(first.body, over), False)
    time.sleep(clients.every_s)
    victims = dealer.strike(choose(dealer))
    kill(victims)
    start(victims)
    over.set()
    upload.join()
    again = clients.spawn(send_until_saved, clients, last, key, 0, random)
    dealer.record.demand("open", "a batch that is sent again has its outcome", lambda: not again.is_alive(), RECOVERY_S_MAX)


def abandon(clients, count, meanwhile):
    """Leaves uploads open, each at another point of its body, for as long as `meanwhile` takes. Gives their answers."""
    batch, random, over, answers = clients.supply.valid(), clients.random(), threading.Event(), []

    def hold(at, length):
        pieces = and_silence(batch.body[:length], over)
        answers.append(clients.api.stream(at, batch, clients.new_key(), True, pieces, seals=False, abandoned=True))

    uploads = [clients.spawn(hold, at, len(batch.body) - at % 2 * random.randrange(len(batch.body))) for at in range(count)]
    meanwhile()
    over.set()
    for upload in uploads:
        upload.join()
    return answers


def abandon_one(dealer):
    """An upload that its client has forgotten must hold up nothing, in its own queue too."""
    dealer.strike(dealer.cluster.coordinators)
    abandon(dealer.clients, 1, lambda: [dealer.clients.demand_progress("open", "beside an open upload") for _ in range(3)])
