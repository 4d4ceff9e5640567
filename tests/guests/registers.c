// A thread keeps its registers, thread-local storage and id, whatever it is doing when it is moved.
//
// The compiler is kept away from the vector and x87 registers, and nothing between loading and
// storing them calls more of the C library than a bare wrapper, so only the kernel or the runtime could change them.
// flags: -mgeneral-regs-only
#include "guest.h"
#include <linux/futex.h>

struct registers {
    uint8_t vector[32][64];
    uint16_t mask[8];
    int64_t x87[8];
    uint32_t mxcsr;
    uint16_t x87_control;
};

#define EACH(numbers, instruction, operand)                                                        \
    __asm__ volatile(".irp n," numbers "\n" instruction "\n.endr" : : "r"(operand) : "memory")
#define EIGHT "0,1,2,3,4,5,6,7"
#define SIXTEEN EIGHT ",8,9,10,11,12,13,14,15"
#define THIRTY_TWO SIXTEEN ",16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31"

static int vector_count, vector_bytes;
static __thread volatile long own_index;

static void load(const struct registers *from) {
    if (vector_bytes == 16) EACH(SIXTEEN, "movdqu 64*\\n(%0), %%xmm\\n", from->vector);
    if (vector_bytes == 32) EACH(SIXTEEN, "vmovdqu 64*\\n(%0), %%ymm\\n", from->vector);
    if (vector_bytes == 64) EACH(THIRTY_TWO, "vmovdqu64 64*\\n(%0), %%zmm\\n", from->vector);
    if (vector_bytes == 64) EACH(EIGHT, "kmovw 2*\\n(%0), %%k\\n", from->mask);
    EACH(EIGHT, "fildll 8*\\n(%0)", from->x87);
    __asm__ volatile("ldmxcsr %0; fldcw %1" : : "m"(from->mxcsr), "m"(from->x87_control));
}

static void store(struct registers *to) {
    if (vector_bytes == 16) EACH(SIXTEEN, "movdqu %%xmm\\n, 64*\\n(%0)", to->vector);
    if (vector_bytes == 32) EACH(SIXTEEN, "vmovdqu %%ymm\\n, 64*\\n(%0)", to->vector);
    if (vector_bytes == 64) EACH(THIRTY_TWO, "vmovdqu64 %%zmm\\n, 64*\\n(%0)", to->vector);
    if (vector_bytes == 64) EACH(EIGHT, "kmovw %%k\\n, 2*\\n(%0)", to->mask);
    EACH(EIGHT, "fistpll 8*(7-\\n)(%0)", to->x87);
    __asm__ volatile("stmxcsr %0; fnstcw %1" : "=m"(to->mxcsr), "=m"(to->x87_control));
}

static void fill(void *bytes, long length, uint64_t *seed) {
    for (long i = 0; i < length; i++) {
        *seed = *seed * 6364136223846793005 + 1442695040888963407;
        ((uint8_t *)bytes)[i] = *seed >> 56;
    }
}

static void check_across(void (*activity)(void), uint64_t seed) {
    // Each seed picks a rounding mode; MXCSR also flushes to zero, which is never the default.
    struct registers before = {.mxcsr = 0x9f80 | seed % 4 << 13,
                               .x87_control = 0x37f | seed % 4 << 10};
    struct registers after = {0};
    for (int i = 0; i < vector_count; i++) fill(before.vector[i], vector_bytes, &seed);
    if (vector_bytes == 64) fill(before.mask, sizeof before.mask, &seed);
    fill(before.x87, sizeof before.x87, &seed);
    load(&before);
    activity();
    store(&after);
    OK(memcmp(before.vector, after.vector, sizeof before.vector));
    OK(memcmp(before.mask, after.mask, sizeof before.mask));
    OK(memcmp(before.x87, after.x87, sizeof before.x87));
    CHECK_EQ(after.mxcsr, before.mxcsr);
    CHECK_EQ(after.x87_control, before.x87_control);
}

static long bare_syscall(long number, long a, long b, long c, long d) {
    register long r10 __asm__("r10") = d;
    __asm__ volatile("syscall"
                     : "+a"(number)
                     : "D"(a), "S"(b), "d"(c), "r"(r10)
                     : "rcx", "r11", "memory");
    return number;
}

// Counts down in rcx, with a known value in each other general register, in the red zone below
// the stack pointer, and in the carry and direction flags. Returns the bits that changed.
long spin_holding_values(long spins);
#define GENERAL "rax,rbx,rdx,rsi,rdi,rbp,r8,r9,r10,r11,r12,r13,r14,r15"
__asm__(".pushsection .text\n"
        "spin_holding_values:\n"
        "  .irp r,rbx,rbp,r12,r13,r14,r15; push %\\r; .endr\n"
        "  mov %rdi, %rcx\n"
        "  .set i, 0\n"
        "  .irp r," GENERAL "; .set i, i+1; mov $-i, %\\r; movq $-i, -16-8*i(%rsp); .endr\n"
        "  stc; std\n"
        "1: dec %rcx; jnz 1b\n"
        "  pushf; pop %rcx; cld; not %rcx; and $0x401, %rcx\n"
        "  .set i, 0\n"
        "  .irp r," GENERAL "; .set i, i+1\n"
        "    xor $-i, %\\r; or %\\r, %rcx; xorq $-i, -16-8*i(%rsp); or -16-8*i(%rsp), %rcx\n"
        "  .endr\n"
        "  mov %rcx, %rax\n"
        "  .irp r,r15,r14,r13,r12,rbp,rbx; pop %\\r; .endr\n"
        "  ret\n"
        ".popsection");

static void computing(void) { OK(spin_holding_values(4000000)); }

static atomic_long contended[8][PAGE / sizeof(long)];

static void faulting(void) {
    for (int i = 0; i < 16; i++) {
        contended[i % 8][0]++;
        OK(spin_holding_values(50000));
    }
}

static void waiting(void) {
    int word = 0;
    struct timespec span = timespec_of(5 * MS);
    CHECK_EQ(bare_syscall(SYS_futex, (long)&word, FUTEX_WAIT_PRIVATE, 0, (long)&span), -ETIMEDOUT);
}

static void sleeping(void) {
    struct timespec span = timespec_of(5 * MS);
    OK(bare_syscall(SYS_nanosleep, (long)&span, 0, 0, 0));
}

// The C library's calls take a shorter way into the runtime.
static void calling(void) {
    REPEAT(2000) CHECK(gettid() > 0);
    struct timespec span = timespec_of(MS);
    OK(nanosleep(&span, NULL));
}

// A handler starts with the default modes, and what it loads does not outlast it.
HANDLER(use_other_values) {
    uint32_t mxcsr;
    __asm__ volatile("stmxcsr %0" : "=m"(mxcsr));
    CHECK_EQ(mxcsr, 0x1f80);
    check_across(computing, 1000 + own_index);
    check_across(sleeping, 2000 + own_index);
}

static void in_a_handler(void) {
    long process = bare_syscall(SYS_getpid, 0, 0, 0, 0),
         thread = bare_syscall(SYS_gettid, 0, 0, 0, 0);
    OK(bare_syscall(SYS_tgkill, process, thread, SIGUSR1, 0));
}

#define ROUNDS 25
static void (*chosen)(void);

static void keep_state(long index) {
    pid_t id = gettid();
    own_index = index;
    for (long round = 0; round < ROUNDS; round++) {
        check_across(chosen, index * ROUNDS + round);
        CHECK_EQ(own_index, index);
        CHECK_EQ(gettid(), id);
    }
}

static void survives(void (*activity)(void)) {
    chosen = activity;
    in_parallel(keep_state);
}

int main(void) {
    vector_bytes = __builtin_cpu_supports("avx512f") ? 64 : __builtin_cpu_supports("avx") ? 32 : 16;
    vector_count = vector_bytes == 64 ? 32 : 16;
    handle(SIGUSR1, use_other_values, 0);
    RUN(survives(computing));
    RUN(survives(faulting));
    // No fault was lost or applied twice.
    for (int i = 0; i < 8; i++) CHECK_EQ(contended[i][0], 2 * ROUNDS * THREADS);
    RUN(survives(waiting));
    RUN(survives(sleeping));
    RUN(survives(calling));
    RUN(survives(in_a_handler));
}
