// Attacks on the devices. A device may fault, fail or ignore them, but must come back on a reset.
//
// Whatever a device is told to write to is either a page set aside for it or not memory at all, so
// the kernel lives to give its verdict. The console is spared for the same reason.

#include "drivers/virtio.h"
#include "programs/hostile/hostile.h"

enum { FEATURE_INDIRECT = 1 << 28, PLIC_BYTES = 0x400000 };

static struct {
    u32 taken;
    struct virtqueue queues[2] OWN_PAGE;
    u8 victim[PAGE_BYTES] OWN_PAGE;
} arena;

static bool pick_device(struct virtio *device, enum virtio_type type)
{
    for (u32 cursor = 0; virtio_find(device, type, &cursor);)
        if (random() % 2)
            return true;
    return virtio_find(device, type, &(u32){0});
}

// One vCPU at a time attacks a device. The others do not wait for their turn.
static void with_device(void (*attack)(struct virtio *device, u32 queues))
{
    if (atomic_swap(&arena.taken, 1))
        return;
    struct virtio device;
    enum virtio_type type = random() % 2 ? VIRTIO_NET : VIRTIO_DISK;
    if (pick_device(&device, type)) {
        attack(&device, type == VIRTIO_NET ? 2 : 1);
        virtio_reset(&device);
    }
    store_release(&arena.taken, 0);
}

static void poke(u64 address)
{
    u32 bytes = 1 << random() % 4;
    attempt_load(address, bytes);
    attempt_store(address, bytes);
}

static void write_junk_registers(struct virtio *device, u32 queues)
{
    (void)queues;
    for (u32 i = 0; i < 32; i++) {
        VIRTIO_REGISTER(device, random() % VIRTIO_QUEUE_DESCRIPTORS / 4 * 4) = junk();
        poke(device->address + random() % (VIRTIO_QUEUE_DESCRIPTORS - 8));
        attempt_load(device->address + random() % PAGE_BYTES, 1 << random() % 4);
    }
}

void attack_registers(void)
{
    attempt_load(machine.uart + random() % PAGE_BYTES, 1 << random() % 4);
    attempt_atomic(machine.virtio[0].address);
    if (machine.plic)
        attempt_load(machine.plic + random() % PLIC_BYTES, 1 << random() % 4);
    if (machine.vectors)
        poke(cpu_table[random() % machine.cpus].imsic + random() % (PAGE_BYTES - 8));
    with_device(write_junk_registers);
}

// Indirect tables are read from the victim page, which holds zeros, a frame or a disk block. So
// only descriptors that point nowhere, or at the table of descriptors itself, may be indirect.
static struct descriptor junk_descriptor(const struct virtqueue *queue, u16 index)
{
    u16 flags = random() % 4, next = random() % 4 ? random() % QUEUE_SIZE : junk();
    switch (random() % 8) {
    case 0:
        return (struct descriptor){wild_address(), junk(), random(), next};
    case 1:
        return (struct descriptor){(u64)queue->descriptors, sizeof(queue->descriptors),
                                   DESCRIPTOR_INDIRECT, next};
    case 2: // A loop of one.
        return (struct descriptor){(u64)arena.victim, random() % 32, flags | DESCRIPTOR_NEXT,
                                   index};
    case 3: // Begins in memory and runs far past its end. The device may only read it.
        return (struct descriptor){machine.ram_end - 16, ~0u >> random() % 16,
                                   flags & DESCRIPTOR_NEXT, next};
    default:
        return (struct descriptor){(u64)arena.victim, random() % PAGE_BYTES, flags, next};
    }
}

static void offer_junk_chains(struct virtio *device, u32 queues)
{
    page_clear(arena.victim);
    virtio_negotiate(device, FEATURE_INDIRECT);
    for (u16 number = 0; number < queues; number++)
        virtio_add_queue(device, number, &arena.queues[number]);
    virtio_start(device);

    for (struct virtqueue *queue = arena.queues; queue < arena.queues + queues; queue++) {
        for (u16 i = 0; i < QUEUE_SIZE; i++)
            queue->descriptors[i] = junk_descriptor(queue, i);
        for (u32 i = 0; i < 8; i++)
            virtio_offer(device, queue, random() % 8 ? random() % QUEUE_SIZE : junk());
        queue->available.index += junk();
        virtio_offer(device, queue, 0);
    }
    timer_nap(microseconds(200));
}

void attack_descriptors(void)
{
    with_device(offer_junk_chains);
}
