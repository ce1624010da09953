// Threads count in a shared table, while one more signals them, protects and remaps their pages, rewrites their code and forks.
//
// Once a system call has returned, no thread may use what it took away. In the end every count must be there, once.

#include "races.h"

#include <signal.h>
#include <sys/wait.h>

enum { WORKERS = 5, TABLE_PAGES = 1024, HOT_PAGES = 2, NEAR_PAGES = 8, VIEWS = 3, WATCH_US = 3000 };
enum { LUI_A0 = 0x537, RET = 0x8067 };

struct bucket {
    uint32_t straddled_high, narrow, swapped, guarded;
    uint64_t wide;
    uint8_t bytes[WORKERS];
    pthread_mutex_t lock;  // Guards `guarded`, and the eight bytes about the start of the page.
} __attribute__((aligned(PAGE)));

struct view {
    uint64_t generation, count;
} __attribute__((aligned(PAGE)));

static const uint64_t BOTH_HALVES = 0x100000001;

static uint64_t rounds;
static volatile struct bucket *table;
static volatile uint64_t *protected;
static volatile uint32_t *code;
// The window shows one of the pages of a file, all of which are in `views`.
static int file;
static volatile struct view *views, *window;
static pthread_t workers[WORKERS];
static pthread_barrier_t started;

static volatile struct {
    uint64_t generation, version, is_over;
} __attribute__((aligned(PAGE))) published;

static volatile struct {
    uint64_t table, protected, views, signals;
} __attribute__((aligned(PAGE))) counted;

static void handle_signal(int number) {
    ADD(table[number % HOT_PAGES].narrow, 1);
    ADD(counted.signals, 1);
}

static void handle_fault(int number, siginfo_t *info, void *context) {
    (void)context;
    REQUIRE(info->si_addr == protected, "signal %d for address %p", number, info->si_addr);
    usleep(WATCH_US);
}

static void count_in(volatile struct bucket *bucket, uint64_t way) {
    if (way == 0) {
        pthread_mutex_lock((pthread_mutex_t *)&bucket->lock);
        volatile char *across = (volatile char *)bucket - 4;
        REQUIRE(load_eight(across) == bucket->guarded * BOTH_HALVES, "a lock has let two threads in");
        store_eight(across, ++bucket->guarded * BOTH_HALVES);
        pthread_mutex_unlock((pthread_mutex_t *)&bucket->lock);
    } else if (way == 1) {
        for (uint32_t seen = bucket->swapped; !__sync_bool_compare_and_swap(&bucket->swapped, seen, seen + 1);)
            seen = bucket->swapped;
    } else if (way % 2) {
        ADD(bucket->narrow, 1);
    } else {
        ADD(bucket->wide, 1);
    }
}

// Any page, a hot one, or one that this vCPU shares with its neighbour. Reading all of that makes it worth having whole.
static size_t choose_page(uint64_t *random, size_t neighbourhood) {
    if (below(random, 2))
        return below(random, below(random, 4) ? TABLE_PAGES : HOT_PAGES);
    size_t page = neighbourhood + below(random, NEAR_PAGES);
    for (size_t at = below(random, 8) ? PAGE : 2 * LINE; at < PAGE; at += LINE)
        REQUIRE(((volatile char *)&table[page])[at] == 0, "page %zu has a byte that nobody stored", page);
    return page;
}

static void work(size_t me) {
    uint64_t random = now() + me, in_table = 0, in_protected = 0, in_views = 0;
    uint8_t bytes[TABLE_PAGES] = {};
    size_t neighbourhood = (1 + sched_getcpu() / 2) * NEAR_PAGES % TABLE_PAGES;
    for (; !published.is_over; in_table++) {
        size_t page = choose_page(&random, neighbourhood);
        uint64_t generation = published.generation, version = published.version;
        count_in(&table[page], below(&random, 8));
        REQUIRE(table[page].bytes[me]++ == bytes[page]++, "thread %zu has lost its byte of page %zu", me, page);
        REQUIRE(((uint32_t(*)(void))code)() >> 12 >= version, "code from before version %lu has run", version);
        REQUIRE(window->generation >= generation, "a mapping from before generation %lu was used", generation);
        if (below(&random, 2))
            ADD(window->count, 1), in_views++;
        else
            ADD(*protected, 1), in_protected++;
    }
    ADD(counted.table, in_table), ADD(counted.protected, in_protected), ADD(counted.views, in_views);
}

static void require_still(volatile uint64_t *word, const char *after) {
    uint64_t seen = *word;
    usleep(WATCH_US);
    REQUIRE(*word == seen, "a page was written after %s", after);
}

static void show(uint64_t generation) {
    views[generation % VIEWS].generation = generation;
    int flags = MAP_SHARED | MAP_FIXED;
    MUST(mmap((void *)window, PAGE, PROT_READ | PROT_WRITE, flags, file, generation % VIEWS * PAGE) == window);
    published.generation = generation;
}

static void rewrite(uint64_t version) {
    code[0] = version << 12 | LUI_A0, code[1] = RET;
    __builtin___clear_cache((char *)code, (char *)(code + 2));
    published.version = version;
}

static void upset(uint64_t round) {
    for (size_t worker = 0; worker < WORKERS; worker++)
        MUST(!pthread_kill(workers[worker], SIGRTMIN + worker));

    MUST(!mprotect((void *)protected, PAGE, PROT_READ));
    require_still(protected, "mprotect");
    MUST(!mprotect((void *)protected, PAGE, PROT_READ | PROT_WRITE));
    usleep(2 * WATCH_US);

    show(round + 1);
    require_still(&views[round % VIEWS].count, "mmap");

    rewrite(round + 1);
    usleep(WATCH_US);

    int status, child = fork();
    if (child == 0) {
        require_still(protected, "fork");
        _exit(0);
    }
    MUST(child > 0 && waitpid(child, &status, 0) == child);
    REQUIRE(status == 0, "a child ended with status %d", status);
}

static void *take_part(void *number) {
    size_t me = (size_t)number;
    if (me < WORKERS)
        workers[me] = pthread_self();
    pthread_barrier_wait(&started);
    if (me < WORKERS) {
        work(me);
        return NULL;
    }
    for (uint64_t round = 0; round < rounds; round++)
        upset(round);
    while (counted.signals < rounds * WORKERS)
        usleep(WATCH_US);
    published.is_over = 1;
    return NULL;
}

static void require_totals(void) {
    uint64_t in_table = 0, in_views = 0, due = counted.table + rounds * WORKERS;
    for (size_t page = 0; page < TABLE_PAGES; page++)
        in_table += table[page].wide + table[page].narrow + table[page].swapped + table[page].guarded;
    for (size_t view = 0; view < VIEWS; view++)
        in_views += views[view].count;
    REQUIRE(in_table == due, "the table has %lu of %lu counts", in_table, due);
    REQUIRE(in_views == counted.views, "the file has %lu of %lu counts", in_views, counted.views);
    REQUIRE(*protected == counted.protected, "a page has %lu of %lu counts", *protected, counted.protected);
}

void run_upsets(uint64_t count) {
    rounds = count;
    table = (struct bucket *)new_pages(1 + TABLE_PAGES) + 1;
    protected = new_pages(1), code = new_pages(1), window = new_pages(1);
    MUST((file = memfd_create("views", 0)) >= 0 && !ftruncate(file, VIEWS * PAGE));
    MUST((views = mmap(NULL, VIEWS * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)) != MAP_FAILED);
    show(0);
    rewrite(0);
    MUST(!sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = handle_fault, .sa_flags = SA_SIGINFO}, NULL));
    for (size_t worker = 0; worker < WORKERS; worker++)
        signal(SIGRTMIN + worker, handle_signal);
    pthread_barrier_init(&started, NULL, WORKERS + 1);
    run_threads(WORKERS + 1, take_part);
    require_totals();
}
