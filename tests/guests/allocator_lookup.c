// However a program finds glibc's allocator, it finds the same one.
// linkages: pie no-pie
// library: libraries/strings.c
#include "guest.h"
#include <dlfcn.h>
#include <link.h>
#include <malloc.h>

void *__libc_malloc(size_t size);

static int drop_read_only_pages(struct dl_phdr_info *object, size_t size, void *unused) {
    (void)size, (void)unused;
    for (const ElfW(Phdr) *it = object->dlpi_phdr; it < object->dlpi_phdr + object->dlpi_phnum; it++)
        if (it->p_type == PT_LOAD && !(it->p_flags & PF_W) && object->dlpi_name[0] == '/')
            OK(madvise((char *)object->dlpi_addr + it->p_vaddr, it->p_memsz, MADV_DONTNEED));
    return 0;
}

// It must come first, while `free` is not yet bound.
static void after_libraries_are_read_again(void) {
    char *volatile block = malloc(100000);
    dl_iterate_phdr(drop_read_only_pages, NULL);
    free(block);
}

static void by_name(void) {
    void *glibc = dlopen("libc.so.6", RTLD_NOW);
    void *(*ways[])(size_t) = {__libc_malloc, dlsym(RTLD_NEXT, "malloc"), dlsym(glibc, "malloc"),
                               dlvsym(RTLD_NEXT, "malloc", "GLIBC_2.2.5")};
    void (*release)(void *) = dlsym(RTLD_NEXT, "free");
    for (int way = 0; way < 4; way++) {
        free(memset(ways[way](100), 1, 100));
        release(malloc(100));
    }
    OK(dlclose(glibc));
}

static void from_a_library_that_looks_in_glibc_first(const char *path) {
    void *library = dlopen(path, RTLD_NOW | RTLD_DEEPBIND);
    char *(*swap_for_copy)(char *) = dlsym(library, "swap_for_copy");
    char *text = swap_for_copy(strdup("text"));
    CHECK(!strcmp(text, "text"));
    free(text);
    OK(dlclose(library));
}

static void from_another_namespace(const char *path) {
    void *library = dlmopen(LM_ID_NEWLM, path, RTLD_NOW);
    CHECK(library);
    char *(*swap_for_copy)(char *) = dlsym(library, "swap_for_copy");
    char *(*duplicate)(const char *) = dlsym(library, "strdup");
    CHECK(!strcmp(swap_for_copy(duplicate("text")), "text"));
    OK(dlclose(library));
}

static void statistics_count_a_block(void) {
    struct mallinfo2 before = mallinfo2();
    void *volatile small = malloc(50000), *volatile large = malloc(100 * MIB);
    struct mallinfo2 after = mallinfo2();
    CHECK(after.uordblks >= before.uordblks + 50000 && after.hblkhd >= before.hblkhd + 100 * MIB);
    free(small);
    free(large);
    malloc_trim(0);
    CHECK_EQ(mallopt(M_ARENA_MAX, 2), 1);
    OK(malloc_info(0, fopen("/dev/null", "w")));
}

int main(int argc, char **argv) {
    RUN(after_libraries_are_read_again());
    RUN(everywhere(by_name));
    RUN(from_a_library_that_looks_in_glibc_first(argv[argc - 1]));
    RUN(from_another_namespace(argv[argc - 1]));
    RUN(everywhere(statistics_count_a_block));
    RUN(CHECK(!getenv("LD_PRELOAD")));
}
