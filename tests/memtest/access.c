/* Every way that we know to move bytes: each makes faults of a different shape. */
#include "memtest.h"

#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

#define COPY(name)                                                                           \
    void name(struct thread *self __attribute__((unused)), uint8_t *to, const uint8_t *from, \
              size_t length)

/* Copies in steps of `width` with the given instructions, and leaves the remainder to `rest`. */
#define COPY_IN_STEPS(name, width, instructions, rest)                                             \
    static COPY(name) {                                                                            \
        for (; length >= width; to += width, from += width, length -= width)                       \
            __asm__ volatile(instructions : : "r"(to), "r"(from) : "rax", "xmm0", "cc", "memory"); \
        rest(self, to, from, length);                                                              \
    }

static COPY(by_string) {
    __asm__ volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(length) : : "memory");
}

/* A fault here arrives with the direction flag set. */
static COPY(by_string_backwards) {
    to += length - 1, from += length - 1;
    __asm__ volatile("std; rep movsb; cld" : "+D"(to), "+S"(from), "+c"(length) : : "memory");
}

COPY(copy_by_words) {
    size_t words = length / 8;
    __asm__ volatile("rep movsq" : "+D"(to), "+S"(from), "+c"(words) : : "memory");
    by_string(self, to, from, length % 8);
}

static COPY(by_filling) {
    __asm__ volatile("rep stosb" : "+D"(to), "+c"(length) : "a"(*from) : "memory");
}

static COPY(by_library) { memcpy(to, from, length); }

COPY_IN_STEPS(by_1, 1, "movb (%1), %%al; movb %%al, (%0)", by_string)
COPY_IN_STEPS(by_2, 2, "movw (%1), %%ax; movw %%ax, (%0)", by_1)
COPY_IN_STEPS(by_4, 4, "movl (%1), %%eax; movl %%eax, (%0)", by_2)
COPY_IN_STEPS(by_8, 8, "movq (%1), %%rax; movq %%rax, (%0)", by_4)
COPY_IN_STEPS(by_sse, 16, "movdqu (%1), %%xmm0; movdqu %%xmm0, (%0)", by_8)
COPY_IN_STEPS(by_avx, 32, "vmovdqu (%1), %%ymm0; vmovdqu %%ymm0, (%0); vzeroupper", by_sse)

/* The masked-off bytes belong to other threads, and must be left alone. */
__attribute__((target("avx512bw"))) static COPY(by_avx512) {
    for (size_t done = 0; done < length; done += 64) {
        uint64_t mask = length - done >= 64 ? ~0ull : (1ull << (length - done)) - 1;
        __asm__ volatile("vmovdqu8 (%1), %%zmm0%{%2%}%{z%}; vmovdqu8 %%zmm0, (%0)%{%2%}; vzeroupper"
                         :
                         : "r"(to + done), "r"(from + done), "Yk"(mask)
                         : "xmm0", "memory");
    }
}

/* Non-temporal stores are outside x86-TSO, and need their fences natively too. */
COPY_IN_STEPS(by_movnti, 8, "movq (%1), %%rax; movnti %%rax, (%0)", by_4)
static COPY(by_streaming) {
    __asm__ volatile("sfence" ::: "memory");
    by_movnti(self, to, from, length);
    __asm__ volatile("sfence" ::: "memory");
}

/* Unlike a move, this shows when it is applied twice: the old bytes come back. */
COPY_IN_STEPS(by_xor_1, 1, "movb (%1), %%al; xorb (%0), %%al; xorb %%al, (%0)", by_string)
COPY_IN_STEPS(by_xor_8, 8, "movq (%1), %%rax; xorq (%0), %%rax; xorq %%rax, (%0)", by_xor_1)
static COPY(by_xor) {
    uint8_t before = *to;
    by_xor_8(self, to, from, length);
    if (sabotaged(self, DOUBLE_STORE))
        *to ^= before ^ *from;
}

static COPY(by_pipe) {
    require(write(self->pipe[1], from, length) == (ssize_t)length, "write to a pipe");
    require(read(self->pipe[0], to, length) == (ssize_t)length, "read from a pipe");
}

static COPY(by_pipe_in_parts) {
    size_t cut = below(&self->random, length), other_cut = below(&self->random, length);
    struct iovec out[] = {{(void *)from, cut}, {(void *)(from + cut), length - cut}};
    struct iovec in[] = {{to, other_cut}, {to + other_cut, length - other_cut}};
    require(writev(self->pipe[1], out, 2) == (ssize_t)length, "writev to a pipe");
    require(readv(self->pipe[0], in, 2) == (ssize_t)length, "readv from a pipe");
}

static COPY(by_file) {
    off_t offset = below(&self->random, PAGE);
    require(pwrite(self->file, from, length, offset) == (ssize_t)length, "pwrite");
    require(pread(self->file, to, length, offset) == (ssize_t)length, "pread");
}

/* Those that not every processor has come last. */
static const struct access moves[] = {
    {"1-byte moves", by_1},
    {"2-byte moves", by_2},
    {"4-byte moves", by_4},
    {"8-byte moves", by_8},
    {"rep movsb", by_string},
    {"rep movsb backwards", by_string_backwards},
    {"rep movsq", copy_by_words},
    {"memcpy", by_library},
    {"movnti", by_streaming},
    {"a pipe", by_pipe},
    {"a pipe, with writev and readv", by_pipe_in_parts},
    {"a file", by_file},
    {"SSE moves", by_sse},
    {"AVX moves", by_avx},
    {"masked AVX-512 moves", by_avx512},
};
static struct { size_t moves; } ALONE usable;

void find_accesses(void) {
    usable.moves = COUNT(moves) - (__builtin_cpu_supports("avx512bw") ? 0
                                   : __builtin_cpu_supports("avx")    ? 1
                                                                      : 2);
}

void open_descriptors(struct thread *thread) {
    require(pipe(thread->pipe) == 0, "pipe");
    thread->file = scratch_file();
}

const struct access *any_load(struct thread *self) {
    return &moves[below(&self->random, usable.moves)];
}

const struct access *any_store(struct thread *self, const uint8_t *bytes, size_t length) {
    static const struct access filling = {"rep stosb", by_filling},
                               in_place = {"xor in place", by_xor};
    if (length > 1 && memcmp(bytes, bytes + 1, length - 1) == 0)
        return &filling;
    return below(&self->random, 4) == 0 ? &in_place : any_load(self);
}
