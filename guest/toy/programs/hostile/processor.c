// Attacks on the processor, the MMU and the SBI. Each must end in the fault or error that the
// specifications name.

#include "kernel/process.h"
#include "kernel/sbi.h"
#include "programs/hostile/hostile.h"

enum { SBI_NOT_SUPPORTED = -2, SBI_STARTED = 0 };

static void expect(const char *what, u64 address, u64 fault, u64 expected, u64 or_else)
{
    require(fault == expected || fault == or_else,
            "cpu=%u: %s at %lx ended with fault %lu, not %lu", self->id, what, address, fault,
            expected);
}

void attack_addresses(void)
{
    u32 bytes = 1 << random() % 4;
    u64 address = wild_address() & -8ul, edge = machine.ram_end - 1 - random() % 7;
    csr_write(satp, 0);
    tlb_flush_all();
    expect("a load", address, attempt_load(address, bytes), LOAD_ACCESS_FAULT, NEVER);
    expect("a store", address, attempt_store(address, bytes), STORE_ACCESS_FAULT, NEVER);
    expect("an atomic", address, attempt_atomic(address), STORE_ACCESS_FAULT, LOAD_ACCESS_FAULT);
    expect("a jump", address, attempt_jump(address), FETCH_ACCESS_FAULT, NEVER);
    expect("half a load", edge, attempt_load(edge, 8), LOAD_ACCESS_FAULT, LOAD_MISALIGNED);
    paging_switch(kernel_table);
}

// Points at the table that it is in, or at nothing. So a walk can write to no other memory.
static u64 junk_entry(const u64 *table)
{
    u64 target = random() % 4 ? (u64)table : wild_address() & ((1ul << 56) - 1);
    u64 flags = random() % 2 ? PTE_V : random() % 1024;
    return target >> 12 << 10 | flags | (random() % 8 ? 0 : random() << 54);
}

void attack_page_tables(void)
{
    u64 *table = table_create();
    for (u32 i = 256; i < 512; i++)
        table[i] = junk_entry(table);
    paging_switch(table);
    for (u32 i = 0; i < 32; i++) {
        // The set bits keep every step of the walk in the upper half, among the junk.
        u64 address = (random() | HIGH | 1ul << 29 | 1ul << 20) & -8ul;
        u64 fault = attempt_load(address, 8);
        if (fault)
            expect("a load", address, fault, LOAD_PAGE_FAULT, LOAD_ACCESS_FAULT);
        attempt_atomic(address);
    }
    u64 outside = 1ul << 62 | random() >> 8; // In neither half.
    expect("a load", outside, attempt_load(outside, 1), LOAD_PAGE_FAULT, NEVER);

    u64 before = csr_read(satp);
    csr_write(satp, (1 + random() % 7) << 60 | random() >> 4);
    require(csr_read(satp) == before, "cpu=%u: satp took a reserved mode", self->id);
    paging_switch(kernel_table);
    page_free(table);
}

static void return_from_machine_mode(u64 unused)
{
    (void)unused;
    asm volatile("mret");
}

static void read_machine_status(u64 unused)
{
    (void)unused;
    csr_read(mstatus);
}

// Random bytes run as a process, from many starting points. However they end is fine.
void attack_instructions(void)
{
    expect("mret", 0, attempt(return_from_machine_mode, 0), ILLEGAL_INSTRUCTION, NEVER);
    expect("mstatus", 0, attempt(read_machine_status, 0), ILLEGAL_INSTRUCTION, NEVER);

    struct process *process = process_create(user_spin, 0);
    u64 address = USER_STACK + PAGE_BYTES;
    u64 *code = process_add_page(process, address, PTE_R | PTE_W | PTE_X);
    for (u32 i = 0; i < PAGE_BYTES / 8; i++)
        code[i] = random();
    for (u32 i = 0; i < 8; i++) {
        for (u32 x = 1; x < 32; x++)
            process->context.x[x] = random() % 2 ? junk() : address + random() % PAGE_BYTES;
        process->context.x[A7] = 0;
        process->context.pc = address + random() % PAGE_BYTES / 2 * 2;
        process_run(process, microseconds(1000));
    }
    process_destroy(process);
}

// Every call but those whose honest effect is to stop something or to print.
void attack_sbi(void)
{
    static const u64 extensions[] = {SBI_BASE, SBI_TIME, SBI_IPI, SBI_RFENCE};
    u64 function = random() % 2 ? random() % 3 : junk();
    bool were_on = interrupts_off();
    sbi(extensions[random() % COUNT(extensions)], function, junk(), junk(), junk(), junk());
    sbi(SBI_TIME, SBI_SET_TIMER, NEVER, 0, 0, 0);
    interrupts_restore(were_on);

    u64 unknown = 0x70000000 + random() % 0x1000000, absent = machine.cpus + (u32)junk() / 2;
    require(sbi(unknown, junk(), junk(), junk(), junk(), junk()).error == SBI_NOT_SUPPORTED,
            "SBI extension %lx exists", unknown);
    require(sbi(SBI_HSM, SBI_HART_START, absent, junk(), junk(), 0).error, "started vCPU %lu",
            absent);
    require(sbi(SBI_HSM, SBI_HART_STATUS, absent, 0, 0, 0).error, "vCPU %lu has a status", absent);
    require(sbi(SBI_SRST, SBI_SYSTEM_RESET, 3 + random() % 1000, 0, 0, 0).error,
            "a junk reset passed");
    require(sbi(SBI_DBCN, SBI_CONSOLE_WRITE, 1 + junk() / 2, wild_address(), 0, 0).error,
            "the console printed from outside memory");

    u32 running = random() % machine.cpus;
    require(sbi(SBI_HSM, SBI_HART_START, running, 0x80200000, 0, 0).error &&
                sbi(SBI_HSM, SBI_HART_STATUS, running, 0, 0, 0).value == SBI_STARTED,
            "vCPU %u was started twice", running);
}

// All vCPUs pick on the same few, with vectors that exist and vectors that do not.
void attack_flood(void)
{
    for (u32 i = 0; i < 64; i++) {
        u32 target = random() % 2 ? 0 : random() % machine.cpus;
        if (machine.vectors && random() % 4)
            vector_send(target, random() % 8 ? random() % 256 : junk());
        else
            ipi_send(target);
    }
}
