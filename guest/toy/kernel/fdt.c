// A reader for the flattened device tree: a stream of big-endian tokens, in which a node's
// properties come before its children.

#include "kernel/fdt.h"

enum { MAGIC = 0xd00dfeed };
enum { HEADER_MAGIC = 0, HEADER_STRUCTURE = 2, HEADER_STRINGS = 3 };
enum { BEGIN_NODE = 1, END_NODE = 2, PROPERTY = 3, NOP = 4, END = 9 };

static u32 word(const u32 *at)
{
    const u8 *bytes = (const u8 *)at;
    return (u32)bytes[0] << 24 | bytes[1] << 16 | bytes[2] << 8 | bytes[3];
}

static const u32 *skip_token(const u32 *at)
{
    switch (word(at)) {
    case BEGIN_NODE:
        return at + 1 + (strlen((const char *)(at + 1)) + 4) / 4;
    case PROPERTY:
        return at + 3 + (word(at + 1) + 3) / 4;
    default:
        return at + 1;
    }
}

// Visits every node, parents first.
void fdt_walk(const void *tree, void (*visit)(const struct fdt_node *node))
{
    const u32 *header = tree;
    require(word(header + HEADER_MAGIC) == MAGIC, "no device tree at %lx", (u64)tree);
    const char *strings = tree + word(header + HEADER_STRINGS);
    const u32 *at = tree + word(header + HEADER_STRUCTURE);
    for (; word(at) != END; at = skip_token(at))
        if (word(at) == BEGIN_NODE)
            visit(&(struct fdt_node){(const char *)(at + 1), skip_token(at), strings});
}

struct fdt_property fdt_get(const struct fdt_node *node, const char *name)
{
    const u32 *at = node->properties;
    for (; word(at) == PROPERTY || word(at) == NOP; at = skip_token(at))
        if (word(at) == PROPERTY && same(node->strings + word(at + 2), name))
            return (struct fdt_property){at + 3, word(at + 1)};
    return (struct fdt_property){0};
}

// The 32-bit cell at `index`, or 0 past the end.
u32 fdt_cell(struct fdt_property property, u32 index)
{
    return index < property.bytes / 4 ? word((const u32 *)property.data + index) : 0;
}

// The two-cell number at `index`. Addresses and sizes on this board are all such.
u64 fdt_pair(struct fdt_property property, u32 index)
{
    return (u64)fdt_cell(property, 2 * index) << 32 | fdt_cell(property, 2 * index + 1);
}

// Whether a list of strings holds `text`.
bool fdt_lists(struct fdt_property property, const char *text)
{
    const char *list = property.data;
    for (u32 at = 0; at < property.bytes; at += strlen(list + at) + 1)
        if (same(list + at, text))
            return true;
    return false;
}
