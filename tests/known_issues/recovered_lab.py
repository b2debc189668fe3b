"""A lab whose group g has a standby, and a plan that recovers it."""

import contextlib
import os
import signal
import time

from case_lab import Lab, MiB


class RecoveredLab(Lab):
    def fail_over(self):
        """g/v begins with "good" at the bookmark b, and with "evil" after it. Leaves no splitter running."""
        self.varve("group", "create", "g")
        first = self.protect("first", f"g/v={self.primary('v', b'good' + os.urandom(MiB - 4))}")
        self.varve("wait", "g", "--protected")
        self.varve("bookmark", "create", "g", "b")
        self.write("first", "g/v", 0, b"evil")
        first.terminate()
        first.wait()
        self.varve("wait", "g", "--shipped")
        self.varve(
            "standby", "g", "--once", "--to", self.dir / "sb", "--from-store", self.kit, "--disk-cache=256MiB"
        )
        assert self.recover() == 0, self.log("recover")
        self.write("h", "g/v", 4096, b"later")
        self.varve("wait", "g", "--protected", "--shipped")
        self.stop_splitter()

    def recover(self, point=None):
        """Returns the exit code. The splitter is that of the host h."""
        (self.dir / "plan.toml").write_text(
            f'kit = "{self.kit}"\nstandby = "sb"\nsocket = "{self.dir}/h.sock"\n'
            f"protect = 'echo $$ > {self.dir}/pid; exec {self.programs}/varve protect"
            f' --state {self.dir}/h.state --listen "unix:$VARVE_SOCKET" "$@"\'\n'
            '[[group]]\nname = "g"\ntimeout = "20s"\n' + (f'point = "{point}"\n' if point else "")
        )
        words = ["recover", self.dir / "plan.toml", "--report", self.dir / f"report-{time.time_ns()}"]
        return self.spawn(*words, config="host.toml", log="recover").wait(120)

    def stop_splitter(self):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            os.kill(int((self.dir / "pid").read_text()), signal.SIGTERM)
            (self.dir / "pid").unlink()
            time.sleep(3)

    def __exit__(self, *_):
        self.stop_splitter()
        super().__exit__()
