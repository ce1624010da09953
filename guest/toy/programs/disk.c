// disk: what one vCPU writes to the data disk, another reads back, in this run or in a later one.
//
// Each round writes a new version of every block, flushes, and checks them all. A block is 64-bit
// words: its number, its version, and then mix(mix(number, version), i) as word i.

#include "drivers/virtio.h"

struct worker {
    u64 *buffer;
};

static u64 rounds, blocks, block_bytes, workers, version_to_verify;
static bool announce;

static void setup(void)
{
    rounds = option("rounds", 3);
    blocks = option("blocks", 64);
    block_bytes = ROUND_UP(option_in("block", PAGE_BYTES, SECTOR_BYTES, 1 << 20), SECTOR_BYTES);
    workers = MIN(option_in("workers", 8, 1, MAX_CPUS), machine.cpus);
    version_to_verify = option("verify", 0);
    announce = option_in("announce", 0, 0, 1);
    u64 bytes = disk_open("data");
    require(bytes >= blocks * block_bytes,
            "needs a disk of %lu bytes with the serial number 'data'", blocks * block_bytes);
}

// Workers are spread evenly. Other vCPUs get a number that no block has.
static u64 worker_number(void)
{
    u32 stride = machine.cpus / workers;
    return self->id % stride == 0 ? self->id / stride : workers;
}

static void join(void)
{
    disk_join();
    if (worker_number() < workers)
        PRIVATE(struct worker)->buffer =
            pages_reserve(self->node, ROUND_UP(block_bytes, PAGE_BYTES) / PAGE_BYTES);
}

static u64 word_of(u64 block, u64 version, u64 i)
{
    return i == 0 ? block : i == 1 ? version : mix(mix(block, version), i);
}

static void write_block(u64 block, u64 version)
{
    u64 *buffer = PRIVATE(struct worker)->buffer;
    for (u64 i = 0; i < block_bytes / 8; i++)
        buffer[i] = word_of(block, version, i);
    disk_write(block * block_bytes, buffer, block_bytes);
}

static void check_block(u64 block, u64 version)
{
    u64 *buffer = PRIVATE(struct worker)->buffer;
    disk_read(block * block_bytes, buffer, block_bytes);
    for (u64 i = 0; i < block_bytes / 8; i++)
        require(buffer[i] == word_of(block, version, i),
                "cpu=%u read %lx as word %lu of block %lu, version %lu, not %lx", self->id,
                buffer[i], i, block, version, word_of(block, version, i));
}

// Does this vCPU's share of the blocks. Another `turn` gives it another share.
static u64 for_my_blocks(void (*action)(u64 block, u64 version), u64 version, u64 turn)
{
    u64 count = 0;
    if (worker_number() >= workers)
        return 0;
    for (u64 block = (worker_number() + turn) % workers; block < blocks;
         block += workers, count++) {
        action(block, version);
        progress();
    }
    return count;
}

static u64 run(u64 pass)
{
    if (version_to_verify)
        return for_my_blocks(check_block, version_to_verify, pass);
    u64 checked = 0;
    for (u64 version = pass * rounds + 1; version <= (pass + 1) * rounds; version++) {
        for_my_blocks(write_block, version, version);
        barrier();
        if (self->id == version % machine.cpus) {
            disk_flush();
            if (announce)
                print("flushed version=%lu", version);
        }
        checked += for_my_blocks(check_block, version, version + 1);
        barrier();
    }
    return checked;
}

static void report(u64 total)
{
    ok("cpus=%u blocks=%lu checked=%lu", machine.cpus, blocks, total);
}

PROGRAM("disk", setup, join, run, report);
