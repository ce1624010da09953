// A file's bytes on their way out, and their digest.

#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/param.h>
#include <sys/stat.h>
#include <unistd.h>

#include "runner.h"

enum { PAGE_BYTES = 4096, READ_BYTES = 1 << 20, VISIT_READ_BYTES = 2 * MAX_DATA_BYTES, BATCH_BYTES = 128 << 10, SYS_CACHESTAT = 451 };

// Both are used over and over, so each of their pages goes to its home only once in an epoch.
static _Alignas(PAGE_BYTES) uint64_t words[READ_BYTES / 8];
static _Alignas(PAGE_BYTES) char batch[BATCH_BYTES + MAX_RECORD_BYTES + 8];

static uint64_t mix(uint64_t digest, uint64_t word) {
    digest = (digest ^ word) * 0x9e3779b97f4a7c15;
    return digest << 29 | digest >> 35;
}

// The guest's CPU stores a word anywhere at full speed, which the compiler does not know.
static void store_word(char *place, uint64_t word) {
#ifdef __riscv
    __asm__("sd %1, %0" : "=m"(*(char(*)[8])place) : "r"(word));
#else
    memcpy(place, &word, sizeof word);
#endif
}

// Adds a piece to a digest, and copies it in whole words.
static uint64_t mix_and_copy(uint64_t digest, const uint64_t *piece, size_t bytes, char *copy) {
#pragma GCC unroll 8
    for (size_t index = 0; index < howmany(bytes, 8); index++) {
        digest = mix(digest, piece[index]);
        store_word(copy + 8 * index, piece[index]);
    }
    return mix(digest, bytes);
}

// Whether a whole read from here on is better made past the page cache, which would take new memory for it. Only process 1 knows
// that the file keeps its size.
static bool is_on_disk_only(int fd, uint64_t offset) {
    struct { uint64_t cached, dirty, under_way, evicted, lately_evicted; } pages;
    struct stat file;
    return getpid() == 1 && fstat(fd, &file) == 0 && offset + READ_BYTES <= (uint64_t)file.st_size &&
           syscall(SYS_CACHESTAT, fd, (uint64_t[]){offset, READ_BYTES}, &pages, 0) == 0 &&
           pages.dirty + pages.under_way == 0 && pages.cached < READ_BYTES / PAGE_BYTES / 2;
}

// Fills `words` as far as the file goes.
static size_t read_words(FILE *file, const char *path, size_t offset, size_t wanted) {
    int fd = fileno(file);
    if (offset > 0 && wanted == READ_BYTES && is_on_disk_only(fd, offset) && fcntl(fd, F_SETFL, O_DIRECT) == 0) {
        bool is_read = pread(fd, words, READ_BYTES, offset) == READ_BYTES;
        if (fcntl(fd, F_SETFL, 0) != 0 || fseeko(file, offset + is_read * READ_BYTES, SEEK_SET) != 0)
            fail("read", path);
        if (is_read)
            return READ_BYTES;
    }
    size_t count = fread(words, 1, wanted, file);
    if (ferror(file))
        fail("read", path);
    memset((char *)words + count, 0, -count % 8);
    return count;
}

// Returns the digest of a file's first `bytes`, which becomes their true count. With a `name`, it sends them too.
// Only the last piece is short, as `record::digest` on the host expects. For one thread only.
uint64_t read_file(FILE *file, const char *path, size_t *bytes, const char *name) {
    uint64_t digest = 1;
    size_t offset = 0, start = 0, filled = 0;
    // Each page of the buffer is new to a visit, and so may cost it a round trip, during which it keeps the job off its vCPU.
    const size_t read_bytes = getpid() == 1 ? READ_BYTES : VISIT_READ_BYTES;
    char *end = batch;
    rewind(file);
    for (size_t count = MAX_DATA_BYTES; count == MAX_DATA_BYTES; offset += count) {
        if (offset % read_bytes == 0)
            filled = read_words(file, path, start = offset, MIN(read_bytes, *bytes - offset));
        count = MIN(MAX_DATA_BYTES, start + filled - offset);
        char *data = begin_record(end, (struct header){.kind = DATA, .number = offset, .data_bytes = count}, name ?: "");
        digest = mix_and_copy(digest, words + (offset - start) / 8, count, data);
        if (name && count > 0)
            end = data + count;
        if (end > batch && (end >= batch + BATCH_BYTES - MAX_DATA_BYTES || count < MAX_DATA_BYTES)) {
            send_records(batch, end);
            end = batch;
        }
    }
    *bytes = offset;
    return digest | 1;
}

// Zero if it cannot be opened.
uint64_t digest_file(const char *path) {
    FILE *file = fopen(path, "re");
    uint64_t digest = file ? read_file(file, path, &(size_t){SIZE_MAX}, NULL) : 0;
    if (file)
        fclose(file);
    return digest;
}
