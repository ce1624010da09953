// The guest's end of a job: what the runner's files offer each other.
//
// The runner is process 1. It knows nothing of nodes or rollbacks: to it, each port is a reliable pipe.
// No function returns an error. Whatever cannot be done ends in fail().
#pragma once

#include <stdbool.h>
#include <sys/types.h>

#include "record.h"

#define COPY_BYTES (32 << 10)

// port.c
extern int ports[PORT_STDERR + 1];
void open_ports(void);
size_t read_port(enum port port, void *buffer, size_t capacity);
bool write_all(int fd, const void *bytes, size_t count);
struct record receive_record(void);
void free_record(struct record record);
void send_record(struct header header, const char *name, const void *data);
_Noreturn void fail(const char *action, const char *subject);

// files.c
void receive_entry(struct record record);
void send_results(void);
bool has_results(void);
void sync_data_disks(void);

// command.c
pthread_t start_thread(void *(*run)(void *), void *argument);
void start_command(char **arguments);
void end_input_at(uint64_t offset);
void stop_command(int signal, unsigned grace_s);
bool was_command_stopped(void);
int finish_command(void);
void finish_output(void);
