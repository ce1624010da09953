// The virtio transport: finding a device, starting it, and passing buffers to and fro.

#include "drivers/virtio.h"

enum { MAGIC = 0x74726976, MODERN = 2 };
enum { ACKNOWLEDGE = 1, DRIVER = 2, DRIVER_OK = 4, FEATURES_OK = 8 };
enum { VERSION_1_IN_WORD_1 = 1 };

// Finds the next device of a type. `cursor` starts at 0.
bool virtio_find(struct virtio *device, enum virtio_type type, u32 *cursor)
{
    while (*cursor < machine.virtio_count) {
        device->address = machine.virtio[*cursor].address;
        device->irq = machine.virtio[(*cursor)++].irq;
        if (VIRTIO_REGISTER(device, VIRTIO_MAGIC) == MAGIC &&
            VIRTIO_REGISTER(device, VIRTIO_VERSION) == MODERN &&
            VIRTIO_REGISTER(device, VIRTIO_TYPE) == type)
            return true;
    }
    return false;
}

// Afterwards the device touches none of the buffers that it was given.
void virtio_reset(struct virtio *device)
{
    VIRTIO_REGISTER(device, VIRTIO_STATUS) = 0;
    POLL_UNTIL(VIRTIO_REGISTER(device, VIRTIO_STATUS) == 0);
}

// Accepts those of the first 32 feature bits that are in `features` and on offer.
void virtio_negotiate(struct virtio *device, u32 features)
{
    virtio_reset(device);
    VIRTIO_REGISTER(device, VIRTIO_STATUS) = ACKNOWLEDGE;
    VIRTIO_REGISTER(device, VIRTIO_STATUS) = ACKNOWLEDGE | DRIVER;
    VIRTIO_REGISTER(device, VIRTIO_DEVICE_FEATURES_WORD) = 0;
    features &= VIRTIO_REGISTER(device, VIRTIO_DEVICE_FEATURES);
    VIRTIO_REGISTER(device, VIRTIO_DRIVER_FEATURES_WORD) = 0;
    VIRTIO_REGISTER(device, VIRTIO_DRIVER_FEATURES) = features;
    VIRTIO_REGISTER(device, VIRTIO_DRIVER_FEATURES_WORD) = 1;
    VIRTIO_REGISTER(device, VIRTIO_DRIVER_FEATURES) = VERSION_1_IN_WORD_1;
    VIRTIO_REGISTER(device, VIRTIO_STATUS) = ACKNOWLEDGE | DRIVER | FEATURES_OK;
    require(VIRTIO_REGISTER(device, VIRTIO_STATUS) & FEATURES_OK,
            "the device at %lx refused its own features", device->address);
}

static void write_address(struct virtio *device, u32 offset, const void *address)
{
    VIRTIO_REGISTER(device, offset) = (u64)address;
    VIRTIO_REGISTER(device, offset + 4) = (u64)address >> 32;
}

void virtio_add_queue(struct virtio *device, u16 number, struct virtqueue *queue)
{
    *queue = (struct virtqueue){.number = number};
    fence();
    VIRTIO_REGISTER(device, VIRTIO_QUEUE_SELECT) = number;
    require(VIRTIO_REGISTER(device, VIRTIO_QUEUE_MAX_SIZE) >= QUEUE_SIZE,
            "queue %u of the device at %lx is too small", number, device->address);
    VIRTIO_REGISTER(device, VIRTIO_QUEUE_SIZE) = QUEUE_SIZE;
    write_address(device, VIRTIO_QUEUE_DESCRIPTORS, queue->descriptors);
    write_address(device, VIRTIO_QUEUE_AVAILABLE, &queue->available);
    write_address(device, VIRTIO_QUEUE_USED, &queue->used);
    VIRTIO_REGISTER(device, VIRTIO_QUEUE_READY) = 1;
}

void virtio_start(struct virtio *device)
{
    VIRTIO_REGISTER(device, VIRTIO_STATUS) = ACKNOWLEDGE | DRIVER | FEATURES_OK | DRIVER_OK;
}

// Gives the device the chain of descriptors that starts at `head`.
void virtio_offer(struct virtio *device, struct virtqueue *queue, u16 head)
{
    queue->available.ring[queue->available.index % QUEUE_SIZE] = head;
    store_release(&queue->available.index, queue->available.index + 1);
    fence();
    VIRTIO_REGISTER(device, VIRTIO_QUEUE_NOTIFY) = queue->number;
}

// Takes back a chain that the device has finished with, if there is one.
bool virtio_take(struct virtqueue *queue, struct used_buffer *used)
{
    if (load_acquire(&queue->used.index) == queue->next_used)
        return false;
    *used = queue->used.ring[queue->next_used++ % QUEUE_SIZE];
    require(used->head < QUEUE_SIZE, "a device returned descriptor %u", used->head);
    return true;
}
