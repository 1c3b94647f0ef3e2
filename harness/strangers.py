"""Strangers with no credentials, on every port."""

import socket
import ssl
from collections import deque

IDLE_CONNECTIONS_MAX = 600
OPENINGS = [
    b"",
    b"\x16\x03\x01\x40\x00\x01",  # The start of a long TLS record.
    b"GET /v1/status HTTP/1.1\r\nHost: x\r\nX-Slow: ",
    b"POST /v1/batches HTTP/1.1\r\nHost: x\r\nContent-Length: 1000000\r\n\r\ntutti/b1",
    b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
    b"\xff" * 16,
]
REQUESTS = [
    b'POST /v3/kv/range HTTP/1.1\r\nHost: x\r\nContent-Length: 33\r\n\r\n{"key":"AA==","range_end":"AA=="}',
    b"GET /members HTTP/1.1\r\nHost: x\r\n\r\n",
    b"GET /v1/outcomes HTTP/1.1\r\nHost: x\r\n\r\n",
]


def flood(port, random, stopped):
    """Opens connections, says half a thing or noise on each, and leaves them open."""
    held = deque()
    while not stopped.wait(0.01):
        for _ in range(4):
            try:
                held.append(socket.create_connection(("127.0.0.1", port), timeout=0.2))
                held[-1].sendall(random.choice([*OPENINGS, random.randbytes(4096)]))
            except OSError:
                pass
            if len(held) > IDLE_CONNECTIONS_MAX:
                held.popleft().close()
    for connection in held:
        connection.close()


def pry(node, record):
    """Asks each port for data, in the clear and over TLS with no certificate, and records what comes back."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    for port, tls, request in ((p, t, r) for p in node.ports for t in (False, True) for r in REQUESTS):
        try:
            with socket.create_connection(("127.0.0.1", port), timeout=1) as plain:
                with context.wrap_socket(plain) if tls else plain as connection:
                    connection.sendall(request)
                    got = connection.recv(200)
        except OSError:
            got = b""
        record.write("stranger", node=node.name, port=port, tls=tls, got=got.decode("latin-1"))
