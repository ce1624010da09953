// A guest that means harm. Each attack is one random try, and may be made by all vCPUs at once.
#pragma once

#include "kernel/kernel.h"

// junk.c
u64 junk(void);
u64 wild_address(void);
u64 attempt_load(u64 address, u32 bytes);
u64 attempt_store(u64 address, u32 bytes);
u64 attempt_atomic(u64 address);
u64 attempt_jump(u64 address);

// processor.c
void attack_addresses(void);
void attack_page_tables(void);
void attack_instructions(void);
void attack_sbi(void);
void attack_flood(void);

// devices.c
void attack_registers(void);
void attack_descriptors(void);
