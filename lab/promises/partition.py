"""Partitions between processes that all talk over loopback.

Each party runs under a group id of its own, which nftables stamps on the connections that it opens. So the
rules must go in a network namespace that holds nothing but the lab.
"""

import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

import psutil

FIRST_GID = 61000


def _nft(*commands: str) -> None:
    subprocess.run(["nft", "-f", "-"], input="\n".join(commands), text=True, check=True)


class Switch:
    def __init__(self, parties: Iterable[str]) -> None:
        """The parties must then be started, or started again, under `gids`."""
        self.gids = {party: FIRST_GID + index for index, party in enumerate(parties)}
        self.ports: dict[str, str] = {}
        _nft(
            "add table ip lab",
            "add chain ip lab stamp { type filter hook output priority 0; }",
            "add chain ip lab cut { type filter hook input priority 0; }",
            *(
                f"add rule ip lab stamp ct state new meta skgid {g} ct mark set {g}"
                for g in self.gids.values()
            ),
        )

    def learn_ports(self, party: str, pid: int) -> None:
        sockets = psutil.Process(pid).connections()
        self.ports[party] = ",".join(str(s.laddr.port) for s in sockets if s.status == psutil.CONN_LISTEN)

    @contextmanager
    def cut(self, ways: Iterable[tuple[str, str]]) -> Iterator[None]:
        """Silently drops what each sender sends to its receiver, whoever opened the connection."""
        rules = []
        for sender, receiver in ways:
            if receiver in self.ports:
                rules.append(
                    f"{self.gids[sender]} ct direction original tcp dport {{ {self.ports[receiver]} }}"
                )
            if sender in self.ports:
                rules.append(f"{self.gids[receiver]} ct direction reply tcp sport {{ {self.ports[sender]} }}")
        _nft(*(f"add rule ip lab cut ct mark {rule} drop" for rule in rules))
        try:
            yield
        finally:
            _nft("flush chain ip lab cut")
