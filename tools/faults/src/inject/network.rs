//! A trial's network: a namespace for each machine, on a bridge. The launcher is on the bridge.

use std::process::Command;

use anyhow::Result;

use crate::shell::{run, script};

pub const PORT: u16 = 7400;

pub struct Network {
    /// No two trials at once have the same.
    number: u64,
    machines: usize,
}

#[derive(Clone, Copy)]
pub enum Party {
    Everyone,
    Launcher,
    Machine(usize),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Direction {
    In,
    Out,
    Both,
}

impl Network {
    pub fn build(number: u64, machines: usize) -> Result<Network> {
        let network = Network { number, machines };
        let (bridge, launcher) = (format!("b{number}"), network.address(254));
        let mut text = format!(
            "ip link add {bridge} address 02:00:00:00:00:01 type bridge
             ip address add {launcher}/24 dev {bridge}; ip link set {bridge} up\n"
        );
        for machine in 0..machines {
            let (name, address) = (network.name(machine), network.address_of(machine));
            text += &format!(
                "ip netns add {name}
                 ip link add {name} type veth peer name eth0 netns {name}
                 ip link set {name} master {bridge} up
                 ip -n {name} address add {address}/24 dev eth0
                 ip -n {name} link set eth0 up; ip -n {name} link set lo up\n"
            );
        }
        run(&mut script(&text))?;
        Ok(network)
    }

    fn name(&self, machine: usize) -> String {
        format!("t{}m{machine}", self.number)
    }

    fn address(&self, host: usize) -> String {
        format!("10.{}.{}.{host}", self.number >> 8 & 255, self.number & 255)
    }

    pub fn address_of(&self, machine: usize) -> String {
        self.address(machine + 1)
    }

    /// Add the program to run there.
    pub fn enter(&self, machine: usize) -> Command {
        let mut command = Command::new("nsenter");
        command.arg(format!("--net=/run/netns/{}", self.name(machine)));
        command
    }

    /// Packets vanish. They are dropped on the bridge, so that no sender is told of an error.
    pub fn cut(&self, machine: usize, from: Party, direction: Direction) -> Result<()> {
        let (own, table) = (self.address_of(machine), self.name(machine));
        let other = match from {
            Party::Everyone => "0.0.0.0/0".into(),
            Party::Launcher => self.address(254),
            Party::Machine(other) => self.address_of(other),
        };
        let mut rules = String::new();
        if direction != Direction::Out {
            rules += &format!("ip saddr {other} ip daddr {own} drop; ");
        }
        if direction != Direction::In {
            rules += &format!("ip saddr {own} ip daddr {other} drop; ");
        }
        let chains = ["prerouting", "output"]
            .map(|hook| format!("chain {hook} {{ type filter hook {hook} priority 0; {rules}}};"));
        let text = format!("table bridge {table} {{ {} }}", chains.join(" "));
        run(Command::new("nft").arg(text)).map(drop)
    }

    pub fn mend(&self, machine: usize) -> Result<()> {
        let table = self.name(machine);
        let text = format!("add table bridge {table}; delete table bridge {table}");
        run(Command::new("nft").arg(text)).map(drop)
    }

    pub fn reset_connections(&self, machine: usize) -> Result<()> {
        run(self.enter(machine).args(["ss", "--kill", "--tcp", "state", "established"])).map(drop)
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        let names = (0..self.machines).map(|machine| self.name(machine)).collect::<Vec<_>>();
        let (names, number) = (names.join(" "), self.number);
        // Whatever is left goes with the sandbox.
        let _ = run(&mut script(&format!(
            "ip link delete b{number}; for name in {names}; do ip netns delete $name; done"
        )));
    }
}
