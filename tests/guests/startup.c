// What the loader hands a new program: arguments, environment, auxiliary vector, data and stack.
// linkages: all
// cases: argument
#include "guest.h"
#include <elf.h>
#include <sys/auxv.h>

extern const Elf64_Ehdr __ehdr_start;
extern char _start[];

static volatile long initialised[2 * PAGE / sizeof(long)] = {1, [2 * PAGE / sizeof(long) - 1] = 2};
static char zeroed[16 * PAGE];
static const char *volatile relocated = "relocated";
static volatile bool constructed;

__attribute__((constructor)) static void construct(void) { constructed = true; }

__attribute__((destructor)) static void destruct(void) { puts("destructor ran"); }

static void image_is_loaded(void) {
    CHECK(constructed && initialised[0] == 1 && initialised[2 * PAGE / sizeof(long) - 1] == 2);
    CHECK(all_bytes_are(zeroed, sizeof zeroed, 0));
    OK(strcmp(relocated, "relocated"));
}

static void auxiliary_vector_describes_it(const char *name) {
    CHECK_EQ(getauxval(AT_PAGESZ), PAGE);
    CHECK_EQ(getauxval(AT_ENTRY), _start);
    CHECK_EQ(getauxval(AT_PHDR), (char *)&__ehdr_start + __ehdr_start.e_phoff);
    CHECK_EQ(getauxval(AT_PHNUM), __ehdr_start.e_phnum);
    CHECK_EQ(getauxval(AT_UID), getuid());
    CHECK_EQ(getauxval(AT_SECURE), 0);
    CHECK(!all_bytes_are((void *)getauxval(AT_RANDOM), 16, 0));
    OK(strcmp((char *)getauxval(AT_PLATFORM), "x86_64"));
    OK(strcmp((char *)getauxval(AT_EXECFN), name));
}

static long descend(long pages) {
    volatile long frame[PAGE / sizeof(long)];
    frame[0] = pages;
    return pages ? descend(pages - 1) + frame[0] : 0;
}

static void stack_grows(void) { CHECK_EQ(descend(512), 512 * 513 / 2); }

int main(int argc, char **argv, char **environment) {
    CHECK(environment == argv + argc + 1 && environment == environ);
    CHECK_EQ((uintptr_t)(argv - 1) % 16, 0);
    for (int i = 0; i < argc; i++) puts(basename(argv[i]));
    printf("PATH=%s\n", getenv("PATH"));
    RUN(everywhere(image_is_loaded));
    RUN(auxiliary_vector_describes_it(argv[0]));
    RUN(stack_grows());
}
