// A tar archive of the files that would end with the guest, for the client to keep if it frees the root disk.
//
// It is sent as it is made, since nobody has set room aside for it.

#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <sys/stat.h>

#include "runner.h"

enum { BLOCK_BYTES = 512, ARCHIVE_BYTES = 8 << 20 };

struct member {
    char *path;
    uint64_t bytes;
    bool is_wanted;
};

// GNU's kind, in which a member of type L holds the next one's long name.
struct tar_header {
    char name[100], mode[8], user[8], group[8], bytes[12], time[12], sum[8], type, link[100], magic[8], unused[247];
};

static struct member *members;
static size_t member_count;
static uint64_t wanted_bytes;
static char piece[MAX_DATA_BYTES];
static uint64_t sent_bytes, piece_bytes;

static uint64_t room_for(const struct member *member) {
    size_t name_bytes = strlen(member->path);
    uint64_t long_name = name_bytes > 100 ? BLOCK_BYTES + roundup(name_bytes, BLOCK_BYTES) : 0;
    return long_name + BLOCK_BYTES + roundup(member->bytes, BLOCK_BYTES);
}

// One that `is_wanted` comes before all that are not.
void offer_to_archive(const char *path, uint64_t bytes, bool is_wanted) {
    struct member member = {strdup(path), bytes, is_wanted};
    if (powerof2(member_count))
        members = reallocarray(members, 2 * member_count + 1, sizeof member);
    if (!member.path || !members)
        fail("hold", path);
    members[member_count++] = member;
    wanted_bytes += is_wanted ? MIN(room_for(&member), ARCHIVE_BYTES + 1) : 0;
}

bool do_wanted_files_fit(void) {
    return wanted_bytes <= ARCHIVE_BYTES;
}

static void send_piece(void) {
    send_record((struct header){.kind = ARCHIVE, .number = sent_bytes, .data_bytes = piece_bytes}, "", piece);
    sent_bytes += piece_bytes;
    piece_bytes = 0;
}

// The next block, filled with zeros.
static void *add_block(void) {
    if (piece_bytes == sizeof piece)
        send_piece();
    piece_bytes += BLOCK_BYTES;
    return memset(piece + piece_bytes - BLOCK_BYTES, 0, BLOCK_BYTES);
}

static void add_header(char type, const char *name, uint64_t bytes, const struct stat *file) {
    struct tar_header *header = add_block();
    memcpy(header->name, name, MIN(strlen(name), sizeof header->name));
    sprintf(header->mode, "%07o", file->st_mode & 0777);
    sprintf(header->user, "%07o", 0);
    sprintf(header->group, "%07o", 0);
    sprintf(header->bytes, "%011o", (uint32_t)bytes);
    sprintf(header->time, "%011o", (uint32_t)file->st_mtime);
    memset(header->sum, ' ', sizeof header->sum);
    header->type = type;
    strcpy(header->magic, "ustar  ");
    unsigned sum = 0;
    for (size_t index = 0; index < BLOCK_BYTES; index++)
        sum += ((unsigned char *)header)[index];
    sprintf(header->sum, "%06o", sum & 0777777);
}

// A process that the command has left may have removed or shortened the file.
static void add_member(const struct member *member) {
    struct stat status;
    const char *name = member->path + 1;
    FILE *file = fopen(member->path, "re");
    if (!file && errno == ENOENT)
        return;
    if (!file || fstat(fileno(file), &status) != 0)
        fail("read", member->path);
    if (strlen(name) >= 100) {
        add_header('L', "././@LongLink", strlen(name) + 1, &status);
        for (size_t offset = 0; offset <= strlen(name); offset += BLOCK_BYTES)
            memcpy(add_block(), name + offset, MIN(strlen(name) - offset, BLOCK_BYTES));
    }
    add_header('0', name, member->bytes, &status);
    for (uint64_t offset = 0; offset < member->bytes; offset += BLOCK_BYTES)
        if (fread(add_block(), 1, MIN(member->bytes - offset, BLOCK_BYTES), file) < BLOCK_BYTES && ferror(file))
            fail("read", member->path);
    fclose(file);
}

static int compare_members(const void *one, const void *other) {
    const struct member *a = one, *b = other;
    return a->is_wanted != b->is_wanted ? b->is_wanted - a->is_wanted : (a->bytes > b->bytes) - (a->bytes < b->bytes);
}

// Takes the files that fit, from the smallest up.
void send_archive(void) {
    uint64_t room = ARCHIVE_BYTES;
    qsort(members, member_count, sizeof *members, compare_members);
    for (struct member *member = members; member < members + member_count && room_for(member) <= room; member++) {
        room -= room_for(member);
        add_member(member);
    }
    if (piece_bytes > 0) {
        add_block();
        add_block();
        send_piece();
    }
}
