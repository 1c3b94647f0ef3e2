"""A small S3 server, whose calls can be made slow or refused."""

import hashlib
import http.server
import re
import threading
import urllib.parse

from rig import meanwhile


def error(status, code):
    return status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()


class Bucket(http.server.ThreadingHTTPServer):
    """One bucket, in memory. `fault(verb, key)` runs before each call: it may sleep, or return True to refuse it."""

    request_queue_size = 128

    def __init__(self, twin=None):
        """A `twin` has the same objects, and is another way to them."""
        super().__init__(("127.0.0.1", 0), Handler)
        self.objects, self.lock, self.fault = {}, threading.Lock(), lambda verb, key: False
        if twin:
            self.objects, self.lock = twin.objects, twin.lock
        self.refusal = error(403, "AccessDenied")
        self.env = {
            "AWS_ENDPOINT": f"http://127.0.0.1:{self.server_port}",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "made-up",
            "AWS_SECRET_ACCESS_KEY": "made-up",
        }
        meanwhile(self.serve_forever)

    def handle_error(self, *_):
        """Callers hang up on slow calls."""

    def answer(self, verb, target, headers, body):
        url = urllib.parse.urlsplit(target)
        query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        key = urllib.parse.unquote(url.path).lstrip("/").partition("/")[2]
        if "list-type" in query:
            verb, key = "LIST", query.get("prefix", "")
        elif "delete" in query:
            verb, key = "DELETE", re.search("<Key>(.*?)</Key>", body.decode())[1]
        if self.fault(verb, key):
            return self.refusal
        with self.lock:
            if verb == "GET":
                return (200, self.objects[key]) if key in self.objects else error(404, "NoSuchKey")
            if verb == "PUT":
                if headers.get("If-None-Match") and key in self.objects:
                    return error(412, "PreconditionFailed")
                self.objects[key] = body
                return 200, b""
            if verb == "DELETE":
                self.objects.pop(key, None)
                return 200, f"<DeleteResult><Deleted><Key>{key}</Key></Deleted></DeleteResult>".encode()
            return 200, self.listing(key, query).encode()

    def listing(self, prefix, query):
        found = sorted(key for key in self.objects if key.startswith(prefix) and key > query.get("start-after", ""))
        deep = {key for key in found if "delimiter" in query and "/" in key.removeprefix(prefix)}
        rows = [
            f"<Contents><Key>{key}</Key><Size>{len(self.objects[key])}</Size>"
            "<LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents>"
            for key in found
            if key not in deep
        ]
        folders = sorted({prefix + key.removeprefix(prefix).split("/")[0] for key in deep})
        rows += [f"<CommonPrefixes><Prefix>{folder}/</Prefix></CommonPrefixes>" for folder in folders]
        return f"<ListBucketResult>{''.join(rows)}</ListBucketResult>"


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def serve(self):
        length = int(self.headers.get("Content-Length", 0))
        body = self.rfile.read(length)
        if len(body) < length:
            raise OSError("the call broke off")
        status, body = self.server.answer(self.command, self.path, self.headers, body)
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.send_header("ETag", f'"{hashlib.md5(body).hexdigest()}"')
        self.send_header("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_POST = do_DELETE = serve

    def log_message(self, *_):
        pass
