"""Running programs, and waiting for things."""

import os
import shlex
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import IO, Any, TypeVar

BIN = Path(os.environ.get("VARVE_BIN", Path(__file__).parents[2] / "build/bin")).resolve()
VARVE = BIN / "varve"
VARVE_LAB = BIN / "varve-lab"

KiB, MiB, GiB = 1 << 10, 1 << 20, 1 << 30
GRACE = 30  # seconds for an interrupted program to end

T = TypeVar("T")
Result = subprocess.CompletedProcess[str]


def flags(options: Mapping[str, object]) -> list[str]:
    """{"max_stall": "5s"} gives ["--max-stall=5s"]. A list repeats its flag."""
    lists = {name: value if isinstance(value, list) else [value] for name, value in options.items()}
    return [f"--{name.replace('_', '-')}={value}" for name, values in lists.items() for value in values]


def run(*command: object, expect: int | None = 0, timeout: float = 300, **options: Any) -> Result:
    """Runs a command to its end. Unless `expect` is None, it must exit with that code."""
    words = [str(word) for word in command]
    result = subprocess.run(
        words, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout, **options
    )
    return _checked(result, expect)


def run_family(*command: object, expect: int | None = 0, timeout: float, **options: Any) -> Result:
    """As `run`, for a program that starts others. If it is cut short, all of them are interrupted, so that it
    stops its labs and says where it was. What it printed is then added to the exception."""
    words = [str(word) for word in command]
    with tempfile.TemporaryFile("w+") as out, tempfile.TemporaryFile("w+") as err:
        process = subprocess.Popen(
            words, stdin=subprocess.DEVNULL, stdout=out, stderr=err, start_new_session=True, **options
        )
        try:
            process.wait(timeout)
        except BaseException as error:
            with suppress(ProcessLookupError, subprocess.TimeoutExpired):
                os.killpg(process.pid, signal.SIGINT)
                process.wait(GRACE)
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            error.add_note(_text_of(out) + _text_of(err))
            raise
        return _checked(Result(words, process.returncode, _text_of(out), _text_of(err)), expect)


def _text_of(file: IO[str]) -> str:
    file.seek(0)
    return file.read()


def _checked(result: Result, expect: int | None) -> Result:
    if expect is not None and result.returncode != expect:
        command, output = shlex.join(result.args), result.stdout + result.stderr
        raise AssertionError(f"{command} exited with {result.returncode}, not {expect}:\n{output}")
    return result


def wait_until(condition: Callable[[], T | None], what: str, timeout: float = 60, pause: float = 0.05) -> T:
    """Returns the condition's first true value."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout} s for {what}")
        time.sleep(pause)
    return value


def pause_processes(*pids: int) -> None:
    """A process runs on after SIGSTOP until one of its threads gets the processor, and takes the signal."""

    def has_taken_it(pid: int) -> bool:
        with suppress(FileNotFoundError, ProcessLookupError):
            status = dict(
                line.split(":\t", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines()
            )
            return status["State"][0] in "TtZ" or not int(status["ShdPnd"], 16) >> (signal.SIGSTOP - 1) & 1
        return True

    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: all(map(has_taken_it, pids)), f"{pids} to pause", pause=0.001)


class Background:
    """A program that runs beside us, with its output appended to `log`. It is a context manager."""

    def __init__(self, *command: object, log: Path, **options: Any) -> None:
        self.command = [str(word) for word in command]
        self.log = log
        self.options = options
        self.start()

    def start(self) -> None:
        with self.log.open("ab") as log:
            options: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            self.process: subprocess.Popen[bytes] = subprocess.Popen(self.command, **options | self.options)

    @property
    def pid(self) -> int:
        return self.process.pid

    def running(self) -> bool:
        return self.process.poll() is None

    def pause(self) -> None:
        if self.running():
            pause_processes(self.pid)

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def stop(self, timeout: float = 90) -> int:
        """Asks it to end, and returns its exit code."""
        self.process.terminate()
        return self.process.wait(timeout)

    def __enter__(self: T) -> T:
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()
