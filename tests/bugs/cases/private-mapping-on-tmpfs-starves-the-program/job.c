#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int count, char **words) {
    volatile char *data = mmap(NULL, 1, PROT_READ, MAP_PRIVATE, open(words[count - 1], O_RDWR), 0);
    if (*data != '0' || mkdir("ready", 0777)) return 1;
    while (*data == '0') {}
    for (long i = 0; i < 500000000; i++)
        if (*data != '1') return 1;
    return rmdir("ready");
}
