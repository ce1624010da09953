"""The scripts in tests/defects, as tests for `lanes`. tests/defects/README.md says what their statuses and lists mean."""
import os, sys
from pathlib import Path

from lanes import FAILED, PASSED, Test

FOLDER = Path(__file__).resolve().with_name("defects")
# The services need packages of their own, `released` needs builds of earlier releases, and the twins are not yet known to be steady.
APART = ("services", "released", "defaults")
STARVED_SHARE = 0.05
AS_ROOT = ["sudo"] if os.getuid() else []
# Each has its own processes, mounts and loopback, so nothing outlives it.
ISOLATED = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "--net", "bash", "-c", 'ip link set lo up; timeout -k 5 900 "$0"; exit $?']


def listed_in(file: str) -> list[str]:
    return [name for line in (FOLDER / file).read_text().splitlines() for name in line.partition("#")[0].split()]


OPEN, OPEN_WHEN_STARVED, SHARING = map(listed_in, ("open", "open-when-starved", "sharing"))


def names_in(group_or_script: str) -> list[str]:
    path = FOLDER / group_or_script
    found = [path] if path.is_file() else sorted(each for each in path.glob("*") if each.is_file() and os.access(each, os.X_OK))
    return [str(each.relative_to(FOLDER)) for each in found] or sys.exit(f"no such group or script: {group_or_script}")


def usual_names() -> list[str]:
    """Those of `make test`. The stalls come first, since they take longest."""
    groups = sorted((each.name for each in FOLDER.iterdir() if each.is_dir() and each.name not in APART), key=lambda group: (group != "stalls", group))
    return [name for group in groups for name in names_in(group) if name not in OPEN]


def reproducer(name: str) -> Test:
    def judge(status: int, stolen_share: float) -> str:
        expected = {0: "not seen", 1: "expected failure"} if name in OPEN else {0: PASSED}
        is_starved = name in OPEN_WHEN_STARVED and stolen_share >= STARVED_SHARE and status == 1
        return expected.get(status, "starved" if is_starved else FAILED)

    return Test(name, [*AS_ROOT, *ISOLATED, str(FOLDER / name)], f"tests/defects/run {name}", shares=name in SHARING, judge=judge)
