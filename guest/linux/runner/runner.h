// The guest's end of a job: what the runner's files offer each other.
//
// The runner is process 1. It knows nothing of nodes or rollbacks: to it, each port is a reliable pipe.
// No function returns an error. Whatever cannot be done ends in fail().
#pragma once

#include <dirent.h>
#include <stdbool.h>
#include <sys/types.h>

#include "record.h"

#define COPY_BYTES (32 << 10)
#define RESULTS "/job/out"

// How far the job has got. A guest with a shell on its console has no job.
enum stage { NO_JOB, STAGING, RUNNING, ENDED };

// What the host asks to be run.
struct request {
    char **arguments;  // ends in NULL
    size_t count;
    bool wants_results;
    unsigned grace_s;
};

// How often work in flight is looked at, and how long a caller may take nothing of what it has been sent.
enum { LOOK_MS = 50, STALL_S = 60, NAME_BYTES = 16, MOST_SESSIONS = 64 };

// The wait for the processes that have outlived one command.
struct leftovers {
    pid_t command;
    ino_t streams[3];
    bool ends_guest;  // so that files and connections count too
    bool keeps_files;  // so that a process which opens one later adds to the answer
    unsigned patience_s, command_s;
    char name[NAME_BYTES];  // of one that is still at work
    uint64_t waited_ms, finishing_ms, switches;
    int busy_ms, awake_looks, working_looks;
    bool was_calm, can_add, watches_all;
    struct sighting *sightings;
    size_t sighting_count;
    pid_t sessions[MOST_SESSIONS];  // of writers
    size_t session_count;
};

struct process {
    pid_t id, thread, parent, session;  // `thread` is one that has not ended
    char name[NAME_BYTES];
};

// From the least active to the most. A thread that is POLLING waits for callers, but a timer will wake it too.
enum activity { AT_REST, POLLING, WAITING, WORKING };

enum verdict { UNSETTLED, SETTLED, OVERDUE };

// What forwarded connections have queued: all bytes, those of sockets that a process still holds, and ends of streams.
struct unsent {
    uint64_t bytes, open_bytes, ends;
};

// port.c
extern int ports[PORT_STDERR + 1];
void open_ports(void);
void fail_on_console(void);
void use_socket(int socket);
size_t read_port(enum port port, void *buffer, size_t capacity);
bool write_all(int fd, const void *bytes, size_t count);
struct record receive_record(void);
void free_record(struct record record);
void send_record(struct header header, const char *name, const void *data);
_Noreturn void fail(const char *action, const char *subject);

// files.c
void make_parents(const char *path);
void receive_entry(struct record record);
void send_tree(const char *path);
void make_results_folder(void);
void send_results(void);
bool has_results(void);

// disks.c
bool find_data_disks(void);
void sync_data_disks(void);

// connections.c
struct unsent count_unsent(void);
bool drain_connections(void);

// processes.c
bool find_process(pid_t id, struct process *process);
bool next_process(DIR *processes, struct process *process);
void end_process(pid_t id);
bool is_writer(const struct leftovers *left, pid_t id);
bool is_filter(const struct leftovers *left, pid_t id);
bool is_fed(const struct leftovers *left, pid_t id);
bool is_listening(const struct leftovers *left, pid_t id);
bool has_ended_input(const struct leftovers *left, pid_t id);
bool is_idle_sleep(const struct leftovers *left, const struct process *process);
bool is_any_alarm_set(void);
enum activity judge_threads(const struct leftovers *left, pid_t id, bool is_alarm_set, uint64_t *switches);

// leftovers.c
void note_streams(struct leftovers *left, const int standard[3]);
enum verdict judge_leftovers(struct leftovers *left, bool is_held_up);
bool end_idle_sleeps(struct leftovers *left);
bool end_daemons(struct leftovers *left);

// mounts.c
void grow_root(uint64_t bytes);
void mount_share(uint64_t number, const char *path);

// command.c
pthread_t start_thread(void *(*run)(void *), void *argument);
uint64_t now_ms(void);
void add_argument(struct request *request, struct record *record);
void make_input_unreadable(bool is_folder);
_Noreturn void execute(char **arguments);
_Noreturn void become_command(char **arguments, int standard[3]);
int shell_status(int wait_status);
void start_command(const struct request *request, bool keeps_files);
void end_input_at(uint64_t offset);
void stop_command(int signal);
bool was_command_stopped(void);
int finish_command(void);
void finish_output(void);

// foreign.c
void hand_over_foreign_programs(void);
int lock_standard_input(void);
_Noreturn void enter_root(const char *root, char **arguments);

// listen.c
void *listen_for_visits(void *unused);
void enter_stage(enum stage stage);
void set_variable(struct record *record);

// visit.c
_Noreturn void serve_visit(enum stage stage);
