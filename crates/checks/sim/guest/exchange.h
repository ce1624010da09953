// One vCPU's dealings with the world: it reads the console, and writes and reads a disk, without ever waiting for either.
//
// Byte n of the input is n % 251. A sector gets the time, which differs in every history, so a write that was lost or that was made
// too early shows when it is read back.
#pragma once

#include "machine.h"

#define DISK(offset) (*(volatile uint32_t *)(0x10001000ul + (offset)))

enum { SECTORS = 4, SECTOR_BYTES = 512, QUEUE = 4, NEXT = 1, FOR_DEVICE_TO_WRITE = 2 };

struct exchange {
    _Alignas(16) struct { uint64_t address; uint32_t bytes; uint16_t flags, next; } descriptors[QUEUE];
    volatile struct { uint16_t flags, index, ring[QUEUE], event; } available;
    _Alignas(4) volatile struct { uint16_t flags, index; uint32_t ring[QUEUE][2], event; } used;
    volatile struct { uint64_t is_write, sector, data[SECTOR_BYTES / 8]; uint8_t status; } request;
    uint64_t sectors[SECTORS], input_bytes;
};

// Virtio 1.2, sections 3.1.1 and 4.2.2.
static void start_disk(struct exchange *it) {
    DISK(0x70) = 3, DISK(0x24) = 1, DISK(0x20) = 1, DISK(0x70) = 11, DISK(0x38) = QUEUE;
    DISK(0x80) = (uintptr_t)it->descriptors, DISK(0x90) = (uintptr_t)&it->available, DISK(0xa0) = (uintptr_t)&it->used;
    DISK(0x44) = 1, DISK(0x70) = 15;
    it->descriptors[0] = (typeof(it->descriptors[0])){(uintptr_t)&it->request, 16, NEXT, 1};
    it->descriptors[1] = (typeof(it->descriptors[0])){(uintptr_t)it->request.data, SECTOR_BYTES, NEXT, 2};
    it->descriptors[2] = (typeof(it->descriptors[0])){(uintptr_t)&it->request.status, 1, FOR_DEVICE_TO_WRITE, 0};
}

static void exchange(struct exchange *it, uint64_t choice) {
    volatile uint8_t input[16];
    long count = sbi(SBI_DBCN, 1, sizeof input, (long)input, 0);
    for (long at = 0; at < count; at++) CHECK(input[at] == it->input_bytes++ % 251);

    if (it->available.index == 0) start_disk(it);
    if (it->used.index != it->available.index) return;
    CHECK(it->request.status == 0 && it->request.data[0] == it->sectors[it->request.sector]);
    it->request.is_write = choice & 1, it->request.sector = choice / 2, it->request.data[0] = now();
    if (choice & 1) it->sectors[choice / 2] = it->request.data[0];
    it->descriptors[1].flags = choice & 1 ? NEXT : NEXT | FOR_DEVICE_TO_WRITE;
    __atomic_thread_fence(__ATOMIC_SEQ_CST);
    it->available.index++;
    __atomic_thread_fence(__ATOMIC_SEQ_CST);
    DISK(0x50) = 0;
}
