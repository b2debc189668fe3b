"""One of five members of etcd is paused, behind a firewall that rejects. Another restarts, and cannot tell
its disk from an old copy. It takes the refused connections for the first one's death, and keeps its id. So
the paused one could still use a vote that this disk has forgotten, which allows two leaders in one term. This
shows the first step, and no loss.

Right: it joins as a new member, as it does beside any frozen one. CONTROL=1 has no firewall.
"""

import json
import os
import signal
import time

from case_lab import Lab, main, sh


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        etcd, processes = ("--config", lab.home / "cluster.toml", "etcd"), lab.processes()

        def supervise(address, config, *words):
            member = None
            while True:
                if not member or member.poll() is not None:
                    member = lab.spawn("etcd", *words, config=config, log=address)
                time.sleep(0.5)
                done = lab.varve(*etcd, "list", "--json", check=False)
                members = [] if done.returncode else json.loads(done.stdout)
                if any((each["address"], each["state"]) == (address, "up") for each in members):
                    return

        for port in (2379, 2479):
            while lab.varve(
                *etcd, "add", f"127.0.0.1:{port}", "--out", lab.dir / f"{port}.toml", check=False
            ).returncode:
                time.sleep(1)
            supervise(f"127.0.0.1:{port}", lab.dir / f"{port}.toml", "--data-dir", lab.dir / str(port))
        address = processes["etcd2"]["address"]
        lab.signal(signal.SIGSTOP, "etcd1")
        if not os.environ.get("CONTROL"):
            rule = "tcp dport { %d, %d } reject with tcp reset" % tuple(processes["etcd1"]["ports"])
            sh("nft", "table ip t { chain c { type filter hook input priority 0; %s; }; }" % rule)
        lab.kill("etcd2")
        supervise(address, processes["etcd2"]["config"])
        is_kept = "joining as a new member" not in lab.log(address)
        return is_kept, f"the member {'keeps its id' if is_kept else 'joins as a new one'}"
