// The less common flags and calls of the mmap family, and what they do with holes and wild lengths.
#include "faults.h"

static void a_hint_is_taken_only_if_it_is_free(void) {
    char *hint = (char *)(0xc0L << 32);
    CHECK_EQ(mmap(hint, PAGE, READ_WRITE, ANONYMOUS, -1, 0), hint);
    *hint = 'h';
    CHECK(MUST(mmap(hint, PAGE, READ_WRITE, ANONYMOUS, -1, 0)) != hint && *hint == 'h');
    OK(munmap(hint, PAGE));
    MUST(mmap((void *)(0x7eL << 40), PAGE, READ_WRITE, ANONYMOUS, -1, 0));
}

static void low_mappings_do_not_collide(long index) {
    char *low = MUST(mmap(NULL, 3 * PAGE, READ_WRITE, ANONYMOUS | MAP_32BIT, -1, 0));
    CHECK((uintptr_t)low + 3 * PAGE <= 1UL << 31 && all_bytes_are(low, 3 * PAGE, 0));
    memset(low, index + 1, 3 * PAGE);
}

static void shared_pages_survive_dontneed(void) {
    char *page = MUST(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    *page = 's';
    OK(madvise(page, PAGE, MADV_DONTNEED));
    CHECK(all_bytes_are(page, 1, 's'));
    OK(madvise(page, PAGE, MADV_REMOVE));
    CHECK(all_bytes_are(page, 1, 0));
}

static void calls_stop_at_a_hole(void) {
    unsigned char resident[3];
    char *area = memset(map_pages(3, READ_WRITE), 'a', 3 * PAGE);
    OK(mincore(area, 3 * PAGE, resident));
    CHECK(resident[0] & resident[2] & 1);
    OK(munmap(area + PAGE, PAGE));
    CHECK_FAILS(mincore(area, 3 * PAGE, resident), ENOMEM);
    CHECK_FAILS(mremap(area, 3 * PAGE, 4 * PAGE, MREMAP_MAYMOVE), EFAULT);
    CHECK_FAILS(mprotect(area, 3 * PAGE, PROT_READ), ENOMEM);
    CHECK_EQ(attempt(STORE, area), FORBIDDEN);
    CHECK_EQ(attempt(STORE, area + 2 * PAGE), NO_FAULT);
}

static void inaccessible_pages_move_with_their_content(void) {
    char *old = memset(map_pages(2, READ_WRITE), 'i', 2 * PAGE);
    OK(mprotect(old, PAGE, PROT_NONE));
    char *moved = MUST(mremap(old, PAGE, 2 * PAGE, MREMAP_MAYMOVE));
    CHECK_EQ(attempt(LOAD, moved), FORBIDDEN);
    OK(mprotect(moved, 2 * PAGE, PROT_READ));
    CHECK(all_bytes_are(moved, PAGE, 'i') && all_bytes_are(moved + PAGE, PAGE, 0));
}

static void shared_stores_are_never_left_behind(void) {
    int fd = create_file("data");
    write_text(fd, "....");
    char *view = MUST(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, fd, 0));
    view[0] = 'a';
    view = MUST(mremap(view, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, map_pages(1, PROT_NONE)));
    view[1] = 'b';
    OK(mprotect(view, PAGE, PROT_READ));
    OK(mprotect(view, PAGE, READ_WRITE));
    view[2] = 'c';
    OK(strcmp(MUST(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, fd, 0)), "abc."));
    view[3] = 'd';
    MUST(mmap(view, PAGE, PROT_NONE, ANONYMOUS | MAP_FIXED, -1, 0));
    CHECK(file_holds(fd, "abcd"));
    OK(unlink("data"));
}

static void wild_lengths_fail(void) {
    char *page = map_pages(1, READ_WRITE);
    CHECK_FAILS(mmap(NULL, -1, PROT_READ, ANONYMOUS, -1, 0), ENOMEM);
    CHECK_FAILS(mmap((void *)-PAGE, 2 * PAGE, PROT_READ, ANONYMOUS | MAP_FIXED, -1, 0), ENOMEM);
    CHECK_FAILS(munmap(page, -1), EINVAL);
    CHECK_FAILS(mprotect(page, -PAGE, PROT_READ), ENOMEM);
    CHECK_FAILS(mremap(page, PAGE, -1, MREMAP_MAYMOVE), EINVAL);
    CHECK_FAILS(mremap(page, 0, PAGE, MREMAP_MAYMOVE), EINVAL);
    CHECK_FAILS(madvise(page, -PAGE, MADV_NORMAL), EINVAL);
    CHECK_FAILS(madvise(page, PAGE, 999), EINVAL);
    OK(munmap((void *)(0x70L << 40), PAGE));
    CHECK_EQ(attempt(STORE, page), NO_FAULT);
}

int main(void) {
    RUN(everywhere(a_hint_is_taken_only_if_it_is_free));
    RUN(in_parallel(low_mappings_do_not_collide));
    RUN(everywhere(shared_pages_survive_dontneed));
    RUN(everywhere(calls_stop_at_a_hole));
    RUN(everywhere(inaccessible_pages_move_with_their_content));
    RUN(everywhere(shared_stores_are_never_left_behind));
    RUN(wild_lengths_fail());
}
