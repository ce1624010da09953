// hostile: the guest attacks its machine, which must answer with faults and errors and go on
// working.

#include "drivers/virtio.h"
#include "programs/hostile/hostile.h"

static const char *const attack_names[] = {"addresses", "tables",    "instructions", "sbi",
                                           "flood",     "registers", "descriptors",  "all"};
static void (*const attacks[])(void) = {attack_addresses,  attack_page_tables, attack_instructions,
                                        attack_sbi,        attack_flood,       attack_registers,
                                        attack_descriptors};

static u64 rounds;
static u32 chosen;

static void ignore_vector(u32 vector)
{
    require(vector <= machine.vectors, "cpu=%u took vector %u, which does not exist", self->id,
            vector);
}

static void setup(void)
{
    rounds = option("rounds", 50);
    chosen = option_choice("attack", attack_names, COUNT(attack_names), COUNT(attacks));
    handlers.vector = ignore_vector;
}

static u64 run(u64 pass)
{
    (void)pass;
    u64 tries = 0;
    for (u64 round = 0; round < rounds; round++) {
        for (u32 i = 0; i < COUNT(attacks); i++) {
            if (chosen == COUNT(attacks) || chosen == i) {
                attacks[i]();
                tries++;
            }
        }
        progress();
    }
    return tries;
}

// The data disk, if there is one, must still serve an honest driver.
static void report(u64 total)
{
    if (disk_open("data"))
        disk_read(0, page_alloc(self->node), SECTOR_BYTES);
    ok("cpus=%u attacks=%lu", machine.cpus, total);
}

PROGRAM("hostile", setup, NULL, run, report);
