// interrupts: each interrupt arrives exactly once, at the right vCPU, in order for its pair, and
// never before its sender's earlier stores.
//
// Every vCPU sends to the same few distances around the ring, or to all. Each distance has its own
// range of vectors, so a vector tells who sent it, and the n-th of a pair has a vector that both
// sides can work out. SBI IPIs carry nothing, so those are counted.
//
// Ordinary hardware merges equal interrupts, and delivers the lowest vector first. So by default a
// burst is a run of rising vectors, or one IPI. With queued=1 the machine is held to the stricter
// rule, and bursts are long, in any order and full of repeats.

#include "kernel/sbi.h"

enum method { VECTOR, SBI, ALL };
static const char *const method_names[] = {"vector", "sbi", "all"};

enum { MAX_PEERS = 127, FIRST_VECTOR = 2 };

// A sender counts an interrupt here just before sending it, so the target must find it counted.
struct sent {
    u64 vectors[MAX_PEERS], ipis[MAX_PEERS];
};
static struct {
    u64 sent;
} OWN_PAGE broadcasts;

struct taken {
    u64 vectors[MAX_PEERS], ipis;
    u64 ipis_seen_sent; // As of the last look at the senders' counts.
    u64 ipis_due;
};

static u64 rounds, peers, vectors_per_peer, burst;
static bool queued, use_vectors, use_sbi;

static u32 distance(u32 peer)
{
    return 1 + peer * machine.cpus / peers;
}

static u32 nth_vector(u32 sender, u32 peer, u64 n)
{
    u64 choice = queued ? mix(sender, n / (1 + peer % 3)) : n;
    return FIRST_VECTOR + peer * vectors_per_peer + choice % vectors_per_peer;
}

static void take_vector(u32 vector)
{
    u32 peer = (vector - FIRST_VECTOR) / vectors_per_peer;
    require(peer < peers, "cpu=%u took vector %u, which nobody sends", self->id, vector);
    u32 sender = cpu_before(self->id, distance(peer));
    u64 n = PRIVATE(struct taken)->vectors[peer]++;
    u64 sent = ONCE(PUBLIC(struct sent, sender)->vectors[peer]);
    require(n < sent, "cpu=%u took interrupt %lu from cpu=%u, but sees only %lu sent", self->id,
            n + 1, sender, sent);
    require(vector == nth_vector(sender, peer, n),
            "cpu=%u took vector %u as interrupt %lu from cpu=%u, not %u", self->id, vector, n + 1,
            sender, nth_vector(sender, peer, n));
}

static u64 ipis_sent_here(void)
{
    u64 sent = ONCE(broadcasts.sent);
    for (u32 peer = 0; peer < peers; peer++)
        sent += ONCE(PUBLIC(struct sent, cpu_before(self->id, distance(peer)))->ipis[peer]);
    return sent;
}

static void take_ipi(void)
{
    struct taken *taken = PRIVATE(struct taken);
    if (++taken->ipis > taken->ipis_seen_sent)
        taken->ipis_seen_sent = ipis_sent_here();
    require(taken->ipis <= taken->ipis_seen_sent, "cpu=%u took IPI %lu, but sees only %lu sent",
            self->id, taken->ipis, taken->ipis_seen_sent);
}

static void setup(void)
{
    enum method method = option_choice("method", method_names, COUNT(method_names), ALL);
    rounds = option("rounds", 10);
    peers = MIN(option_in("peers", 16, 1, MAX_PEERS), machine.cpus);
    queued = option_in("queued", 0, 0, 1);
    vectors_per_peer = machine.vectors ? (machine.vectors + 1 - FIRST_VECTOR) / peers : 0;
    burst = queued ? option_in("burst", 16, 1, 1 << 20) : MIN(vectors_per_peer, 16u);
    if (!queued)
        vectors_per_peer = burst;

    use_vectors = method == VECTOR || (method == ALL && machine.vectors);
    use_sbi = method != VECTOR;
    require(!use_vectors || vectors_per_peer, "the machine has too few IMSIC vectors, or none");
    if (use_vectors)
        handlers.vector = take_vector;
    if (use_sbi)
        handlers.software = take_ipi;
    ipis_reserved = use_sbi;
}

static u64 exchange_vectors(u64 round)
{
    struct sent *sent = PUBLIC(struct sent, self->id);
    for (u32 peer = 0; peer < peers; peer++) {
        for (u64 n = round * burst; n < (round + 1) * burst; n++) {
            ONCE(sent->vectors[peer]) = n + 1;
            vector_send(cpu_after(self->id, distance(peer)), nth_vector(self->id, peer, n));
        }
    }
    for (u32 peer = 0; peer < peers; peer++)
        SLEEP_UNTIL(ONCE(PRIVATE(struct taken)->vectors[peer]) >= (round + 1) * burst);
    barrier();
    return peers * burst;
}

static u64 await_ipis(u64 count)
{
    struct taken *taken = PRIVATE(struct taken);
    taken->ipis_due += count;
    SLEEP_UNTIL(ONCE(taken->ipis) >= taken->ipis_due);
    barrier();
    return count;
}

static void send_ipi(u32 peer)
{
    ONCE(PUBLIC(struct sent, self->id)->ipis[peer])++;
    ipi_send(cpu_after(self->id, distance(peer)));
}

static u64 exchange_ipis(u64 round)
{
    if (!queued) {
        send_ipi(round % peers);
        return await_ipis(1);
    }
    for (u32 peer = 0; peer < peers; peer++)
        for (u64 n = 0; n < burst; n++)
            send_ipi(peer);
    return await_ipis(peers * burst);
}

// One vCPU interrupts all, with one call or with a mask of 64 at a time.
static u64 broadcast_ipi(u64 round)
{
    if (self->id == mix(round, 0) % machine.cpus) {
        ONCE(broadcasts.sent)++;
        fence();
        if (round % 2)
            sbi(SBI_IPI, SBI_SEND_IPI, 0, SBI_ALL_HARTS, 0, 0);
        else
            for (u32 base = 0; base < machine.cpus; base += 64)
                sbi(SBI_IPI, SBI_SEND_IPI, ~0ul >> (64 - MIN(machine.cpus - base, 64u)), base, 0,
                    0);
    }
    return await_ipis(1);
}

static u64 run(u64 pass)
{
    u64 count = 0;
    for (u64 round = pass * rounds; round < (pass + 1) * rounds; round++) {
        if (use_vectors)
            count += exchange_vectors(round);
        if (use_sbi) {
            count += exchange_ipis(round);
            count += broadcast_ipi(round);
        }
        progress();
    }
    return count;
}

static void report(u64 total)
{
    ok("cpus=%u peers=%lu delivered=%lu", machine.cpus, peers, total);
}

PROGRAM("interrupts", setup, NULL, run, report);
