"""Runs tests side by side on *lanes*, which are sets of cores, and reports each one's verdict and time.

A test has its lanes to itself, unless it *shares*. Tests start in the order given, once those that they wait for have ended.
None overtakes one that lacks only cores, so a wide test is not starved. Nothing is ever run twice."""
import os, statistics, subprocess, tempfile, time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path

LANE_CORES = 4
MOST_SHARERS = 2
SHARER_BYTES = 4 << 30
PASSED, FAILED, NOT_RUN = "passed", "FAILED", "NOT RUN"
TIMES = Path(__file__).with_name("times")


@dataclass(eq=False)
class Test:
    name: str
    command: list[str]
    # The command that runs it alone.
    again: str
    lanes: int = 1
    shares: bool = False
    # These must have passed, and those must have ended. One that is not part of this run is taken for done.
    needs: tuple[str, ...] = ()
    after: tuple[str, ...] = ()
    # Takes the exit status, and the share of its cores' time that the machine's host stole.
    judge: Callable[[int, float], str] = lambda status, _: FAILED if status else PASSED
    shown_lines: int = 30


@dataclass(eq=False)
class Lane:
    cores: list[int]
    most_sharers: int
    tests: list[Test] = field(default_factory=list)
    # For how long it has had no test, and since when it has none.
    idle_s: float = 0
    emptied_s: float = field(default_factory=time.monotonic)

    def has_room_to_share(self) -> bool:
        return len(self.tests) < self.most_sharers and all(test.shares for test in self.tests)


@dataclass
class Started:
    test: Test
    process: subprocess.Popen[bytes]
    lanes: list[Lane]
    cores: list[int]
    began_s: float
    stolen_before_s: float


def lanes_of_four() -> list[Lane]:
    """A lane is shared only as far as its cores and its part of the memory allow."""
    allowed = sorted(os.sched_getaffinity(0))
    sets = [allowed[first:first + LANE_CORES] for first in range(0, max(len(allowed) - LANE_CORES + 1, 1), LANE_CORES)]
    lane_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // len(sets)
    return [Lane(cores, max(1, min(MOST_SHARERS * len(cores) // LANE_CORES, lane_bytes // SHARER_BYTES))) for cores in sets]


def longest_first(tests: Iterable[Test]) -> list[Test]:
    """Those that share come last, since a lane that they keep filling is never empty. One with no recorded time may be the longest."""
    seconds = {name: float(time) for time, name in (line.split(maxsplit=1) for line in TIMES.read_text().splitlines())}
    return sorted(tests, key=lambda test: (test.shares, -seconds.get(test.name, float("inf"))))


def stolen_s(cores: list[int]) -> float:
    """For how long the machine's host has withheld each of these cores, on average."""
    ticks = {row[0]: int(row[8]) for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0].startswith("cpu")}
    return statistics.mean(ticks[f"cpu{core}"] for core in cores) / os.sysconf("SC_CLK_TCK")


def place(test: Test, lanes: list[Lane]) -> list[Lane]:
    """The lanes on which it can start now, if any."""
    if test.shares:
        return sorted(filter(Lane.has_room_to_share, lanes), key=lambda lane: len(lane.tests))[:1]
    empty, wanted = [lane for lane in lanes if not lane.tests], min(test.lanes, len(lanes))
    return empty[:wanted] if len(empty) >= wanted else []


class Run:
    def __init__(self) -> None:
        self.logs = Path(tempfile.mkdtemp(prefix="spanvm-tests-"))
        self.began_s = time.monotonic()
        self.verdicts: dict[Test, str] = {}
        self.seconds: dict[str, float] = {}

    def run(self, tests: list[Test], lanes: list[Lane]) -> None:
        waiting, running = list(tests), dict[int, Started]()
        while waiting or running:
            for test in list(waiting):
                unfinished = {each.name for each in waiting} | {each.test.name for each in running.values()}
                if unfinished.intersection(test.needs + test.after):
                    continue
                if lacking := [each.name for each, verdict in self.verdicts.items() if each.name in test.needs and verdict != PASSED]:
                    self.verdicts[test] = NOT_RUN
                    print(f"{NOT_RUN:16} {test.name}: it needs {lacking[0]}", flush=True)
                elif found := place(test, lanes):
                    started = self.start(test, found)
                    running[started.process.pid] = started
                else:
                    break
                waiting.remove(test)
            if running:
                pid, status, usage = os.wait4(-1, 0)
                running[pid].process.returncode = os.waitstatus_to_exitcode(status)
                self.finish(running.pop(pid), usage.ru_utime + usage.ru_stime)
        if len(lanes) > 1:
            idle_s = statistics.mean(lane.idle_s + time.monotonic() - lane.emptied_s for lane in lanes)
            print(f"A lane stood empty for {idle_s:.0f} s on average, which is the most that another order could save.")

    def log_of(self, test: Test) -> Path:
        return self.logs / test.name.replace("/", ".")

    def start(self, test: Test, lanes: list[Lane]) -> Started:
        cores = [core for lane in lanes for core in lane.cores]
        for lane in lanes:
            lane.idle_s += 0 if lane.tests else time.monotonic() - lane.emptied_s
            lane.tests.append(test)
        with self.log_of(test).open("w") as log:
            command = ["taskset", "-c", ",".join(map(str, cores)), *test.command]
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        return Started(test, process, lanes, cores, time.monotonic(), stolen_s(cores))

    def finish(self, started: Started, cpu_s: float) -> None:
        test, status, seconds = started.test, started.process.returncode, time.monotonic() - started.began_s
        for lane in started.lanes:
            lane.tests.remove(test)
            lane.emptied_s = time.monotonic()
        stolen_share = (stolen_s(started.cores) - started.stolen_before_s) / seconds
        verdict = self.verdicts[test] = test.judge(status, stolen_share)
        self.seconds[test.name] = seconds
        lines = self.log_of(test).read_text(errors="replace").strip().splitlines() or [""]
        report = [f"{verdict:16} {seconds:4.0f} s, {cpu_s / seconds:4.1f} cores, at {self.clock()}  {test.name}: {lines[-1].strip()[:150]}"]
        if verdict in (FAILED, "starved"):
            ending = f"exit status {status}, with {stolen_share:.0%} of its cores' time stolen"
            report += [f"    {line[:200]}" for line in [*lines[-test.shown_lines:], ending]]
        print("\n".join(report), flush=True)

    def clock(self) -> str:
        return "{:2}:{:02}".format(*divmod(round(time.monotonic() - self.began_s), 60))

    def close(self) -> int:
        """Prints the summary, and returns the exit status."""
        (self.logs / "times").write_text("".join(f"{seconds:.0f} {name}\n" for name, seconds in sorted(self.seconds.items())))
        verdicts = list(self.verdicts.values())
        print(f"\nIt took {self.clock().strip()}. All output, and each test's time, is in {self.logs}")
        for verdict in sorted(set(verdicts) - {PASSED, FAILED}):
            print(f"{verdict}: {verdicts.count(verdict)}")
        for test in (test for test, verdict in self.verdicts.items() if verdict == FAILED):
            print(f"FAILED: {test.name}. To run it alone: {test.again}")
        failures = verdicts.count(FAILED) + verdicts.count(NOT_RUN)
        print(f"{verdicts.count(PASSED)} passed, {failures} failed")
        return int(failures > 0)
