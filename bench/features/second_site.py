"""A standby, a mirror, and at last the loss of the site."""

import os
import signal
import tomllib
from contextlib import suppress
from functools import partial
from pathlib import Path

from bench.features.contents import contents_of
from bench.features.estate import DAMAGE, PATIENCE, Estate
from bench.features.queries import names
from bench.features.reading import IS_DAMAGED
from lab.harness.programs import VARVE, KiB


def write_and_ship(estate: Estate) -> None:
    estate.write("long", DAMAGE + estate.rng.randbytes(KiB), 0)
    estate.lab.wait("long", "shipped")


def time_a_standby(estate: Estate) -> None:
    folder = estate.roomy / "standby"

    def step(name: str, options: str) -> None:
        action = partial(estate.ask, f"standby --all {options} --to", folder)
        estate.watch.always(
            f"standby --all{name}",
            action,
            lambda got: names(got["groups"], "group") == set(estate.groups)
            and estate.has_every_group(folder),
        )

    step(", from nothing", "--once --from-store KIT")
    write_and_ship(estate)
    step(", after one write", "--once --from-store KIT --verify-within 7d")
    step(" --status", "--status")
    step(" --release", "--release")


def time_a_mirror(estate: Estate) -> None:
    """The second bucket is a prefix in another lab's store."""
    with estate.new_lab(nodes=2, journal_size="64MiB") as other:
        other.kill(*other.names("node"), *other.names("etcd"))
        store, kit = tomllib.loads(other.kit.read_text())["store"], estate.lab.dir / "mirror.toml"
        estate.lab.env |= {
            "AWS_ACCESS_KEY_ID": store["access_key"],
            "AWS_SECRET_ACCESS_KEY": store["secret_key"],
        }
        mirror = partial(estate.ask, f"mirror --once --from-store KIT --to {store['url']}/second --kit", kit)

        def is_whole(_: object) -> bool:
            groups = estate.ask("check --from-store", kit)["groups"]
            return set(groups) == set(estate.groups) and estate.history_is_right("long", "--from-store", kit)

        estate.watch.always("mirror, from nothing", mirror, is_whole)
        write_and_ship(estate)
        estate.watch.always("mirror, after one write", mirror, is_whole)


def time_copies(estate: Estate) -> None:
    if estate.watch.wants("standby"):
        time_a_standby(estate)
    if estate.watch.wants("mirror"):
        time_a_mirror(estate)


def write_plan(estate: Estate, standby: Path, pid: Path) -> Path:
    """Its application starts only if it reads what was last written."""
    lab = estate.lab
    splitter = f'"{VARVE}" protect --state "{lab.dir}/recovered" --listen "unix:$VARVE_SOCKET" "$@"'
    (plan := lab.dir / "plan.toml").write_text(
        f"""
        kit = "{lab.kit}"
        standby = "{standby}"
        socket = "{lab.sockets}/recovered"
        protect = 'echo $$ > "{pid}"; exec {splitter}'
        [[group]]
        name = "long"
        start = '{IS_DAMAGED}'
        [[group]]
        name = "wide"
        """
    )
    return plan


def time_a_disaster(estate: Estate) -> None:
    lab, watch, planned = estate.lab, estate.watch, ("long", "wide")
    standby, pid = estate.roomy / "planned", lab.dir / "splitter.pid"
    plan, groups = write_plan(estate, standby, pid), names(estate.ask("group list"))
    write_and_ship(estate)
    lab.wait("wide", "shipped")
    if watch.wants("recover"):
        estate.ask("standby --once --from-store KIT --to", standby, *planned)
        watch.always("recover --test", partial(estate.ask, "recover --test", plan), lambda got: got["passed"])
    for host in estate.hosts.values():
        host.kill()
    lab.kill(*lab.names("node"), *lab.names("etcd"))
    with estate.new_lab(kit=lab.kit) as second:
        ask = partial(second.json, timeout=PATIENCE, cwd=second.dir)
        adopt = partial(ask, "adopt", "--yes", "--fence")
        watch.always("adopt", adopt, lambda _: names(ask("group", "list")) >= groups & set(estate.groups))
        try:
            watch.once(
                "recover",
                partial(ask, "recover", plan, config=second.host_config),
                lambda got: got["passed"]
                and all(contents_of(standby / g) == estate.live(g) for g in planned),
            )
        finally:
            with suppress(FileNotFoundError, ProcessLookupError):
                os.kill(int(pid.read_text()), signal.SIGKILL)
