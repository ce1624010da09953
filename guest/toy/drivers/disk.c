// The virtio disk (Virtio 1.2, section 5.2). Any vCPU may use it, and several at once.
//
// A request takes a slot, which owns three descriptors: header, data and status. A failed request
// ends the guest.

#include "drivers/virtio.h"

enum operation { READ = 0, WRITE = 1, FLUSH = 4, GET_SERIAL = 8 };
enum { FEATURE_FLUSH = 1 << 9, SERIAL_BYTES = 20, SLOTS = MAX_SLEEPERS };

struct slot {
    struct {
        u32 operation, reserved;
        u64 sector;
    } header;
    u8 status;
    u32 taken;
    bool in_flight; // Guarded by the disk's lock.
};

static struct {
    struct virtqueue queue; // Guarded by the lock.
    struct spinlock lock;
    struct virtio device;
    struct slot slots[SLOTS];
} OWN_PAGE disk;

// Whoever looks first finishes everyone's requests.
static bool is_finished(void *slot)
{
    lock(&disk.lock);
    for (struct used_buffer used; virtio_take(&disk.queue, &used);) {
        require(used.head % 3 == 0 && used.head / 3 < SLOTS && disk.slots[used.head / 3].in_flight,
                "the disk finished request %u, which it had not been given", used.head);
        disk.slots[used.head / 3].in_flight = false;
    }
    bool finished = !((struct slot *)slot)->in_flight;
    unlock(&disk.lock);
    return finished;
}

static void submit(u32 number, void *data, u32 bytes)
{
    struct slot *slot = &disk.slots[number];
    u16 head = 3 * number, direction = slot->header.operation == WRITE ? 0 : DESCRIPTOR_WRITE;
    struct descriptor *chain = &disk.queue.descriptors[head];
    lock(&disk.lock);
    chain[0] = (struct descriptor){(u64)&slot->header, sizeof(slot->header), DESCRIPTOR_NEXT,
                                   bytes ? head + 1 : head + 2};
    chain[1] = (struct descriptor){(u64)data, bytes, DESCRIPTOR_NEXT | direction, head + 2};
    chain[2] = (struct descriptor){(u64)&slot->status, 1, DESCRIPTOR_WRITE, 0};
    slot->in_flight = true;
    virtio_offer(&disk.device, &disk.queue, head);
    unlock(&disk.lock);
}

static void request(enum operation operation, u64 offset, void *data, u32 bytes)
{
    u32 number = self->id % SLOTS;
    for (u32 tries = 0; atomic_swap(&disk.slots[number].taken, 1); back_off(&tries))
        number = (number + 1) % SLOTS;
    struct slot *slot = &disk.slots[number];
    slot->header.operation = operation;
    slot->header.sector = offset / SECTOR_BYTES;
    slot->status = 0xff;

    submit(number, data, bytes);
    plic_wait(&disk.device, number, is_finished, slot);
    require(slot->status == 0, "disk operation %u at %lu ended with status %u", operation, offset,
            slot->status);
    store_release(&slot->taken, 0);
}

// Opens the disk with that serial number and returns its size, or 0 if there is none.
u64 disk_open(const char *serial)
{
    for (u32 cursor = 0; virtio_find(&disk.device, VIRTIO_DISK, &cursor);) {
        virtio_negotiate(&disk.device, FEATURE_FLUSH);
        virtio_add_queue(&disk.device, 0, &disk.queue);
        virtio_start(&disk.device);
        char found[SERIAL_BYTES + 1] = {0};
        request(GET_SERIAL, 0, found, SERIAL_BYTES);
        if (same(found, serial)) {
            u64 sectors = VIRTIO_REGISTER(&disk.device, VIRTIO_CONFIG) |
                          (u64)VIRTIO_REGISTER(&disk.device, VIRTIO_CONFIG + 4) << 32;
            return sectors * SECTOR_BYTES;
        }
        virtio_reset(&disk.device);
    }
    return 0;
}

void disk_join(void)
{
    plic_join(&disk.device);
}

void disk_read(u64 offset, void *buffer, u32 bytes)
{
    request(READ, offset, buffer, bytes);
}

void disk_write(u64 offset, const void *buffer, u32 bytes)
{
    request(WRITE, offset, (void *)buffer, bytes);
}

void disk_flush(void)
{
    request(FLUSH, 0, NULL, 0);
}
