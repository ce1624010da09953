// memory: what one vCPU writes, any other reads back.
//
// Each vCPU has a region. Every round, one vCPU changes it and two others check it, all
// chosen anew. Its content follows from the round and the address, and does not compress.
// Then all vCPUs make misaligned stores at once, across the edges of pages that neighbours share.

#include "kernel/kernel.h"

// What a round does to a region: every word, one word of each page, or some whole pages.
enum change { FILL, SCATTER, CLEAR, CHANGES };

enum { WORDS_PER_PAGE = PAGE_BYTES / 8, OWN_NODE = MAX_NODES, NAP_US = 2000 };

struct region {
    u64 *words;
};

static u64 rounds, region_pages, home;

// Page k of the window is on node k % nodes. vCPU k owns the bytes around its upper edge.
static void map_window(void)
{
    for (u32 k = 0; k <= machine.cpus; k++)
        *table_entry(kernel_table, HIGH + k * PAGE_BYTES, true) =
            entry_for(pages_reserve(k % machine.nodes, 1), PTE_R | PTE_W);
}

static void setup(void)
{
    rounds = option("rounds", 6);
    region_pages = option_in("bytes", 256 << 10, PAGE_BYTES, NEVER) / PAGE_BYTES;
    home = option_text("home", NULL) ? option_in("home", 0, 0, machine.nodes - 1) : OWN_NODE;
    map_window();
}

static void join(void)
{
    PUBLIC(struct region, self->id)->words =
        pages_reserve(home == OWN_NODE ? self->node : home, region_pages);
}

// What a page holds after a round: the last fill, with one word changed since, unless it is
// cleared.
struct content {
    u64 key, changed_word;
    bool cleared;
};

static struct content content_after(u64 round, const u64 *page)
{
    enum change change = round % CHANGES;
    u64 key = mix(round - change, (u64)page) | 1;
    return (struct content){key, change == FILL ? NEVER : mix(key, SCATTER) % WORDS_PER_PAGE,
                            change == CLEAR && mix(key, CLEAR) % 4 == 0};
}

static u64 word_of(struct content content, u64 i)
{
    if (content.cleared)
        return 0;
    u64 product = content.key * (2 * i + 1);
    u64 word = (product ^ product >> 32) * content.key;
    return i == content.changed_word ? ~word : word;
}

static void check_page(u64 round, const u64 *page)
{
    struct content content = content_after(round, page);
    for (u64 i = 0; i < WORDS_PER_PAGE; i++) {
        u64 found = ONCE(page[i]);
        require(found == word_of(content, i), "cpu=%u read %lx at %lx after round %lu, not %lx",
                self->id, found, (u64)&page[i], round, word_of(content, i));
    }
}

// Only a change of one word reads the page first, so that both kinds of write fault occur.
static void change_page(u64 round, u64 *page)
{
    struct content content = content_after(round, page);
    if (round % CHANGES == FILL) {
        for (u64 i = 0; i < WORDS_PER_PAGE; i++)
            page[i] = word_of(content, i);
    } else if (round % CHANGES == SCATTER) {
        page[content.changed_word] = ~page[content.changed_word];
    } else if (content.cleared) {
        page_clear(page);
    }
}

static u64 *region_for(u64 round, u64 role)
{
    return PUBLIC(struct region, cpu_after(self->id, mix(round, role)))->words;
}

static volatile u8 *edge_of(u32 id)
{
    return (u8 *)HIGH + (id + 1) * PAGE_BYTES;
}

// In assembly, since a compiler that saw the misalignment would use single bytes.
static u64 store_and_load(volatile u8 *at, u64 bytes, u64 value)
{
    if (bytes == 2)
        asm volatile("sh %0, (%1); lhu %0, (%1)" : "+r"(value) : "r"(at) : "memory");
    else if (bytes == 4)
        asm volatile("sw %0, (%1); lwu %0, (%1)" : "+r"(value) : "r"(at) : "memory");
    else
        asm volatile("sd %0, (%1); ld %0, (%1)" : "+r"(value) : "r"(at) : "memory");
    return value;
}

static u64 load_bytewise(volatile u8 *at, u64 bytes)
{
    u64 value = 0;
    while (bytes--)
        value = value << 8 | at[bytes];
    return value;
}

// Every size, at every offset from wholly below the edge to wholly above it.
static void store_across_edge(u64 round)
{
    for (u64 bytes = 2; bytes <= 8; bytes *= 2) {
        for (i64 offset = -bytes - 1; offset <= 1; offset++) {
            volatile u8 *at = edge_of(self->id) + offset;
            u64 value = random() >> (64 - 8 * bytes);
            u64 whole = store_and_load(at, bytes, value), pieces = load_bytewise(at, bytes);
            require(whole == value && pieces == value, "cpu=%u stored %lx at %lx, read %lx and %lx",
                    self->id, value, (u64)at, whole, pieces);
        }
    }
    store_and_load(edge_of(self->id) - 1 - round % 7, 8, mix(round, self->id));
}

static void check_edge(u64 round, u32 owner)
{
    u64 found;
    asm volatile("ld %0, (%1)" : "=r"(found) : "r"(edge_of(owner) - 1 - round % 7) : "memory");
    require(found == mix(round, owner), "cpu=%u read %lx across the edge of cpu=%u in round %lu",
            self->id, found, owner, round);
}

// It naps, so as to take no core from those that it waits for.
static void check_until_all_are_done(u64 round, const u64 *region)
{
    finish_share();
    for (u64 page = 0; must_work_on(); page++, progress()) {
        check_page(round, region + page % region_pages * WORDS_PER_PAGE);
        timer_nap(microseconds(NAP_US));
    }
    barrier();
}

static u64 run(u64 pass)
{
    for (u64 round = pass * rounds; round < (pass + 1) * rounds; round++) {
        u64 *changed = region_for(round, 0),
            *checked[] = {region_for(round, 1), region_for(round, 2)};
        for (u64 page = 0; page < region_pages; page++, progress())
            change_page(round, changed + page * WORDS_PER_PAGE);
        store_across_edge(round);
        check_until_all_are_done(round, changed);

        for (u64 page = 0; page < region_pages; page++, progress())
            for (u32 i = 0; i < COUNT(checked); i++)
                check_page(round, checked[i] + page * WORDS_PER_PAGE);
        check_edge(round, cpu_after(self->id, mix(round, 3)));
        check_until_all_are_done(round, checked[0]);
    }
    return rounds * region_pages * PAGE_BYTES;
}

static void report(u64 total)
{
    ok("cpus=%u bytes=%lu", machine.cpus, total);
}

PROGRAM("memory", setup, join, run, report);
