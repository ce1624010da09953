// code: whoever rewrites a function, and however, every vCPU then runs what memory holds.
//
// Each vCPU owns a function that runs straight through its pages, with an instruction across every
// boundary. A round rewrites them all. Then each vCPU calls its own and its neighbour's until they
// are hot, and compares the results with what it works out by reading their code as data.

#include "drivers/virtio.h"

enum method { OWN, OTHER, STORES, DMA };
static const char *const method_names[] = {"own", "other", "stores", "dma"};

enum {
    ADDI_A0 = 0x00050513,
    XORI_A0 = 0x00054513,
    JUMP_TO_NEXT = 0x0040006f,
    COMPRESSED_NOP = 0x0001,
    COMPRESSED_RET = 0x8082,
};

struct owner {
    u16 *code; // A compressed nop, `length` instructions, and a compressed return.
};
struct writer {
    u16 *draft;
};

static u64 rounds, calls, bytes, length;
static enum method chosen;
static bool fenced;

static void setup(void)
{
    rounds = option("rounds", 12);
    calls = option("calls", 100);
    bytes = ROUND_UP(option_in("bytes", 2 * PAGE_BYTES, 1, 1 << 30), PAGE_BYTES);
    length = bytes / 4 - 1;
    chosen = option_choice("method", method_names, COUNT(method_names), STORES);
    fenced = option_in("fence", 1, 0, 1);
    if (chosen == DMA)
        require(disk_open("data") >= machine.cpus * bytes,
                "needs a disk of %lu bytes with the serial number 'data'", machine.cpus * bytes);
}

static void draw_instruction(u16 *code, u64 index)
{
    u32 bits = random();
    bits = bits % 8 == 0 ? JUMP_TO_NEXT : (bits & 0xfff00000) | (bits % 2 ? ADDI_A0 : XORI_A0);
    code[1 + 2 * index] = bits;
    code[2 + 2 * index] = bits >> 16;
}

static void draw_function(u16 *code)
{
    code[0] = COMPRESSED_NOP;
    for (u64 index = 0; index < length; index++)
        draw_instruction(code, index);
    code[1 + 2 * length] = COMPRESSED_RET;
}

// Changes everything, or one instruction, or only the second half of one that crosses a page.
static void rewrite(u16 *code)
{
    u16 *second_half = &code[PAGE_BYTES / 2];
    switch (random() % 3) {
    case 0:
        draw_function(code);
        break;
    case 1:
        draw_instruction(code, random() % length);
        break;
    default:
        if (bytes > PAGE_BYTES && second_half[-1] != (u16)JUMP_TO_NEXT)
            *second_half ^= random() & 0xfff0;
    }
}

static u64 work_out(const u16 *code, u64 value)
{
    for (u64 index = 0; index < length; index++) {
        u32 bits = code[1 + 2 * index] | (u32)code[2 + 2 * index] << 16;
        long immediate = (int)bits >> 20;
        if ((bits & 0xfffff) == ADDI_A0)
            value += immediate;
        else if ((bits & 0xfffff) == XORI_A0)
            value ^= immediate;
    }
    return value;
}

static void join(void)
{
    PUBLIC(struct owner, self->id)->code = pages_reserve(self->node, bytes / PAGE_BYTES);
    draw_function(PUBLIC(struct owner, self->id)->code);
    if (chosen == DMA) {
        disk_join();
        PRIVATE(struct writer)->draft = pages_reserve(self->node, bytes / PAGE_BYTES);
    }
}

// No vCPU stores to the function: the disk does.
static void rewrite_by_dma(u16 *code)
{
    u16 *draft = memcpy(PRIVATE(struct writer)->draft, code, bytes);
    rewrite(draft);
    disk_write(self->id * bytes, draft, bytes);
    disk_read(self->id * bytes, code, bytes);
}

static void check(u32 owner, u64 round)
{
    u16 *code = PUBLIC(struct owner, owner)->code;
    u64 argument = random(), wanted = work_out(code, argument);
    for (u64 call = 0; call < calls; call++) {
        u64 got = ((u64(*)(u64))code)(argument);
        require(got == wanted, "cpu=%u got %lx, not %lx, from the code of cpu=%u in round %lu",
                self->id, got, wanted, owner, round);
    }
}

static u64 run(u64 pass)
{
    for (u64 round = pass * rounds; round < (pass + 1) * rounds; round++) {
        enum method method = chosen == STORES ? round % STORES : chosen;
        u32 owner = cpu_after(self->id, method == OWN ? 0 : round + 1);
        (method == DMA ? rewrite_by_dma : rewrite)(PUBLIC(struct owner, owner)->code);
        barrier();
        if (fenced)
            asm volatile("fence.i" ::: "memory");
        check(self->id, round);
        check(cpu_after(self->id, 1), round);
        progress();
        barrier();
    }
    return 2 * rounds;
}

static void report(u64 total)
{
    ok("cpus=%u method=%s checked=%lu", machine.cpus, method_names[chosen], total);
}

PROGRAM("code", setup, join, run, report);
