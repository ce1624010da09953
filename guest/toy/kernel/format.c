// A small printf: %s, %u, %d and %x, the numbers with an optional l.

#include "kernel/kernel.h"

static void append_byte(struct text *text, char byte)
{
    if (text->length + 1 < sizeof(text->bytes))
        text->bytes[text->length++] = byte;
    text->bytes[text->length] = 0;
}

static void append_number(struct text *text, u64 value, u32 base)
{
    if (value >= base)
        append_number(text, value / base, base);
    append_byte(text, "0123456789abcdef"[value % base]);
}

void append_list(struct text *text, const char *format, va_list arguments)
{
    for (; *format; format++) {
        if (*format != '%') {
            append_byte(text, *format);
            continue;
        }
        bool wide = *++format == 'l';
        format += wide;
        if (*format == 's') {
            for (const char *at = va_arg(arguments, const char *); *at; at++)
                append_byte(text, *at);
        } else if (*format == 'd') {
            i64 value = wide ? va_arg(arguments, i64) : va_arg(arguments, int);
            if (value < 0)
                append_byte(text, '-');
            append_number(text, value < 0 ? -(u64)value : (u64)value, 10);
        } else {
            u64 value = wide ? va_arg(arguments, u64) : va_arg(arguments, u32);
            append_number(text, value, *format == 'x' ? 16 : 10);
        }
    }
}

void append(struct text *text, const char *format, ...)
{
    va_list arguments;
    va_start(arguments, format);
    append_list(text, format, arguments);
    va_end(arguments);
}
