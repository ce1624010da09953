// Bad numbers, and accesses that survive their own faults.

#include "programs/hostile/hostile.h"

// Mostly near the edges where range checks go wrong.
u64 junk(void)
{
    switch (random() % 4) {
    case 0:
        return random() % 70;
    case 1:
        return -(random() % 70);
    case 2:
        return (1ul << random() % 64) + random() % 3 - 1;
    default:
        return random();
    }
}

// A physical address with nothing behind it: just past memory, far past it, or at the very top.
u64 wild_address(void)
{
    switch (random() % 4) {
    case 0:
        return machine.ram_end + random() % (2 * PAGE_BYTES);
    case 1:
        return -1 - random() % PAGE_BYTES;
    default:
        return (random() | 1ul << 63) >> (9 + random() % 10);
    }
}

// Stores write ones, and loads go to a register that the compiler knows is lost.
#define ACCESS(name, instruction)                                                                  \
    static void name(u64 address)                                                                  \
    {                                                                                              \
        asm volatile("li t0, -1; " instruction ", (%0)" ::"r"(address) : "t0", "memory");          \
    }
ACCESS(load_1, "lb t0")
ACCESS(load_2, "lh t0")
ACCESS(load_4, "lw t0")
ACCESS(load_8, "ld t0")
ACCESS(store_1, "sb t0")
ACCESS(store_2, "sh t0")
ACCESS(store_4, "sw t0")
ACCESS(store_8, "sd t0")
ACCESS(rewrite, "amoand.w zero, t0")

u64 attempt_load(u64 address, u32 bytes)
{
    return attempt(bytes == 1   ? load_1
                   : bytes == 2 ? load_2
                   : bytes == 4 ? load_4
                                : load_8,
                   address);
}

u64 attempt_store(u64 address, u32 bytes)
{
    return attempt(bytes == 1   ? store_1
                   : bytes == 2 ? store_2
                   : bytes == 4 ? store_4
                                : store_8,
                   address);
}

// Needs the right to write, but changes nothing.
u64 attempt_atomic(u64 address)
{
    return attempt(rewrite, address);
}

u64 attempt_jump(u64 address)
{
    return attempt((void (*)(u64))address, 0);
}
