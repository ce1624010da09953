"""A cluster whose clocks disagree, on a network that reads and changes what passes."""
import os, socket, threading
import faults
from clients import Linux, background
from cluster import CLIENT
from faults import inflict, rest, strike

SECRET, YEAR_S = b"GATTACA-" * 4, 365 * 86400


class Relay:
    """Carries calls to one node, looks in them for the secret, and changes a bit when it is asked to."""

    def __init__(self, server, port):
        self.server, self.address, self.listener = server, f"{CLIENT}:{port}", socket.create_server((CLIENT, port))
        self.carried, self.has_seen, self.changes = 0, False, threading.Semaphore(0)
        background(self.accept)

    def accept(self):
        while caller := self.listener.accept()[0]:
            try:
                node = socket.create_connection((self.server.host, 7100))
            except OSError:
                continue
            background(self.carry, caller, node), background(self.carry, node, caller)

    def carry(self, source, target):
        try:
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := bytearray(source.recv(1 << 18)):
                self.carried, self.has_seen = self.carried + len(data), self.has_seen or SECRET in data
                if len(data) > 1000 and self.changes.acquire(blocking=False):
                    data[len(data) // 2] ^= 1
                target.sendall(data)
        except OSError:
            pass
        for end in (source, target):
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


def distrust(setting):
    guest = Linux(setting, nodes=4, memory="192M", cap="100M")
    relays = [Relay(server, 7200 + number) for number, server in enumerate(guest.servers)]
    for number, server in enumerate(guest.servers):
        server.kill()
        server.set_clocks(uptime_s=number * YEAR_S // 10, date_s=[0, -20 * YEAR_S, 86400, 20 * YEAR_S][number])
        server.flags = [word for relay in relays if relay.server is not server and 0 in (number, relays.index(relay)) for word in ("--route", f"{relay.server.address}={relay.address}")]
    guest.note("skew"), guest.cluster.start(), guest.begin(16)

    def change_bits(guest):
        strike(guest, "bits changed on the way", "nothing")
        for relay in relays:
            relay.changes.release(), rest(guest, 0.5, 1)
        data = (SECRET + os.urandom(32)) * 30000
        done = guest.ask("exec", "--", "sh", "-c", "tee secret; sync", input=data)
        guest.fact("network", done.stdout == data, f"exec gave {done.returncode} and other bytes")

    inflict(guest, [change_bits, faults.kill, faults.long_stop], 0)
    guest.note("fact", promise="network", holds=not any(relay.has_seen for relay in relays), what="the guest's data passed in the clear", unit="bytes read",
               amount=sum(relay.carried for relay in relays))
    guest.finish()
