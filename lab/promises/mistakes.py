"""People's mistakes with hosts: clones, snapshots put back, writes behind a splitter, and giving one up.

What a mistake leaves on a primary is the volume from then on. So most strike the one host whose editor
can go on from there.
"""

import json
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager


from lab.harness.points import Point
from lab.harness.programs import wait_until
from lab.promises import disks
from lab.promises.editor import MEDDLED
from lab.promises.events import Breach, note
from lab.promises.reading import IN_GAP, attempt_restore
from lab.promises.victims import Victims

VOLUME = f"{MEDDLED}/a"
RUNNING, STOPPED, FLUSHED, KILLED = "running", "stopped", "killed after a flush", "killed"

# A host may date a change of its file this many seconds too early.
CLOCK_ERROR = 2

# From a splitter's end to a change. A script takes no time, and a change is dated otherwise after 3 s.
PAUSES = (0, 0.3, 2 * CLOCK_ERROR)

# A host that went back needs this. The time is beyond any wrong clock.
CONSENT = ("--supersede", "2100-01-01T00:00:00Z")


def clone_host(v: Victims) -> Iterator[str]:
    """The clone must give up by itself. That the original writes on undisturbed is judged with the rest."""
    name = v.host()
    state, *primaries = v.snapshot(name).values()
    time.sleep(v.rng.uniform(0, 2))
    pairs = [f"{volume}={path}" for volume, path in zip(v.hosts[name].volumes, primaries)]
    command = ("protect", "--state", state, "--listen", f"unix:{v.lab.sockets / 'clone'}", *pairs)
    refusal = v.lab.varve(*command, config=v.lab.host_config, expect=None, timeout=120)
    if "another splitter is serving" not in refusal.stderr:
        note(v.lab.dir, Breach(f"a clone of {name} was not refused clearly: {refusal.stderr}"))
    shutil.rmtree(state.parent)
    yield name


def give_up_too_soon(v: Victims) -> Iterator[str]:
    """It dies with every node. Even once it is given up, the present takes --unproven, and is marked."""
    name = v.host_of(VOLUME)
    v.kill(name, *v.nodes)
    v.start(*v.nodes)
    later = Point.at(MEDDLED, time.time_ns())

    def is_in_doubt() -> bool:
        shown = v.lab.varve("group", "show", MEDDLED, "--json", expect=None)
        return shown.returncode == 0 and json.loads(shown.stdout)["state"] == "in-doubt"

    wait_until(is_in_doubt, f"{MEDDLED} to show its doubt", 120, 0.5)
    if attempt_restore(v.lab, later, from_store=False).exit_code != IN_GAP:
        note(v.lab.dir, Breach(f"{later} was not refused, though its host had not vouched"))
    v.lab.varve("give-up", v.lab.group(MEDDLED)["volumes"][0]["host"], "--group", MEDDLED, "--yes")
    for from_store in (False, True):
        if attempt_restore(v.lab, later, from_store).exit_code != IN_GAP:
            note(v.lab.dir, Breach(f"{later} was not refused, though nobody had asked for an unproven one"))
        note(v.lab.dir, restore := attempt_restore(v.lab, later, from_store, unproven=True))
        if restore.exit_code or not restore.unproven:
            note(v.lab.dir, Breach(f"{later} was not restored as unproven: {restore.message}"))
    yield name
    v.start(name)


def revert_disks(v: Victims) -> Iterator[str]:
    """The state directory, the primary or both go back to a snapshot of the running host."""
    copies = list(v.snapshot(v.host_of(VOLUME)).items())
    time.sleep(v.rng.choice([0.2, 2, 15]))
    chosen = v.rng.choice([copies, copies[:1], copies[1:]])
    how = v.rng.choice([STOPPED, FLUSHED, KILLED])

    def put_back() -> None:
        for path, copy in chosen:
            disks.copy_over(copy, path)

    host = v.hosts[v.host_of(VOLUME)]
    usual, host.command = host.command, [*host.command, *CONSENT]
    _meddle(v, how, put_back, CLOCK_ERROR)
    host.command = usual
    shutil.rmtree(copies[0][1].parent)
    yield f"{' and '.join(path.name for path, _ in chosen)}, {how}"


def write_primary(v: Victims) -> Iterator[str]:
    primary, how = v.lab.primary(VOLUME), v.rng.choice([RUNNING, STOPPED, FLUSHED, KILLED])

    def write() -> None:
        data = v.rng.randbytes(v.rng.choice([1, 512, 65536]))
        with primary.open("r+b") as file:
            file.seek(v.rng.randrange(primary.stat().st_size - len(data)))
            file.write(data)

    for pause in (0,) if how == RUNNING else (CLOCK_ERROR, v.rng.choice(PAUSES)):
        _meddle(v, how, write, pause)
    yield f"{VOLUME}, {how}"


def _meddle(v: Victims, how: str, change: Callable[[], None], pause: float) -> None:
    """The primary must be kept as it is left."""
    editor, primary = v.editors[MEDDLED], v.lab.primary(VOLUME)
    with editor.turn:
        if how == FLUSHED:
            editor.client.flush()
        with contextmanager(_interrupted)(v, how):
            untouched = Point.at(MEDDLED, time.time_ns())
            time.sleep(pause)
            before, began = primary.read_bytes(), time.time_ns()
            change()
            left, changed = primary.read_bytes(), Point.at(MEDDLED, time.time_ns())
        wait_until(
            lambda: _latest(v) == primary.read_bytes(), f"the history of {VOLUME} to be mended", 120, 1
        )
        kept = primary.read_bytes()
        editor.go_on_from(kept, began)

    if kept != left:
        note(v.lab.dir, Breach(f"{VOLUME} was changed at {changed.name}, {how}, and was then overwritten"))
    restore = attempt_restore(v.lab, changed, from_store=False)
    if kept != before and restore.exit_code != IN_GAP and not restore.suspect:
        note(v.lab.dir, Breach(f"{changed} follows a change, {how}, and is neither refused nor suspect"))
    if pause >= CLOCK_ERROR:
        require_no_gap_at(v, untouched, f"{VOLUME} was changed, {how}")


def require_no_gap_at(v: Victims, point: Point, later_event: str) -> None:
    """No write is acknowledged while a splitter is down, so such a moment lacks none."""
    v.lab.wait(point.group, "protected")
    if attempt_restore(v.lab, point, from_store=False, unproven=True).exit_code == IN_GAP:
        note(v.lab.dir, Breach(f"{point} is refused, though it came before {later_event}"))


def _interrupted(v: Victims, how: str) -> Iterator[str]:
    if how == RUNNING:
        return iter([how])
    return v.stopped(v.host_of(VOLUME)) if how == STOPPED else v.down(v.host_of(VOLUME))


def _latest(v: Victims) -> bytes | None:
    restore = attempt_restore(v.lab, Point(MEDDLED, "latest", 0, 0), from_store=False)
    if restore.exit_code or restore.held_back_to:
        return None
    return (v.lab.dir / restore.images / "a.img").read_bytes()
