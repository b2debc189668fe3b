"""Gets a point's images back, in each way that an operator can, and notes what happened."""

import re
import shutil
import socket
import tempfile
import time
from pathlib import Path
from subprocess import TimeoutExpired

import nbd

from lab.harness.cluster import Cluster
from lab.harness.points import Point, parse_time
from lab.harness.programs import VARVE, Background, MiB, wait_until
from lab.promises.events import Restore

HUNG, UNREACHABLE, IN_GAP, NOT_RETAINED, DAMAGED = -1, 3, 4, 5, 6


def _listens(address: Path) -> bool:
    with socket.socket(socket.AF_UNIX) as connection:
        return connection.connect_ex(str(address)) == 0


def _copy_exports(address: Path, images: Path) -> None:
    lister = nbd.NBD()
    lister.set_opt_mode(True)
    lister.connect_unix(str(address))
    names: list[str] = []
    lister.opt_list(lambda name, _: names.append(name))
    images.mkdir()
    for name in names:
        client = nbd.NBD()
        client.connect_uri(f"nbd+unix:///{name}?socket={address}")
        size = client.get_size()
        pieces = [client.pread(min(MiB, size - at), at) for at in range(0, size, MiB)]
        (images / f"{name.split('/')[1]}.img").write_bytes(b"".join(pieces))


def _serve(cluster: Cluster, point: Point, images: Path, from_store: bool) -> tuple[int, str]:
    """Unlike a restore, it reads through the nodes' caches."""
    source = ("--from-store", cluster.kit) if from_store else ("--config", cluster.admin_config)
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        address, log = Path(folder, "socket"), Path(folder, "log")
        command = (VARVE, "serve", point, "--listen", f"unix:{address}", *source)
        with Background(*command, log=log, env=cluster.env) as server:
            wait_until(lambda: not server.running() or _listens(address), f"{point} to be served", 300)
            if not server.running():
                return server.process.returncode, log.read_text()
            try:
                _copy_exports(address, images)
            except nbd.Error as error:  # NBD cannot say why, so the log must
                shutil.rmtree(images, ignore_errors=True)
                why = log.read_text()
                return (
                    DAMAGED if re.search("missing|damaged|cut short", why) else UNREACHABLE,
                    f"{error}: {why}",
                )
        return 0, log.read_text()


def attempt_restore(
    cluster: Cluster, point: Point, from_store: bool, served: bool = False, unproven: bool = False
) -> Restore:
    images = cluster.fresh_path(f"images-{time.time_ns()}-")
    asked = time.time_ns()
    try:
        if served:
            code, message = _serve(cluster, point, images, from_store)
        else:
            result = cluster.try_restore(point, images, from_store, unproven=unproven)
            code, message = result.returncode, result.stderr
    except (TimeoutExpired, TimeoutError) as error:
        code, message = HUNG, str(error)
    held_back = re.search(r"@latest is (\S+), the last proven moment", message)
    return Restore(
        *(point.group, point.name, point.earliest, point.latest, from_store),
        *(asked, time.time_ns(), code, message[-800:], images.name),
        served=served,
        unproven=unproven and " is unproven: " in message,
        suspect=" is suspect: " in message,
        held_back_to=parse_time(held_back[1]) if held_back else 0,
    )
