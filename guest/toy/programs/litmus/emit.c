// Turns one thread of a test into machine code: void thread(struct operands *).
//
// All operands are in registers before the first access, so nothing comes between two accesses but
// what the test asks for, and sometimes a few pauses that let other threads in. Atomics have
// neither aq nor rl set: under TSO they are full fences anyway.

#include "programs/litmus/litmus.h"

enum { OP_LOAD = 0x03, OP_STORE = 0x23, OP_AMO = 0x2f };
enum { AMO_SWAP = 1, AMO_LR = 2, AMO_SC = 3, AMO_OR = 8 };
enum { DOUBLEWORD = 3, MOST_PAUSES = 4 };

#define FENCE_RW_RW 0x0330000f
#define BNEZ_T6_BACK_TWO 0xfe0f9ce3
#define RET 0x00008067

// Operation i keeps its operands in the i-th register from each of the last three.
enum { ZERO = 0, OPERANDS = 10, T6 = 31, RESULTS = 5, ADDRESSES = 11, VALUES = 14 };

static u32 load(u32 width, u32 to, u32 base, u32 offset)
{
    return offset << 20 | base << 15 | width << 12 | to << 7 | OP_LOAD;
}

static u32 store(u32 width, u32 from, u32 base, u32 offset)
{
    return offset >> 5 << 25 | from << 20 | base << 15 | width << 12 | offset % 32 << 7 | OP_STORE;
}

static u32 atomic(u32 function, u32 width, u32 to, u32 from, u32 base)
{
    return function << 27 | from << 20 | base << 15 | width << 12 | to << 7 | OP_AMO;
}

static u32 *emit_access(u32 *code, const struct operation *operation, u32 i)
{
    u32 width = operation->bytes == 8 ? DOUBLEWORD : operation->bytes / 2;
    u32 result = RESULTS + i, address = ADDRESSES + i, value = VALUES + i;
    bool only_loads = operation->access == LOAD;
    if (operation->fence_before)
        *code++ = FENCE_RW_RW;
    switch (operation->instruction) {
    case PLAIN:
        *code++ = only_loads ? load(width, result, address, 0) : store(width, value, address, 0);
        break;
    case AMO:
        *code++ = only_loads ? atomic(AMO_OR, width, result, ZERO, address)
                             : atomic(AMO_SWAP, width, result, value, address);
        break;
    case RESERVED:
        *code++ = atomic(AMO_LR, width, result, ZERO, address);
        *code++ = atomic(AMO_SC, width, T6, value, address);
        *code++ = BNEZ_T6_BACK_TWO;
    }
    return code;
}

// `reversed` breaks program order on purpose, to show that the test would notice.
void emit_thread(u32 *code, const struct operation *operations, bool pauses, bool reversed)
{
    u32 count = 0;
    for (; operations[count].access != END; count++) {
        *code++ = load(DOUBLEWORD, ADDRESSES + count, OPERANDS,
                       offsetof(struct operands, address[count]));
        *code++ =
            load(DOUBLEWORD, VALUES + count, OPERANDS, offsetof(struct operands, value[count]));
    }
    for (u32 step = 0; step < count; step++) {
        if (pauses && step > 0 && random() % 2)
            for (u32 n = 1 + random() % MOST_PAUSES; n > 0; n--)
                *code++ = PAUSE_INSTRUCTION;
        u32 i = reversed ? count - 1 - step : step;
        code = emit_access(code, &operations[i], i);
    }
    for (u32 i = 0; i < count; i++)
        *code++ = store(DOUBLEWORD, RESULTS + i, OPERANDS, offsetof(struct operands, result[i]));
    *code = RET;
}
