// Directories and what is in them; and things that are only opened again.
#include "inventory.h"
#include <dirent.h>

typedef struct {
    int directory, count, listing, listed;
    bool has_moved;
} Tree;

static const char *numbered(int number) {
    static __thread char name[16];
    sprintf(name, "%d", number);
    return name;
}

static const char *name_of(const Tree *tree) { return tree->has_moved ? "moved" : "made"; }

static void make_entry(int directory, int number) {
    const char *name = numbered(number);
    long sort = below(8);
    if (sort == 0) MUST(mkdirat(directory, name, ONE_OF(0700, 0555, 03777)));
    else if (sort == 1) MUST(symlinkat(coin() ? "nowhere" : "..", directory, name));
    else if (sort == 2) MUST(mkfifoat(directory, name, 0640));
    else if (sort == 3 && number > 0 && !linkat(directory, "0", directory, name, 0)) return;
    else {
        int fd = MUST(openat(directory, name, O_WRONLY | O_CREAT | O_EXCL, ONE_OF(0, 0444, 0600)));
        if (coin()) MUST(write(fd, name, strlen(name)));
        MUST(close(fd));
    }
}

static int list_some(int fd, size_t room) {
    char bytes[4096];
    int count = 0, size = MUST(getdents64(fd, bytes, room));
    for (int at = 0; at < size; at += ((struct dirent64 *)(bytes + at))->d_reclen) count++;
    return count;
}

static void *make_tree(const Place *place) {
    Tree *tree = NEW(Tree);
    *tree = (Tree){.directory = place->directory, .count = place->count};
    MUST(mkdirat(tree->directory, name_of(tree), ONE_OF(0700, 0751)));
    tree->listing = MUST(openat(tree->directory, name_of(tree), O_RDONLY | O_DIRECTORY));
    for (int i = 0; i < tree->count; i++) make_entry(tree->listing, i);
    return tree;
}

// The order of a listing may change.
static void observe_tree(void *item) {
    Tree *tree = item;
    DIR *listing = fdopendir(MUST(openat(tree->directory, name_of(tree), O_RDONLY)));
    uint64_t sum = 0;
    for (struct dirent *it; (it = readdir(listing));)
        sum += fnv(mix(it->d_ino, it->d_type), it->d_name, strlen(it->d_name));
    closedir(listing);
    note("listing %lx", sum);
    note_descriptor(tree->listing), note_name(tree->listing, "");
    for (int i = 0; i < tree->count; i++) note_name(tree->listing, numbered(i));
}

static void change_tree(void *item) {
    Tree *tree = item;
    tree->listed += list_some(tree->listing, 64);
    if (coin()) return;
    const char *old = name_of(tree);
    tree->has_moved ^= true;
    MUST(renameat(tree->directory, old, tree->directory, name_of(tree)));
}

static void give_up_tree(void *item) {
    Tree *tree = item;
    for (int more; (more = list_some(tree->listing, 4096));) tree->listed += more;
    EXPECT(tree->listed == tree->count + 2);
    for (int i = 0; i < tree->count; i++)
        if (unlinkat(tree->listing, numbered(i), 0))
            MUST(unlinkat(tree->listing, numbered(i), AT_REMOVEDIR));
    MUST(close(tree->listing));
    MUST(unlinkat(tree->directory, name_of(tree), AT_REMOVEDIR));
}

const Kind tree_kind = {"tree", make_tree, observe_tree, change_tree, give_up_tree};

typedef struct {
    int fd;
    bool is_made_up;
} Input;

static void change_input(void *item) {
    char bytes[100];
    // Not all of them can be read.
    if (read(((Input *)item)->fd, bytes, below(sizeof bytes)) < 0)
        EXPECT(errno == EBADF || errno == EISDIR);
}

static void *make_input(const Place *place) {
    (void)place;
    static const char *const NAMES[] = {"/proc/version",  "/proc/self/cmdline",
                                        "/proc/self/exe", "/dev/zero",
                                        "/usr",           "/etc/passwd"};
    Input *input = NEW(Input);
    int which = below(sizeof NAMES / sizeof *NAMES);
    input->is_made_up = which < 2;
    input->fd =
        MUST(open(NAMES[which], which < 2 ? O_RDONLY : ONE_OF(O_RDONLY, O_NONBLOCK, O_PATH)));
    change_input(input);
    return input;
}

static void observe_input(void *item) {
    Input *input = item;
    char bytes[64];
    long count = pread(input->fd, bytes, sizeof bytes, 0);
    note("starts with %lx", fnv(FNV_START, bytes, count < 0 ? 0 : count));
    note_descriptor(input->fd);
    if (!input->is_made_up) note_name(input->fd, "");
}

static void give_up_input(void *item) { MUST(close(((Input *)item)->fd)); }

const Kind input_kind = {"input", make_input, observe_input, change_input, give_up_input};
