"""Runs every operator's command during one outage that does not end, and lists its exit code and duration.
Exits with 1 if one hangs.

    scripts/second-check outages OUTAGE [SECONDS]

OUTAGE is HOW-WHO: killed, paused or failing; store, etcd, copies, leader, nodes or splitter
"""

import concurrent.futures
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time

import nbd

BIN = pathlib.Path(os.environ.get("VARVE_BIN", "build/bin")).resolve()
(how, who), limit = sys.argv[1].split("-"), float((sys.argv[2:] or [150])[0])
folder = pathlib.Path(tempfile.mkdtemp())
home, splitter = folder / "lab", None


def lab(verb, *words):
    return subprocess.run(
        [BIN / "varve-lab", verb, home, *words], capture_output=True, text=True, check=True
    ).stdout


def varve(line, timeout=60):
    began = time.monotonic()
    try:
        done = subprocess.run(
            [
                BIN / "varve",
                "--config",
                home / "admin.toml",
                *line.replace("KIT", f"--from-store {home}/recovery-kit.toml").split(),
            ],
            capture_output=True,
            text=True,
            timeout=timeout,
            cwd=folder,
            stdin=subprocess.DEVNULL,
        )
        return done.returncode, time.monotonic() - began, done.stderr if done.returncode else done.stdout
    except subprocess.TimeoutExpired as late:
        return "HANG", timeout, (late.stderr or b"").decode()


COMMANDS = [
    "status",
    "doctor",
    "host list",
    "node list",
    "report",
    "audit",
    "token",
    "credentials list",
    "group list",
    "group show a",
    "group create new",
    "group set a --copies 2",
    "volume list a",
    "bookmark list a",
    "bookmark create a x",
    "bookmark create a y --pin --at -1s",
    "bookmark create f z --freeze",
    "bookmark pin a old",
    "bookmark delete b old",
    "wait a --shipped --timeout 20s",
    "wait a --protected --timeout 20s",
    "restore a@latest --to o1",
    "restore a@old --to o2",
    "restore a@latest --to o3 KIT",
    "restore a b --at latest --to o4",
    "diff a@old a@latest",
    "history a",
    "drill a -- true",
    "bisect a --good old --bad latest -- true",
    "check",
    "check KIT",
    "gc --dry-run",
    "gc",
    "verify a",
    "verify v --repair",
    "rollback r@old",
    "volume resize s/v 8MiB",
    "volume retire t/v --yes",
    "group delete d --yes",
    "group move m node3 node1",
    "plan --measure --uplink 100MB/s",
    "group list KIT",
]
try:
    lab(
        "up",
        "--journal-size",
        "128MiB",
        "--set",
        "node.cache_size=64MiB",
        "--set",
        "node.upload_cache=0",
        "--store-latency",
        "1ms-5ms",
        "--store-errors",
        "0",
    )
    groups = list("abfvrstdm")
    for group in groups:
        (folder / group).write_bytes(os.urandom(1 << 20))
        assert varve(f"group create {group}")[0] == 0 and varve(f"group move {group} node2 node3")[0] == 0
    splitter = subprocess.Popen(
        [
            BIN / "varve",
            "--config",
            home / "host.toml",
            "protect",
            "--state",
            folder / "state",
            "--listen",
            f"unix:{folder}/sock",
            *(f"{group}/v={folder / group}" for group in groups),
        ],
        stderr=subprocess.DEVNULL,
    )
    time.sleep(3)
    for group in groups:
        assert not any(
            varve(line)[0]
            for line in (
                f"wait {group} --protected",
                f"bookmark create {group} old",
                f"wait {group} --shipped",
            )
        )
    for group in groups:
        handle = nbd.NBD()
        handle.connect_uri(f"nbd+unix:///{group}/v?socket={folder}/sock")
        handle.pwrite(os.urandom(65536), 0)
        handle.shutdown()
    pids = {p["name"]: p["pid"] for p in json.loads(lab("status", "--json"))["processes"]} | {
        "splitter": splitter.pid
    }
    victims = {
        "etcd": ["etcd1", "etcd2", "etcd3"],
        "copies": ["node2", "node3"],
        "leader": ["node2"],
        "nodes": ["node1", "node2", "node3"],
    }.get(who, [who])
    if how == "failing":
        lab("store", "--store-errors", "1")
    for name in victims * (how != "failing"):
        os.kill(pids[name], signal.SIGKILL if how == "killed" else signal.SIGSTOP)
    with concurrent.futures.ThreadPoolExecutor(len(COMMANDS)) as pool:
        results = list(pool.map(lambda line: varve(line, limit), COMMANDS))
    for name in victims * (how == "paused"):
        os.kill(pids[name], signal.SIGCONT)
finally:
    splitter and splitter.kill()
    lab("down")
    shutil.rmtree(folder)
for line, (code, seconds, said) in zip(COMMANDS, results):
    print(f"{code!s:>4} {seconds:4.0f} s  {line:38} {(said.strip().splitlines() or [''])[-1][:150]}")
sys.exit(any(code == "HANG" for code, _, _ in results))
