"""HTTP to the coordinators. Every exchange goes into the record, with when it began and ended."""

import http.client
import json
import re
import select
import ssl
import time
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

TIMEOUT_S = 5
HOLD_S_MAX = 70
# A joined worker's name ends in this. The harness gives no two machines one --name, so it goes by that alone.
FINGERPRINT = re.compile("~[0-9a-f]+")
UPLOAD_BYTES_PER_S_MIN = 2_000_000


def is_off_the_chain(status, body):
    return status in (409, 429) and isinstance(body, dict) and "the chain" in body.get("detail", "")


@dataclass
class Answer:
    status: int | None = None  # None: no answer came.
    body: Any = None
    retry_after: str | None = None
    content_type: str | None = None

    def is_off_the_chain(self):
        """Whether a batch that names no id was refused for where it starts."""
        return is_off_the_chain(self.status, self.body)

    def pause_s(self):
        return int(self.retry_after) if (self.retry_after or "").isdigit() else 0.1


class Api:
    """For a `queue`, each route that queues have goes to that queue's. The record has the route that was asked for."""

    def __init__(self, urls, token, record, ca=None, queue=None):
        self.urls, self.token, self.record, self.ca = [urlsplit(url) for url in urls], token, record, ca
        self.queue = queue

    def get(self, at, path, **note):
        return self.exchange(at, "GET", path, **note)

    def post(self, at, batch, key=None, rewind=False, **options):
        path, headers = upload_request(key, rewind)
        return self.exchange(at, "POST", path, batch.body, headers, batch=batch.name, key=key, **options)

    def put(self, at, batch, batch_id, rewind=False, **options):
        path, headers = upload_request(None, rewind)
        path = path.replace("/v1/batches", f"/v1/batches/{batch_id}")
        return self.exchange(at, "PUT", path, batch.body, headers, batch=batch.name, named=batch_id, **options)

    def stream(self, at, batch, key, rewind, pieces, seals=True, **note):
        """Uploads in chunks, as `pieces` gives them. Unless it `seals`, it hangs up in place of ending the body."""
        at %= len(self.urls)
        began, answer, error, sealed = self.record.now(), Answer(), None, None
        connection, (path, headers) = self.connect(at, TIMEOUT_S), upload_request(key, rewind)
        is_answered = lambda: has_input(connection)
        try:
            connection.putrequest("POST", self.routed(path))
            for name, value in (headers | self.authorization() | {"Transfer-Encoding": "chunked"}).items():
                connection.putheader(name, value)
            connection.endheaders()
            for piece in pieces:
                if is_answered():
                    break
                if piece:
                    connection.send(b"%x\r\n%b\r\n" % (len(piece), piece))
            if seals and not is_answered():
                sealed = self.record.now()
                connection.send(b"0\r\n\r\n")
            if sealed or is_answered():
                answer = decode(connection.getresponse())
            else:
                error = "hung up unsealed"
        except (OSError, http.client.HTTPException) as trouble:
            error = repr(trouble)
        finally:
            connection.close()
        self.record.write(
            "http", began=began, to=at, method="POST", path=path, sent=bool(sealed), error=error, stranger=False,
            **vars(answer), batch=batch.name, key=key, streamed=True, sealed=sealed, **note,
        )  # fmt: skip
        return answer

    def cancel(self, at, batch_id, **options):
        return self.exchange(at, "POST", f"/v1/batches/{batch_id}/cancel", **options)

    def ask_any(self, path):
        """The first good answer from any coordinator, or None."""
        answers = (self.get(at, path) for at in range(len(self.urls)))
        return next((answer.body for answer in answers if answer.status == 200), None)

    def exchange(self, at, method, path, body=b"", headers=None, token=None, hang_up=None, length=None, patience_s=TIMEOUT_S, **note):
        """`hang_up` is "midway" through the upload, or "unanswered": after it, as if the answer were lost."""
        at %= len(self.urls)
        began, answer, error, sent = self.record.now(), Answer(), None, False
        connection = self.connect(at, patience_s + len(body) / UPLOAD_BYTES_PER_S_MIN)
        headers = (headers or {}) | self.authorization(token) | {"Content-Length": str(length or len(body))}
        try:
            connection.connect()
            sent = hang_up != "midway"
            connection.request(method, self.routed(path), body if sent else body[: len(body) // 2], headers)
            if hang_up:
                error = f"hung up {hang_up}"
                time.sleep(began % 0.03)  # Before, during or after the save.
            else:
                answer = decode(connection.getresponse())
        except (OSError, http.client.HTTPException) as trouble:
            error = repr(trouble)
        finally:
            connection.close()
        self.record.write(
            "http", began=began, to=at, method=method, path=path, sent=sent, error=error, stranger=token is not None,
            **vars(answer) | {"body": self.record.shorten(answer.body)}, **note,
        )  # fmt: skip
        return answer

    def follow(self, at, after, keep_going):
        """Reads the stream of outcomes until it ends or falls silent. Returns the last id."""
        began, seen, first = self.record.now(), [], after
        connection = self.connect(at % len(self.urls), TIMEOUT_S)
        try:
            headers = self.authorization() | {"Last-Event-ID": str(after)}
            connection.request("GET", self.routed("/v1/outcomes/stream"), None, headers)
            response = connection.getresponse()
            while response.status == 200 and keep_going() and len(seen) < 8 and (line := response.readline()):
                if line.startswith(b"data:") and line.endswith(b"\n"):
                    seen.append(self.record.shorten(json.loads(FINGERPRINT.sub("", line[5:].decode()))))
                    after = seen[-1]["batch_id"]
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        self.record.write("stream", began=began, to=at % len(self.urls), after=first, body=seen)
        return after

    def hold_open(self, at, path):
        """Makes a request that may be held for long, and returns when the coordinator ends it."""
        began, status, connection = self.record.now(), None, self.connect(at, HOLD_S_MAX)
        try:
            connection.request("GET", self.routed(path), None, self.authorization())
            response = connection.getresponse()
            status = response.status
            while self.record.now() < began + HOLD_S_MAX and response.readline():
                pass
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        self.record.write("held", began=began, to=at, path=path, status=status)

    def routed(self, path):
        if self.queue and re.match("/v1/(batches|outcomes|key|status)", path):
            return path.replace("/v1/", f"/v1/queues/{self.queue}/", 1)
        return path

    def authorization(self, token=None):
        return {} if token == "" else {"Authorization": f"Bearer {token or self.token}"}

    def connect(self, at, timeout):
        url = self.urls[at]
        if url.scheme == "http":
            return http.client.HTTPConnection(url.netloc, timeout=timeout)
        return http.client.HTTPSConnection(
            url.netloc, timeout=timeout, context=ssl.create_default_context(cafile=self.ca)
        )


def upload_request(key, rewind):
    headers = {"Content-Type": "application/octet-stream"} | ({"Idempotency-Key": key} if key else {})
    return "/v1/batches?rewind=true" if rewind else "/v1/batches", headers


def has_input(connection):
    poll = select.poll()
    poll.register(connection.sock, select.POLLIN)
    return bool(poll.poll(0))


def decode(response):
    content_type, text = response.getheader("Content-Type", ""), response.read().decode(errors="replace")
    try:
        body = json.loads(FINGERPRINT.sub("", text))
    except ValueError:
        body = text.strip() if text.startswith("0x") else text[:200]
    return Answer(response.status, body, response.getheader("Retry-After"), content_type)
