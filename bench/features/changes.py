"""Commands that change groups, credentials and the cluster's members."""

import socket
import tomllib
from contextlib import ExitStack
from functools import partial
from typing import Any

from bench.features.estate import Estate
from lab.harness.exports import free_port
from lab.harness.programs import MiB
from lab.harness.upkeep import start_upkeep_node


def time_changes(estate: Estate) -> None:
    def shows(listing: str, name: str, fields: dict[str, object] | None, _: object) -> bool:
        """With no `fields`, the name must be gone."""
        found = [entry for entry in estate.ask(listing) if entry["name"] == name]
        return not found if fields is None else any(fields.items() <= entry.items() for entry in found)

    def change(line: str, listing: str, name: str, fields: dict[str, object] | None) -> None:
        estate.once(line, partial(shows, listing, name, fields))

    change("group create new", "group list", "new", {})
    estate.once(
        "group set wide --max-stall 4s",
        lambda _: estate.lab.group("wide")["policy"]["max_stall_seconds"] == 4,
    )
    change("bookmark create marks last", "bookmark list marks", "last", {})
    change("bookmark pin marks last", "bookmark list marks", "last", {"pinned": True})
    change("bookmark unpin marks last", "bookmark list marks", "last", {"pinned": False})
    change("bookmark delete marks last", "bookmark list marks", "last", None)
    change("bookmark create marks frozen --freeze", "bookmark list marks", "frozen", {})
    change("--config CLUSTER enrol host new", "credentials list", "new", {"revoked": False})
    estate.once(
        "--config CLUSTER credentials renew new.toml",
        lambda _: [entry["name"] for entry in estate.ask("credentials list")].count("new") == 2,
    )
    change("credentials revoke new --yes", "credentials list", "new", {"revoked": True})
    change("volume resize wide/v0 2MiB", "volume list wide", "v0", {"size": 2 * MiB})
    change("volume retire wide/v0 --yes", "volume list wide", "v0", None)
    if estate.watch.wants("volume retire wide/v0 --yes"):
        estate.lab.primary("wide/v0").unlink()
    change("volume move full/v h0 --yes", "volume list full", "v", {"host": "h0"})
    estate.once(
        "group move long node1 node2",
        lambda _: set(estate.lab.group("long")["journal_nodes"]) == {"node1", "node2"},
    )
    change("node drain node3", "node list", "node3", {"groups_led": 0, "groups_followed": 0})
    change("node add node3", "node list", "node3", {"state": "up"})
    estate.lab.stopped.add("node2")
    change("node remove node2", "node list", "node2", None)
    change("group delete marks --yes", "group list", "marks", None)


def time_new_machines(estate: Estate) -> None:
    lab, site = estate.lab, estate.lab.dir / "site"
    with ExitStack() as stack:

        def own_address() -> str:
            return f"127.0.0.1:{stack.enter_context(socket.create_server(('127.0.0.1', 0))).getsockname()[1]}"

        def names_the_nodes(_: Any) -> bool:
            return set(tomllib.loads((site / "cluster.toml").read_text())["cluster"]["nodes"]) == set(
                addresses
            )

        addresses = [own_address() for _ in range(3 + estate.size.groups // 3)]
        nodes = (f"n{i}={address}" for i, address in enumerate(addresses))
        etcd = (f"--etcd={member['address']}" for member in lab.processes("etcd"))
        create = partial(estate.ask, "cluster create --kit KIT", *etcd, site, *nodes)
        estate.watch.once("cluster create", create, names_the_nodes)

        address = f"127.0.0.1:{free_port()}"
        estate.watch.once(
            "node add, and upkeep until ready",
            lambda: stack.enter_context(start_upkeep_node(lab, address)),
            lambda node: node.running(),
        )
