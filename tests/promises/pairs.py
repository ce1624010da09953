"""A guest with a second parity, which loses two nodes at a time."""
import shutil, signal
import faults
from clients import Linux
from cluster import GaveUp
from faults import await_loss, inflict, others, rest, strike

EVICT_AFTER_S = 6


def choose(guest):
    first = guest.victim()
    role = guest.random.choice(["leader", "devices", "disk", "busiest", "any"])
    return first, guest.random.choice([server for server in guest.holders(role) if server is not first] or others(guest, first))


def goes_on(guest, *lost):
    for server in lost:
        await_loss(guest, server, "two-losses")
    since = guest.now()
    guest.wait("two-losses", "output", lambda: guest.last_line > since, 60)
    guest.fact("two-losses", True, "the guest went on")


def evict(guest, *lost):
    done = guest.ask("evict", *(guest.members[server.address][0] for server in lost), seconds=60)
    if not guest.fact("evict", done.returncode == 0, f"evict gave {done.returncode}: {done.said}"):
        raise GaveUp


def power_strip(guest):
    """New processes at their addresses are the proof."""
    two = choose(guest)
    strike(guest, "two lose power, and restart", "either", *two)
    guest.cluster.lose_power(two, guest.random), rest(guest, 0, 3)
    guest.cluster.heal(), guest.cluster.start(), goes_on(guest, *two)


def evicted(name, how):
    """Two silent nodes freeze the guest until they are evicted. They are alive, and come back afterwards."""
    def fault(guest):
        two = choose(guest)
        strike(guest, name, "freeze", *two)
        how(guest.cluster, two), guest.note("struck"), rest(guest, 6, 7), guest.note("mending")
        evict(guest, *two), goes_on(guest, *two)
    return fault


def loss_in_repair(guest):
    first, second = choose(guest)
    strike(guest, "kill, and another in the repair", "either", first, second)
    guest.cluster.narrow(65), first.kill(), await_loss(guest, first), rest(guest, 0, 0.3)
    second.kill(), rest(guest, 2, 3), guest.cluster.widen(), guest.cluster.start(), goes_on(guest, first, second)


def two_replicas(lag_s):
    """Two replicas go with their nodes, the moment that `status` allows it. The third one's disk has been slow."""
    def fault(guest):
        first = guest.holders("devices")[0]
        second, slow = guest.random.sample([server for server in guest.holders("disk") if server is not first], 2)
        strike(guest, f"two replicas are lost, and the third is {lag_s} s behind", "either", first, second)
        slow.disk.hang(), rest(guest, lag_s, lag_s), guest.see("two-losses", "two losses to be survivable", lambda now: now["survives"] == 2, 60)
        first.kill(), second.kill(), slow.disk.mend(), shutil.rmtree(first.folder), shutil.rmtree(second.folder)
        guest.cluster.start(), goes_on(guest, first, second), rest(guest, 15, 16)  # until every block has been read back
    return fault


def third_at_output(guest):
    """The first line after two losses says that one more would be survived."""
    two = choose(guest)
    third = guest.random.choice([server for server in guest.servers if server not in two])
    strike(guest, "two die, and a third as output resumes", "either", *two, third)
    for server in two:
        server.kill()
    rest(guest, 4, 5)
    silent = guest.last_line
    guest.spawn("evict", *(guest.members[server.address][0] for server in two))
    if not guest.fact("two-losses", faults.await_output(guest, 60) or guest.last_line > silent, "no output came after the eviction"):
        raise GaveUp
    third.kill(), rest(guest, 3, 4), guest.cluster.start(), await_loss(guest, third, "output-protected")
    guest.fact("output-protected", True, "a third loss was survived")


def hung_parity(guest):
    """A disk hangs under a second parity and no replica. What is made anew must then serve two losses."""
    bad = guest.random.choice([server for server in guest.servers if server not in guest.holders("disk")])
    strike(guest, "a second parity's disk hangs", "nothing")
    failovers = guest.status["failovers"]
    bad.disk.hang(), rest(guest, 12, 14), faults.mend(guest)
    guest.see("parity-disk", "the second parity to be back", lambda now: now["survives"] == 2, 60)
    guest.fact("parity-disk", guest.status["failovers"] == failovers, "the hung disk cost a node")
    power_strip(guest)


def loss_and_return(guest):
    """Four nodes have no room for a second parity, so the fifth must bring it back."""
    faults.kill(guest), faults.mend(guest)
    guest.see("two-by-default", "the second parity to be back", lambda now: now["survives"] == 2, 30)
    guest.fact("two-by-default", True, "the second parity came back"), power_strip(guest)


def left_alone(guest):
    two = choose(guest)
    strike(guest, "partition, until the two are evicted unasked", "freeze", *two)
    guest.cluster.cut(two), guest.note("struck"), rest(guest, EVICT_AFTER_S - 1, EVICT_AFTER_S - 1), guest.note("mending")
    goes_on(guest, *two), guest.fact("evict", True, "the rest went on")


def halves(guest):
    half = guest.random.sample(guest.servers, len(guest.servers) // 2)
    strike(guest, "split in halves", "freeze", *half)
    guest.cluster.cut(half), guest.note("struck"), rest(guest, EVICT_AFTER_S + 2, EVICT_AFTER_S + 3)
    done = guest.ask("evict", *(guest.members[server.address][0] for server in half), seconds=40)
    guest.fact("evict", done.returncode == 125 and guest.status["state"] == "frozen", f"evicting half of the nodes gave {done.returncode}: {done.said}")


def scenario(menu, *flags, **shape):
    def run(setting):
        guest = Linux(setting, **{"nodes": 6, "memory": "192M", **shape})
        guest.begin(64, *flags), guest.see("two-by-default", "two losses to be survivable", lambda now: now["survives"] == 2, 60)
        guest.fact("two-by-default", True, "two losses would be survived")
        inflict(guest, menu, setting.seconds), guest.finish()
    return run


stopped = evicted("two stopped, and evicted", lambda cluster, two: [server.signal(signal.SIGSTOP) for server in two])
parted = evicted("partition, and two evicted", lambda cluster, two: cluster.cut(two))
ALL = {
    "pairs": scenario([power_strip, stopped, loss_in_repair, third_at_output, faults.kill]),
    "pairs-spread": scenario([power_strip, parted, loss_in_repair], nodes=5, protection=["--second-parity"], SPANVM_NO_GATHER="1", SPANVM_LINES="eager"),
    "pairs-chunks": scenario([power_strip, parted, loss_in_repair], nodes=5, SPANVM_NO_GATHER="1", SPANVM_LINES="eager-chunks"),
    "pairs-in-folders": scenario([power_strip, loss_in_repair, hung_parity], nodes=5, memory="384M"),
    "parity-hangs": scenario([hung_parity], nodes=5, memory="384M"),
    "pairs-again": scenario([loss_and_return], nodes=5, memory="448M"),
    "pairs-disks": scenario([two_replicas(0.7), two_replicas(3)]),
    "pairs-unasked": scenario([left_alone, halves], "--evict-after", EVICT_AFTER_S),
}
