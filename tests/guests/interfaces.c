// What a licence check learns of the machine. Every thread must see the launching one.
// It sends nothing to anyone, so no rollback may halt it.
#include "sockets.h"
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <netpacket/packet.h>
#include <pwd.h>
#include <sys/ioctl.h>

// Other tests make and remove interfaces meanwhile, so it looks only at those that have the default
// route or are the loopback.
static char outward[IF_NAMESIZE] = "lo";

static void show_interface(const char *name) {
    int fd = MUST(socket(AF_INET, SOCK_DGRAM, 0));
    struct ifreq request = {0};
    strcpy(request.ifr_name, name);
    OK(ioctl(fd, SIOCGIFINDEX, &request));
    CHECK_EQ(request.ifr_ifindex, if_nametoindex(name));
    OK(ioctl(fd, SIOCGIFHWADDR, &request));
    struct ifaddrs *all;
    OK(getifaddrs(&all));
    for (struct ifaddrs *it = all; it; it = it->ifa_next) {
        if (strcmp(it->ifa_name, name) || !it->ifa_addr) continue;
        struct sockaddr_ll *link = (void *)it->ifa_addr;
        if (link->sll_family == AF_PACKET && link->sll_halen == 6) {
            CHECK(!memcmp(link->sll_addr, request.ifr_hwaddr.sa_data, 6));
            for (int i = 0; i < 6; i++) printf("%02x%c", link->sll_addr[i], i < 5 ? ':' : '\n');
        }
        if (link->sll_family == AF_INET) puts(inet_ntoa(((struct sockaddr_in *)link)->sin_addr));
    }
    freeifaddrs(all);
    OK(close(fd));
}

static void show_identity(void) {
    show_interface("lo");
    show_interface(outward);
    int fd = MUST(socket(AF_INET, SOCK_DGRAM, 0));
    struct ifreq first;
    struct ifconf list = {0};
    OK(ioctl(fd, SIOCGIFCONF, &list));
    CHECK(list.ifc_len >= (int)sizeof first);
    list = (struct ifconf){sizeof first + 1, {.ifcu_req = &first}};
    OK(ioctl(fd, SIOCGIFCONF, &list));
    CHECK_EQ(list.ifc_len, sizeof first);
    OK(close(fd));
    struct addrinfo *found, hints = {.ai_family = AF_INET, .ai_flags = AI_V4MAPPED};
    OK(getaddrinfo("localhost", "80", &hints, &found));
    struct passwd *user = getpwuid(getuid());
    printf("%s %s %s\n", first.ifr_name, user ? user->pw_name : "nobody",
           inet_ntoa(((struct sockaddr_in *)found->ai_addr)->sin_addr));
    freeaddrinfo(found);
}

int main(void) {
    FILE *routes = fopen("/proc/net/route", "r");
    char name[IF_NAMESIZE], destination[16];
    while (fscanf(routes, "%15s %15s %*[^\n]", name, destination) == 2)
        if (!strcmp(destination, "00000000")) strcpy(outward, name);
    fclose(routes);
    REPEAT(3) everywhere(show_identity);
}
