"""Faults on paths that no count names. Each scenario shows by another sign that its path ran, or says that it was missed."""
import filecmp, json, subprocess, time
from pathlib import Path
from typing import Any
from clients import Linux, background
from cluster import Server, sh
from faults import await_loss, mend, others, rest, strike

MIB = 1 << 20


def note_sign(guest: Linux, name: str, is_seen: bool, what: str) -> None:
    guest.note("sign", name=name, what=what) if is_seen else guest.note("missed", promises=[], why=f"there is no sign of {name}: {what}")


def replica_mib(server: Server) -> int:
    return sum(path.stat().st_blocks for path in server.folder.glob("disks/*/copy-*/0.img")) * 512 // MIB


def bulk(setting: Any) -> None:
    """The devices' node loses power while a large input goes past the guest's cache, and again while zeros make holes in it."""
    guest, size_mib, staged = Linux(setting, memory="512M", cap="300M"), 160, []
    sh(f"head -c {size_mib}M /dev/urandom >large")

    def cut_devices(name: str, address: str) -> None:
        strike(guest, f"the devices' node loses power {name}", "failover", victim := next(server for server in guest.servers if server.address == address))
        guest.cluster.lose_power([victim], guest.random)

    def cut_in_input() -> None:
        status = lambda: json.loads(guest.call("status", "--json").stdout or "{}")
        while (now := status()).get("state") != "running":
            time.sleep(0.05)
        devices = next(node["address"] for node in now["nodes"] if "devices" in node["roles"])
        most = lambda: max(map(replica_mib, guest.servers))
        before = most()
        while most() < before + size_mib // 4:
            time.sleep(0.01)
        staged.append(most() - before), cut_devices("in a large input", devices)

    cutter = background(cut_in_input)
    guest.begin(16, "--in", "large", before="dd if=large iflag=direct bs=1M status=none | cksum >out/sum", after="&& mv large out")
    cutter.join(10), mend(guest)
    contexts = int(guest.ask("exec", "--", "cat", "/proc/sys/fs/aio-nr").stdout)
    note_sign(guest, "direct input", bool(contexts and staged and staged[0] < size_mib), f"the guest has {contexts} slots for direct writes, and the cut came after {staged} MiB")
    expected = subprocess.check_output("cksum <large", shell=True)

    before = max(map(replica_mib, guest.holders("disk")))
    zeros = f"dd if=/dev/zero of=large bs=1M seek=16 count={size_mib - 32} conv=notrunc status=none"
    writer = guest.spawn("exec", "--", *zeros.split(), "oflag=direct")
    while writer.poll() is None and max(map(replica_mib, guest.holders("disk"))) > before - 8:
        time.sleep(0.01)
    was_writing = writer.poll() is None
    cut_devices("among writes of zeros", guest.holders("devices")[0].address)
    guest.fact("exec", writer.wait(120) == 0, f"writing zeros gave {writer.returncode}"), mend(guest), sh(zeros)
    freed = before - max(map(replica_mib, guest.holders("disk")))
    note_sign(guest, "holes", was_writing and freed > size_mib // 2, f"replicas shrank by {freed} MiB, and the cut came {'during' if was_writing else 'after'} the writes")
    guest.finish()
    guest.fact("inputs", Path("client/out/sum").read_bytes() == expected, "the large input had other bytes in the guest")
    guest.fact("results", filecmp.cmp("large", "client/out/large", shallow=False), "the large file came back with other bytes")


def mended(setting: Any) -> None:
    """One of ten nodes stays dead, and two more die as soon as its stripes are mended. Fresh stripes of w slabs would read 3w + 3 for each that was lost."""
    shape = ["--cpus", "4", "--memory", "768M", "--nodes", "10", "--node-memory", "200M", "--server-cores", "2"]
    guest = Linux(setting, nodes=10, memory="768M", cap="200M", SPANVM_WITHOUT="hub")
    width = json.loads(guest.call("plan", *shape, "--json", state=False).stdout)["start"]["stripe_width"]
    # A copy that is shifted by a byte is like no other page, and does not compress.
    fill = "mount -t tmpfs -o size=90% x /mnt; head -c 10M /dev/urandom >/mnt/seed; for i in $(seq 50); do tail -c +$i /mnt/seed; done >/mnt/ballast; cksum </mnt/ballast >out/before"
    guest.begin(16, before=fill, after="&& cksum </mnt/ballast >out/after")
    has_two = lambda: guest.see("two-losses", "two losses to be survivable", lambda now: now["state"] == "running" and now["survives"] == 2, 90)
    count = lambda name: sum(node["counts"].get(name, 0) for node in list(guest.dials.values()))
    has_two(), rest(guest, 1, 2)
    before = count("repair_bytes_received")
    strike(guest, "kill", "failover", first := guest.random.choice([server for server in guest.servers if server not in guest.holders("disk")]))
    first.kill(), await_loss(guest, first), guest.await_whole("reprotect"), has_two()
    reads = (count("repair_bytes_received") - before) / max(count("rebuilt_pages") * 4096, 1)
    note_sign(guest, "mended stripes", 0 < reads < 2 * width + 2, f"{reads:.1f} bytes were read for each that was rebuilt, in stripes of {width}")
    strike(guest, "two die beside mended stripes", "either", *(two := guest.random.sample(others(guest, first), 2)))
    for server in two:
        server.kill()
    rest(guest, 1, 2), mend(guest), guest.finish()
    sums = [Path("client/out", name).read_text() for name in ("before", "after")]
    guest.fact("two-losses", sums[0] == sums[1] and int(sums[0].split()[1]) > 499 * MIB, f"the ballast's sums are {sums}")


ALL = {"bulk": bulk, "mended": mended}
