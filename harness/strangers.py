"""Strangers with no credentials, on every port."""

import select
import socket
import ssl
import struct
import subprocess
import sys
import time
from collections import deque

IDLE_CONNECTIONS_MAX = 600
FLOODERS = 4
FLOODER_PER_S = 2000
FLOODER_HELD_MAX = 2500
SLOW_CALLER_S = 0.1
OPENINGS = [
    b"",
    b"\x16\x03\x01\x40\x00\x01",  # The start of a long TLS record.
    b"GET /v1/status HTTP/1.1\r\nHost: x\r\nX-Slow: ",
    b"POST /v1/batches HTTP/1.1\r\nHost: x\r\nContent-Length: 1000000\r\n\r\ntutti/b1",
    b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
    b"\xff" * 16,
]
REQUESTS = [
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


def start_idle_flood(port):
    """Runs `idle_flood` in several processes, since threads could not keep the pace. `communicate` ends each."""
    command = [sys.executable, __file__, str(port)]
    return [subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) for _ in range(FLOODERS)]


def idle_flood(port):
    """Opens connections at a steady rate and says nothing, until stdin closes. Returns the rate that it reached."""
    held, opened, began = deque(), 0, time.monotonic()
    while not select.select([sys.stdin], [], [], 0.002)[0]:
        for _ in range(min(500, int((time.monotonic() - began) * FLOODER_PER_S) - opened)):
            held.append(connection := socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK))
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))  # Frees its port at once.
            connection.connect_ex(("127.0.0.1", port))
            opened += 1
            if len(held) > FLOODER_HELD_MAX:
                held.popleft().close()
    return round(opened / (time.monotonic() - began))


def slow_client(port, token):
    """Whether a client that pauses in the middle of its headers is answered."""
    try:
        with socket.create_connection(("127.0.0.1", port), timeout=5) as connection:
            connection.sendall(b"GET /v1/key HTTP/1.1\r\nHost: x\r\n")
            time.sleep(SLOW_CALLER_S)
            connection.sendall(f"Authorization: Bearer {token}\r\n\r\n".encode())
            return connection.recv(12) == b"HTTP/1.1 200"
    except OSError:
        return False


def slow_worker(port, certificate):
    """Whether a worker that pauses before its TLS handshake gets through it."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(certificate)
    try:
        with socket.create_connection(("127.0.0.1", port), timeout=5) as connection:
            time.sleep(SLOW_CALLER_S)
            context.wrap_socket(connection).close()
            return True
    except OSError:
        return False


def is_let_in(port, certificate):
    """Whether a coordinator takes this certificate. If not it sends an alert, after what looks like a whole handshake."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(certificate)
    try:
        connection = context.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout=5))
    except OSError:
        return False
    with connection:
        connection.settimeout(1)
        try:
            return bool(connection.recv(1))
        except OSError as error:
            return isinstance(error, TimeoutError)


if __name__ == "__main__":
    print(idle_flood(int(sys.argv[1])))
