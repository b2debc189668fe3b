"""An administrator's view of a cluster, wherever it runs."""

import itertools
import json
import os
import shutil
import time
from pathlib import Path
from typing import Any

from lab.harness.points import Point, violations
from lab.harness.programs import VARVE, Result, flags, run


class Cluster:
    """Commands take `expect`, the exit code that they must give: 0 unless told, None for any."""

    def __init__(self, folder: Path, admin_config: Path, kit: Path) -> None:
        self.dir = folder
        self.admin_config = admin_config
        self.kit = kit
        self.env = {
            name: value for name, value in os.environ.items() if not name.startswith(("AWS_", "VARVE_"))
        }
        self.records: list[Path] = []  # of all loads
        self._serial = itertools.count(1)
        folder.mkdir(parents=True, exist_ok=True)

    def fresh_path(self, kind: str) -> Path:
        return self.dir / f"{kind}{next(self._serial)}"

    def varve(self, *arguments: object, config: Path | None = None, **options: Any) -> Result:
        return run(VARVE, *arguments, env=self.env_with(config or self.admin_config), **options)

    def json(self, *arguments: object, **options: Any) -> Any:
        return json.loads(self.varve("--json", *arguments, **options).stdout)

    def env_with(self, config: Path) -> dict[str, str]:
        return self.env | {"VARVE_CONFIG": str(config)}

    def create_group(self, group: str, **options: object) -> None:
        self.varve("group", "create", group, *flags(options))

    def group(self, group: str) -> Any:
        return self.json("group", "show", group)

    def wait(self, group: str, state: str, timeout: int = 180) -> None:
        """`state` is "protected" or "shipped"."""
        self.varve("wait", group, f"--{state}", f"--timeout={timeout}s", timeout=timeout + 60)

    def bookmark(self, group: str, name: str, *arguments: object) -> Point:
        called = time.time_ns()
        self.varve("bookmark", "create", group, name, *arguments)
        return Point(group, name, called, time.time_ns())

    def try_restore(
        self,
        point: Point | str,
        to: Path,
        from_store: bool = False,
        as_of: str = "",
        unproven: bool = False,
        **options: Any,
    ) -> Result:
        options.setdefault("expect", None)
        words = ("restore", point, "--to", to, *(("--unproven",) if unproven else ()))
        if from_store:  # with no config
            source = ("--from-store", self.kit, *(("--as-of", as_of) if as_of else ()))
            return run(VARVE, *words, *source, env=self.env, **options)
        return self.varve(*words, **options)

    def restore(self, point: Point | str, from_store: bool = False, as_of: str = "") -> Path:
        """Returns a new folder of VOL.img."""
        to = self.fresh_path("restore")
        self.try_restore(point, to, from_store, as_of, expect=0)
        return to

    def assert_exact(
        self, point: Point, from_store: bool = False, before: Path | None = None, as_of: str = ""
    ) -> None:
        """Restores the point, and judges it against all loads so far. They must have ended."""
        images = self.restore(point, from_store, as_of)
        if found := violations(point, images, self.records, before):
            raise AssertionError(f"{point} in {images} is wrong:\n{json.dumps(found[:5], indent=1)}")
        shutil.rmtree(images)
