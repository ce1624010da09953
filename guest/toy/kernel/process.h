// Processes: an address space and a set of registers, which any vCPU may run.
#pragma once

#include "kernel/kernel.h"
#include "user/calls.h"

enum { SP = 2, A0 = 10, A1 = 11, A7 = 17 };

// Its layout is known to switch.S.
struct context {
    u64 x[32], f[32], fcsr, pc, kernel_sp;
};

struct process {
    struct context context;
    u64 *table;
    u64 *stop; // What the process sees at USER_STOP.
    u64 heap_pages;
    u64 result;           // The exit status, or the fault that killed it.
    struct process *next; // For whoever queues it.
};

enum ending { RUNNING, EXITED, KILLED, YIELDED, PREEMPTED };

struct process *process_create(void (*main)(u64), u64 argument);
void *process_add_page(struct process *process, u64 address, u64 permissions);
void run_user(struct context *context);
enum ending process_run(struct process *process, u64 slice_ticks);
void process_destroy(struct process *process);

// calls.c
enum ending system_call(struct process *process);
bool heap_fault(struct process *process, u64 address);
