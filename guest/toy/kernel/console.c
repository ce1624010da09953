// The console. Lines are written whole, and nothing follows the last one.
//
// A device register may be a round trip away, so a line goes out in one SBI call where there is
// a debug console. Otherwise it goes to the 16550 UART, a byte at a time.
//
// With witness=1 every line ends in a seal, by which a reader outside can tell whether what it has
// seen is what this guest remembers: " |TIME HEARD INPUT_DIGEST OUTPUT_DIGEST".

#include "kernel/sbi.h"

enum { UART_DATA = 0, UART_STATUS = 5, UART_HAS_INPUT = 1, UART_CAN_SEND = 0x20 };
enum { STOP = 'q' };

static bool debug_console, witness;
static struct {
    struct spinlock lock;
    // All guarded by the lock.
    u64 numbered_lines, heard;
    u32 input_digest, output_digest;
    bool told_to_stop;
} OWN_PAGE console;

void console_init(void)
{
    struct sbi_result probe = sbi(SBI_BASE, SBI_PROBE_EXTENSION, SBI_DBCN, 0, 0, 0);
    debug_console = !probe.error && probe.value;
}

bool console_setup(void)
{
    return witness = option_in("witness", 0, 0, 1);
}

bool console_told_to_stop(void)
{
    return ONCE(console.told_to_stop);
}

// FNV-1a, from zero.
static u32 digest(u32 so_far, u8 byte)
{
    return (so_far ^ byte) * 16777619;
}

static void seal(struct text *line)
{
    for (volatile u8 *uart = (u8 *)machine.uart; uart[UART_STATUS] & UART_HAS_INPUT;) {
        u8 byte = uart[UART_DATA];
        console.heard++;
        console.input_digest = digest(console.input_digest, byte);
        console.told_to_stop |= byte == STOP;
    }
    append(line, " |%lx %lx %x ", now(), console.heard, console.input_digest);
    for (u32 i = 0; i < line->length; i++)
        console.output_digest = digest(console.output_digest, line->bytes[i]);
    append(line, "%x", console.output_digest);
}

static void write_line(struct text *line)
{
    if (witness)
        seal(line);
    line->bytes[line->length] = '\n';
    u64 sent = 0, length = line->length + 1;
    while (debug_console && sent < length) {
        struct sbi_result result =
            sbi(SBI_DBCN, SBI_CONSOLE_WRITE, length - sent, (u64)line->bytes + sent, 0, 0);
        if (result.error)
            break;
        sent += result.value;
        pause();
    }
    for (volatile u8 *uart = (u8 *)machine.uart; uart && sent < length; sent++) {
        while (!(uart[UART_STATUS] & UART_CAN_SEND))
            pause();
        uart[UART_DATA] = line->bytes[sent];
    }
}

void print(const char *format, ...)
{
    struct text line = {0};
    va_list arguments;
    va_start(arguments, format);
    append_list(&line, format, arguments);
    va_end(arguments);

    lock(&console.lock);
    write_line(&line);
    unlock(&console.lock);
}

// Prints "WORD N …". N counts from 1 across all vCPUs, so a lost or repeated line shows.
void print_numbered(const char *word, const char *format, ...)
{
    struct text line = {0};
    va_list arguments;
    va_start(arguments, format);
    lock(&console.lock);
    append(&line, "%s %lu ", word, ++console.numbered_lines);
    append_list(&line, format, arguments);
    write_line(&line);
    unlock(&console.lock);
    va_end(arguments);
}

// Keeps the lock for good, so that only the first vCPU with a verdict gives one.
void print_last(const char *verdict, const char *name, const char *format, va_list arguments)
{
    struct text line = {0};
    append(&line, "%s %s ", verdict, name);
    append_list(&line, format, arguments);
    lock(&console.lock);
    write_line(&line);
}
