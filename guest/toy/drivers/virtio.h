// virtio over memory-mapped registers, with split queues (Virtio 1.2, sections 2.7 and 4.2).
#pragma once

#include "kernel/kernel.h"

enum virtio_type { VIRTIO_NET = 1, VIRTIO_DISK = 2 };

enum virtio_register {
    VIRTIO_MAGIC = 0x00,
    VIRTIO_VERSION = 0x04,
    VIRTIO_TYPE = 0x08,
    VIRTIO_DEVICE_FEATURES = 0x10,
    VIRTIO_DEVICE_FEATURES_WORD = 0x14,
    VIRTIO_DRIVER_FEATURES = 0x20,
    VIRTIO_DRIVER_FEATURES_WORD = 0x24,
    VIRTIO_QUEUE_SELECT = 0x30,
    VIRTIO_QUEUE_MAX_SIZE = 0x34,
    VIRTIO_QUEUE_SIZE = 0x38,
    VIRTIO_QUEUE_READY = 0x44,
    VIRTIO_QUEUE_NOTIFY = 0x50,
    VIRTIO_INTERRUPT_STATUS = 0x60,
    VIRTIO_INTERRUPT_ACKNOWLEDGE = 0x64,
    VIRTIO_STATUS = 0x70,
    VIRTIO_QUEUE_DESCRIPTORS = 0x80,
    VIRTIO_QUEUE_AVAILABLE = 0x90,
    VIRTIO_QUEUE_USED = 0xa0,
    VIRTIO_CONFIG = 0x100,
};

enum { QUEUE_SIZE = 64, MAX_SLEEPERS = 16 };
enum { DESCRIPTOR_NEXT = 1, DESCRIPTOR_WRITE = 2, DESCRIPTOR_INDIRECT = 4 };

struct descriptor {
    u64 address;
    u32 bytes;
    u16 flags, next;
};

struct used_buffer {
    u32 head, bytes;
};

// Fits in a page. Its driver sees to it that one vCPU uses it at a time.
struct virtqueue {
    _Alignas(16) struct descriptor descriptors[QUEUE_SIZE];
    struct {
        u16 flags, index, ring[QUEUE_SIZE], event;
    } available;
    struct {
        u16 flags, index;
        struct used_buffer ring[QUEUE_SIZE];
        u16 event;
    } used;
    u16 number, next_used;
};

struct virtio {
    u64 address;
    u32 irq;
    u32 sleepers[MAX_SLEEPERS]; // One more than the number of each vCPU to wake on an interrupt.
};

#define VIRTIO_REGISTER(device, offset) (*(volatile u32 *)((device)->address + (offset)))

// virtio.c
bool virtio_find(struct virtio *device, enum virtio_type type, u32 *cursor);
void virtio_reset(struct virtio *device);
void virtio_negotiate(struct virtio *device, u32 features);
void virtio_add_queue(struct virtio *device, u16 number, struct virtqueue *queue);
void virtio_start(struct virtio *device);
void virtio_offer(struct virtio *device, struct virtqueue *queue, u16 head);
bool virtio_take(struct virtqueue *queue, struct used_buffer *used);

// plic.c
void plic_join(struct virtio *device);
void plic_wait(struct virtio *device, u32 sleeper, bool (*done)(void *), void *argument);

// disk.c
enum { SECTOR_BYTES = 512 };
u64 disk_open(const char *serial);
void disk_join(void);
void disk_read(u64 offset, void *buffer, u32 bytes);
void disk_write(u64 offset, const void *buffer, u32 bytes);
void disk_flush(void);

// net.c
enum { MAX_FRAME_BYTES = 1514 };
void net_open(u8 mac[6]);
void net_join(void);
void net_send(const void *frame, u32 bytes);
u32 net_receive(void *frame, u64 deadline);
