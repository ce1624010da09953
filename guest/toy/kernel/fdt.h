// A reader for the flattened device tree (Devicetree Specification, chapter 5).
#pragma once

#include "kernel/kernel.h"

struct fdt_node {
    const char *name;
    const u32 *properties;
    const char *strings;
};

// A property that is absent has no data and no bytes.
struct fdt_property {
    const void *data;
    u32 bytes;
};

void fdt_walk(const void *tree, void (*visit)(const struct fdt_node *node));
struct fdt_property fdt_get(const struct fdt_node *node, const char *name);
u32 fdt_cell(struct fdt_property property, u32 index);
u64 fdt_pair(struct fdt_property property, u32 index);
bool fdt_lists(struct fdt_property property, const char *text);
