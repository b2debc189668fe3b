"""After a restart of the splitter's service, `recover --resume` runs `start` over the running application.

That a `start` has run is noted only beside the socket, in /run/varve. The packaged unit has that as its
RuntimeDirectory, and does not preserve it, so systemd removes it at each restart. This case does so in
systemd's place, if the unit asks for it. An application on `varve attach`, like the client here, outlasts the
restart. With the note gone, `--resume` tries neither `health` nor `stop`, and does not look for clients.

Right: "it never runs `start` over what an earlier run has started since this machine's boot". CONTROL=1 keeps
the folder.
"""

import os
import pathlib
import shutil
import time

from case_lab import BIN, Lab, MiB, main, say

UNIT = pathlib.Path("packaging/systemd/varve-protect.service.in").read_text()
APPLICATION = """
import nbd, os, pathlib, time
while True:
    try:
        handle = nbd.NBD()
        handle.connect_uri("nbd+unix:///g/data?socket=" + os.environ["VARVE_SOCKET"])
        while True:
            handle.pwrite(b"running", 0)
            pathlib.Path("wrote").touch()
            time.sleep(0.1)
    except nbd.Error:
        time.sleep(0.1)
"""


@main
def scenario():
    with Lab("--store-errors", "0", "--store-latency", "2ms-10ms", "--store-list-delay", "0s") as lab:
        lab.varve("group", "create", "g")
        old = lab.protect("a", f"g/data={lab.primary('data', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        old.terminate()
        old.wait()
        os.chdir(lab.dir)
        (runtime := lab.dir / "run").mkdir()
        (lab.dir / "application.py").write_text(APPLICATION)
        service = f"protect --state {lab.dir}/b.state --listen unix:{runtime}/b.sock"
        (plan := lab.dir / "plan.toml").write_text(
            f"""
            kit = "{lab.kit}"
            socket = "run/b.sock"
            protect = 'echo $$ > pid; exec {BIN}/varve {service} "$@"'
            [[group]]
            name = "g"
            timeout = "4s"
            disks = {{data = "b.img"}}
            start = "echo start >> calls; /usr/bin/python3 application.py & echo $! > application"
            health = "test -e healthy"
            stop = "echo stop >> calls; kill $(cat application)"
        """
        )
        recover = ("--config", lab.home / "host.toml", "recover", plan, "--report")
        assert "health" in lab.varve(*recover, "first", check=False).stderr

        os.kill(int((lab.dir / "pid").read_text()), 9)
        time.sleep(1)
        if not os.environ.get("CONTROL") and "RuntimeDirectoryPreserve=yes" not in UNIT:
            shutil.rmtree(runtime)
            runtime.mkdir()
        (lab.dir / "wrote").unlink()
        lab.spawn(*service.split(), f"g/data={lab.dir}/b.img", config="host.toml")
        while not (lab.dir / "wrote").exists():
            time.sleep(0.1)
        (lab.dir / "healthy").touch()
        done = lab.varve(*recover, "second", "--resume", "g", check=False)
        say(done.stderr)
        calls = (lab.dir / "calls").read_text().split()
        return calls == ["start", "start"], f"--resume exited with {done.returncode}; the calls: {calls}"
