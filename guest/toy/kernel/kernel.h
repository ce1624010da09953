// What the kernel offers its programs, file by file.
//
// The kernel expects far more vCPUs than host cores, and pages that are slow to move between NUMA
// nodes. So a vCPU that waits says so, and data that is written has a page to itself, on the node
// of its writer. Global variables are set before the other vCPUs start and only read afterwards,
// unless their type is OWN_PAGE.
#pragma once

#include <stdarg.h>

#include "kernel/riscv.h"

#define MAX_CPUS 4096
#define MAX_NODES 1024
#define MAX_VIRTIO 32

#define OWN_PAGE __attribute__((aligned(PAGE_BYTES)))
#define PRINTF(n) __attribute__((format(printf, n, n + 1)))
#define COUNT(array) (sizeof(array) / sizeof((array)[0]))
#define MIN(a, b)                                                                                  \
    ({                                                                                             \
        __auto_type a_ = (a);                                                                      \
        __auto_type b_ = (b);                                                                      \
        a_ < b_ ? a_ : b_;                                                                         \
    })
#define MAX(a, b)                                                                                  \
    ({                                                                                             \
        __auto_type c_ = (a);                                                                      \
        __auto_type d_ = (b);                                                                      \
        c_ > d_ ? c_ : d_;                                                                         \
    })
#define ROUND_UP(value, unit) (((value) + (unit)-1) / (unit) * (unit))

// machine.c: what the device tree says. A vCPU's number is its hart's.
struct cpu_info {
    struct cpu *cpu; // First, and the size of this struct is known to entry.S.
    u64 imsic;       // The address of its interrupt file, or 0.
    u32 node;
    u32 plic_context;
    u64 phandle; // Of its local interrupt controller.
};
struct machine {
    u32 cpus, nodes, virtio_count;
    u32 vectors; // IMSIC identities are 1..=vectors. 0 without an IMSIC.
    u64 ticks_per_second, ram_end, uart, plic;
    bool sv48, sstc, ztso, zawrs, zicboz;
    struct {
        u64 address;
        u32 irq;
    } virtio[MAX_VIRTIO];
};
extern struct machine machine;
extern struct cpu_info cpu_table[MAX_CPUS];
void machine_discover(const void *device_tree);

// cpu.c: each vCPU's own memory.
#define STACK_PAGES 3
#define SHOOTDOWN_SLOTS 8
struct mailbox { // Where it meets its parent in the tree. See group.c.
    u64 value;
    u64 awaited; // One more than the parent's number while it waits, otherwise 0.
} OWN_PAGE;
struct cpu {
    // The first page is touched by this vCPU alone. Its stack ends just below.
    u32 id, node;
    u64 random;
    u64 timer_deadline;
    u64 steps;       // Calls of progress().
    u64 last_pulse;  // When a witness last reported progress.
    u64 shares;      // Calls of finish_share().
    void **recovery; // Where a fault goes during attempt().
    u64 fault;
    u64 shootdowns_done[SHOOTDOWN_SLOTS];
    u8 private[2048] __attribute__((aligned(16)));

    struct mailbox mailbox;
    u8 public[PAGE_BYTES] OWN_PAGE;
};
register struct cpu *self asm("tp");
// The program's state for one vCPU, zero at first: what is its alone, and what others may touch.
#define VIEW(type, bytes)                                                                          \
    ({                                                                                             \
        _Static_assert(sizeof(type) <= sizeof(bytes), "");                                         \
        (type *)(bytes);                                                                           \
    })
#define PRIVATE(type) VIEW(type, self->private)
#define PUBLIC(type, id) VIEW(type, cpu_table[id].cpu->public)
void cpus_allocate(void);
u32 cpu_after(u32 id, u64 distance);
u32 cpu_before(u32 id, u64 distance);
void cpu_init(u32 id);

// options.c: the command line. Options are read in a program's setup.
void options_parse(const char *command_line);
const char *option_text(const char *key, const char *fallback);
u64 option(const char *key, u64 fallback);
u64 option_in(const char *key, u64 fallback, u64 least, u64 most);
u32 option_choice(const char *key, const char *const *choices, u32 count, u32 fallback);
void options_refuse_unread(void);

// console.c: whole lines, never interleaved.
void console_init(void);
bool console_setup(void); // Returns whether the guest is a witness.
bool console_told_to_stop(void);
void print(const char *format, ...) PRINTF(1);
void print_numbered(const char *word, const char *format, ...) PRINTF(2);
void print_last(const char *verdict, const char *name, const char *format, va_list arguments);

// format.c
struct text {
    u32 length;
    char bytes[252]; // Always ends with a zero. What does not fit is dropped.
};
void append(struct text *text, const char *format, ...) PRINTF(2);
void append_list(struct text *text, const char *format, va_list arguments);

// program.c: what a program is, and how it ends.
struct program {
    const char *name;
    void (*setup)(void);       // Once, before the other vCPUs start. Reads the options.
    void (*join)(void);        // Optional. Once on every vCPU, before any runs.
    u64 (*run)(u64 pass);      // On every vCPU, for every pass. Returns how much it checked.
    void (*report)(u64 total); // On vCPU 0, with the sum of all that. Calls ok().
};
#define PROGRAM(...)                                                                               \
    static const struct program program __attribute__((used, section(".programs"))) = {__VA_ARGS__}
#define require(condition, ...) ((condition) ? (void)0 : wrong(__VA_ARGS__))
void program_setup(void);
_Noreturn void program_run(void);
_Noreturn void ok(const char *format, ...) PRINTF(1);
_Noreturn void wrong(const char *format, ...) PRINTF(1);
void progress(void);
void finish_share(void);
bool must_work_on(void);

// pages.c: physical memory, by NUMA node.
void pages_add(u32 node, u64 start, u64 end);
void pages_init(void);
void *pages_reserve(u32 node, u64 count);
void *page_alloc(u32 node);
void page_free(void *page);
void page_clear(void *page);

// paging.c: page tables. Physical addresses map to themselves, and HIGH upwards is free for use.
#define HIGH 0xffffffc000000000ul
extern u64 *kernel_table;
void paging_init(void);
void paging_map_memory(u64 address, u64 end, u64 permissions);
void paging_switch(const u64 *table);
u64 *table_create(void);
void table_destroy(u64 *table);
u64 *table_entry(u64 *table, u64 address, bool create);
u64 entry_for(const void *page, u64 permissions);
void *entry_page(u64 entry);

// user_mode.c: for programs that take the key `user`.
extern u64 user_offset;
#define for_user(pointer) ((__typeof__(pointer))((u64)(pointer) + user_offset))
void user_mode_setup(void);
void user_call(void (*function)(void *), void *argument);

// trap.c: a program sets the handlers that it needs. They run with interrupts off.
struct handlers {
    void (*software)(void);
    void (*vector)(u32 vector);
    void (*timer)(void);
    void (*device)(void);
};
extern struct handlers handlers;
void trap_init(void);
u64 attempt(void (*action)(u64 argument), u64 argument);

// timer.c
#define NEVER (~0ul)
void timer_setup(void);
void timer_set(u64 deadline);
void timer_nap(u64 ticks);
u64 microseconds(u64 count);

// ipi.c: interrupts between vCPUs.
enum { VECTOR_SHOOTDOWN = 1 };
void ipi_init(void);
void ipi_send(u32 target);
void vector_send(u32 target, u32 vector);
u32 vector_claim(void);

// shootdown.c: after either, no vCPU translates `address` as it did before the call.
void shootdown_setup(void);
void shootdown_by_sbi(u64 address);
void shootdown_by_interrupt(u64 address);
void call_everywhere(void (*action)(u64 argument), u64 argument);

// wait.c: waiting without burning the host's time.
extern bool ipis_reserved;
void wake(u32 target);
void doze(u32 *tries);
void back_off(u32 *tries);
// Waits a moment for the word to change from `old`, the way Linux does: inline, and touching
// no other memory. So the caller passes machine.zawrs.
static inline void spin_on(u32 *word, u32 old, bool zawrs)
{
    if (!zawrs) {
        pause();
        return;
    }
    u32 value;
    asm volatile("lr.w %0, %1" : "=r"(value) : "A"(*word) : "memory");
    if (value == old)
        asm volatile(".4byte 0x00d00073" ::: "memory"); // wrs.nto
}
// Sleeps until the condition holds. Whoever makes it true must interrupt or wake() this vCPU.
#define SLEEP_UNTIL(condition)                                                                     \
    do {                                                                                           \
        bool were_on_ = interrupts_off();                                                          \
        for (u32 tries_ = 0; !(condition);)                                                        \
            doze(&tries_);                                                                         \
        interrupts_restore(were_on_);                                                              \
    } while (0)
// Looks at the condition less and less often, for when nobody will tell.
#define POLL_UNTIL(condition)                                                                      \
    for (u32 tries_ = 0; !(condition);)                                                            \
    back_off(&tries_)

// spinlock.c
struct spinlock {
    u32 held;
    bool interrupts_were_on; // Guarded by the lock.
};
void lock(struct spinlock *spinlock);
void unlock(struct spinlock *spinlock);

// group.c: a tree over vCPUs. Member `rank` of a group is vCPU first + rank * stride.
struct group {
    u32 first, stride, size;
};
#define EVERYONE ((struct group){0, 1, machine.cpus})
#define FOR_CHILDREN(child, rank, size)                                                            \
    for (u32 child = next_child(rank, rank); child < (size); child = next_child(rank, child))
u32 next_child(u32 rank, u32 previous);
u64 group_sum(struct group group, u64 value);
void barrier(void);

// histogram.c
#define HISTOGRAM_STEPS 64
struct histogram {
    u64 count, most;
    u32 buckets[28 * HISTOGRAM_STEPS];
};
void histogram_add(struct histogram *histogram, u64 value);
void histogram_merge(struct histogram *into, const struct histogram *from);
u64 histogram_percentile(const struct histogram *histogram, u32 percent);
void histogram_print(const struct histogram *histogram);

// library.c
void *memset(void *to, int byte, size_t count);
void *memcpy(void *to, const void *from, size_t count);
int memcmp(const void *a, const void *b, size_t count);
size_t strlen(const char *text);
bool same(const char *a, const char *b);
u64 mix(u64 a, u64 b);
u64 random(void);
