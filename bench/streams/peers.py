"""restic and borg on a stream's payload. That flatters them: they keep no addresses, times or order."""

import os
import subprocess
import tempfile
from collections.abc import Iterable
from pathlib import Path

# The command that makes a repository, and the one that backs up standard input.
PEERS = {
    "restic": ("restic -q init --repository-version 2", "restic -q backup --stdin"),
    "borg": ("borg init -e repokey", "borg create -C zstd,3 --chunker-params buzhash,11,16,13,1023 ::1 -"),
}


def stored_bytes(peer: str, payload: Iterable[memoryview], scratch: Path | None) -> int:
    create, back_up = PEERS[peer]
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        repository, cache = f"{folder}/repository", f"{folder}/cache"
        env = os.environ | {
            "RESTIC_REPOSITORY": repository,
            "RESTIC_CACHE_DIR": cache,
            "RESTIC_PASSWORD": "x",
        }
        env |= {"BORG_REPO": repository, "BORG_BASE_DIR": cache, "BORG_PASSPHRASE": "x"}
        subprocess.run(create.split(), env=env, check=True, capture_output=True)
        with subprocess.Popen(back_up.split(), env=env, stdin=subprocess.PIPE) as process:
            assert process.stdin
            process.stdin.writelines(payload)
        if process.returncode:
            raise subprocess.CalledProcessError(process.returncode, back_up)
        return sum(path.stat().st_size for path in Path(repository).rglob("*") if path.is_file())
