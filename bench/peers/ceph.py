"""Ceph RBD with two copies, behind qemu-nbd: one monitor and two BlueStore OSDs on files, with no manager."""

import json
import os
import uuid

from bench.peers.subjects import VOLUME_SIZE, Served, Setting, prefill, start_export
from lab.harness.exports import free_port
from lab.harness.programs import Background, GiB, run, wait_until

QUIET = "ms osd bluestore bluefs bdev rocksdb rbd objecter optracker auth".split()

# With the cache off, a write is acknowledged only after both OSDs have committed it.
CONFIG = """
[global]
fsid = {fsid}
mon_host = {monitor}
ms_bind_msgr1 = false
ms_mon_client_mode = crc
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
keyring = {folder}/keyring
run_dir = {folder}
crash_dir = {folder}
admin_socket = {folder}/$name.$pid.asok
log_file = {folder}/$name.log
mon_cluster_log_file = {folder}/cluster.log
osd_pool_default_size = 2
osd_pool_default_min_size = 2
osd_pool_default_pg_autoscale_mode = off
osd_crush_chooseleaf_type = 0
mon_data_avail_crit = 1
rbd_cache = false
{quiet}
[mon]
mon_data = {folder}/mon
[osd]
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
osd_data = {folder}/osd$id
osd_objectstore = bluestore
bluestore_block_size = {osd_size}
bluestore_debug_enforce_settings = ssd
osd_op_num_shards = 8
osd_op_num_threads_per_shard = 2
"""


def ceph(setting: Setting) -> Served:
    folder, served = setting.folder, Served()
    fsid, monitor, osd_size = uuid.uuid4(), f"[v2:127.0.0.1:{free_port()}]", 4 * GiB
    config = folder / "ceph.conf"
    quiet = "\n".join(f"debug_{part} = 0/0" for part in QUIET)
    config.write_text(
        CONFIG.format(fsid=fsid, monitor=monitor, folder=folder, quiet=quiet, osd_size=osd_size)
    )
    (folder / "keyring").touch()
    env = os.environ | {"CEPH_CONF": str(config), "PATH": "/usr/bin:" + os.environ["PATH"]}  # Debian's Python

    def call(*command: object) -> str:
        return run(*command, env=env).stdout

    def start(*command: object) -> None:
        daemon = Background(*command, log=folder / "servers.log", env=env)
        served.pids.append(setting.stack.enter_context(daemon).pid)

    call("monmaptool", "--create", "--fsid", fsid, "--addv", "a", monitor, folder / "monmap")
    call("ceph-mon", "--mkfs", "-i", "a", "--monmap", folder / "monmap")
    start("ceph-mon", "-f", "-i", "a")
    for osd in (0, 1):
        osd_id = uuid.uuid4()
        call("ceph", "osd", "new", osd_id, osd)
        (folder / f"osd{osd}").mkdir()
        prefill(folder / f"osd{osd}/block", osd_size)
        call("ceph-osd", "-i", osd, "--mkfs", "--osd-uuid", osd_id, "--no-mon-config")
        start("ceph-osd", "-f", "-i", osd)
    wait_until(
        lambda: all(osd["up"] for osd in json.loads(call("ceph", "osd", "dump", "-f", "json"))["osds"]),
        "the OSDs",
    )
    call("ceph", "osd", "pool", "create", "rbd", 64, 64)
    call("rbd", "pool", "init", "rbd")
    for volume in range(setting.volumes):
        name, socket = f"v{volume}", folder / f"v{volume}.sock"
        call("rbd", "create", name, f"--size={VOLUME_SIZE}B", "--image-feature=layering,exclusive-lock")
        call(
            "rbd",
            "bench",
            name,
            "--io-type=write",
            "--io-size=4M",
            "--io-threads=4",
            f"--io-total={VOLUME_SIZE}",
        )
        command = (
            "qemu-nbd",
            "-t",
            "-f",
            "raw",
            "--cache=none",
            "-k",
            socket,
            f"rbd:rbd/{name}:conf={config}",
        )
        served.uris.append(start_export(setting, served, socket, *command).uri(""))
    return served
