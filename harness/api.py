"""HTTP to the coordinators. Every exchange goes into the record, with when it began and ended."""

import http.client
import json
import ssl
import time
from dataclasses import dataclass
from urllib.parse import urlsplit

TIMEOUT_S = 5
HOLD_S_MAX = 70
UPLOAD_BYTES_PER_S_MIN = 2_000_000


@dataclass
class Answer:
    status: int | None = None  # None: no answer came.
    body: object = None
    retry_after: str | None = None
    content_type: str | None = None

    def pause_s(self):
        return int(self.retry_after) if (self.retry_after or "").isdigit() else 0.1


class Api:
    def __init__(self, urls, token, record, ca=None):
        self.urls, self.token, self.record, self.ca = [urlsplit(url) for url in urls], token, record, ca

    def get(self, at, path, **note):
        return self.exchange(at, "GET", path, **note)

    def post(self, at, batch, key=None, rewind=False, **options):
        headers = {"Content-Type": "application/octet-stream"} | ({"Idempotency-Key": key} if key else {})
        path = "/v1/batches?rewind=true" if rewind else "/v1/batches"
        return self.exchange(at, "POST", path, batch.body, headers, batch=batch.name, key=key, **options)

    def cancel(self, at, batch_id, **options):
        return self.exchange(at, "POST", f"/v1/batches/{batch_id}/cancel", **options)

    def ask_any(self, path):
        """The first good answer from any coordinator, or None."""
        answers = (self.get(at, path) for at in range(len(self.urls)))
        return next((answer.body for answer in answers if answer.status == 200), None)

    def exchange(self, at, method, path, body=b"", headers=None, token=None, hang_up=None, length=None, **note):
        """`hang_up` is "midway" through the upload, or "unanswered": after it, as if the answer were lost."""
        at %= len(self.urls)
        began, answer, error, sent = self.record.now(), Answer(), None, False
        connection = self.connect(at, TIMEOUT_S + len(body) / UPLOAD_BYTES_PER_S_MIN)
        headers = (headers or {}) | self.authorization(token) | {"Content-Length": str(length or len(body))}
        try:
            connection.connect()
            sent = hang_up != "midway"
            connection.request(method, path, body if sent else body[: len(body) // 2], headers)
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
            connection.request("GET", "/v1/outcomes/stream", None, self.authorization() | {"Last-Event-ID": str(after)})
            response = connection.getresponse()
            while response.status == 200 and keep_going() and len(seen) < 8 and (line := response.readline()):
                if line.startswith(b"data:") and line.endswith(b"\n"):
                    seen.append(self.record.shorten(json.loads(line[5:])))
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
            connection.request("GET", path, None, self.authorization())
            response = connection.getresponse()
            status = response.status
            while self.record.now() < began + HOLD_S_MAX and response.readline():
                pass
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        self.record.write("held", began=began, to=at, path=path, status=status)

    def authorization(self, token=None):
        return {} if token == "" else {"Authorization": f"Bearer {token or self.token}"}

    def connect(self, at, timeout):
        url = self.urls[at]
        if url.scheme == "http":
            return http.client.HTTPConnection(url.netloc, timeout=timeout)
        return http.client.HTTPSConnection(
            url.netloc, timeout=timeout, context=ssl.create_default_context(cafile=self.ca)
        )


def decode(response):
    content_type, text = response.getheader("Content-Type", ""), response.read().decode(errors="replace")
    try:
        body = json.loads(text)
    except ValueError:
        body = text.strip() if text.startswith("0x") else text[:200]
    return Answer(response.status, body, response.getheader("Retry-After"), content_type)
