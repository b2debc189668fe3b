"""Commands that read a past moment, and change nothing."""

import shutil
from functools import partial

from bench.features.contents import contents_of
from bench.features.estate import DAMAGE, PATIENCE, Estate, file_content
from bench.features.queries import changed
from lab.harness.mounts import CAN_MOUNT
from lab.harness.programs import KiB, run, wait_until

IS_DAMAGED = (
    'qemu-io -r -f raw -c "read -v 0 6" "nbd+unix:///long/v?socket=$VARVE_SOCKET"'
    f" | grep -q {DAMAGE.decode()}"
)


def time_restores(estate: Estate, group: str) -> None:
    watch, folder = estate.watch, estate.roomy / "restored"

    def is_good(_: object) -> bool:
        restored = contents_of(folder)
        shutil.rmtree(folder)
        return restored == estate.good[group]

    points = {"good": "good"}
    if group == "long" and watch.wants("restore long@position:N"):
        points["position:N"] = f"position:{estate.ask('restore long@good --to', folder)['position']}"
        shutil.rmtree(folder)
    for name, point in points.items():
        for source in ("", " --from-store KIT"):
            restore = partial(estate.ask, f"restore {group}@{point}{source} --to", folder)
            watch.repeat(f"restore {group}@{name}{source}", restore, is_good)
    if watch.wants(name := f"restore {group}@good --onto, one write differs"):
        run("cp", "-rL", estate.lab.dir / "primary" / group, folder)
        disks = (f"--onto={image.stem}={image}" for image in folder.glob("*.img"))
        watch.once(name, partial(estate.ask, f"restore {group}@good --yes", *disks), is_good)


def first_read(estate: Estate, group: str) -> bytes:
    with estate.lab.serve(f"{group}@good") as server:
        return bytes(server.client(estate.hosts[group].volumes[0]).pread(4 * KiB, 0))


def mount_and_read(estate: Estate, pattern: str) -> dict[int, bytes]:
    place = estate.lab.fresh_path("mount")
    mounter = estate.lab.start_varve("mount", "files@latest", place)
    wait_until(lambda: "mounted as of" in mounter.log.read_text(), "the mount", PATIENCE, 0.01)
    try:
        return {int(path.name): path.read_bytes() for path in place.glob(pattern)}
    finally:
        mounter.stop()


def are_first_files(count: int, files: dict[int, bytes]) -> bool:
    return files == {number: file_content(number) for number in range(count)}


def time_reading(estate: Estate) -> None:
    watch = estate.watch
    for group in ("long", "full", "sparse", "wide"):
        time_restores(estate, group)
        read = partial(first_read, estate, group)
        watch.repeat(f"serve {group}, to the first read", read, estate.good_start[group].__eq__)
    folder = estate.roomy / "all"
    for line in ("restore --all --at latest", "restore --all --at latest --from-store KIT"):
        watch.once(line, partial(estate.ask, line, "--to", folder), lambda _: estate.has_every_group(folder))
        shutil.rmtree(folder, ignore_errors=True)
    for what, pattern, count in (("one", "v/0/0", 1), ("every", "v/[0-9]*/*", estate.size.files)):
        if CAN_MOUNT:
            mount = partial(mount_and_read, estate, pattern)
            watch.repeat(f"mount, and read {what} file", mount, partial(are_first_files, count))
    watch.repeat(
        "drill long", partial(estate.ask, "drill long -- sh -c", IS_DAMAGED), lambda got: got["passed"]
    )
    watch.repeat(
        "bisect long",
        partial(estate.ask, "bisect long --good=early --bad=latest -- sh -c", f"! {IS_DAMAGED}"),
        lambda got: changed(estate.ask(f"diff long@{got['last_good']} long@latest")) == len(DAMAGE),
    )
