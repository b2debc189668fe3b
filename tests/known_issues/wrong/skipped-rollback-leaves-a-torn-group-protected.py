"""A rollback of two hosts' volumes has begun. The command ends, and one host dies with its volume half rolled
back, and returns with the same disk and no state directory. Its splitter does nothing more, and reports its
part as done. `wait --protected` succeeds, `status` has nothing to attend to, both volumes are served, and
`latest` restores, without a warning, a volume that is half old and half new.

Right: the rollback is finished, or the group is not called protected and that mix is refused. CONTROL=1 keeps
the state directory.
"""

import json
import os
import shutil
import time

from case_lab import Lab, MiB, differing, main, say


SIZE = 32 * MiB


@main
def scenario():
    with Lab("--set", "node.upload_cache=0", "--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g")
        lab.lab("credentials", "other", "--role", "host")
        old, new = ({"a": os.urandom(MiB), "b": os.urandom(SIZE)} for _ in range(2))
        disks = {name: lab.primary(name, content) for name, content in old.items()}
        lab.protect("a", f"g/a={disks['a']}")
        dying = lab.protect("b", f"g/b={disks['b']}", config="other.toml")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "good")
        for name in "ab":
            lab.write(name, f"g/{name}", 0, new[name])
        lab.varve("wait", "g", "--shipped")
        lab.lab("store", "--store-bandwidth", "4MB/s")
        command = lab.spawn("rollback", "g@good")
        with open(disks["b"], "rb", buffering=0) as file:
            while os.pread(file.fileno(), 4096, 0) != old["b"][:4096]:
                assert command.poll() is None
                time.sleep(0.001)
        dying.kill()
        command.kill()
        dying.wait()
        lab.lab("store", "--store-bandwidth", "400MB/s")
        assert differing(disks["b"].read_bytes(), old["b"]), "the rollback had ended"
        if not os.environ.get("CONTROL"):
            shutil.rmtree(lab.dir / "b.state")
        lab.protect("b", f"g/b={disks['b']}", config="other.toml", wait=False)
        waited = lab.varve("wait", "g", "--protected", "--timeout", "100s", check=False).returncode
        time.sleep(5)
        status = json.loads(lab.varve("status", "--json", check=False).stdout)
        say(
            f"wait --protected: exit {waited}; state {lab.show('g')['state']}; attention:",
            [entry["cause"] for entry in status["attention"]],
        )
        print(lab.log("b"), end="")
        done = lab.varve("restore", "g@latest", "--to", lab.dir / "o", "--json", check=False)
        say("restore:", " ".join(done.stdout.split()))
        if done.returncode:
            return 0, f"latest exited {done.returncode}"
        images = {name: (lab.dir / f"o/{name}.img").read_bytes() for name in "ab"}
        return (
            images not in (old, new),
            (
                f"wait --protected exited {waited}; in latest, a has gone back: {images['a'] == old['a']},"
                f" and b has {differing(images['b'], new['b'])} old blocks and"
                f" {differing(images['b'], old['b'])} new ones"
            ),
        )
