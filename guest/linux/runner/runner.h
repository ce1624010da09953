// The guest's end of a job: what the runner's files offer each other.
//
// The runner is process 1. It knows nothing of nodes or rollbacks: to it, each port is a reliable pipe.
// No function returns an error. Whatever cannot be done ends in fail().
#pragma once

#include <dirent.h>
#include <stdbool.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/types.h>
#include <time.h>

#include "record.h"

#define COPY_BYTES (32 << 10)
#define RESULTS "/job/out"
// The runner's notes are not in /run, which a job may clear or mount over.
#define NOTES "/.spanvm"
// The paths of the inputs and shares that lie outside /job, each ended by a zero.
#define INPUT_LIST NOTES "/inputs"
// A link to the --workdir, if there is one.
#define START_FOLDER NOTES "/start"
// Where open-container and emulate-x86-64 unpack.
#define CONTAINERS "/run/containers"
#define EMULATOR "/usr/lib/spanvm/x86-64"
// What the commands in containers have been shown.
#define ENTERED NOTES "/entered"

// How far the job has got. A guest with a shell on its console has no job.
enum stage { NO_JOB, STAGING, RUNNING, ENDED };

// What the host asks to be run.
struct request {
    char **arguments;  // ends in NULL
    size_t count;
    bool wants_results, kills_leftovers, merges_output;
    unsigned grace_s;
};

// How often work in flight is looked at, and how long a caller may take nothing of what it has been sent.
enum { LOOK_MS = 50, STALL_S = 60 };
// Room for the names of the processes that a command has left.
enum { NAMES_BYTES = 320 };

// What forwarded connections have queued: all bytes, those of sockets that a process still holds, and ends of streams.
struct unsent {
    uint64_t bytes, open_bytes, ends;
};

// How many writes and discards the disks had finished, and when they were last seen to move or to be idle.
struct disk_watch {
    uint64_t finished, moved_ms;
};

// A program that is run as a child. `output`, unless it is negative, becomes its descriptor `output_as`.
struct tool {
    char **arguments, **variables;
    bool needs_guests_root;
    int output, output_as;
};

static inline bool is_earlier(struct timespec time, struct timespec other) {
    return time.tv_sec != other.tv_sec ? time.tv_sec < other.tv_sec : time.tv_nsec < other.tv_nsec;
}

// port.c
extern int ports[PORT_STDERR + 1];
void open_ports(void);
void fail_on_console(void);
void use_socket(int socket);
size_t read_port(enum port port, void *buffer, size_t capacity);
size_t read_port_fully(enum port port, char *buffer, size_t capacity);
void receive_exactly(void *buffer, size_t count);
bool write_all(int fd, const void *bytes, size_t count);
struct record receive_record(void);
void free_record(struct record record);
char *begin_record(char *start, struct header header, const char *name);
void send_records(const char *start, const char *end);
void send_record(struct header header, const char *name, const void *data);
_Noreturn void fail(const char *action, const char *subject);

// paths.c
void make_parents(const char *path);
const char *path_below(const char *folder, const char *path);
int is_child(const struct dirent *entry);
char *join(const char *folder, const char *name);

// clock.c
bool advance_date(struct timespec least);
void *follow_real_time_clock(void *unused);

// large_input.c
uint64_t receive_large_input(int fd, const char *name, uint64_t bytes);
// size.c
uint64_t total_memory_bytes(void);
void check_memory_driver(void);
void await_memory(uint64_t total_bytes);
int start_cpus(unsigned count);
void sample_memory(void);
uint64_t peak_memory_bytes(void);

// inputs.c
void advance_clock(struct record record);
void begin_input(const char *path);
void receive_entry(struct record record);

// contents.c
uint64_t read_file(FILE *file, const char *path, size_t *bytes, const char *name);
uint64_t digest_file(const char *path);

// results.c
void note_landings(struct record *record);
void send_tree(const char *path);
void make_results_folder(void);
uint64_t send_file(const char *path, const char *name, const struct stat *status);
void send_results(void);
bool has_results(void);

// tally.c
void begin_tally(void);
void tally_sent_file(const char *name, const struct stat *file, uint64_t digest);
bool has_changed_files(void);
void send_small_files(void);
void send_tally(uint64_t stdout_bytes);

// archive.c
void offer_to_archive(const char *path, uint64_t bytes, bool is_wanted);
bool do_wanted_files_fit(void);
void send_archive(void);

// disks.c
bool find_data_disks(void);
void sync_data_disks(void);
uint64_t count_data_disk_writes(void);
bool are_disks_held_up(struct disk_watch *watch);

// shares.c
bool are_shares_held_up(void);

// connections.c
struct unsent count_unsent(void);
bool drain_connections(void);

// reach.c
void add_server(struct record record);
bool has_servers(void);
_Noreturn void *take_calls(void *unused);
bool drain_calls(void);

// leftovers.c
size_t list_leftovers(char names[static NAMES_BYTES]);
uint64_t look_ms(uint64_t began_ms);
bool wait_for_leftovers(unsigned grace_s, bool keeps_files, char names[static NAMES_BYTES]);

// mounts.c
void grow_root(uint64_t bytes);
void bind_share(uint64_t number, const char *path);
void mount_share(uint64_t number, const char *path);
void mount_data_disk(const char *path);

// workdir.c
void mount_workdir(uint64_t number, const char *path, const char *alias, mode_t mask);
bool has_workdir(void);
bool enter_start_folder(void);
void send_workdir(void);

// covered.c
void begin_marking_covered(void);
void mark_covered(void);
void settle_commands_marks(void);

// command.c
pthread_t start_thread(void *(*run)(void *), void *argument);
uint64_t now_ms(void);
void add_argument(struct request *request, struct record *record);
void make_input_unreadable(bool is_folder);
_Noreturn void execute(char **arguments);
_Noreturn void become_command(char **arguments, int standard[3]);
int shell_status(int wait_status);
void start_command(const struct request *request);
void end_input_at(uint64_t offset);
void close_output(enum port port);
void stop_command(int signal);
bool was_command_stopped(void);
bool is_output_open(void);
bool is_output_held_up(void);
int finish_command(const struct request *request, bool keeps_files);
uint64_t finish_output(void);

// foreign.c
void hand_over_foreign_programs(void);
void offer_emulator(void);
_Noreturn void run_foreign(const char *path, char **arguments);
int lock_standard_input(void);

// emulator.c
int add_prologue(const char *path);

// container_command.c
void note_command(void);
void adopt_commands_mounts(void);
void borrow_commands_mounts(const char *fetched);
int list_commands_mounts(void);

// container_join.c
void mark_visitor(void);

// container.c
_Noreturn void run_in_container(char **arguments);

// container_variables.c
void note_users_variable(const char *variable);
int report_variables(void);

// container_links.c
bool has_second_meaning(const char *path);

// whiteouts.c
int convert_whiteouts(const char *layer);

// tools.c
FILE *open_memory(void);
bool await_tool(const struct tool *tool);
bool run_tool(char **arguments, int output);

// listen.c
void *listen_for_visits(void *unused);
void enter_stage(enum stage stage);
void set_variable(struct record *record);

// unread.c
void begin_counting_input(int reading, int writing);
void feed_input(int writing, const char *bytes, size_t count);
uint64_t end_counting_input(void);

// visit.c
_Noreturn void serve_visit(enum stage stage, uint64_t boot_memory_bytes);
