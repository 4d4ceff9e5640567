// count DIRECTORY GATE: counts what is in the directory, makes `index` there, and prints the count once GATE exists.
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int count = 0;
  DIR *samples = opendir(argv[1]);
  for (struct dirent *it; (it = readdir(samples));) count += it->d_name[0] != '.';
  close(openat(dirfd(samples), "index", O_CREAT | O_WRONLY, 0644));
  closedir(samples);
  while (access(argv[2], F_OK)) usleep(20000);
  printf("%d\n", count);
}
