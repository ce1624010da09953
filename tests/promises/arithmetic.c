// Prints a digest of integer and floating-point results in every rounding mode, which IEEE 754 and C fix. The host gives the right one.
#include <fenv.h>
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>

static uint64_t state = 1, digest;

static uint64_t draw(void) { return state ^= state << 13, state ^= state >> 7, state ^= state << 17; }
static void add(uint64_t value) { digest = (digest ^ value) * 0x100000001b3 ^ digest >> 29; }
static void add_real(double value) { uint64_t bits = 0; if (!isnan(value)) memcpy(&bits, &value, 8); add(bits); }

static double draw_real(void) {
    uint64_t bits = draw() % 4 ? (draw() & ~(0x7ffull << 52)) | (1000 + draw() % 46) << 52 : draw() >> draw() % 16;
    double value;
    return memcpy(&value, &bits, 8), value;
}

int main(void) {
    for (int turn = 0; turn < 400000; turn++) {
        fesetround((int[]){FE_TONEAREST, FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO}[turn / 1000 % 4]);
        uint64_t a = draw(), b = draw() >> draw() % 63 | 2;
        add(a / b), add(a % b), add((int64_t)a / (int64_t)(b & ~1ull)), add((unsigned __int128)a * b >> 64), add((__int128)(int64_t)a * (int64_t)b >> 64);
        add((int32_t)a >> b % 32), add((uint32_t)a / ((uint32_t)b | 1)), add(a << b % 64);
        volatile double x = draw_real(), y = draw_real(), z = draw_real();
        volatile float p = x, q = y;
        add_real(x + y), add_real(x * y), add_real(x / y), add_real(sqrt(fabs(x))), add_real(fma(x, y, z)), add(x < y);
        add_real(p - q), add_real(p * q), add_real(p / q), add_real((double)(int64_t)a), add_real((float)(int64_t)b);
    }
    printf("%016lx\n", digest);
}
