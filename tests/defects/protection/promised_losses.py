"""The faults of `promised-losses`. The seed fixes their kinds and their pauses, and the cluster's pace decides what they meet."""

import json
import random
import re
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

SPANVM, TOY, NET, SEED, KILLS = sys.argv[1:]
SERVERS = range(1, 8)
MOST_BAD_DISKS = 2
# A hung disk may hold the guest for as long as it hangs, so the disks are mended after this.
BAD_DISK_S = 8
PATIENCE_S = 90

rng, began = random.Random(int(SEED)), time.monotonic()
# A tight guest spills. A spill file on a failed disk is one more loss, so that guest's disks only fill and hang.
is_tight = int(SEED) % 2 == 0
nodes: dict[int, subprocess.Popen[bytes]] = {}
clients: list[subprocess.Popen[bytes]] = []
bad_disks: dict[int, str] = {}


def say(text: str) -> None:
    print(f"{time.monotonic() - began:5.1f} s  {text}", flush=True)


def sh(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def address(server: int) -> str:
    return f"{NET}.{server}:7100"


def spawn(*arguments: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen([SPANVM, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def status() -> Any:
    return json.loads(subprocess.run([SPANVM, "status", "--state", "s", "--json"], capture_output=True, check=False).stdout)


def members(now: Any) -> list[int]:
    return [server for server in SERVERS if any(node["address"] == address(server) for node in now["nodes"])]


def start(server: int) -> None:
    """On a new disk."""
    folder = Path(f"n{server}")
    if folder.is_mount():
        sh(f"cp {folder}/node.log old{server}.log; umount {folder}; rm disk{server}; ! grep -aE 'refused from node|panicked' old{server}.log")
    folder.mkdir(exist_ok=True)
    sh(f"truncate -s 400M disk{server} && mkfs.ext4 -q -E lazy_journal_init=1 disk{server}")
    sh(f"mount -o loop,noinit_itable disk{server} {folder} && chmod 700 {folder}")
    bad_disks.pop(server, None)
    nodes[server] = spawn("node", "--config", "lab/cluster.toml", "--state", str(folder), "--listen", address(server))


def start_absent() -> None:
    for server in SERVERS:
        if server not in nodes or nodes[server].poll() is not None:
            say(f"server {server} starts")
            mend(server)
            start(server)


def spoil(server: int, kind: str) -> None:
    if server not in bad_disks and len(bad_disks) < MOST_BAD_DISKS:
        say(f"the disk of server {server} is {kind}")
        bad_disks[server] = kind
        fill = f"for size in 64M 4M 256K 4K; do while fallocate -l $size $(mktemp -u n{server}/filler.XXXXXX); do :; done; done 2>/dev/null"
        sh({"full": fill, "hung": f"fsfreeze -f n{server}", "failed": f"mount -o remount,abort n{server}"}[kind])


def mend(server: int) -> None:
    """A failed disk lasts as long as its node."""
    if bad_disks.get(server) in ("full", "hung"):
        say(f"the disk of server {server} is mended")
        sh(f"rm n{server}/filler.*" if bad_disks.pop(server) == "full" else f"fsfreeze -u n{server}")


def wait_until(what: str, is_done: Callable[[], bool]) -> None:
    since = time.monotonic()
    while not is_done():
        waited_s = time.monotonic() - since
        if waited_s > PATIENCE_S or clients[0].poll() is not None:
            now = status()
            sys.exit(f"{Path('log').read_text()[-200:]}{Path('notices').read_text()}seed {SEED}: never came: {what}; the guest is {now['state']}: {now['detail']}")
        if waited_s > BAD_DISK_S:
            for server in SERVERS:
                mend(server)
            start_absent()
        time.sleep(0.05)


def kill_as_promised() -> bool:
    now = status()
    # The guest must be left with three nodes, since two take no more faults.
    if now["survives"] == 0 or len(members(now)) < 5 or any(nodes[it].poll() is not None for it in members(now)):
        return False
    victims = rng.sample(members(now), now["survives"])
    for server in victims:
        nodes[server].kill()
    say(f"killed {victims} of {members(now)} in view {now['view']}")
    for server in victims:
        mend(server)
        nodes[server].wait()
    if len(victims) > 1:
        clients.append(spawn("evict", "--state", "s", *map(address, victims)))
    wait_until("a failover", lambda: status()["failovers"] >= now["failovers"] + len(victims) or not set(victims) & set(members(status())))
    size = Path("log").stat().st_size
    wait_until("more output", lambda: Path("log").stat().st_size > size)
    say("the guest goes on")
    return True


def run() -> str:
    addresses = ",".join(map(address, SERVERS))
    spawn("init", "lab", "--cluster", addresses, "--node-memory", "20M" if is_tight else "40M").wait()
    start_absent()
    guest = ["--cpus", "7", "--memory", "96M", "--kernel", TOY, "--append", "test=memory rounds=3 bytes=8M progress=256 seconds=100000"]
    with Path("log").open("w") as log, Path("notices").open("w") as notices:
        command = [SPANVM, "run", "--config", "lab/cluster.toml", "--state", "s", *guest]
        clients.append(subprocess.Popen(command, stdout=log, stderr=notices))
    wait_until("the first output", lambda: "progress" in Path("log").read_text())
    for _ in range(int(KILLS)):
        for _ in range(rng.randrange(1, 5)):
            server, kind = rng.choice(SERVERS), rng.choice(["full", "hung", "failed", "mend", "join", "join", "drain"])
            if kind == "join":
                start_absent()
            elif kind == "mend":
                mend(server)
            elif kind == "drain":
                say(f"server {server} is drained")
                clients.append(spawn("drain", "--state", "s", address(server)))
            else:
                spoil(server, "hung" if kind == "failed" and is_tight else kind)
            time.sleep(rng.choice([0, 0.1, 0.5, 2]) * rng.random())
        wait_until("protection", kill_as_promised)
    text = Path("log").read_text()
    numbers = [int(number) for number in re.findall(r"^progress (\d+) ", text, re.MULTILINE)]
    if "WRONG" in text or numbers != list(range(1, len(numbers) + 1)):
        sys.exit(f"seed {SEED}: the output is wrong: {text[-200:]}")
    return f"seed {SEED}: the guest outlived {status()['failovers']} losses, and its {len(numbers)} lines are right"


try:
    verdict = run()
finally:
    for process in [*clients, *nodes.values()]:
        process.kill()
    for each in SERVERS:
        mend(each)
    for process in [*clients, *nodes.values()]:
        process.wait()
print(verdict)
