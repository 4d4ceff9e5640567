//! Machines with two networks, made of namespaces.

use tessellate_harness::lacks;

use super::Desk;

const PRIVATE: &str = "unshare --user --map-root-user --net --mount";

/// Hosts `1` and `2`, each on `eth0` and `ib0`. Then it runs its arguments, and shows how many bytes
/// the first host received on each.
const TWO_NETWORKS: &str = r#"
set -e
PATH=$PATH:/usr/sbin
mount -t tmpfs private /run
for host in 1 2; do ip netns add $host; ip -n $host link set lo up; done
for pair in eth0:1 ib0:2; do
  name=${pair%:*} subnet=192.168.${pair#*:}
  ip link add $name up type bridge
  ip address add $subnet.100/24 dev $name
  for host in 1 2; do
    ip link add $name-$host up master $name type veth peer $name netns $host
    ip -n $host address add $subnet.$host/24 dev $name
    ip -n $host link set $name up
  done
done
"$@"
ip netns exec 1 cat /sys/class/net/{eth0,ib0}/statistics/rx_bytes > received
"#;

/// As an ssh that came in by `eth0`.
const SSH: &str = r#"
host=${*: -4:1}
SSH_CONNECTION="- - 192.168.1.$host -" exec ip netns exec $host tessellate hired-node
"#;

#[test]
fn all_traffic_takes_the_network_that_is_chosen() {
    let desk = Desk::new();
    if lacks(&["ip"]) || !desk.shell(&format!("{PRIVATE} true")).status().unwrap().success() {
        return eprintln!("skipped: it needs `ip` and user namespaces");
    }
    desk.write("networks", TWO_NETWORKS);
    desk.write("ssh", SSH);
    desk.write("hosts", "1 slots=1\n2 slots=1\n");
    desk.succeed("seq 300000 > numbers");
    let run = |options| {
        format!(
            "{PRIVATE} bash networks tessellate run --ssh 'bash ssh' --hostfile hosts {options} \
             --placement spread --checkpoint-every 20ms -- sort --parallel=2 -rn -o sorted numbers"
        )
    };
    for (options, used) in [("", 0), ("--interface ib0", 1), ("--interface 192.168.2.0/24", 1)] {
        desk.succeed(&format!("{} && tac sorted | cmp - numbers && rm sorted", run(options)));
        let bytes = Vec::from_iter(desk.read("received").lines().flat_map(str::parse::<u64>));
        // The other still hears the kernels' own announcements.
        assert!(bytes[used] > 1 << 20 && bytes[1 - used] < 10_000, "{options}: {bytes:?}");
    }
    desk.assert_refuses(&run("--interface ib1"), &["cannot use 1", "on ib1", "ib0 (192.168.2.1)"]);
}
