// The command line: words of the form key=value.
//
// A key that nothing reads is refused, so that a misspelt one cannot quietly shrink a test.

#include "kernel/kernel.h"

struct option {
    const char *key, *value;
    bool read;
};

static char line[1024];
static struct option options[32];
static u32 count;

static void add(char *word)
{
    char *equals = word;
    while (*equals && *equals != '=')
        equals++;
    require(*equals, "'%s' is not of the form key=value", word);
    require(count < COUNT(options), "too many options");
    *equals = 0;
    options[count++] = (struct option){word, equals + 1, false};
}

void options_parse(const char *command_line)
{
    size_t length = strlen(command_line);
    require(length < sizeof(line), "the command line is too long");
    for (size_t i = 0; i < length; i++)
        line[i] = command_line[i] == ' ' ? 0 : command_line[i];
    for (char *word = line, *next; word < line + length; word = next) {
        next = word + strlen(word) + 1;
        if (*word)
            add(word);
    }
    option_text("console", NULL); // Boot loaders add it for Linux's sake.
}

// The last value given for `key`.
const char *option_text(const char *key, const char *fallback)
{
    for (u32 i = 0; i < count; i++) {
        if (same(options[i].key, key)) {
            options[i].read = true;
            fallback = options[i].value;
        }
    }
    return fallback;
}

// A decimal number, which may end in K, M or G for a power of 1,024.
u64 option(const char *key, u64 fallback)
{
    const char *text = option_text(key, NULL), *at = text;
    if (!text)
        return fallback;
    u64 value = 0;
    for (; *at >= '0' && *at <= '9'; at++)
        value = value * 10 + (*at - '0');
    u32 shift = same(at, "K") ? 10 : same(at, "M") ? 20 : same(at, "G") ? 30 : 0;
    require(at != text && (shift || !*at), "%s=%s is not a number", key, text);
    return value << shift;
}

u64 option_in(const char *key, u64 fallback, u64 least, u64 most)
{
    u64 value = option(key, fallback);
    require(least <= value && value <= most, "%s must be from %lu to %lu", key, least, most);
    return value;
}

// The index of the value among `choices`.
u32 option_choice(const char *key, const char *const *choices, u32 choice_count, u32 fallback)
{
    const char *value = option_text(key, NULL);
    if (!value)
        return fallback;
    struct text known = {0};
    for (u32 i = 0; i < choice_count; i++) {
        if (same(choices[i], value))
            return i;
        append(&known, " %s", choices[i]);
    }
    wrong("%s must be one of:%s", key, known.bytes);
}

void options_refuse_unread(void)
{
    for (u32 i = 0; i < count; i++)
        require(options[i].read, "unknown key '%s'", options[i].key);
}
