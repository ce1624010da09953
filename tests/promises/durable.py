"""A guest that keeps redo logs, whose servers all lose power again and again. Its client stays, and must go on by itself."""
import shutil, time
from typing import Any, Callable
from clients import Linux
from cluster import Server
from faults import await_loss, inflict, others, rest, strike


def cut(guest: Linux, servers: list[Server]) -> None:
    guest.cluster.lose_power(servers, guest.random)


def come_back(guest: Linux, way: str, meanwhile: Callable[[], object] = lambda: None) -> None:
    """Lines that left before the cut may still be on their way, so the guest must have a new view too."""
    guest.note("struck"), guest.note("restarting"), guest.note("mending")
    view = guest.status["view"]
    guest.cluster.heal(), guest.cluster.start(), meanwhile()
    guest.see("durable", "the guest to resume", lambda now: now["state"] == "running" and now["view"] > view, 60)
    since = guest.now()
    guest.wait("durable", "output from the resumed guest", lambda: guest.last_line > since, 60)
    guest.note("fact", promise="durable", holds=True, what="the guest went on", unit=f"cuts {way}")


def cut_all(guest: Linux, way: str, meanwhile: Callable[[], object] = lambda: None) -> None:
    strike(guest, f"all lose power {way}", "lost", *guest.servers)
    cut(guest, guest.servers), come_back(guest, way, meanwhile)


def under_load(guest: Linux) -> None:
    cut_all(guest, "under load")


def in_a_sweep(guest: Linux) -> None:
    """Every cut meets some lap. This one also meets a log that begins with nothing, on a node that has just joined."""
    strike(guest, "one node's power cut, and then all", "lost", first := guest.victim())
    cut(guest, [first]), await_loss(guest, first)
    old = guest.members[first.address][0]
    guest.cluster.heal(), first.start()
    guest.see("rejoin", "the node to join", lambda now: now["nodes"].get(first.address, [old])[0] != old, 60)
    rest(guest, 0, 0.5), cut(guest, guest.servers), come_back(guest, "in a sweep")


def in_a_repair(guest: Linux) -> None:
    strike(guest, "all lose power in a repair", "lost", first := guest.victim())
    guest.cluster.narrow(30), cut(guest, [first]), await_loss(guest, first), rest(guest, 0, 0.5)
    cut(guest, others(guest, first)), guest.cluster.widen(), come_back(guest, "in a repair")


def in_a_replay(guest: Linux) -> None:
    def again() -> None:
        guest.wait("durable", "the client to begin", lambda: b"nodes are back" in guest.said[heard:], 60)
        rest(guest, 0, 0.3), cut(guest, guest.servers), guest.cluster.heal(), guest.cluster.start()
    heard = len(guest.said)
    cut_all(guest, "in a replay", again)


def staggered(guest: Linux) -> None:
    strike(guest, "all lose power, one by one", "lost", *guest.servers)
    for server in guest.random.sample(guest.servers, len(guest.servers)):
        cut(guest, [server]), rest(guest, 0, guest.random.choice([0.05, 0.3, 1.5]))
    come_back(guest, "one by one")


def folder_gone(guest: Linux) -> None:
    guest.see("two-by-default", "every parity to be whole", lambda now: now["survives"] == 2, 90), time.sleep(0.5)
    strike(guest, "all lose power, and a folder is gone", "lost", *guest.servers)
    victim = guest.victim()
    cut(guest, guest.servers), shutil.rmtree(victim.folder), come_back(guest, "with a folder gone")


def disks_first(guest: Linux) -> None:
    """The guest commits and prints for a moment in which nothing can be synced. With `auto` its logs would lapse."""
    strike(guest, "all lose power, the disks first", "lost", *guest.servers)
    for server in guest.servers:
        server.disk.fail()
    rest(guest, 0.3, 0.6), cut(guest, guest.servers), come_back(guest, "with the disks first")


def idle_disks_first(guest: Linux) -> None:
    """A write would meet an error, and halt the guest before it has printed much."""
    guest.resting |= {"synced", "unflushed", "file", "exec"}
    rest(guest, 0.6, 0.8), disks_first(guest), guest.resting.clear()


def three_at_once(guest: Linux) -> None:
    strike(guest, "three lose power", "lost", *(three := guest.random.sample(guest.servers, 3)))
    cut(guest, three), come_back(guest, "of three nodes")


WAYS = [under_load, in_a_sweep, in_a_repair, in_a_replay, staggered, folder_gone]


def cuts(menu: list[Callable[[Linux], None]], durable: str) -> Callable[[Any], None]:
    def scenario(setting: Any) -> None:
        guest = Linux(setting, cpus=2, memory="128M", cap="100M", protection=["--durable", durable])
        guest.begin(16, "--env", "EVEN=1"), inflict(guest, menu, setting.seconds), guest.finish()
    return scenario


ALL = {"durable": cuts(WAYS, "auto"), "durable-always": cuts(WAYS + [disks_first, three_at_once], "always"), "durable-shown": cuts([under_load, idle_disks_first] * 2, "always")}
