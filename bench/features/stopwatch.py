"""Times steps, and then judges their answers."""

import re
import statistics
import time
from collections.abc import Callable
from typing import Any

Check = Callable[[Any], object]


class Stopwatch:
    def __init__(self, only: str, runs: int) -> None:
        self._only, self._runs = re.compile(only), runs
        self.seconds: dict[str, float] = {}
        self.failures: list[str] = []

    def wants(self, name: str) -> bool:
        return bool(self._only.search(name))

    def always(self, name: str, action: Callable[[], object], is_right: Check, runs: int = 1) -> None:
        """For a step that others build on. `is_right` gets the action's result, and is not timed."""
        times: list[float] = []
        try:
            while len(times) < runs and sum(times) < 10:
                began = time.monotonic()
                answer = action()
                times.append(time.monotonic() - began)
                if not is_right(answer):
                    raise AssertionError(f"a wrong answer: {answer!r:.1000}")
        except AssertionError as error:
            self.failures.append(f"{name}: {str(error)[-1500:]}")
            print(f"FAILED {self.failures[-1]}", flush=True)
            return
        self.seconds[name] = statistics.median(times)
        print(f"{name:<60} {self.seconds[name]:8.2f} s", flush=True)

    def once(self, name: str, action: Callable[[], object], is_right: Check) -> None:
        if self.wants(name):
            self.always(name, action, is_right)

    def repeat(self, name: str, action: Callable[[], object], is_right: Check) -> None:
        if self.wants(name):
            self.always(name, action, is_right, self._runs)
