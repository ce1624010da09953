// The virtio network card (Virtio 1.2, section 5.1). Any vCPU may use it, one at a time.
//
// Receive buffer i is always descriptor i, and goes straight back to the card once it is copied.

#include "drivers/virtio.h"

enum { RECEIVE, TRANSMIT };
enum { FEATURE_MAC = 1 << 5, HEADER_BYTES = 12, RECEIVE_BUFFERS = 8 };

struct buffer {
    u8 header[HEADER_BYTES]; // All zeros: no offloads.
    u8 frame[MAX_FRAME_BYTES];
};

static struct {
    struct virtio device;
    struct virtqueue queues[2];
    struct buffer outgoing, incoming[RECEIVE_BUFFERS];
} OWN_PAGE net;

void net_open(u8 mac[6])
{
    u32 cursor = 0;
    require(virtio_find(&net.device, VIRTIO_NET, &cursor), "the machine has no network card");
    virtio_negotiate(&net.device, FEATURE_MAC);
    virtio_add_queue(&net.device, RECEIVE, &net.queues[RECEIVE]);
    virtio_add_queue(&net.device, TRANSMIT, &net.queues[TRANSMIT]);
    virtio_start(&net.device);
    for (u32 i = 0; i < 6; i++)
        mac[i] = *(volatile u8 *)(net.device.address + VIRTIO_CONFIG + i);
    for (u16 i = 0; i < RECEIVE_BUFFERS; i++) {
        net.queues[RECEIVE].descriptors[i] =
            (struct descriptor){(u64)&net.incoming[i], sizeof(struct buffer), DESCRIPTOR_WRITE, 0};
        virtio_offer(&net.device, &net.queues[RECEIVE], i);
    }
}

void net_join(void)
{
    plic_join(&net.device);
}

static bool is_sent(void *used)
{
    return virtio_take(&net.queues[TRANSMIT], used);
}

void net_send(const void *frame, u32 bytes)
{
    memcpy(net.outgoing.frame, frame, bytes);
    net.queues[TRANSMIT].descriptors[0] =
        (struct descriptor){(u64)&net.outgoing, HEADER_BYTES + bytes, 0, 0};
    virtio_offer(&net.device, &net.queues[TRANSMIT], 0);
    plic_wait(&net.device, 0, is_sent, &(struct used_buffer){0});
}

static bool has_frame_or_is_late(void *deadline)
{
    struct virtqueue *queue = &net.queues[RECEIVE];
    return ONCE(queue->used.index) != queue->next_used || now() >= *(u64 *)deadline;
}

// Copies the next frame and returns its length, or returns 0 if none has come by the deadline.
u32 net_receive(void *frame, u64 deadline)
{
    timer_set(deadline);
    plic_wait(&net.device, 0, has_frame_or_is_late, &deadline);
    timer_set(NEVER);

    struct used_buffer used;
    if (!virtio_take(&net.queues[RECEIVE], &used))
        return 0;
    require(used.head < RECEIVE_BUFFERS && used.bytes > HEADER_BYTES &&
                used.bytes <= sizeof(struct buffer),
            "the card put %u bytes in buffer %u", used.bytes, used.head);
    memcpy(frame, net.incoming[used.head].frame, used.bytes - HEADER_BYTES);
    virtio_offer(&net.device, &net.queues[RECEIVE], used.head);
    return used.bytes - HEADER_BYTES;
}
