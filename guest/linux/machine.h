/*
 * Settings that Linux leaves to the machine, and that kernel.config cannot make on RISC-V. build-kernel gives this to every file.
 *
 * Nodes share memory by the page, so a variable that is often written takes its whole page from every node that reads it.
 */

/* RISC-V has no section for these, so they would lie among the variables that are written. */
#define __read_mostly __attribute__((__section__(".data..read_mostly")))

/* The busiest locks and counters get a page each, but for the clock's, which share one. */
#ifndef IS_CLOCK
#define __cacheline_aligned_in_smp __attribute__((__aligned__(4096), __section__(".data..page_aligned")))
#endif

/* Every trap writes its thread's record, so two threads on different nodes must not have theirs in one page. */
#define ARCH_MIN_TASKALIGN 4096

/* Every tick reads the record of its thread's address space, which other processes must not write beside. */
#define ARCH_MIN_MMSTRUCT_ALIGN 4096

/* A thread that spins on a sleeping lock keeps taking the pages of the lock and of its owner, who then holds it many times as long. */
#undef CONFIG_MUTEX_SPIN_ON_OWNER
#undef CONFIG_RWSEM_SPIN_ON_OWNER

/* Free memory is kept in blocks of up to 128 MiB. A boot takes a lock and adds to a global counter for each block. */
#define CONFIG_ARCH_FORCE_MAX_ORDER 15

/* One thread for each NUMA node writes its pages' records. With one for each CPU, starting them all takes longer than that. */
#undef CONFIG_PADATA

/* This is never switched on at run time, yet it has every CPU's tick read the first CPU's timers. */
#undef CONFIG_SCHED_HRTICK

/* The table of memory sections is sized for the largest address. For RISC-V's 56 bits it takes 16 MiB of every guest, however small. */
#define _ASM_RISCV_SPARSEMEM_H
#define MAX_PHYSMEM_BITS 48
#define SECTION_SIZE_BITS 27
