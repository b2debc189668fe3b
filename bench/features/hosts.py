"""What is done to a host's disks and to its splitter."""

import os
from functools import partial

from bench.features.estate import DAMAGE, PATIENCE, Estate
from bench.features.queries import names
from lab.harness.programs import KiB, wait_until


def time_new_disks(estate: Estate, group: str, fill: bool) -> None:
    """The group goes on from `good`, on empty disks or on restored ones."""
    lab, old, name = estate.lab, estate.hosts[group], f"protect --from {group}@good{' --fill' * fill}"
    if not estate.watch.wants(name):
        return
    old.stop()
    (folder := estate.roomy / lab.fresh_path("disks").name).mkdir()
    if not fill:
        estate.ask(f"restore {group}@good --to", folder)
    for primary in map(lab.primary, old.volumes):
        primary.resolve().unlink()
        primary.unlink(missing_ok=True)
        primary.symlink_to(folder / primary.name)
        if fill:
            primary.touch()
            os.truncate(primary, estate.good[group][primary.stem][0])

    def first_read() -> bytes:
        estate.hosts[group] = lab.protect(*old.volumes, holds=f"{group}@good", fill=fill, wait=False)
        return bytes(estate.hosts[group].client(old.volumes[0]).pread(4 * KiB, 0))

    def is_filled() -> bool:
        return not any(volume["filling"] for volume in lab.group(group)["volumes"])

    def finish() -> None:
        lab.wait(group, "checked", PATIENCE)
        wait_until(is_filled, "the fill", PATIENCE, 0.2)

    estate.watch.always(f"{name}, to the first read", first_read, estate.good_start[group].__eq__)
    estate.watch.always(f"{name}, the rest", finish, partial(is_good_again, estate, group))


def is_good_again(estate: Estate, group: str, _: object) -> bool:
    return estate.live(group) == estate.good[group] and estate.history_is_right(group)


def time_replacing(estate: Estate) -> None:
    host = estate.hosts["wide"]
    client = host.client(host.volumes[0])
    estate.watch.once(
        "protect wide --replace", host.replace, lambda _: client.pread(len(DAMAGE), 0) == DAMAGE
    )


def time_a_bypass(estate: Estate) -> None:
    lab, nodes = estate.lab, estate.lab.names("node")

    def write_alone() -> None:
        estate.ask("bypass --yes --state", estate.hosts["wide"].log.with_suffix(""))
        estate.write("wide", b"alone", 0)

    def come_back() -> None:
        lab.start_together(*nodes)
        wait_until(lambda: estate.ask("group show wide", expect=None).get("gaps"), "the gap", PATIENCE, 0.2)
        lab.wait("wide", "protected", PATIENCE)

    lab.kill(*nodes)
    estate.watch.always(
        "bypass of wide, to the first write",
        write_alone,
        lambda _: lab.primary("wide/v0").read_bytes().startswith(b"alone"),
    )
    estate.watch.always(
        "bypass of wide, from the nodes' start until protected",
        come_back,
        lambda _: estate.history_is_right("wide"),
    )
    for group in estate.groups:
        lab.wait(group, "protected", PATIENCE)


def time_hosts(estate: Estate) -> None:
    estate.once(
        "bookmark create wide frozen --freeze", lambda _: "frozen" in names(estate.ask("bookmark list wide"))
    )
    time_replacing(estate)
    for group in ("long", "sparse", "wide"):
        estate.once(f"rollback {group}@good", partial(is_good_again, estate, group))
        for fill in (False, True):
            estate.write(group, DAMAGE, 0)
            time_new_disks(estate, group, fill)
    if estate.watch.wants("bypass"):
        time_a_bypass(estate)
