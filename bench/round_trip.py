"""The network's share of a write's wait: 8 KiB go from a host to one machine and on to a second, and a byte
comes back the same way. There is no encryption and no disk. It answers anyone,
so keep it to a private network.

    /usr/bin/python3 -m bench.round_trip PORT NEXT_HOST     # on each node's machine
"""

import socket
import socketserver
import sys
import time

SIZE = 8192
PERIOD = 10_000_000  # nanoseconds
LAST, RELAYED = 0, 1


def connect(host: str, port: int) -> socket.socket:
    link = socket.create_connection((host, port))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def exchange(link: socket.socket, kind: int) -> None:
    link.sendall(bytes([kind]) * SIZE)
    if not link.recv(1):
        raise ConnectionError("the relay has gone")


def time_round_trips(relay: str, until: int) -> list[tuple[int, int]]:
    """When each began and how long it took. `relay` is HOST:PORT, and times are in Unix nanoseconds.

    Hosts go on writing during a stall, so the trips that one kept from starting count, and end with it.
    """
    host, port = relay.rsplit(":", 1)
    trips = []
    with connect(host, int(port)) as link:
        while (began := time.time_ns()) < until:
            exchange(link, RELAYED)
            ended = time.time_ns()
            trips += [(due, ended - due) for due in range(began, ended, PERIOD)]
            time.sleep((began - ended) % PERIOD / 1e9)
    return trips


def main() -> None:
    port, next_host = int(sys.argv[1]), sys.argv[2]

    class Relay(socketserver.StreamRequestHandler):
        disable_nagle_algorithm = True

        def handle(self) -> None:
            onward = None
            while message := self.rfile.read(SIZE):
                if message[0] == RELAYED:
                    onward = onward or connect(next_host, port)
                    exchange(onward, LAST)
                self.wfile.write(b"!")

    socketserver.ThreadingTCPServer.allow_reuse_address = True
    socketserver.ThreadingTCPServer(("", port), Relay).serve_forever()


if __name__ == "__main__":
    main()
