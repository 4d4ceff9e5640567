// A program's code and constants, and its libraries', read in memory as they do in their files.
// Licence checks and FIPS self-tests depend on that.
// linkages: pie no-pie musl
#include "guest.h"
#include <link.h>

static void compare(const char *path, off_t offset, const char *memory, size_t len) {
    char *stored = malloc(len);
    int file = open(path, O_RDONLY);
    CHECK_EQ(pread(file, stored, len, offset), len);
    CHECK(memcmp(stored, memory, len) == 0);
    OK(close(file));
    free(stored);
}

static int compare_object(struct dl_phdr_info *object, size_t size, void *compared) {
    (void)size;
    const char *path = *(int *)compared == 0 ? "/proc/self/exe" : object->dlpi_name;
    if (path[0] != '/') return 0;
    for (int i = 0; i < object->dlpi_phnum; i++) {
        const ElfW(Phdr) *segment = &object->dlpi_phdr[i];
        const char *memory = (const char *)(object->dlpi_addr + segment->p_vaddr);
        if (segment->p_type == PT_LOAD && !(segment->p_flags & PF_W))
            compare(path, segment->p_offset, memory, segment->p_filesz);
    }
    ++*(int *)compared;
    return 0;
}

static void all_is_as_linked(void) {
    int compared = 0;
    dl_iterate_phdr(compare_object, &compared);
    CHECK(compared >= 2);
}

int main(void) { RUN(everywhere(all_is_as_linked)); }
