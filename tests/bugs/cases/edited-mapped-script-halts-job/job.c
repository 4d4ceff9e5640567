#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **words) {
  const volatile char *script = mmap(0, 1, PROT_READ, MAP_PRIVATE, open(words[1], O_RDONLY), 0);
  char first = *script;
  fclose(fopen("begun", "w"));
  while (access("go", F_OK)) usleep(10000);
  printf("%c\n", first);
}
