// The little of a C library that the kernel needs, and its random numbers.

#include "kernel/kernel.h"

void *memset(void *to, int byte, size_t count)
{
    size_t i = 0;
    for (; (u64)to % 8 == 0 && i + 8 <= count; i += 8)
        *(u64 *)(to + i) = (u8)byte * 0x0101010101010101ul;
    for (; i < count; i++)
        ((u8 *)to)[i] = byte;
    return to;
}

void *memcpy(void *to, const void *from, size_t count)
{
    size_t i = 0;
    for (; ((u64)to | (u64)from) % 8 == 0 && i + 8 <= count; i += 8)
        *(u64 *)(to + i) = *(const u64 *)(from + i);
    for (; i < count; i++)
        ((u8 *)to)[i] = ((const u8 *)from)[i];
    return to;
}

int memcmp(const void *a, const void *b, size_t count)
{
    for (const u8 *left = a, *right = b; count--; left++, right++)
        if (*left != *right)
            return *left - *right;
    return 0;
}

size_t strlen(const char *text)
{
    size_t length = 0;
    while (text[length])
        length++;
    return length;
}

bool same(const char *a, const char *b)
{
    while (*a && *a == *b)
        a++, b++;
    return *a == *b;
}

// A hash of two numbers (SplitMix64). Programs use it for data that any vCPU can check.
u64 mix(u64 a, u64 b)
{
    u64 x = (a + 1) * 0x9e3779b97f4a7c15ul + b;
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9ul;
    x = (x ^ x >> 27) * 0x94d049bb133111ebul;
    return x ^ x >> 31;
}

// The next number of this vCPU's own sequence, which seed= chooses.
u64 random(void)
{
    return mix(self->random++, 0);
}
