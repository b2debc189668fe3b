"""What was seen in one scaled night."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from bench.common import MB
from lab.harness.load import Load
from lab.harness.points import SECOND


@dataclass(frozen=True)
class Sample:
    uploaded: int  # as the store counts
    lag: float  # the highest; NaN if any is unknown
    least_lag: float  # of the loud groups
    emptiest: float  # of the journals, as a share
    fullest: float
    slowed: bool  # any loud group
    drained_in: float | None  # the forecast


@dataclass(frozen=True)
class Night:
    uplink: float
    burst_start: int
    burst_end: int
    killed: int
    samples: list[tuple[int, Sample]]
    loud: Load
    quiet: Load
    gaps: dict[str, list[tuple[int, int]]]

    def uploaded_by(self, time: int) -> int:
        return [sample.uploaded for at, sample in self.samples if at <= time][-1] - self.samples[0][
            1
        ].uploaded

    def reduction(self) -> float:
        written = int(self.loud.writes()["length"].sum() + self.quiet.writes()["length"].sum())
        return written / self.uploaded_by(self.samples[-1][0])

    def uplink_use(self, calm_lag: float) -> float:
        """From the first moment with more lag than `calm_lag` to the last."""
        behind = [at for at, sample in self.samples if sample.lag > calm_lag]
        carried = self.uploaded_by(behind[-1]) - self.uploaded_by(behind[0])
        return carried / (behind[-1] - behind[0]) * SECOND / self.uplink

    def forecast_ratio(self, calm_lag: float) -> float:
        """The median, of those made after the burst. The backlog ends with the last lag over `calm_lag`."""
        end = max(at for at, sample in self.samples if sample.lag > calm_lag)
        made = ((at, sample.drained_in) for at, sample in self.samples if self.burst_end < at < end)
        return float(np.median([(seconds or np.inf) * SECOND / (end - at) for at, seconds in made]))

    def backlog_at(self, time: int, reduction: float) -> float:
        """Host bytes that were journalled, and not yet uploaded."""
        journalled = 0
        for group, gaps in self.gaps.items():
            writes = (self.quiet if group == "quiet" else self.loud).writes(f"{group}/")
            protected = writes["ended"] <= time
            for start, end in gaps:
                protected &= (writes["ended"] <= start) | (writes["ended"] >= end)
            journalled += int(writes["length"][protected].sum())
        return max(0, journalled - reduction * self.uploaded_by(time))

    def dirty_at(self, time: int, group_size: int) -> int:
        """At most, in all the gaps that are open then."""
        dirty = 0
        for group, gaps in self.gaps.items():
            writes = (self.quiet if group == "quiet" else self.loud).writes(f"{group}/")
            for start, end in (gap for gap in gaps if gap[0] <= time < gap[1]):
                inside = (writes["ended"] > start) & (writes["ended"] < end)
                dirty += min(group_size, int(writes["length"][inside].sum()))
        return dirty

    def curves(self) -> dict[str, Any]:
        """What bench/night_plot.py draws. Times are seconds from the first sample."""
        origin = self.samples[0][0]
        times = np.array([at - origin for at, _ in self.samples]) / SECOND
        step = max(1, round(times[-1] / 200))
        edges = np.arange(0, times[-1], step)
        loud = self.loud.writes()

        def rate(column: str) -> Any:
            seconds = (loud[column] - origin) / SECOND
            return np.histogram(seconds, edges, weights=loud["length"] / step / MB)[0]

        def p99_wait(load: Load) -> Any:
            writes = load.writes()
            waits, bins = (writes["ended"] - writes["sent"]) / 1e6, (writes["ended"] - origin) // (
                step * SECOND
            )
            parts = (waits[bins == index] for index in range(len(edges) - 1))
            return [np.percentile(part, 99) if len(part) else np.nan for part in parts]

        uploaded = np.interp(edges, times, [sample.uploaded for _, sample in self.samples])
        curves = {
            "edges": edges,
            "due": rate("due"),
            "acknowledged": rate("ended"),
            "carried": np.diff(uploaded) / step / MB,
            "capacity": self.uplink / MB,
            "lag": np.interp(edges, times, [sample.lag for _, sample in self.samples]),
            "least_lag": np.interp(edges, times, [sample.least_lag for _, sample in self.samples]),
            "emptiest": np.interp(edges, times, [100 * sample.emptiest for _, sample in self.samples]),
            "fullest": np.interp(edges, times, [100 * sample.fullest for _, sample in self.samples]),
            "gaps": (np.array([gap for gaps in self.gaps.values() for gap in gaps]) - origin) / SECOND,
            "loud": p99_wait(self.loud),
            "quiet": p99_wait(self.quiet),
            "killed": (self.killed - origin) / SECOND,
        }
        return {name: np.round(values, 2).tolist() for name, values in curves.items()}
