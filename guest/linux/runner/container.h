// What the files behind `in-container` offer each other. It soon becomes its command, and so frees nothing.
#pragma once

#include <sys/stat.h>

#include "runner.h"

// container.c
void require(bool is_done, const char *subject);
_Noreturn void refuse(const char *reason);
__attribute__((format(printf, 1, 2))) char *format(const char *pattern, ...);
int lock_folder(const char *path);

// container_command.c
pid_t find_command(void);
void hold_commands_mounts(int guests, const char *root);
bool look(int folder, const char *path, struct statx *file);
bool is_same_file(const struct statx *one, const struct statx *other);

// container_join.c
bool join_jobs_mounts(const char *root);

// container_links.c
bool was_shown(const char *path);
void note_binding(const char *path);
void note_lost_bindings(void);
void note_start(const char *path);
void note_containers_folder(const char *folder);

// container_overlay.c
char *name_overlay(const char *folder);
char *open_read_only(const char *folder, const char *opened);

// container_mounts.c
void enter_root(const char *root, const char *source, const char *start);

// container_variables.c
void choose_users_variables(void);
void choose_variable(char *variable);
void take_images_variables(const char *root, FILE *own);
