#include "ledger.h"
#include <fcntl.h>
#include <inttypes.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum { FILES = 3, LARGEST_FILE = 12000, LONGEST_WRITE = 3000, LONGEST_PATH = 64 };

// A file has a name, a descriptor, both or neither.
typedef struct {
    uint64_t name; // 0 if it has none
    int fd;        // 0 if it is closed
    size_t size, offset;
    char bytes[LARGEST_FILE];
} File;

typedef struct OWN_PAGE {
    uint64_t directory;
    File files[FILES];
} Desk;

static Desk desks[TELLERS];

typedef struct {
    char text[LONGEST_PATH];
} Path;

static Path directory_path(uint64_t directory) {
    Path path;
    snprintf(path.text, sizeof path.text, "d%016" PRIx64, directory);
    return path;
}

static Path file_path(uint64_t directory, uint64_t name) {
    Path path;
    snprintf(path.text, sizeof path.text, "d%016" PRIx64 "/f%" PRIu64, directory, name);
    return path;
}

#define PATH(desk, file) file_path((desk)->directory, (file)->name).text

static void check_content(int fd, const File *file) {
    char bytes[LARGEST_FILE + 1];
    EXPECT(pread(fd, bytes, sizeof bytes, 0) == (ssize_t)file->size);
    EXPECT(memcmp(bytes, file->bytes, file->size) == 0);
}

static void check(const Desk *desk, const File *file) {
    if (file->fd) {
        check_content(file->fd, file);
        EXPECT(lseek(file->fd, 0, SEEK_CUR) == (off_t)file->offset);
    }
    if (file->name) {
        int fd = open(PATH(desk, file), O_RDONLY);
        EXPECT(fd >= 0);
        check_content(fd, file);
        EXPECT(close(fd) == 0);
    }
}

static void resize(File *file, size_t size) {
    if (size > file->size) memset(file->bytes + file->size, 0, size - file->size);
    file->size = size;
}

// Makes up new bytes at `offset`, and returns how many.
static size_t invent(Teller *teller, File *file, size_t offset) {
    size_t size = 1 + draw(teller) % LONGEST_WRITE;
    if (size > LARGEST_FILE - offset) size = LARGEST_FILE - offset;
    if (offset + size > file->size) resize(file, offset + size);
    for (size_t i = 0; i < size; i++) file->bytes[offset + i] = draw(teller);
    return size;
}

// Names are few, so that one is often used again for another file.
static uint64_t free_name(Teller *teller, const Desk *desk) {
    for (;;) {
        uint64_t name = 1 + draw(teller) % (2 * FILES);
        bool taken = false;
        for (int i = 0; i < FILES; i++) taken |= desk->files[i].name == name;
        if (!taken) return name;
    }
}

static void reopen(Teller *teller, Desk *desk, File *file) {
    int flags = draw(teller) % 4 ? 0 : O_TRUNC;
    if (!file->name) file->name = free_name(teller, desk), flags = O_CREAT | O_EXCL;
    file->fd = open(PATH(desk, file), O_RDWR | flags, 0600);
    EXPECT(file->fd > 0);
    file->offset = 0;
    if (flags) file->size = 0;
}

static void append(Teller *teller, Desk *desk, File *file) {
    int fd = open(PATH(desk, file), O_WRONLY | O_APPEND);
    size_t offset = file->size, size = invent(teller, file, offset);
    EXPECT(write(fd, file->bytes + offset, size) == (ssize_t)size);
    EXPECT(close(fd) == 0);
}

static void rename_file(Teller *teller, Desk *desk, File *file) {
    File *other = &desk->files[draw(teller) % FILES];
    bool replace = other != file && other->name;
    uint64_t name = replace ? other->name : free_name(teller, desk);
    EXPECT(rename(PATH(desk, file), file_path(desk->directory, name).text) == 0);
    if (replace) other->name = 0;
    file->name = name;
}

// Removing the old directory shows that nothing else was in it.
static void change_directory(Teller *teller, Desk *desk) {
    uint64_t old = desk->directory, new = desk->directory = draw(teller);
    if (draw(teller) % 2) {
        EXPECT(rename(directory_path(old).text, directory_path(new).text) == 0);
        return;
    }
    EXPECT(mkdir(directory_path(new).text, 0700) == 0);
    for (File *file = desk->files; file < desk->files + FILES; file++)
        if (file->name) EXPECT(rename(file_path(old, file->name).text, PATH(desk, file)) == 0);
    EXPECT(rmdir(directory_path(old).text) == 0);
}

void open_files(Teller *teller) {
    desks[teller->id].directory = draw(teller);
    EXPECT(mkdir(directory_path(desks[teller->id].directory).text, 0700) == 0);
}

void change_files(Teller *teller) {
    Desk *desk = &desks[teller->id];
    File *file = &desk->files[draw(teller) % FILES];
    check(desk, file);
    size_t offset = draw(teller) % LARGEST_FILE, size;
    if (!file->fd) return reopen(teller, desk, file);
    switch (draw(teller) % 12) {
    case 0 ... 1:
        size = invent(teller, file, offset);
        EXPECT(pwrite(file->fd, file->bytes + offset, size, offset) == (ssize_t)size);
        break;
    case 2 ... 3:
        if (file->offset == LARGEST_FILE) break;
        size = invent(teller, file, file->offset);
        EXPECT(write(file->fd, file->bytes + file->offset, size) == (ssize_t)size);
        file->offset += size;
        break;
    case 4 ... 5:
        if (file->name) append(teller, desk, file);
        break;
    case 6:
        EXPECT(ftruncate(file->fd, offset) == 0);
        resize(file, offset);
        break;
    case 7:
        if (file->name) rename_file(teller, desk, file);
        break;
    case 8:
        EXPECT(!file->name || unlink(PATH(desk, file)) == 0);
        file->name = 0;
        break;
    case 9:
        change_directory(teller, desk);
        break;
    default:
        EXPECT(close(file->fd) == 0);
        file->fd = 0;
    }
}

// From memory alone, for comparison with what is on disk once the job is over.
void list_files(void) {
    for (Desk *desk = desks; desk < desks + TELLERS; desk++) {
        publish("directory %s", directory_path(desk->directory).text);
        for (File *file = desk->files; file < desk->files + FILES; file++) {
            check(desk, file);
            uint64_t hash = fnv(FNV_START, file->bytes, file->size);
            if (file->name) publish("file %s %016" PRIx64, PATH(desk, file), hash);
        }
    }
}
