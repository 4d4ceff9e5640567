// Waits until its argument exists, and then compares each loaded object's code and constants with its file.
#define _GNU_SOURCE
#include <fcntl.h>
#include <link.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int compare(struct dl_phdr_info *object, size_t size, void *unused) {
  if (object->dlpi_name[0] != '/') return 0;
  int file = open(object->dlpi_name, O_RDONLY);
  for (const ElfW(Phdr) *it = object->dlpi_phdr; it < object->dlpi_phdr + object->dlpi_phnum; it++) {
    if (it->p_type != PT_LOAD || it->p_flags & PF_W) continue;
    char *stored = malloc(it->p_filesz);
    if (pread(file, stored, it->p_filesz, it->p_offset) != it->p_filesz || memcmp(stored, (char *)object->dlpi_addr + it->p_vaddr, it->p_filesz))
      return printf("%s differs from its file\n", object->dlpi_name);
  }
  return close(file);
}
int main(int argc, char **argv) {
  if (dl_iterate_phdr(compare, 0)) return 2;
  fputs("ready\n", stderr);
  while (access(argv[1], F_OK)) usleep(10000);
  return dl_iterate_phdr(compare, 0) != 0;
}
