// Many files are mapped, one after another. The mappings that stay go on showing their files,
// also if they move.
#include "guest.h"

#define FILES_EACH 60

// The file is deleted, and none of its page has been touched.
static char *map_text(const char *text, int sharing) {
    int fd = create_file(text);
    write_text(fd, text);
    char *view = MUST(mmap(NULL, PAGE, READ_WRITE, sharing, fd, 0));
    OK(unlink(text));
    OK(close(fd));
    return view;
}

static void map_in_turn(long index) {
    char lasting[32], passing[32];
    sprintf(lasting, "lasting-%ld", index);
    char *kept = map_text(lasting, index % 2 ? MAP_SHARED : MAP_PRIVATE);
    for (int i = 0; i < FILES_EACH; i++) {
        sprintf(passing, "passing-%ld-%d", index, i);
        char *view = map_text(passing, i % 2 ? MAP_SHARED : MAP_PRIVATE);
        char *elsewhere = map_pages(1, PROT_NONE);
        kept = MUST(mremap(kept, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, elsewhere));
        CHECK(!strcmp(view, passing));
        OK(munmap(view, PAGE));
    }
    CHECK(!strcmp(kept, lasting));
}

int main(void) { RUN(in_parallel(map_in_turn)); }
