// Copies the start of its input, reading mostly from descriptor 0 and now and then from 3.
#include <unistd.h>

int main(void) {
    for (int i = 1; i < 1050; i++) {
        char piece[10];
        if (read(i % 100 ? 0 : 3, piece, sizeof piece) != sizeof piece) return 1;
        if (write(1, piece, sizeof piece) != sizeof piece) return 1;
    }
}
